//! The tokens that are in use here: how many requests each has under way, and whether its connections are a client's.
//!
//! The server must tell clients from strangers without waiting for the cluster, so it goes by the cluster's last word on a
//! token. That decides only which limits apply. Each request [is judged](super::caller) afresh.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tollgate_admission::{CLOCKS_READ, Clocks, READ_CLOCKS_EVERY, SignedToken, Verifier, signer_of};
use tollgate_api::{Caller, Denied, Replier, Scope, Service, Tag};
use tollgate_client::Client;
use tollgate_payment::{ClientRequest, Ledger};
use tollgate_topology::ClientId;

/// A token that has no request under way counts as a client's for this long after it was last found valid.
const KNOWN_FOR: Duration = Duration::from_secs(60);

/// `None` stands for a request without a token. A signed token goes by its signer's key, as it does in the cluster.
pub(super) type TokenHash = Option<[u8; 32]>;

pub(super) struct Tokens {
    ledger: Ledger,
    verifier: Verifier,
    pub clocks: Clocks,
    clocks_asked: Mutex<Option<Instant>>,
    uses: Mutex<HashMap<TokenHash, Use>>,
}

#[derive(Default)]
struct Use {
    under_way: usize,
    valid_at: Option<Instant>,
}

impl Use {
    fn is_recent(&self) -> bool {
        self.under_way > 0 || self.valid_at.is_some_and(|it| it.elapsed() < KNOWN_FOR)
    }
}

pub(super) fn hash(token: Option<&str>) -> TokenHash {
    token.map(|it| signer_of(it).map_or_else(|| Sha256::digest(it).into(), |key| key.0))
}

impl Tokens {
    pub fn new(ledger: Ledger) -> Self {
        let (clocks, clocks_asked, uses) = Default::default();
        Self { ledger, verifier: Verifier::new(ledger.id), clocks, clocks_asked, uses }
    }

    /// Keeps the readings of the nodes' clocks fresh while signed tokens come. Only the first reading is waited for.
    pub async fn read_clocks(self: &Arc<Self>, client: &Client) {
        let is_due = {
            let mut asked = self.clocks_asked.lock();
            asked.take_if(|it| it.elapsed() >= READ_CLOCKS_EVERY);
            let is_due = asked.is_none();
            asked.get_or_insert_with(Instant::now);
            is_due
        };
        if is_due {
            let (this, client) = (self.clone(), client.clone());
            tokio::spawn(async move {
                let client = &client;
                let ask = |at| async move { Some(Duration::from_secs(client.clock_at(at).await?.into())) };
                this.clocks.read((0..CLOCKS_READ).map(|at| (at as u32, ask(at))).collect()).await;
            });
        }
        while !self.clocks.were_read() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn is_known(&self, token: TokenHash) -> bool {
        self.uses.lock().get(&token).is_some_and(|it| it.valid_at.is_some() && it.is_recent())
    }

    /// `None` if it is no signed token. Whether its signer is registered is for the cluster to say.
    pub fn verify(&self, token: Option<&str>) -> Result<Option<Arc<SignedToken>>, Denied> {
        token.and_then(|it| Some(self.verifier.verify(it, signer_of(it)?, self.clocks.now()))).transpose()
    }

    /// Returns how many requests the token then has under way.
    pub fn begin_request(&self, token: TokenHash) -> usize {
        let mut uses = self.uses.lock();
        if uses.len() == uses.capacity() && !uses.contains_key(&token) {
            uses.retain(|_, it| it.is_recent());
        }
        let entry = uses.entry(token).or_default();
        entry.under_way += 1;
        entry.under_way
    }

    pub fn end_request(&self, token: TokenHash) {
        let mut uses = self.uses.lock();
        let left = uses.remove(&token).map(|it| Use { under_way: it.under_way - 1, ..it });
        uses.extend(left.filter(Use::is_recent).map(|it| (token, it)));
    }

    pub fn note(&self, token: TokenHash, is_valid: bool) {
        self.uses.lock().entry(token).and_modify(|it| it.valid_at = is_valid.then(Instant::now));
    }
}

impl Service for Tokens {
    fn ledger(&self) -> Ledger {
        self.ledger
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        let (text, token) = (token, hash(token));
        if !self.is_known(token) {
            return Err(Denied::Unknown);
        }
        self.verify(text)?;
        // Where the cluster asks for no token, callers cannot be told apart, and must not share one client's limits.
        let client = token.map_or_else(rand::random, |[a, b, c, d, ..]| u32::from_be_bytes([a, b, c, d]));
        Ok(Caller { client: ClientId(client), scopes: Scope::Feed.into() })
    }

    fn is_newly_signed(&self, token: &str) -> bool {
        self.verifier.is_new(token)
    }

    fn ask(&self, _: Caller, _: Vec<(Tag, ClientRequest<Bytes>)>, _: Replier) {
        unreachable!("the index has no route for payments")
    }
}
