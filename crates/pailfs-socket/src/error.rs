//! The one place where file layer errors become protocol errors.

use pailfs_client::{Error, ErrorKind};

pub(crate) fn convert_error(error: impl Into<pailfs_vfs::Error>) -> Error {
    use pailfs_engine::Error as EngineError;
    use pailfs_vfs::Error::{Engine, SnapshotReleased};
    let error = error.into();
    let kind = match &error {
        Engine(EngineError::Fenced(_)) => ErrorKind::Fenced,
        Engine(EngineError::WriterRunning(_)) => ErrorKind::WriterActive,
        Engine(
            EngineError::LeaseExpired
            | EngineError::LeaseReleased(_)
            | EngineError::LeaseNotRenewed(_)
            | EngineError::ProtectionEnded,
        )
        | SnapshotReleased(_) => ErrorKind::SnapshotExpired,
        Engine(
            EngineError::VolumeReplaced(_)
            | EngineError::UnsupportedFormat { .. }
            | EngineError::UnsupportedFeature { .. },
        ) => ErrorKind::DaemonFailed,
        Engine(_) => ErrorKind::Storage,
        _ => ErrorKind::InvalidArgument,
    };
    Error::new(kind, error)
}

pub(crate) fn describe_invalid_request(message: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidArgument, message)
}
