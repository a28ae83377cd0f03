//! Tokens for a workload's clients. A node shares its queues and sets its limits by token, so clients that share one
//! cannot show what one of them does to another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tollgate_admin::{Admin, CredentialInfo, Scope};
use tollgate_client::{Connection, Endpoint};
use tollgate_payment::Expiry;

use crate::{LoadPart, Workload};

const ISSUED_AT_ONCE: usize = 32;
/// A node that does not know the tokens by then is probably down.
const KNOWN_WITHIN: Duration = Duration::from_secs(10);

/// The tokens of each group on this machine. A group without any uses the endpoints' own.
#[derive(Clone, Default)]
pub struct Tokens(Arc<BTreeMap<String, Vec<String>>>);

impl Tokens {
    /// Issues `part` of each group's tokens, through `endpoints` that have an admin's. They can only pay, have no rate
    /// limit, and are never stored or shown.
    pub async fn issue(
        endpoints: &[Endpoint],
        workload: &Workload,
        part: LoadPart,
        valid_for: Duration,
    ) -> Result<Self> {
        let admin = Admin::new(endpoints[0].clone())?;
        let issue = async |group: &str| {
            let credential = CredentialInfo {
                name: format!("bench-{group}-{:012x}", rand::random::<u64>() >> 16),
                scopes: [Scope::Pay].into(),
                expires_unix_s: Some(Expiry::after(valid_for).0.into()),
                rate_limit: None,
                owners: Default::default(),
            };
            let issued = admin.issue(&credential).await.context("cannot issue the workload's tokens")?;
            anyhow::Ok(issued.token)
        };
        let (mut tokens, mut latest) = (BTreeMap::new(), String::new());
        for (name, group) in workload.all_groups() {
            let count = part.among(group.tokens.unwrap_or(1).into());
            let issuing = stream::iter(1..count).map(|_| issue(name)).buffer_unordered(ISSUED_AT_ONCE);
            let mut of_group: Vec<_> = issuing.try_collect().await?;
            // This one comes after all the others, so a node that knows it knows those too.
            latest = issue(name).await?;
            of_group.push(latest.clone());
            tokens.insert(name.to_owned(), of_group);
        }
        let learning = join_all(endpoints.iter().map(|endpoint| until_known(endpoint, &latest)));
        _ = tokio::time::timeout(KNOWN_WITHIN, learning).await;
        Ok(Self(tokens.into()))
    }

    pub(crate) fn of(&self, group: &str) -> &[String] {
        self.0.get(group).map_or(&[], Vec::as_slice)
    }
}

async fn until_known(endpoint: &Endpoint, token: &str) -> Result<()> {
    let endpoint = endpoint.clone().with_token(token)?;
    while async { Connection::open(&endpoint).await?.ledger().await }.await.is_err() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
