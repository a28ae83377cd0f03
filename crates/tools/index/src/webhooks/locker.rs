//! The index's locker in the archive, which holds the sealed log of webhooks' records.
//!
//! Others read the archive too. The seal's key comes from the index's token, of which the cluster stores only a hash.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac::{self, HMAC_SHA256};
use tollgate_client::Client;
use tollgate_index_store::{Database, Hook, HookId, LogCursor, LogPage, Reach, Record, Start};
use tollgate_payment::PublicKey;
use tollgate_proto::v1::{LockerLog, LockerReply, LockerRequest, locker_request::Action};

/// An entry of the log has at most so many, which any request can carry.
pub(super) const RECORDS_PER_ENTRY: usize = 16;
/// A page of a listing has so many, unless it is the last.
const KEYS_AT_ONCE: usize = 1_000;
const COPIES_AT_ONCE: usize = 8;
/// It outlasts a node's wait for a slow store.
const PATIENCE: Duration = Duration::from_secs(21);

/// What the last release kept of each owner: for each hook the time of its last change, a flag, and the hook with its start.
type OldCopy = (PublicKey, BTreeMap<HookId, (u64, bool, Option<(Hook, u64)>)>);

pub(super) struct Locker {
    client: Client,
    key: LessSafeKey,
    waits_for_all: bool,
}

impl Locker {
    pub fn new(client: Client, token: &str) -> Self {
        let key = hmac::sign(&hmac::Key::new(HMAC_SHA256, b"tollgate index hooks 1 seal"), token.as_bytes());
        let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_ref()).expect("both have 32 bytes");
        Self { client, key: LessSafeKey::new(key), waits_for_all: false }
    }

    /// Its reads and appends wait for a slow store too.
    pub fn patient(self) -> Self {
        Self {
            client: self.client.with_patience(PATIENCE).with_deadline(2 * PATIENCE),
            waits_for_all: true,
            ..self
        }
    }

    pub async fn read(&self, from: &LogCursor) -> Result<(Vec<LogPage>, Reach)> {
        let reply = self.client.use_locker(&self.log_request(Action::Read, from)).await?;
        let page = |log: &LockerLog| {
            let records = self.records_in(&log.values)?;
            Ok(LogPage { records, end: log.end.to_vec(), has_more: log.has_more, is_unknown: log.is_unknown })
        };
        Ok((reply.logs.iter().map(page).collect::<Result<_>>()?, reach(&reply)))
    }

    pub fn records_in(&self, values: &[impl AsRef<[u8]>]) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        for entry in values.iter().filter_map(|it| self.open(it.as_ref(), &[])) {
            records.extend(
                borsh::from_slice::<Vec<Record>>(&entry).context("a later release has written the log")?,
            );
        }
        Ok(records)
    }

    /// The cursor only spares the stores a search for their ends.
    pub async fn append(&self, records: &[Record], near: &LogCursor) -> Result<Reach> {
        let (nonce, mut bytes) = (rand::random(), borsh::to_vec(records)?);
        let sealed =
            self.key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes);
        sealed.ok().context("cannot seal the records")?;
        let request = LockerRequest {
            value: [&nonce[..], &bytes].concat().into(),
            ..self.log_request(Action::Append, near)
        };
        Ok(reach(&self.client.use_locker(&request).await?))
    }

    /// Gives the database the records of the last release's copies, from the stores that answer.
    pub async fn import_old_copies(&self, database: &Database) -> Result<()> {
        let ask = async |action: Action, key: u128| {
            let key = key.to_be_bytes().to_vec().into();
            self.client.use_locker(&LockerRequest { action: action.into(), key, ..Default::default() }).await
        };
        let (mut keys, mut from, mut read) = (Vec::new(), Some(0), Reach::All);
        while let Some(first) = from {
            let page = ask(Action::List, first).await?;
            keys.extend(page.items.iter().filter_map(|it| Some(u128::from_be_bytes(*it.first_chunk()?))));
            from = keys.last().filter(|_| page.items.len() == KEYS_AT_ONCE).and_then(|it| it.checked_add(1));
            read = read.min(reach(&page));
        }
        for keys in keys.chunks(COPIES_AT_ONCE) {
            let mut records = Vec::new();
            for (key, reply) in
                keys.iter().zip(try_join_all(keys.iter().map(|it| ask(Action::Get, *it))).await?)
            {
                read = read.min(reach(&reply));
                for copy in reply.items.iter().filter_map(|it| self.open(it, &key.to_be_bytes())) {
                    let (owner, hooks): OldCopy = borsh::from_slice(&copy)?;
                    records.extend(hooks.into_iter().map(|(id, (version, _, hook))| match hook {
                        Some((hook, since_us)) => {
                            Record::setting(hook, version, Start { epoch: 0, since_us })
                        }
                        None => Record::removal(owner, id, version),
                    }));
                }
            }
            database.take_old_copies(records, Reach::None).await?;
        }
        database.take_old_copies(Vec::new(), read).await
    }

    fn log_request(&self, action: Action, cursor: &LogCursor) -> LockerRequest {
        let marks = cursor.marks().map(|it| it.clone().into()).collect();
        LockerRequest {
            action: action.into(),
            marks,
            waits_for_all: self.waits_for_all,
            ..LockerRequest::default()
        }
    }

    /// Gives `None` for a value that is damaged, or is another's. The other stores make up for it.
    fn open(&self, value: &[u8], label: &[u8]) -> Option<Vec<u8>> {
        let (nonce, sealed) = value.split_first_chunk::<NONCE_LEN>()?;
        let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        self.key.open_in_place(nonce, Aad::from(label), &mut sealed).ok().map(|it| it.to_vec())
    }
}

fn reach(reply: &LockerReply) -> Reach {
    if reply.is_partial { Reach::Some } else { Reach::All }
}
