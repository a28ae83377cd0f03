//! What `witness abandon` and `node rebuild` share: a secure cluster takes them only from the holder of `ca.key`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tollgate_admin::{Abandoned, Admin, Statement};
use tollgate_client::Endpoint;
use tollgate_pki::Authority;

use crate::endpoints::Endpoints;

const ADMIN_DIR_VARIABLE: &str = "TOLLGATE_ADMIN_DIR";
const USUAL_ADMIN_DIR: &str = "admin";

/// A client that signs with `ca.key` if a node cannot confirm its token, and if the key is in the usual place.
pub fn admin(endpoint: Endpoint) -> Result<Admin> {
    let admin_dir = std::env::var_os(ADMIN_DIR_VARIABLE).unwrap_or_else(|| USUAL_ADMIN_DIR.into());
    Ok(Admin::new(endpoint)?.with_key_in(admin_dir.as_ref()))
}

#[derive(clap::Args)]
pub struct ProofArgs {
    /// The folder with the cluster's ca.key. A cluster with `secure = false` needs none
    #[arg(long, env = ADMIN_DIR_VARIABLE, value_name = "DIR", default_value = USUAL_ADMIN_DIR)]
    pub admin_dir: PathBuf,
}

impl ProofArgs {
    /// Makes the statement, and signs it if the node wants a proof.
    pub async fn declare(&self, endpoints: &mut Endpoints, statement: &impl Statement) -> Result<Abandoned> {
        let load =
            |_| Authority::load(&self.admin_dir).context("this needs the cluster's ca.key in --admin-dir");
        let declare = async |admin: &Admin| {
            let authority = admin.challenge().await?.map(load).transpose()?;
            anyhow::Ok(admin.declare(statement, authority.as_ref()).await?)
        };
        endpoints.ask(declare).await
    }
}
