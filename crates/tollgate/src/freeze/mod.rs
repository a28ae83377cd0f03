//! `tollgate freeze`, `thaw`, `seize` and `freezes`, for a freeze authority whose keys are all at hand.

pub mod listing;
pub mod orders;
pub mod seizure;

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tollgate_client::wallet::{read_key, read_policy};
use tollgate_payment::{Asset, Issuer, Policy};

#[derive(clap::Args)]
pub struct AuthorityKeys {
    /// The freeze authority's secret key, such as `key` in a wallet's folder. For a policy, repeat it for enough keys
    #[arg(long, value_name = "FILE", required = true)]
    key: Vec<PathBuf>,
    /// The authority's policy, or a file that holds it, unless the authority is one key
    #[arg(long, value_name = "POLICY", value_parser = read_policy)]
    signed_by: Option<Policy>,
}

impl AuthorityKeys {
    fn read(&self) -> Result<Issuer> {
        let keys: Result<Vec<_>, _> = self.key.iter().map(|path| read_key(path)).collect();
        match (self.signed_by.clone(), &keys.context("cannot read the authority's key")?[..]) {
            (Some(policy), keys) => Ok(Issuer { policy, keys: keys.into() }),
            (None, [key]) => Ok(key.into()),
            (None, _) => bail!("give one --key, or else --signed-by too"),
        }
    }
}

pub fn name_of(asset: Asset) -> String {
    if asset.is_founding() { "the founding asset".into() } else { asset.to_string() }
}

pub fn unregistered(asset: Asset) -> String {
    format!("the asset {asset} is not registered")
}

pub fn owners(count: usize) -> String {
    format!("{count} owner{}", if count == 1 { "" } else { "s" })
}
