//! The index's locker in the archive, which holds one sealed copy of each owner's hooks.
//!
//! Others read the archive too. The seal's key comes from the index's token, of which the cluster stores only a hash.

use anyhow::{Context, Result};
use axum::body::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac::{self, HMAC_SHA256};
use sha2::{Digest, Sha256};
use tollgate_client::Client;
use tollgate_index_store::HookVersions;
use tollgate_payment::PublicKey;
use tollgate_proto::v1::{LockerReply, LockerRequest, locker_request::Action};

/// It names the copies' format. Another format gets other keys, and so leaves these copies alone.
const LABEL: &str = "tollgate index hooks 1";

/// A page of a listing has so many, unless it is the last.
const KEYS_AT_ONCE: usize = 1_000;

pub(super) type Key = [u8; 16];
/// It changes when a copy is written, and when a store comes or goes.
pub(super) type Stamp = [u8; 16];
pub(super) type OwnersHooks = (PublicKey, HookVersions);

/// How many of the stores a call has reached.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    Some,
    All,
}

impl Reach {
    fn of(reply: &LockerReply) -> Self {
        if reply.is_partial { Self::Some } else { Self::All }
    }
}

/// What the stores that answer have for one owner.
pub(super) struct Stored {
    /// `None` if it is absent or damaged.
    pub copies: Vec<Option<OwnersHooks>>,
    pub reach: Reach,
    hashes: Vec<Bytes>,
}

pub(super) struct Locker {
    client: Client,
    naming: hmac::Key,
    sealing: LessSafeKey,
}

impl Locker {
    pub fn new(client: Client, token: &str) -> Self {
        let derive = |purpose| {
            hmac::sign(
                &hmac::Key::new(HMAC_SHA256, format!("{LABEL} {purpose}").as_bytes()),
                token.as_bytes(),
            )
        };
        let sealing =
            UnboundKey::new(&CHACHA20_POLY1305, derive("seal").as_ref()).expect("both have 32 bytes");
        Self {
            client,
            naming: hmac::Key::new(HMAC_SHA256, derive("name").as_ref()),
            sealing: LessSafeKey::new(sealing),
        }
    }

    pub fn key_of(&self, owner: PublicKey) -> Key {
        *hmac::sign(&self.naming, &owner.0).as_ref().first_chunk().expect("a hash is longer")
    }

    pub async fn list(&self) -> Result<(Vec<(Key, Stamp)>, Reach)> {
        let (mut keys, mut from, mut reach) = (Vec::new(), Some(0), Reach::All);
        while let Some(first) = from {
            let reply = self.client.use_locker(&request(Action::List, u128::to_be_bytes(first))).await?;
            for item in &reply.items {
                let (key, stamp) = item.split_first_chunk().context("a key is too short")?;
                keys.push((*key, stamp.try_into()?));
            }
            let last = keys.last().filter(|_| reply.items.len() == KEYS_AT_ONCE);
            from = last.and_then(|it| u128::from_be_bytes(it.0).checked_add(1));
            reach = reach.min(Reach::of(&reply));
        }
        Ok((keys, reach))
    }

    pub async fn get(&self, key: Key) -> Result<Stored> {
        let open = |value: &Bytes| {
            let (nonce, sealed) = value.split_first_chunk::<NONCE_LEN>()?;
            let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
            borsh::from_slice(self.sealing.open_in_place(nonce, Aad::from(key), &mut sealed).ok()?).ok()
        };
        let reply = self.client.use_locker(&request(Action::Get, key)).await?;
        let hashes = reply.items.iter().map(|it| Sha256::digest(it).to_vec().into()).collect();
        Ok(Stored { copies: reply.items.iter().map(open).collect(), reach: Reach::of(&reply), hashes })
    }

    /// Replaces only what was read, since any other copy may hold a change that exists nowhere else. Gives `None` if no
    /// store still had that.
    pub async fn put(&self, copy: &OwnersHooks, read: Stored) -> Result<Option<Reach>> {
        let (key, nonce, mut bytes) = (self.key_of(copy.0), rand::random(), borsh::to_vec(copy)?);
        let sealed = self.sealing.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(key),
            &mut bytes,
        );
        sealed.ok().context("cannot seal the copy")?;
        let value = [&nonce[..], &bytes].concat().into();
        let request = LockerRequest { value, seen: read.hashes, ..request(Action::Put, key) };
        let reply = self.client.use_locker(&request).await?;
        Ok((!reply.items.is_empty()).then(|| Reach::of(&reply)))
    }
}

fn request(action: Action, key: Key) -> LockerRequest {
    LockerRequest { action: action.into(), key: key.to_vec().into(), ..LockerRequest::default() }
}
