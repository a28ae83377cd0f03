//! Who may use the public API.

use std::time::SystemTime;

use hashbrown::{HashMap, HashSet};
use tollgate_api::{Caller, Denied, Role};
use tollgate_directory::{Access, Credential};
use tollgate_topology::ClientId;

/// The one client of a node that asks for no credentials.
pub const ANYONE: ClientId = ClientId(0);

/// A new secret for a [`Credential`].
pub fn new_token() -> String {
    format!("tg_{}", hex::encode(rand::random::<[u8; 24]>()))
}

/// The cluster's credentials, arranged for looking up.
#[derive(Default)]
pub struct Keyring {
    by_token: HashMap<[u8; 32], Credential>,
    rate_limits: HashMap<ClientId, u32>,
    /// Only for a clearer refusal. The directory forgets a revoked credential, and so does a restart.
    ever_known: HashSet<[u8; 32]>,
}

impl Keyring {
    pub fn replace(&mut self, credentials: &[Credential]) {
        self.by_token = credentials.iter().map(|it| (it.token_sha256, it.clone())).collect();
        self.rate_limits =
            credentials.iter().filter_map(|it| Some((client_id(it), it.rate_limit?))).collect();
        self.ever_known.extend(self.by_token.keys());
    }

    pub fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        let hash = Credential::hash(token.ok_or(Denied::Missing)?);
        let Some(credential) = self.by_token.get(&hash) else {
            return Err(if self.ever_known.contains(&hash) { Denied::Revoked } else { Denied::Unknown });
        };
        if credential.has_expired(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()) {
            return Err(Denied::Expired);
        }
        let role = match credential.access {
            Access::Client => Role::Client,
            Access::Admin => Role::Admin,
        };
        Ok(Caller { client: client_id(credential), role })
    }

    pub fn rate_limit(&self, client: ClientId) -> Option<u32> {
        self.rate_limits.get(&client).copied()
    }
}

/// The same at every node, so that a shard sees one client whichever way its requests come.
fn client_id(credential: &Credential) -> ClientId {
    let [a, b, c, d, ..] = credential.token_sha256;
    ClientId(u32::from_be_bytes([a, b, c, d]).max(ANYONE.0 + 1))
}

/// The names of nodes and credentials end up in paths, URLs and certificates.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    let plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it));
    anyhow::ensure!(
        plain && name.len() <= 64 && name.starts_with(char::is_alphanumeric),
        "{name:?} is not a name: use up to 64 letters and digits, with dots, dashes or underscores among them"
    );
    Ok(())
}
