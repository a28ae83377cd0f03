//! What `witness abandon` and `node rebuild` share: a secure cluster takes them only from the holder of `ca.key`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tollgate_admin::Admin;
use tollgate_pki::Authority;

#[derive(clap::Args)]
pub struct ProofArgs {
    /// The folder with the cluster's ca.key. A cluster with `secure = false` needs none
    #[arg(long, env = "TOLLGATE_ADMIN_DIR", value_name = "DIR", default_value = "admin")]
    admin_dir: PathBuf,
}

impl ProofArgs {
    /// `None` if the node wants no proof.
    pub async fn authority_for(&self, admin: &Admin) -> Result<Option<Authority>> {
        let load =
            |_| Authority::load(&self.admin_dir).context("this needs the cluster's ca.key in --admin-dir");
        admin.challenge().await?.map(load).transpose()
    }
}
