//! The index's locker in the archive, which holds one sealed copy of each owner's hooks.
//!
//! Others read the archive too. The seal's key comes from the index's token, of which the cluster stores only a hash.

use anyhow::{Context, Result};
use axum::body::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac::{self, HMAC_SHA256};
use tollgate_client::Client;
use tollgate_index_store::HookVersions;
use tollgate_payment::PublicKey;
use tollgate_proto::v1::{LockerRequest, locker_request::Action};

/// It names the copies' format. Another format gets other keys, and so leaves these copies alone.
const LABEL: &str = "tollgate index hooks 1";

pub(super) type Key = [u8; 16];
pub(super) type OwnersHooks = (PublicKey, HookVersions);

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

    pub async fn keys(&self) -> Result<Vec<Key>> {
        let (mut keys, mut from) = (Vec::<Key>::new(), Some(0));
        while let Some(first) = from {
            let page = self.call(Action::List, u128::to_be_bytes(first), Vec::new()).await?;
            let page = page.iter().map(|it| it[..].try_into()).collect::<Result<Vec<Key>, _>>()?;
            from = page.last().and_then(|it| u128::from_be_bytes(*it).checked_add(1));
            keys.extend(page);
        }
        Ok(keys)
    }

    /// What each store has, unless that is absent or damaged.
    pub async fn get(&self, key: Key) -> Result<Vec<Option<OwnersHooks>>> {
        let open = |value: &Bytes| {
            let (nonce, sealed) = value.split_first_chunk::<NONCE_LEN>()?;
            let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
            borsh::from_slice(self.sealing.open_in_place(nonce, Aad::from(key), &mut sealed).ok()?).ok()
        };
        Ok(self.call(Action::Get, key, Vec::new()).await?.iter().map(open).collect())
    }

    pub async fn put(&self, copy: &OwnersHooks) -> Result<()> {
        let (key, nonce, mut bytes) = (self.key_of(copy.0), rand::random(), borsh::to_vec(copy)?);
        let sealed = self.sealing.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(key),
            &mut bytes,
        );
        sealed.ok().context("cannot seal the copy")?;
        self.call(Action::Put, key, [&nonce[..], &bytes].concat()).await.map(drop)
    }

    async fn call(&self, action: Action, key: Key, value: Vec<u8>) -> Result<Vec<Bytes>> {
        let request = LockerRequest { action: action.into(), key: key.to_vec().into(), value: value.into() };
        Ok(self.client.use_locker(&request).await?.items)
    }
}
