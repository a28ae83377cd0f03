//! Carrying out the reads of a shard that replays the archive.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use tollgate_archive::{Error, Mirrors, StreamCursor, Writer};
use tollgate_lane::{Keep, ReplayOutcome, ReplayRead, SpoolSlice, StreamRead, Upload, spent_from_elsewhere};
use tollgate_payment::{Input, LedgerId};
use tollgate_topology::{GroupId, IdRange, Now, Timestamp};

use crate::archiver::Archiver;
use crate::health::Work;
use crate::upload::load_records;

/// One read of other shards' streams ends after this many segments and searches, or once it has found this many coins.
const STEPS_AT_ONCE: usize = 64;
const SPENDS_AT_ONCE: usize = 32_768;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_replay_read(archiver: &Arc<Archiver>, group: GroupId, asked: Now, read: ReplayRead) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        let outcome = match read {
            ReplayRead::Own(spool) => read_own(&archiver, group, spool).await,
            ReplayRead::SpoolEnd(slice, keep) => read_spool_end(&archiver, group, slice, keep).await,
            ReplayRead::Spends { range, since, unread } => {
                let _permit = archiver.replay_reads.acquire().await.expect("it is never closed");
                read_spends(&archiver.archive.stores, range, since, unread).await
            }
        };
        match &outcome {
            Ok(outcome) => {
                log_progress(group, outcome);
                archiver.archive.health.note_over(Work::Upload(group));
            }
            // The check of the store raises the alarm for that, and says more.
            Err(Error::Untrusted) => {}
            Err(error) => archiver.archive.health.note_failure(Work::Upload(group), error),
        }
        archiver.lanes.finish_replay_read(group, asked, outcome.unwrap_or(ReplayOutcome::Failed));
    });
}

fn log_progress(group: GroupId, outcome: &ReplayOutcome) {
    match outcome {
        ReplayOutcome::StreamEnded(_) => {
            tracing::info!(%group, "replaying the archive: this shard's own stream is done; every other must now be archived up to the present");
        }
        ReplayOutcome::Spends { unread, .. } if unread.is_empty() => {
            tracing::info!(%group, "replaying the archive: every stream has been read");
        }
        _ => {}
    }
}

async fn read_own(archiver: &Archiver, group: GroupId, spool: Upload) -> Result<ReplayOutcome, Error> {
    let _permit = archiver.uploads.acquire().await.expect("it is never closed");
    let stores = &archiver.archive.stores;
    let any = stores.any().ok_or(Error::Untrusted)?;
    let from = spool.from.cursor(any.ledger(), any.epoch().number);
    let Some(segment) = stores.next_segment(&from).await? else {
        let idle = stores.idle_mark_in(from.epoch, from.shard()).await?;
        let watermark = Timestamp(idle.map_or(0, |it| it.watermark));
        if idle.is_none_or(|it| it.at != from) {
            return Ok(ReplayOutcome::StreamEnded(watermark));
        }
        let spooled = load_records(archiver, group, spool.slice).await;
        let judge = |it: Vec<_>| ReplayOutcome::of_idle_stream(from.position, watermark, &it);
        return Ok(spooled.map_or(ReplayOutcome::Failed, judge));
    };
    let Some(spooled) = load_records(archiver, group, spool.slice).await else {
        return Ok(ReplayOutcome::Failed);
    };
    // The segment will be trimmed, and its first writer may have died before it had reached every store.
    let (writer, records) = (Writer { node: archiver.settings.node, group }, segment.records().collect());
    _ = stores.append(writer, (from, spool.horizon), records, segment.header.watermark).await?;
    let outcome = spawn_blocking(move || ReplayOutcome::of_segment(&segment, &spooled)).await;
    Ok(outcome.expect("it does not panic"))
}

async fn read_spool_end(
    archiver: &Archiver,
    group: GroupId,
    slice: SpoolSlice,
    keep: Keep,
) -> Result<ReplayOutcome, Error> {
    let end = slice.end.position;
    let Some(last) = load_records(archiver, group, slice).await else { return Ok(ReplayOutcome::Failed) };
    let outcome = spawn_blocking(move || ReplayOutcome::of_spool_end(last, end, keep)).await;
    let mismatch = || Error::Mismatch { name: format!("the stream of shard {group}") };
    let outcome = outcome.expect("it does not panic").ok_or_else(mismatch)?;
    if let ReplayOutcome::Writes(undone) = &outcome {
        tracing::warn!(%group, payments = undone.len(), ?keep, "replaying the archive: undoing payments from before the loss");
    }
    Ok(outcome)
}

async fn read_spends(
    stores: &Mirrors,
    range: IdRange,
    since: Timestamp,
    streams: Option<Vec<StreamRead>>,
) -> Result<ReplayOutcome, Error> {
    let any = stores.any().ok_or(Error::Untrusted)?;
    let streams = streams.unwrap_or_else(|| any.roots().into_iter().map(old_stream).collect());
    let mut reader =
        SpendReader { stores, ledger: any.ledger(), range, since, spent: Vec::new(), unread: Vec::new() };
    let (mut steps_left, mut has_progressed) = (STEPS_AT_ONCE, false);
    'streams: for mut stream in streams {
        while let Some(fence) =
            stream.fenced_at.filter(|_| steps_left > 0 && reader.spent.len() < SPENDS_AT_ONCE)
        {
            match reader.step(&mut stream, fence).await {
                Ok(Step::Advanced) => (steps_left, has_progressed) = (steps_left - 1, true),
                Ok(Step::AwaitsUpload) => break,
                Ok(Step::Ended) => {
                    has_progressed = true;
                    continue 'streams;
                }
                // A read makes hundreds of requests, so one that had to succeed as a whole might never do so.
                // The next read meets the error again if it lasts.
                Err(_) if has_progressed => steps_left = 0,
                Err(error) => return Err(error),
            }
        }
        reader.unread.push(stream);
    }
    Ok(ReplayOutcome::Spends { spent: reader.spent, unread: reader.unread })
}

fn old_stream(origin: StreamCursor) -> StreamRead {
    StreamRead::new(origin, true)
}

/// Collects the coins of `range` that other shards' streams have spent after `since`.
struct SpendReader<'a> {
    stores: &'a Mirrors,
    ledger: LedgerId,
    range: IdRange,
    since: Timestamp,
    spent: Vec<Input>,
    unread: Vec<StreamRead>,
}

enum Step {
    Advanced,
    AwaitsUpload,
    Ended,
}

impl SpendReader<'_> {
    /// Makes one search, or reads one segment. A step that fails has changed nothing that the next attempt needs.
    async fn step(&mut self, stream: &mut StreamRead, fence: u64) -> Result<Step, Error> {
        let (range, since, is_owed) = (self.range, self.since, stream.cursor.position < fence);
        if stream.may_skip && is_owed {
            let later = self.stores.skip_until(&stream.cursor, since.0).await?;
            if let Some((start, origins)) = later.as_deref().and_then(<[_]>::split_first) {
                stream.cursor = *start;
                self.unread.extend(origins.iter().copied().map(old_stream));
            }
            stream.may_skip = false;
            return Ok(Step::Advanced);
        }
        stream.may_skip = false;
        // Looking for signs of a lost segment takes many requests, and only one before the fence matters.
        let next = match is_owed {
            true => self.stores.next_segment(&stream.cursor).await?,
            false => self.stores.segment_at(&stream.cursor).await?,
        };
        let Some(segment) = next else { return Ok(if is_owed { Step::AwaitsUpload } else { Step::Ended }) };
        let new_stream = segment.header.new_stream(self.ledger);
        self.unread.extend(new_stream.map(|(origin, born)| StreamRead::new(origin, born < since.0)));
        stream.cursor = segment.header.end;
        let found = spawn_blocking(move || spent_from_elsewhere(&segment, range, since)).await;
        self.spent.extend(found.expect("it does not panic"));
        Ok(Step::Advanced)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tollgate_archive::{
        Accepted, Appended, Archive, ArchiveLimits, ArchiveManifest, Record, Store, names,
    };
    use tollgate_payment::{Amount, CoinId, Draft, Expiry, Output, PaymentId, SecretKey};
    use tollgate_topology::NodeId;

    use super::*;

    const LEDGER: LedgerId = LedgerId([7; 16]);
    const LOWER_HALF: IdRange = IdRange { first: 0, last: u32::MAX / 2 };

    /// A payment whose home is in the upper half, and the coin of the lower half that it spends.
    fn payment(serial: u64) -> (Record, Input) {
        let (owner, amount) = (SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
        let coin = |byte| Input {
            coin: CoinId { payment: PaymentId([byte; 32]), index: serial as u16 },
            owner,
            amount,
        };
        let draft = Draft::transfer(
            vec![coin(0xf0), coin(1)],
            vec![Output { owner, amount: Amount::new(2).unwrap() }],
        );
        let payment = draft.expiring(Expiry(1_800_000_000)).seal().unwrap();
        let signed = payment.submission().clone();
        (Record::Payment(Accepted { id: payment.id(), serial, timestamp: serial, signed }), coin(1))
    }

    #[tokio::test]
    async fn a_replay_ends_although_every_read_of_the_streams_meets_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::directory(folder.path()).unwrap();
        let manifest = ArchiveManifest { ledger: LEDGER, period_seconds: 600 };
        Archive::create(&store, manifest, &[IdRange::ALL]).await.unwrap();
        let open = async || Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap();

        let archive = open().await;
        let (mut end, mut files, mut coins) = (archive.roots()[0], Vec::new(), Vec::new());
        for (record, coin) in (1..=4).map(payment) {
            files.push(folder.path().join(names::segment(&end)));
            coins.push(coin);
            let appended = archive.append(end, vec![record], 0).await.unwrap();
            let Appended::TrimTo(next) = appended else { panic!("{appended:?}") };
            end = next;
        }
        let read_without = async |segment: usize, unread: &Vec<StreamRead>| {
            let stores = Mirrors::new(1);
            let mirror = &stores.stores()[0];
            mirror.set_opened(open().await);
            mirror.confirm(stores.leave_probe(mirror, NodeId(1)).await.unwrap()).await;
            let sound = fs::read(&files[segment]).unwrap();
            fs::write(&files[segment], b"unreadable").unwrap();
            let outcome = read_spends(&stores, LOWER_HALF, Timestamp::ZERO, Some(unread.clone())).await;
            fs::write(&files[segment], sound).unwrap();
            outcome
        };

        let whole =
            StreamRead { fenced_at: Some(end.position), ..StreamRead::new(archive.roots()[0], false) };
        let (mut unread, mut found) = (vec![whole], Vec::new());
        assert!(read_without(0, &unread).await.is_err(), "a read that gets nowhere must raise the alarm");
        for segment in [1, 2, 3, 1] {
            if let Ok(ReplayOutcome::Spends { spent, unread: rest }) = read_without(segment, &unread).await {
                found.extend(spent);
                unread = rest;
            }
        }
        assert_eq!((unread, found), (Vec::new(), coins));
    }
}
