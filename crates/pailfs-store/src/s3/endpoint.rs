//! The host and the path under which S3 serves a bucket.

use aws_config::Region;
use url::{Host, Url};

use crate::{Result, StoreError};

/// The settings that select a bucket's URL.
#[derive(Debug, Clone, Default)]
pub(super) struct Addressing {
    /// `None` stands for Amazon S3.
    pub endpoint: Option<Url>,
    pub uses_fips: bool,
    pub uses_dual_stack: bool,
    /// Whether the bucket is part of the host name. By default it is so only on Amazon S3.
    pub is_virtual_hosted: Option<bool>,
    /// Set for a directory bucket, which has a zonal endpoint and no path-style URL.
    pub zone: Option<String>,
}

impl Addressing {
    /// Selects the endpoint of a directory bucket. It replaces the global or a regional endpoint of
    /// Amazon S3, which a DuckDB secret names by default, and which serves no such bucket.
    pub fn select_zone(&mut self, zone: &str) {
        self.zone = Some(zone.into());
        self.endpoint.take_if(|url| {
            let labels = Vec::from_iter(url.host_str().unwrap_or_default().split('.'));
            matches!(labels[..], ["s3", "amazonaws", "com"] | ["s3", _, "amazonaws", "com"])
        });
    }

    /// Returns the URL of the store, without a trailing slash.
    pub fn format_endpoint(&self, region: &Region) -> String {
        if let Some(endpoint) = &self.endpoint {
            return endpoint.as_str().trim_end_matches('/').to_owned();
        }
        let fips = if self.uses_fips { "-fips" } else { "" };
        let dual_stack = if self.uses_dual_stack { ".dualstack" } else { "" };
        let country = if region.as_ref().starts_with("cn-") { ".cn" } else { "" };
        let service = match &self.zone {
            Some(zone) => format!("s3express{fips}-{zone}"),
            None => format!("s3{fips}"),
        };
        format!("https://{service}{dual_stack}.{region}.amazonaws.com{country}")
    }

    /// Returns the URL that a slash and a key follow.
    pub fn format_bucket_url(&self, region: &Region, bucket: &str) -> String {
        let endpoint = self.format_endpoint(region);
        // A wildcard certificate covers no name with a dot, and an address has no subdomain.
        let is_label = bucket.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '-'));
        let has_domain =
            self.endpoint.as_ref().is_none_or(|url| matches!(url.host(), Some(Host::Domain(_))));
        let is_virtual_hosted = self.zone.is_some()
            || self.is_virtual_hosted.unwrap_or(self.endpoint.is_none() && is_label);
        if has_domain && is_virtual_hosted {
            endpoint.replacen("://", &format!("://{bucket}."), 1)
        } else {
            format!("{endpoint}/{bucket}")
        }
    }
}

/// Whether `endpoint` belongs to Cloudflare R2, which admits one write a second to a key.
pub(super) fn limits_key_writes(endpoint: &str) -> bool {
    let is_r2 = |host: &str| host.trim_end_matches('.').ends_with(".r2.cloudflarestorage.com");
    Url::parse(endpoint).is_ok_and(|url| url.host_str().is_some_and(is_r2))
}

/// Fails unless `name` can be part of a host name.
pub(super) fn parse_region(name: &str) -> Result<Region> {
    if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)) {
        return Err(StoreError::InvalidConfiguration(format!(
            "invalid AWS_REGION {name:?}: expected a name such as us-east-1"
        )));
    }
    Ok(Region::new(name.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_url(addressing: &Addressing, region: &str, bucket: &str) -> String {
        addressing.format_bucket_url(&parse_region(region).unwrap(), bucket)
    }

    #[test]
    fn amazon_urls_follow_the_region_the_bucket_name_and_the_variants() {
        let mut addressing = Addressing::default();
        for (region, bucket, expected) in [
            ("eu-west-1", "b-1", "https://b-1.s3.eu-west-1.amazonaws.com"),
            ("eu-west-1", "b.c", "https://s3.eu-west-1.amazonaws.com/b.c"),
            ("cn-north-1", "b", "https://b.s3.cn-north-1.amazonaws.com.cn"),
        ] {
            assert_eq!(format_url(&addressing, region, bucket), expected);
        }
        (addressing.uses_fips, addressing.uses_dual_stack) = (true, true);
        let expected = "https://b.s3-fips.dualstack.us-east-2.amazonaws.com";
        assert_eq!(format_url(&addressing, "us-east-2", "b"), expected);
    }

    #[test]
    fn a_directory_bucket_has_a_zonal_virtual_hosted_url() {
        let (zone, is_virtual_hosted) = (Some("use1-az4".into()), Some(false));
        let mut addressing = Addressing { zone, is_virtual_hosted, ..Addressing::default() };
        let expected = "https://b.s3express-use1-az4.us-east-1.amazonaws.com";
        assert_eq!(format_url(&addressing, "us-east-1", "b"), expected);
        (addressing.uses_fips, addressing.uses_dual_stack) = (true, true);
        let expected = "https://b.s3express-fips-use1-az4.dualstack.us-east-1.amazonaws.com";
        assert_eq!(format_url(&addressing, "us-east-1", "b"), expected);
    }

    #[test]
    fn a_zone_replaces_only_a_general_endpoint_of_amazon() {
        let zonal_url = "https://b.s3express-use1-az4.us-east-1.amazonaws.com";
        for (endpoint, expected) in [
            ("https://s3.amazonaws.com", zonal_url),
            ("https://s3.us-east-1.amazonaws.com", zonal_url),
            ("https://s3.store.test", "https://b.s3.store.test"),
        ] {
            let endpoint = Some(endpoint.parse().unwrap());
            let mut addressing = Addressing { endpoint, ..Addressing::default() };
            addressing.select_zone("use1-az4");
            assert_eq!(format_url(&addressing, "us-east-1", "b"), expected);
        }
    }

    #[test]
    fn a_configured_endpoint_is_virtual_hosted_only_on_request() {
        for (endpoint, is_virtual_hosted, expected) in [
            ("http://store.test:90/", None, "http://store.test:90/b"),
            ("http://store.test:90/", Some(true), "http://b.store.test:90"),
            ("http://127.0.0.1:90/", Some(true), "http://127.0.0.1:90/b"),
        ] {
            let endpoint = Some(endpoint.parse().unwrap());
            let addressing = Addressing { endpoint, is_virtual_hosted, ..Addressing::default() };
            assert_eq!(format_url(&addressing, "us-east-1", "b"), expected);
        }
    }

    #[test]
    fn only_the_hosts_of_r2_declare_a_limit_for_each_key() {
        assert!(limits_key_writes("https://account.r2.cloudflarestorage.com"));
        assert!(limits_key_writes("https://account.eu.r2.cloudflarestorage.com:443"));
        assert!(!limits_key_writes("https://s3.us-east-1.amazonaws.com"));
        assert!(!limits_key_writes("http://store.test/a.r2.cloudflarestorage.com"));
    }

    #[test]
    fn a_region_cannot_name_another_host() {
        assert!(parse_region("x.example.com/").is_err());
    }
}
