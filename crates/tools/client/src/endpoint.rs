//! Where a cluster is, and the credentials for connecting to it.

use std::{fmt, fs, path::Path, path::PathBuf};

use tonic::transport::Uri;

use crate::{Client, ConfigError};

/// The first endpoint of `tollgate up`.
pub const LOCAL_ENDPOINT: &str = "http://127.0.0.1:7400";

/// One node's public address, and the means to use it.
#[derive(Clone)]
pub struct Endpoint {
    url: String,
    zone: Option<String>,
    ca_pem: Option<Vec<u8>>,
    token: Option<String>,
}

impl Endpoint {
    /// The node's zone may follow a `#`, as in `https://pay.example.com:7400#east`.
    pub fn new(url: &str) -> Result<Self, ConfigError> {
        let url = url.trim();
        let (url, zone) = url.split_once('#').map_or((url, None), |(url, zone)| (url, Some(zone.into())));
        let url = url.trim_end_matches('/');
        let valid = |uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.path() == "/";
        if !url.parse().is_ok_and(valid) {
            return Err(ConfigError::Url(url.into()));
        }
        Ok(Self { url: url.into(), zone, ca_pem: None, token: None })
    }

    /// A client that knows the zones keeps its links in different ones, so that it never loses them all at once.
    pub fn in_zone(self, zone: impl Into<String>) -> Self {
        Self { zone: Some(zone.into()), ..self }
    }

    /// Trusts this authority for `https`, in place of the system's.
    pub fn with_ca(self, pem: impl Into<Vec<u8>>) -> Self {
        Self { ca_pem: Some(pem.into()), ..self }
    }

    /// Space around the token, such as the line end of its file, is ignored.
    pub fn with_token(self, token: &str) -> Result<Self, ConfigError> {
        let token = token.trim();
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(ConfigError::Token);
        }
        Ok(Self { token: Some(token.into()), ..self })
    }

    /// With no slash at the end.
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn zone(&self) -> Option<&str> {
        self.zone.as_deref()
    }

    pub fn ca_pem(&self) -> Option<&[u8]> {
        self.ca_pem.as_deref()
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// The start of an HTTP client that trusts this endpoint's authority, and uses no proxy.
    pub fn http(&self) -> reqwest::Result<reqwest::ClientBuilder> {
        choose_cryptography();
        let http = reqwest::Client::builder().no_proxy();
        if self.ca_pem.is_none() && self.url.starts_with("https:") {
            return Ok(http);
        }
        Ok(http.tls_certs_only(reqwest::Certificate::from_pem_bundle(self.ca_pem().unwrap_or_default())?))
    }
}

/// Unless the program has chosen its own. The default would exchange keys by P-384, which takes most of a handshake at both ends.
#[allow(deprecated, reason = "all our TLS uses ring")]
pub(crate) fn choose_cryptography() {
    use rustls::crypto::ring::{default_provider, kx_group};
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let _already_installed = rustls::crypto::CryptoProvider { kx_groups, ..default_provider() }.install_default();
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.url)
    }
}

/// Leaves out the token.
impl fmt::Debug for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Endpoint").field(&self.url).finish()
    }
}

// The flags of every command that talks to a cluster. (A doc comment here would become their help.)
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectArgs {
    /// Nodes to talk to, separated by commas [default: http://127.0.0.1:7400, as started by `tollgate up`]
    #[arg(
        long,
        visible_alias = "endpoint",
        env = "TOLLGATE_ENDPOINTS",
        value_name = "URL",
        value_delimiter = ','
    )]
    pub endpoints: Vec<String>,
    /// The certificate authority to trust for https endpoints [default: the system's]
    #[arg(long, env = "TOLLGATE_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// The credential to present. Other users of this machine can see a flag: prefer a file, or the variable TOLLGATE_TOKEN
    #[arg(long, conflicts_with = "token_file")]
    pub token: Option<String>,
    /// A file that holds the credential [default: the variable TOLLGATE_TOKEN_FILE, or else TOLLGATE_TOKEN]
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    // The variables have fields of their own, so that either flag overrides both of them.
    #[arg(long, hide = true, env = "TOLLGATE_TOKEN", hide_env_values = true)]
    pub default_token: Option<String>,
    #[arg(long, hide = true, env = "TOLLGATE_TOKEN_FILE")]
    pub default_token_file: Option<PathBuf>,
}

impl ConnectArgs {
    /// Those given, or else the local cluster's. Never empty.
    pub fn endpoints(&self) -> Result<Vec<Endpoint>, ConfigError> {
        if self.endpoints.is_empty() {
            return Ok(vec![self.endpoint(LOCAL_ENDPOINT)?]);
        }
        self.endpoints.iter().map(|url| self.endpoint(url)).collect()
    }

    /// Any node's address, with this authority and credential.
    pub fn endpoint(&self, url: &str) -> Result<Endpoint, ConfigError> {
        let mut endpoint = Endpoint::new(url)?;
        if let Some(path) = &self.ca {
            let pem = read(path)?;
            if !pem.contains("-----BEGIN CERTIFICATE-----") {
                return Err(ConfigError::NoCertificate(path.clone()));
            }
            endpoint = endpoint.with_ca(pem);
        }
        let credential = match (&self.token_file, &self.token) {
            (None, None) => (&self.default_token_file, &self.default_token),
            flags => flags,
        };
        match credential {
            (Some(path), _) => endpoint.with_token(&read(path)?),
            (None, Some(token)) => endpoint.with_token(token),
            (None, None) => Ok(endpoint),
        }
    }

    pub fn client(&self) -> Result<Client, ConfigError> {
        Client::new(self.endpoints()?)
    }
}

/// Leaves out the token.
impl fmt::Debug for ConnectArgs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ConnectArgs").field("endpoints", &self.endpoints).finish_non_exhaustive()
    }
}

fn read(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|error| ConfigError::Read(path.into(), error))
}
