//! Turning an `s3://` URL, its options and the `AWS_*` variables into a client.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::{ClientConfigKey, RetryConfig};

use crate::back_off::BackingOff;
use crate::connections::Connections;
use crate::error::with_causes;
use crate::host_names::{BoundedResolver, Resolve};
use crate::{Error, Result};

/// S3 and MinIO allow names of 1,024 bytes, and the archive's own are under 256.
const MAX_PREFIX_BYTES: usize = 768;

/// An option overrides the environment, and a later option an earlier one, however each is spelt.
pub(crate) fn connect<'a>(
    environment: AmazonS3Builder,
    url: &str,
    options: impl IntoIterator<Item = (&'a str, &'a str)>,
    resolve: Resolve,
) -> Result<Connections> {
    let place = url.strip_prefix("s3://").ok_or(Error::Unsuitable(format!("{url} is not an s3:// URL")))?;
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    if bucket.is_empty() || !bucket.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it)) {
        return Err(Error::Unsuitable(format!(
            "{bucket:?} is no bucket's name. A server's address goes in the option `endpoint`"
        )));
    }
    if prefix.len() > MAX_PREFIX_BYTES {
        return Err(Error::Unsuitable(format!("its prefix is longer than {MAX_PREFIX_BYTES} bytes")));
    }
    // This fails only if the process has chosen a provider already, which will do as well.
    #[expect(deprecated, reason = "all our TLS uses ring")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // Callers retry and raise alarms, so they should hear of an outage soon.
    let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
    let builder = configure(environment, options)?.with_bucket_name(bucket).with_retry(retry);
    let builder = builder.with_http_connector(BackingOff::new(BoundedResolver::new(resolve)));
    Connections::new(builder, prefix).map_err(unsuitable)
}

/// Refuses a URL whose objects would lie below another prefix than it names, since the library escapes some characters. Archives
/// that already lie there open as ever, so this is only for new ones.
pub fn check_new_s3_prefix(url: &str) -> Result<()> {
    let prefix = url.splitn(4, '/').nth(3).unwrap_or_default().trim_end_matches('/');
    let stored = object_store::path::Path::from(prefix);
    if stored.as_ref() == prefix {
        return Ok(());
    }
    Err(Error::Unsuitable(format!(
        "its prefix would be written as {stored}. Choose one of ASCII letters, digits, `-`, `_`, `.` and single slashes"
    )))
}

/// Whether two names are spellings of one option, as `endpoint` and `aws_endpoint_url` are.
pub fn is_same_s3_option(one: &str, other: &str) -> bool {
    matches!((key(one), key(other)), (Ok(one), Ok(other)) if one == other)
}

fn key(name: &str) -> Result<Key> {
    // The library has two keys for the endpoint, and this one wins.
    name.parse().map(|key| if key == Key::Endpoint { Key::S3Endpoint } else { key }).map_err(unsuitable)
}

fn configure<'a>(
    mut builder: AmazonS3Builder,
    options: impl IntoIterator<Item = (&'a str, &'a str)>,
) -> Result<AmazonS3Builder> {
    // Our own time limits apply instead.
    for (name, value) in [("timeout", "1h")].into_iter().chain(options) {
        builder = builder.with_config(key(name)?, value);
    }
    let allows_http = builder.get_config_value(&Key::Client(ClientConfigKey::AllowHttp));
    match [Key::S3Endpoint, Key::Endpoint].iter().find_map(|key| builder.get_config_value(key)) {
        Some(endpoint) if !endpoint.contains("://") => {
            Err(Error::Unsuitable(format!("the endpoint {endpoint} lacks its scheme, https:// or http://")))
        }
        Some(endpoint) if endpoint.starts_with("http://") && allows_http.as_deref() == Some("false") => {
            Err(Error::Unsuitable(format!(
                "the endpoint {endpoint} is not encrypted. Use https://, or set the option `allow_http = true`"
            )))
        }
        _ => Ok(builder),
    }
}

fn unsuitable(error: object_store::Error) -> Error {
    Error::Unsuitable(with_causes(&error))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host_names::ask_the_system;

    const OURS: &str = "https://127.0.0.1:1";

    /// The client's description, which has its endpoint, or the error. No request is made.
    fn describe(environment: AmazonS3Builder, url: &str, options: &[(&str, &str)]) -> String {
        let keys = [("access_key_id", "dummy"), ("secret_access_key", "dummy")];
        connect(environment, url, keys.iter().chain(options).copied(), ask_the_system)
            .map_or_else(|error| error.to_string(), |client| format!("{client:?}"))
    }

    #[test]
    fn an_endpoint_in_the_settings_wins_over_every_variable() {
        for variable in ["aws_endpoint", "aws_endpoint_url", "aws_endpoint_url_s3"] {
            for option in ["endpoint", "endpoint_url", "aws_endpoint", "aws_endpoint_url_s3"] {
                let environment =
                    AmazonS3Builder::new().with_config(variable.parse().unwrap(), "https://127.0.0.1:2");
                let client = describe(environment, "s3://bucket", &[(option, OURS)]);
                assert!(client.contains(&format!("{OURS}/bucket")), "{variable} and {option}: {client}");
                assert!(is_same_s3_option(variable, option));
            }
        }
        assert!(!is_same_s3_option("endpoint", "region"));
    }

    #[test]
    fn each_mistake_is_refused_with_its_cause() {
        let long = format!("s3://bucket/{}", "x".repeat(800));
        for (url, endpoint, cause) in [
            ("s3://bucket", "http://127.0.0.1:1", "allow_http"),
            ("s3://bucket", "127.0.0.1:1", "scheme"),
            ("s3://127.0.0.1:1/bucket", OURS, "`endpoint`"),
            ("s3:///ledger", OURS, "no bucket's name"),
            (&long, OURS, "longer than"),
        ] {
            let error = describe(AmazonS3Builder::new(), url, &[("endpoint", endpoint)]);
            assert!(error.contains(cause), "{error}");
        }
    }
}
