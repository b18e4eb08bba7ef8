//! Validates the URL of a store, which errors and logs quote.

use url::Url;

use crate::{Result, StoreError};

/// Parses the value `text` of `setting`. Never quotes it, since it can hold a password or a token.
pub(crate) fn parse_endpoint(setting: &str, text: &str) -> Result<Url> {
    let cause = match Url::parse(text) {
        Ok(url) if !matches!(url.scheme(), "http" | "https") => "the scheme is not http or https",
        Ok(url) if !url.username().is_empty() || url.password().is_some() => {
            "it contains a user name or password"
        }
        Ok(url) if url.query().is_some() || url.fragment().is_some() => {
            "it contains a query or fragment"
        }
        Ok(url) => return Ok(url),
        Err(_) => "it is not a URL",
    };
    Err(StoreError::InvalidConfiguration(format!(
        "invalid {setting}: {cause}; expected http://host or https://host"
    )))
}
