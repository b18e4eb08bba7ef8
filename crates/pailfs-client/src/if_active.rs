//! The option `if_active` of a writer.

use std::str::FromStr;

/// What a new writer does if the volume has a live one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum IfActive {
    /// Replaces it. All of its later syncs fail.
    #[default]
    Fence,
    /// Waits until it has closed or died.
    Wait,
    /// Fails with [`crate::ErrorKind::WriterActive`].
    Error,
}

impl FromStr for IfActive {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim().to_lowercase().as_str() {
            "fence" => Ok(Self::Fence),
            "wait" => Ok(Self::Wait),
            "error" => Ok(Self::Error),
            _ => Err(format!("if_active must be fence, wait or error, not '{text}'")),
        }
    }
}
