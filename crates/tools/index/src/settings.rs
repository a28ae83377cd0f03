//! The flags of `tollgate index`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ipnet::IpNet;
use tollgate_index_store::FILES_IN_FOLDER;

#[derive(clap::Args)]
pub struct Settings {
    /// A folder for four SQLite files, ending in /, or one such file, or a postgres:// URL. Several, separated by commas, divide the owners: always name them in the same order
    #[arg(
        long,
        env = "TOLLGATE_INDEX_DATABASES",
        hide_env_values = true,
        value_name = "DIR/|FILE|URL",
        default_value = "tollgate-index/"
    )]
    database: Vec<String>,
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
    /// Where to serve /metrics, with the API's certificate and to anybody who can connect [default: nowhere]
    #[arg(long, value_name = "ADDRESS")]
    pub(crate) metrics_listen: Option<SocketAddr>,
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

impl Settings {
    /// Each database's file or URL. It makes the folders.
    pub(crate) fn locations(&self) -> Result<Vec<String>> {
        let mut locations = Vec::new();
        for given in &Vec::from_iter(self.database.iter().flat_map(|it| split(it))) {
            if given.contains("://") || !(given.ends_with('/') || Path::new(given).is_dir()) {
                locations.push(given.clone());
                continue;
            }
            std::fs::create_dir_all(given).with_context(|| format!("cannot make the folder {given}"))?;
            let folder = given.trim_end_matches('/');
            locations.extend((1..=FILES_IN_FOLDER).map(|number| format!("{folder}/{number}.sqlite")));
        }
        Ok(locations)
    }
}

/// Splits a list of databases, but not at the commas between one URL's hosts or ports.
fn split(list: &str) -> Vec<String> {
    let mut locations = Vec::<String>::new();
    for piece in list.split(',') {
        let may_go_on = !(piece.contains("://") || piece.starts_with(['/', '.']));
        match locations.last_mut().filter(|last| may_go_on && ends_among_hosts(last)) {
            Some(last) => last.extend([",", piece]),
            None => locations.push(piece.into()),
        }
    }
    locations
}

fn ends_among_hosts(location: &str) -> bool {
    let Some((_, rest)) = location.split_once("://") else { return false };
    let last_key = rest.rsplit_once(['?', '&']).and_then(|(_, parameter)| parameter.split_once('='));
    !rest.contains(['/', '?']) || matches!(last_key, Some(("host" | "hostaddr" | "port", _)))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_url_with_several_hosts_is_one_database() {
        let databases = [
            "postgres://index@a:5432,b:5433/tollgate",
            "folder/",
            "postgres:///tollgate?host=a,b&port=5432,5433",
            "/file",
            "postgres://a,[::1]",
            "postgres://c/tollgate?sslmode=disable",
            "file",
        ];
        assert_eq!(super::split(&databases.join(",")), databases);
    }
}
