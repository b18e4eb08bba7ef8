//! Mutual TLS with self-signed certificates, which are identified by their fingerprints.

use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use sha2::{Digest, Sha256};

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(aws_lc_rs::default_provider()));

/// The SHA-256 digest of a certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fingerprint([u8; 32]);

impl Fingerprint {
    pub fn compute(certificate: &CertificateDer<'_>) -> Self {
        Self(Sha256::digest(certificate).into())
    }

    /// Divides the members into two halves.
    pub fn is_odd(self) -> bool {
        self.0[0] % 2 == 1
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        output.write_str(&hex::encode(self.0))
    }
}

impl FromStr for Fingerprint {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// The certificate of this process. Its private key exists only in memory.
pub(crate) struct Identity {
    pub fingerprint: Fingerprint,
    key: Arc<SingleCertAndKey>,
}

impl Identity {
    pub fn generate() -> Self {
        // A cache miss can wait for a handshake, which is slower with rcgen's default of P-384.
        let key_pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("P-256 is supported");
        let certificate = CertificateParams::new(["pailfs".to_owned()])
            .and_then(|parameters| parameters.self_signed(&key_pair))
            .expect("the default parameters are valid");
        let certificate = certificate.der().clone();
        let fingerprint = Fingerprint::compute(&certificate);
        let private_key = PrivateKeyDer::Pkcs8(key_pair.serialize_der().into());
        let key = CertifiedKey::from_der(vec![certificate], private_key, &PROVIDER)
            .expect("the key belongs to the certificate");
        Self { fingerprint, key: Arc::new(key.into()) }
    }

    /// Returns a configuration that accepts only the server with the fingerprint `expected`.
    pub fn build_client_config(&self, expected: Fingerprint) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(PinnedServer(expected)))
            .with_client_cert_resolver(self.key.clone());
        config.resumption = Resumption::disabled();
        config
    }

    /// Returns a configuration under which a client proves that it has the key of its certificate.
    /// The caller must then check that certificate's fingerprint, which can need a store request.
    pub fn build_server_config(&self) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(Arc::new(AnyKeyHolder))
            .with_cert_resolver(self.key.clone());
        config.send_tls13_tickets = 0;
        config
    }
}

/// Defines the methods that the two verifier traits have in common.
macro_rules! define_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

#[derive(Debug)]
struct PinnedServer(Fingerprint);

impl ServerCertVerifier for PinnedServer {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if Fingerprint::compute(certificate) != self.0 {
            return Err(CertificateError::UnknownIssuer.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    define_signature_checks!();
}

#[derive(Debug)]
struct AnyKeyHolder;

impl ClientCertVerifier for AnyKeyHolder {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    define_signature_checks!();
}
