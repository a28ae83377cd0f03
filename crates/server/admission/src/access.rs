//! Who may use the public API.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::SystemTime;

use governor::clock::MonotonicClock;
use hashbrown::{HashMap, HashSet};
use tollgate_api::{Caller, Denied};
pub use tollgate_directory::client_of;
use tollgate_directory::{Credential, View};
use tollgate_payment::{LedgerId, PublicKey};
use tollgate_topology::{ClientId, FeedShare, Scope};

use crate::clocks::Clocks;
use crate::rate_limit::RateLimit;
use crate::signed::{SignedToken, Verifier, signer_of};

/// The client ID of every caller at a node that requires no credentials.
pub const ANYONE: ClientId = ClientId(0);

/// For how long a token counts as new. That covers its issuing, the age of a confirmed keyring, and clocks that differ.
const NEW_TOKEN_S: u64 = 30;

/// A new secret for a [`Credential`].
pub fn new_token() -> String {
    format!("tg_{}", hex::encode(rand::random::<[u8; 24]>()))
}

/// A secret for a credential that is issued to a running cluster. It ends with the time, so that a node which has yet to hear
/// of it need not call it unknown. Anybody can forge that, and gains only the advice to try again.
///
/// Its client ID is none that a token of this view has or had, since shards know a revoked token only by that.
pub fn new_dated_token(view: &View) -> String {
    loop {
        let token = format!("{}_{}", new_token(), unix_s());
        if !view.is_client_taken(client_of(&Credential::hash(&token))) {
            return token;
        }
    }
}

/// Why a node refuses a token that is not on its keyring. `is_confirmed` says whether that keyring is known to be recent.
pub fn refusal_of_unknown(token: &str, is_confirmed: impl Fn() -> bool) -> Denied {
    let issued_s = token.strip_prefix("tg_").and_then(|rest| rest.split_once('_')?.1.parse::<u64>().ok());
    match issued_s {
        Some(issued_s) if issued_s.abs_diff(unix_s()) <= NEW_TOKEN_S || !is_confirmed() => {
            Denied::NotYetKnown
        }
        None if signer_of(token).is_some() && !is_confirmed() => Denied::NotYetKnown,
        _ => Denied::Unknown,
    }
}

/// This machine's clock.
pub fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// The cluster's credentials, arranged for looking up.
pub struct Keyring {
    verifier: Verifier,
    clocks: Arc<Clocks>,
    needs_clocks: bool,
    /// That of the view from which they came.
    version: Option<u64>,
    clients: HashMap<ClientId, FeedShare>,
    by_token: HashMap<[u8; 32], Credential>,
    rate_limits: HashMap<ClientId, RateLimit>,
    /// Used only to say "revoked" instead of "unknown". It is lost at a restart.
    ever_known: HashSet<[u8; 32]>,
    /// The tokens that anybody has listed as revoked, whatever the latest credentials say.
    banned: BTreeSet<ClientId>,
}

impl Keyring {
    /// It knows no credential until it follows a view.
    pub fn new(ledger: LedgerId) -> Self {
        Self {
            verifier: Verifier::new(ledger),
            clocks: Arc::default(),
            needs_clocks: false,
            version: None,
            clients: HashMap::new(),
            by_token: HashMap::new(),
            rate_limits: HashMap::new(),
            ever_known: HashSet::new(),
            banned: BTreeSet::new(),
        }
    }

    /// Takes the view's credentials, unless it has newer ones.
    pub fn follow(&mut self, View { version, credentials, .. }: &View) {
        if self.version >= Some(*version) {
            return;
        }
        self.version = Some(*version);
        let credentials =
            Vec::from_iter(credentials.iter().filter(|it| !self.banned.contains(&client_id(it))));
        self.needs_clocks =
            credentials.iter().any(|it| it.expires_unix_s.is_some() || it.scopes.contains(&Scope::Sign));
        self.clients = credentials.iter().map(|it| (client_id(it), feed_share(it))).collect();
        self.by_token = credentials.iter().map(|it| (it.token_sha256, Credential::clone(it))).collect();
        // Existing token buckets are kept. Otherwise every change of the cluster's view would refill them.
        let mut buckets = std::mem::take(&mut self.rate_limits);
        for (client, cost_per_s) in credentials.iter().filter_map(|it| Some((client_id(it), it.rate_limit?)))
        {
            let kept = buckets.remove(&client).filter(|limit| limit.cost_per_s == cost_per_s);
            self.rate_limits
                .insert(client, kept.unwrap_or_else(|| RateLimit::new(cost_per_s, MonotonicClock)));
        }
        self.ever_known.extend(self.by_token.keys());
    }

    /// Refuses these tokens for as long as the process runs.
    pub fn ban(&mut self, clients: impl IntoIterator<Item = ClientId>) {
        let before = self.banned.len();
        self.banned.extend(clients);
        if self.banned.len() == before {
            return;
        }
        self.by_token.retain(|hash, _| !self.banned.contains(&client_of(hash)));
        self.clients.retain(|client, _| !self.banned.contains(client));
    }

    /// All tokens of a signer are one client, so they share its limits and quotas, and end with it.
    pub fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        let (credential, signed) = self.judge(token)?;
        let is_given = |scope: &Scope| signed.as_ref().is_none_or(|it| it.scopes.contains(scope));
        let scopes = credential.scopes.iter().copied().filter(is_given).collect();
        Ok(Caller { client: client_id(credential), scopes })
    }

    /// The owners whose payments the token may see. An empty set means all.
    pub fn owners(&self, token: Option<&str>) -> Result<BTreeSet<PublicKey>, Denied> {
        let (credential, signed) = self.judge(token)?;
        let Some(signed) = signed else { return Ok(credential.owners.clone()) };
        let is_allowed = |it: &PublicKey| credential.owners.is_empty() || credential.owners.contains(it);
        let owners = BTreeSet::from_iter(signed.owners.iter().copied().filter(is_allowed));
        if owners.is_empty() { Err(Denied::OtherOwner) } else { Ok(owners) }
    }

    /// Whether judging the token might take a check of its signature.
    pub fn is_newly_signed(&self, token: &str) -> bool {
        self.verifier.is_new(token)
    }

    /// The token's own credential, or its signer's.
    fn judge(&self, token: Option<&str>) -> Result<(&Credential, Option<Arc<SignedToken>>), Denied> {
        let token = token.ok_or(Denied::Missing)?;
        let key = signer_of(token);
        let credential =
            self.credential_by_hash(Some(key.map_or_else(|| Credential::hash(token), |it| it.0)))?;
        if credential.scopes.contains(&Scope::Sign) != key.is_some() {
            return Err(Denied::Unknown);
        }
        Ok((credential, key.map(|key| self.verifier.verify(token, key, self.clocks.now())).transpose()?))
    }

    pub fn credential_by_hash(&self, token_sha256: Option<[u8; 32]>) -> Result<&Credential, Denied> {
        let hash = token_sha256.ok_or(Denied::Missing)?;
        let Some(credential) = self.by_token.get(&hash) else {
            let was_known = self.ever_known.contains(&hash) || self.banned.contains(&client_of(&hash));
            return Err(if was_known { Denied::Revoked } else { Denied::Unknown });
        };
        if credential.expires_unix_s.is_some() {
            let verdict_at =
                |now_s| if credential.has_expired(now_s) { Err(Denied::Expired) } else { Ok(()) };
            self.clocks.now().judge(verdict_at)?;
        }
        Ok(credential)
    }

    /// They must be read before a token that can expire is served.
    pub fn clocks(&self) -> &Arc<Clocks> {
        &self.clocks
    }

    /// Whether any token can expire.
    pub fn needs_clocks(&self) -> bool {
        self.needs_clocks
    }

    pub fn banned(&self) -> &BTreeSet<ClientId> {
        &self.banned
    }

    pub fn knows(&self, client: ClientId) -> bool {
        self.clients.contains_key(&client)
    }

    pub fn feed_share(&self, client: ClientId) -> FeedShare {
        self.clients.get(&client).copied().unwrap_or_default()
    }

    pub fn rate_limit(&self, client: ClientId) -> Option<&RateLimit> {
        self.rate_limits.get(&client)
    }
}

fn client_id(credential: &Credential) -> ClientId {
    client_of(&credential.token_sha256)
}

/// The names are those that the manual gives. A token for some owners can serve neither a follower nor an index.
fn feed_share(Credential { name, scopes, owners, rate_limit, .. }: &Credential) -> FeedShare {
    let is_named = |word| owners.is_empty() && !scopes.contains(&Scope::Sign) && name.starts_with(word);
    match rate_limit {
        _ if is_named("follower") => FeedShare::Follower,
        _ if is_named("index") => FeedShare::Index,
        None => FeedShare::Unlimited,
        Some(_) => FeedShare::Ordinary,
    }
}

/// Checks that the name of a node or a credential is safe to use in paths, URLs and certificates.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    let plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it));
    anyhow::ensure!(
        plain && name.len() <= 64 && name.starts_with(char::is_alphanumeric),
        "{name:?} is not a name: use up to 64 letters and digits, with dots, dashes or underscores among them"
    );
    Ok(())
}
