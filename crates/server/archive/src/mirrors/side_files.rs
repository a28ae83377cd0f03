//! Keeping the small files in every store: the marks that close an ended epoch, founders' claims, an upgrade's notes, and so on.
//!
//! Such a *side file* is anything in an epoch's folder but its streams and sealed files, which are [compared](super::repair),
//! and [what its writers keep up](names::is_kept_by_its_writers). The top of a store may hold other people's files, so there only
//! the archive's own folders count. Two sound copies of a side file may differ, and then both stay.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::IgnoredAny;
use tollgate_archive_rules::{EpochCut, Predecessor, names};
use tollgate_payment::LedgerId;
use tollgate_witness_rules::Record;

use super::{Comparison, Mirrors};
use crate::{Archive, Error, IdleMark, Result, Store, frame, notes, restores, upgrade, witness_copy};

/// An idle mark comes with its watermark.
type SideFile = (Bytes, Option<u64>);

impl Mirrors {
    /// Gives each side file to the stores in which it is absent or damaged.
    pub async fn mend_side_files(&self) -> Result<Comparison> {
        let listed = self.on_all(|archive| side_files(&archive.store, archive.epoch().number)).await?;
        let names = BTreeSet::from_iter(listed.concat());
        let mut comparison = Comparison { requests: names.len(), ..Comparison::default() };
        for name in names {
            match self.mend_side_file(&name).await {
                Ok(has_restored) => comparison.restored.extend(has_restored.then_some(name)),
                Err(error) if error.is_outage() => return Err(error),
                Err(error) => comparison.fault = Some(error),
            }
        }
        self.mend_notes_and_marks(&mut comparison).await?;
        for epoch in self.any().ok_or(Error::Untrusted)?.lineage() {
            if let Some(Predecessor { epoch: ended, cut: EpochCut::Time(cut), .. }) = epoch.predecessor
                && epoch.opening.as_ref().is_some_and(|it| it.old_ends.is_empty())
            {
                let streams = &names::streams(ended);
                let shards = self.on_all(|archive| archive.store.numbered_folders(streams, 16)).await?;
                for shard in BTreeSet::from_iter(shards.concat()) {
                    comparison.restored.extend(self.keep_closed(ended, shard, cut).await?);
                    comparison.requests += 2;
                }
            }
        }
        Ok(comparison)
    }

    /// Their writers decide which stores get the present epoch's notes and idle marks, so only damaged copies are replaced.
    async fn mend_notes_and_marks(&self, comparison: &mut Comparison) -> Result<()> {
        let any = self.any().ok_or(Error::Untrusted)?;
        let epoch = any.epoch().number;
        let (notes, streams) = (&notes::folder(epoch), &names::streams(epoch));
        let notes = self.on_all(|archive| archive.store.list(notes)).await?.concat();
        let shards = self.on_all(|archive| archive.store.numbered_folders(streams, 16)).await?.concat();
        let notes = notes.into_iter().filter(|name| name.ends_with(".json")).map(|name| (name, None));
        let marks = shards.into_iter().map(|shard| (names::idle_mark(epoch, shard), Some(shard)));
        for (name, shard) in BTreeSet::from_iter(notes.chain(marks)) {
            comparison.requests += 1;
            let copies = self.copies(|archive| archive.side_file(&name)).await?;
            let mut sound = self.best_copy(&copies);
            for (store, copy) in self.stores.iter().zip(copies) {
                let Err(damage @ (Error::Damaged { .. } | Error::OtherLedger { .. })) = copy else {
                    continue;
                };
                if let (None, Some(shard)) = (&sound, shard) {
                    // It claims nothing, and the shard's next idle upload replaces it.
                    let empty_mark = |at| frame::encode(any.ledger(), &IdleMark { at, watermark: 0 }).into();
                    sound = store.call(|it| it.origin_of(shard)).await.ok().flatten().map(empty_mark);
                }
                match &sound {
                    Some(file) => {
                        store.call(|it| it.store.replace(&name, file.clone())).await?;
                        comparison.restored.push(name.clone());
                    }
                    None => comparison.fault = Some(damage),
                }
            }
        }
        Ok(())
    }

    /// In an epoch that 1.0.0 ended, only a stream's idle mark shows that it reaches the cut, and an old node that wakes may
    /// replace that. So this keeps a copy, and puts it back. Returns the mark's name if it did.
    async fn keep_closed(&self, epoch: u32, shard: u32, cut: u64) -> Result<Option<String>> {
        let (mark, mut closing, mut stale) = (names::idle_mark(epoch, shard), None, Vec::new());
        for name in [names::closing_mark(epoch, shard), mark.clone()] {
            let copies = self.copies(|archive| archive.side_file(&name)).await?;
            for (store, copy) in self.stores.iter().zip(copies) {
                match copy {
                    Ok(Some((file, watermark))) if watermark >= Some(cut) => {
                        closing = closing.or((!store.is_write_only()).then_some(file))
                    }
                    _ => stale.push((store, name.clone())),
                }
            }
        }
        let Some(file) = closing else { return Ok(None) };
        for (store, name) in &stale {
            store.call(|it| it.store.replace(name, file.clone())).await?;
        }
        Ok(stale.iter().any(|(_, name)| *name == mark).then_some(mark))
    }

    async fn mend_side_file(&self, name: &str) -> Result<bool> {
        if names::is_permanent(name) {
            return self.restore(name).await;
        }
        let copies = self.copies(|archive| archive.side_file(name)).await?;
        match self.best_copy(&copies) {
            Some(file) => self.give(name, file, copies).await,
            None => copies.into_iter().find_map(Result::err).map_or(Ok(false), Err),
        }
    }

    fn best_copy(&self, copies: &[Result<Option<SideFile>>]) -> Option<Bytes> {
        let donors = self.stores.iter().zip(copies).filter(|(store, _)| !store.is_write_only());
        let best = donors.flat_map(|(_, copy)| copy).flatten().max_by_key(|(_, watermark)| watermark);
        best.map(|(file, _)| file.clone())
    }
}

impl Archive {
    /// For mending. A file that the store cannot read while it reads others is damaged, and no reason to wait.
    async fn side_file(&self, name: &str) -> Result<Option<SideFile>> {
        let store = self.store.clone().suspecting_any_file();
        match side_file(&store, self.ledger(), self.epoch().number, name).await {
            Err(damage @ Error::Damaged { .. }) => match self.check_present().await {
                Err(error) if error.is_outage() => Err(error),
                _ => Err(damage),
            },
            file => file,
        }
    }

    /// What is wrong with each side file that is damaged.
    pub(crate) async fn damaged_side_files(&self) -> Result<Vec<Error>> {
        let (present, mut faults) = (self.epochs().await?.last().map_or(0, |it| it.number), Vec::new());
        for name in side_files(&self.store, present).await? {
            match side_file(&self.store, self.ledger(), self.epoch().number, &name).await {
                Err(error) if error.is_transient() => return Err(error),
                checked => faults.extend(checked.err()),
            }
        }
        Ok(faults)
    }
}

/// The names that side files have, or may have, while `present` is the latest epoch.
pub(crate) async fn side_files(store: &Store, present: u32) -> Result<Vec<String>> {
    // An upgrade deletes notes, and a restore its claim, only before their epoch has begun.
    let mut folders = vec![upgrade::NOTES.to_owned(), names::LOSSES.to_owned()];
    folders.extend((1..=present).map(restores::claims_folder));
    let mut files = vec![restores::DRILL.to_owned()];
    for epoch in 0..=present {
        let (top, compared) = (names::epoch_folder(epoch), [names::streams(epoch), names::ids(epoch)]);
        let is_wanted = |name: &String| {
            !compared.contains(name) && !names::is_kept_by_its_writers(&name[top.len() + 1..])
        };
        files.extend(store.files(&top).await?.into_iter().filter(is_wanted));
        let inner = store.folders(&top).await?;
        folders.extend(inner.iter().map(|it| format!("{top}/{it}")).filter(is_wanted));
        if epoch < present {
            let shards = store.numbered_folders(&names::streams(epoch), 16).await?;
            files.extend(shards.into_iter().map(|shard| names::idle_mark(epoch, shard)));
        }
    }
    for folder in folders {
        files.extend(store.list(&folder).await?);
    }
    Ok(files)
}

/// It is checked if it has a checksum.
pub(crate) async fn side_file(
    store: &Store,
    ledger: LedgerId,
    present: u32,
    name: &str,
) -> Result<Option<SideFile>> {
    let Some(file) = store.get(name).await? else { return Ok(None) };
    if name.ends_with("/watermark") {
        let IdleMark { watermark, .. } = frame::decode(name, ledger, &file)?;
        return Ok(Some((file, Some(watermark))));
    } else if name.ends_with(".disk") {
        frame::decode::<u64>(name, ledger, &file)?;
    } else if name.starts_with(&(notes::folder(present) + "/")) && name.ends_with(".json") {
        notes::decode::<IgnoredAny>(store, ledger, name, &file).await?;
    } else if name.starts_with(&(witness_copy::folder(present) + "/"))
        && names::parse_witness_copy(name).is_some()
    {
        frame::decode::<Vec<Record>>(name, ledger, &file)?;
    } else if name.starts_with(upgrade::NOTES) {
        frame::decode::<Vec<u8>>(name, ledger, &file)?;
    }
    Ok(Some((file, None)))
}
