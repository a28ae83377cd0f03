//! The flags of `tollgate index`.

use std::net::SocketAddr;
use std::path::PathBuf;

use ipnet::IpNet;

#[derive(clap::Args)]
pub struct Settings {
    /// An SQLite file or a postgres:// URL. Several, separated by commas, divide the owners: always name them in the same order
    #[arg(
        long,
        env = "TOLLGATE_INDEX_DATABASES",
        hide_env_values = true,
        value_name = "FILE|URL",
        value_delimiter = ',',
        default_value = "tollgate-index.sqlite"
    )]
    pub(crate) database: Vec<String>,
    /// Into how many ranges the payment IDs are divided, each with a reader of the feed
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=256))]
    pub(crate) readers: u32,
    /// Which of them this process runs, from 0 [default: all]
    #[arg(long, value_name = "NUMBER")]
    pub(crate) reader: Option<u32>,
    /// Only answer requests, from databases that other processes fill
    #[arg(long, conflicts_with_all = ["reader", "readers"])]
    pub(crate) api_only: bool,
    /// Where to serve the API
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:11400")]
    pub(crate) listen: SocketAddr,
    /// The API's certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub(crate) tls_certificate: Option<PathBuf>,
    /// Its key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub(crate) tls_key: Option<PathBuf>,
    /// Serve without TLS beyond loopback, because a proxy adds it
    #[arg(long, conflicts_with = "tls_certificate")]
    pub(crate) behind_proxy: bool,
    /// Web pages that may call the API, such as https://node:7400 for the console
    #[arg(long, value_name = "ORIGIN", value_delimiter = ',')]
    pub(crate) allow_origin: Vec<String>,
    /// Private networks to which webhooks may go, such as 10.1.0.0/16
    #[arg(long, value_name = "NETWORK", value_delimiter = ',')]
    pub(crate) allow_webhooks_to: Vec<IpNet>,
}
