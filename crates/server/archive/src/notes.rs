//! One store's ID, and its [notes](tollgate_witness_rules::Notes) of one epoch.
//!
//! The ID lies in a file that is named after the store's [stamp](Archive::identity), so a copy of the store has none. The stamp
//! itself would not do, since two buckets that are made in one second share it.

use std::time::SystemTime;

use futures::{TryStreamExt, future::try_join_all};
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use tollgate_archive_rules::names;
use tollgate_payment::LedgerId;
use tollgate_witness_rules::{Note, Notes, PlannedStores, Record, StoreId};

use crate::archive::{decode_json, encode_json};
use crate::moves::check_ledger;
use crate::{Archive, Error, RestoreClaims, Result, Store, Tails, WitnessCopy};

pub struct Notebook<'a> {
    archive: &'a Archive,
    location: String,
    stamp: String,
    /// Its ID, unless somebody stores another first.
    proposed_id: StoreId,
}

impl<'a> Notebook<'a> {
    /// It writes nothing. If the store has no ID yet, one is made from `seed`. All who may race to store it should give the same
    /// seed, and nobody the same for two stores.
    pub async fn open(archive: &'a Archive, location: String, seed: u64) -> Result<Self> {
        let stamp = archive.identity().await?;
        let proposed_id = StoreId(short_hash(format!("{stamp} {seed}").as_bytes()));
        Ok(Self { archive, location, stamp, proposed_id })
    }

    /// Only an ID that is read after this may be told to anybody.
    pub async fn store_id(&self) -> Result<()> {
        self.check_unchanged().await?;
        let bytes = encode_json(self.archive.ledger(), &self.proposed_id);
        self.archive.store.create(&id_file(&self.stamp), bytes).await.map(drop)
    }

    /// It may be repeated.
    pub async fn write(&self, note: &Note) -> Result<()> {
        self.check_unchanged().await?;
        let bytes = encode_json(self.archive.ledger(), note);
        let name = format!("{}/{}.json", folder(self.archive.epoch().number), short_hash(&bytes));
        self.archive.store.create(&name, bytes).await.map(drop)
    }

    /// The notes, and what the store's other files show of restores. A plan that left this store out, or that the release
    /// 9b92fcfe made, may be only in the witnesses' copies of their marks.
    pub async fn read(&self) -> Result<Notes> {
        let (store, ledger, epoch) =
            (&self.archive.store, self.archive.ledger(), self.archive.epoch().number);
        let (claims, tails) = (RestoreClaims::of(store, epoch + 1), Tails::of(store.clone(), ledger, epoch));
        let next_epoch = names::epoch(epoch + 1);
        let (mut notes, records, claim, has_marks, next_epoch) = futures::try_join!(
            self.read_notes(),
            self.read_witness_copies(),
            claims.rival(""),
            tails.has_marks(),
            store.stamp(&next_epoch)
        )?;
        notes.has_restore_begun =
            claim.is_some() || has_marks || next_epoch.is_some() || records.contains(&Record::Retired);
        for record in records {
            if let Record::Restore(stores) = record {
                notes.all.push(Note::Plan(PlannedStores(stores)));
            }
        }
        self.check_unchanged().await.map(|()| notes)
    }

    /// A note that names these stores as the cluster's.
    pub async fn list_of(books: &[Self]) -> Result<Note> {
        try_join_all(books.iter().map(Self::store_id)).await?;
        let held = try_join_all(books.iter().map(Self::read_notes)).await?;
        Ok(Note::Stores(Notes::from_iter(held).visited))
    }

    /// Lists these stores as the cluster's, and gives each the notes of the others.
    pub async fn enrol(books: &[Self]) -> Result<()> {
        let read_all = async || try_join_all(books.iter().map(Self::read_notes)).await;
        let (mut held, mut notes) = (read_all().await?, Vec::new());
        let listed = Notes::from_iter(held.clone()).listed_stores();
        let is_listed = |store: &Notes| store.visited.keys().all(|id| listed.contains_key(id));
        if !held.iter().all(is_listed) {
            let list = Self::list_of(books).await?;
            // A command that writes to a listed store after the next read then learns that it must visit the new ones too.
            for (book, held) in books.iter().zip(&held) {
                if is_listed(held) {
                    book.write(&list).await?;
                }
            }
            (held, notes) = (read_all().await?, vec![list]);
        }
        notes.extend(Notes::from_iter(held.clone()).all);
        // A store must not show itself as listed before it has the rest.
        notes.sort_by_key(|note| matches!(note, Note::Stores(_)));
        for (book, held) in books.iter().zip(&held) {
            for note in &notes {
                if !held.all.contains(note) {
                    book.write(note).await?;
                }
            }
        }
        Ok(())
    }

    async fn read_notes(&self) -> Result<Notes> {
        let (store, folder) = (&self.archive.store, folder(self.archive.epoch().number));
        let read = async |stem: String| {
            let name = format!("{folder}/{stem}.json");
            let bytes = store.get(&name).await?.ok_or_else(|| Error::missing(&name))?;
            decode(store, self.archive.ledger(), &name, &bytes).await
        };
        let all = try_join_all(self.stems(&folder, ".json").await?.into_iter().map(read)).await?;
        // It is read last, since it is stored before any note that names it.
        let id = self.archive.id_under(&self.stamp).await?.unwrap_or_else(|| self.proposed_id.clone());
        self.check_unchanged().await?;
        Ok(Notes { visited: [(id, self.location.clone())].into(), all, has_restore_begun: false })
    }

    async fn read_witness_copies(&self) -> Result<Vec<Record>> {
        WitnessCopy::read_all(&self.archive.store, self.archive.ledger(), self.archive.epoch().number).await
    }

    async fn stems(&self, folder: &str, ending: &str) -> Result<Vec<String>> {
        let files = self.archive.store.list_at_once(folder).await?;
        Ok(files.iter().filter_map(|name| Some(name.strip_suffix(ending)?.into())).collect())
    }

    /// An empty mount point would pass for a store without notes.
    async fn check_unchanged(&self) -> Result<()> {
        if self.archive.identity().await? == self.stamp { Ok(()) } else { Err(Error::Untrusted) }
    }
}

impl Archive {
    /// `None` until a node or a plan has stored one.
    pub async fn store_id(&self) -> Result<Option<StoreId>> {
        self.id_under(&self.identity().await?).await
    }

    async fn id_under(&self, stamp: &str) -> Result<Option<StoreId>> {
        let name = id_file(stamp);
        let Some(bytes) = self.store.get(&name).await? else { return Ok(None) };
        decode(&self.store, self.ledger(), &name, &bytes).await.map(Some)
    }

    /// When a node last left a probe, by the store's clock. One that uses the store does so about every 10 s.
    pub async fn last_probe(&self) -> Result<Option<SystemTime>> {
        let (probes, of_commands) = (self.store.pages("probes").try_concat().await?, names::probe("test-"));
        Ok(probes.iter().filter(|it| !it.name.starts_with(&of_commands)).map(|it| it.modified).max())
    }
}

pub(crate) fn folder(epoch: u32) -> String {
    format!("{}/notes", names::epoch_folder(epoch))
}

/// No checksum covers the ledger's ID. So another ID is damage, unless the whole store is another ledger's.
pub(crate) async fn decode<T: DeserializeOwned>(
    store: &Store,
    ledger: LedgerId,
    name: &str,
    file: &[u8],
) -> Result<T> {
    let found = match decode_json(name, Some(ledger), file) {
        Err(Error::OtherLedger { found, .. }) => found,
        decoded => return decoded,
    };
    check_ledger(store, ledger).await?;
    Err(Error::damaged(name, format!("it names the ledger {found}")))
}

fn id_file(stamp: &str) -> String {
    format!("identities/{}", hex::encode(stamp))
}

fn short_hash(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..12])
}
