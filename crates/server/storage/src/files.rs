//! The thread that writes and reads checkpoints, pages and history. It runs every disk job except log writes, one at
//! a time and in order.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use tollgate_multiraft::disk::{Cursor, DiskDone, DiskJob, ExpiredRows, Piece};
use tollgate_payment::PaymentId;
use tollgate_topology::GroupId;

use crate::{
    OnDone, SharedStorage,
    checkpoints::{CheckpointFile, CheckpointWriter},
    failure::Result,
    history::{ANY_EXPIRY, Frozen, HistoryRow},
    pages::PageSet,
};

const ROWS_PER_PIECE: usize = (1 << 20) / HistoryRow::BYTES;

pub enum FileTask {
    /// Any job but [`DiskJob::Log`]. The rows of a [`DiskJob::WriteRows`] are already in the lane's buffer.
    Job(DiskJob, OnDone),
    /// Writes the oldest of a lane's frozen buffers to disk.
    Flush(Arc<Frozen>),
    ReadPage(GroupId, u64, Box<dyn FnOnce(Option<Bytes>) + Send>),
}

pub fn serve(shared: Arc<SharedStorage>, tasks: Receiver<FileTask>) -> Result<()> {
    let mut files = Files { shared, drafts: HashMap::new(), new_pages: HashMap::new() };
    for task in tasks {
        match task {
            FileTask::Job(job, on_done) => files.run(job, &*on_done)?,
            FileTask::ReadPage(group, number, on_read) => on_read(files.read_page(group, number)?),
            FileTask::Flush(frozen) => frozen.flush_oldest(|rows| files.shared.history.add(rows))?,
        }
    }
    Ok(())
}

struct Files {
    shared: Arc<SharedStorage>,
    drafts: HashMap<GroupId, CheckpointWriter>,
    /// The pages that this start has added to each group's present set, and has not deleted.
    new_pages: HashMap<GroupId, BTreeSet<u64>>,
}

impl Files {
    fn run(&mut self, job: DiskJob, on_done: &dyn Fn(DiskDone)) -> Result<()> {
        let SharedStorage { checkpoints, pages, .. } = &*self.shared;
        match job {
            DiskJob::Log { .. } => unreachable!("the log has a queue of its own"),
            DiskJob::BeginCheckpoint(group, header) => {
                self.drafts.remove(&group);
                self.drafts.insert(group, checkpoints.begin(group, header)?);
            }
            DiskJob::WritePiece { group, piece, token } => {
                match piece {
                    Piece::State(bytes) => {
                        self.drafts.get_mut(&group).expect("a checkpoint was begun").append(&bytes)?;
                        self.shared.stats.lock().checkpoint_written_bytes += bytes.len() as u64;
                    }
                    Piece::Page(number, bytes) => {
                        let own = checkpoints.page_set(group);
                        self.drafts.get_mut(&group).expect("a checkpoint was begun").set_page_set(own.next());
                        if !pages.share_with_next(own, number, &bytes)? {
                            self.write_page(own.next(), number, &bytes)?;
                        }
                    }
                    Piece::History(_) => unreachable!("rows have a job of their own"),
                }
                on_done(DiskDone::PieceWritten { group, token });
            }
            DiskJob::WriteRows { group, token, .. } => on_done(DiskDone::PieceWritten { group, token }),
            DiskJob::WritePage { group, number, bytes } => {
                self.write_page(checkpoints.page_set(group), number, &bytes)?;
                self.new_pages.entry(group).or_default().insert(number);
                self.shared.page_backlog.remove(bytes.len());
            }
            // The lane queued a flush of its history before this job, so those rows are already synced.
            DiskJob::FinishCheckpoint { group, token } => {
                let draft = self.drafts.remove(&group).expect("a checkpoint was begun");
                let (first_page, old_set) = (draft.header().pages.start, checkpoints.page_set(group));
                checkpoints.finish(draft, self.shared.history.edition())?;
                on_done(DiskDone::CheckpointFinished { group, token });
                let set = checkpoints.page_set(group);
                self.new_pages
                    .entry(group)
                    .or_default()
                    .retain(|&number| set == old_set && number >= first_page);
                pages.retain(set, |number| number >= first_page)?;
            }
            DiskJob::AbandonCheckpoint(group) => {
                self.drafts.remove(&group);
                pages.retain(checkpoints.page_set(group), |_| true)?;
            }
            DiskJob::DeleteCheckpoint(group) => {
                self.new_pages.remove(&group);
                checkpoints.delete(group).and_then(|()| pages.delete(group))?
            }
            DiskJob::ForgetHistory(range) => {
                self.shared.history.forget(range, ANY_EXPIRY, checkpoints.ages())?
            }
            DiskJob::ForgetExpired(range, horizon) => {
                self.shared.history.forget(range, horizon.0.into(), checkpoints.ages())?
            }
            DiskJob::ReadExpired { group, range, expiries, authors, max_rows } => {
                let widened = expiries.start.0.into()..expiries.end.0.into();
                let (range, rows) = self.shared.history.scan_part(range, widened, &authors, max_rows)?;
                let rows = rows.iter().map(|row| (row.id(), row.record())).collect();
                on_done(DiskDone::ExpiredRead(ExpiredRows { group, range, expiries, rows }));
            }
            DiskJob::ReadPiece { group, index, cursor, token } => {
                let checkpoint =
                    checkpoints.get(group).filter(|found| found.header().position.index == index);
                let read = match (checkpoint, cursor) {
                    (Some(checkpoint), Cursor::State(number)) => read_state(group, &checkpoint, number)?,
                    (Some(checkpoint), Cursor::History(from)) => Some(self.read_history(&checkpoint, from)?),
                    (Some(checkpoint), Cursor::Page(number))
                        if checkpoint.header().pages.contains(&number) =>
                    {
                        let next = checkpoint.header().cursor_at_page(number + 1);
                        Some((
                            Piece::Page(number, pages.read_needed(checkpoints.page_set(group), number)?),
                            Some(next),
                        ))
                    }
                    _ => None,
                };
                on_done(DiskDone::PieceRead { group, token, read });
            }
        }
        Ok(())
    }

    /// A page that is gone although this thread has not deleted it is damage.
    fn read_page(&self, group: GroupId, number: u64) -> Result<Option<Bytes>> {
        let SharedStorage { checkpoints, pages, .. } = &*self.shared;
        let is_held = self.new_pages.get(&group).is_some_and(|pages| pages.contains(&number))
            || checkpoints.get(group).is_some_and(|it| it.header().pages.contains(&number));
        is_held.then(|| pages.read_needed(checkpoints.page_set(group), number)).transpose()
    }

    fn write_page(&self, set: PageSet, number: u64, bytes: &[u8]) -> Result<()> {
        self.shared.pages.write(set, number, bytes)?;
        self.shared.stats.lock().spool_written_bytes += bytes.len() as u64;
        Ok(())
    }

    fn read_history(&self, checkpoint: &CheckpointFile, from: PaymentId) -> Result<(Piece, Option<Cursor>)> {
        let (range, expiries) = (checkpoint.header().range, checkpoint.header().horizon.0.into()..ANY_EXPIRY);
        let rows = self.shared.history.scan(
            range,
            from,
            expiries,
            &checkpoint.header().authors,
            ROWS_PER_PIECE + 1,
        )?;
        let next = rows.get(ROWS_PER_PIECE).map(|row| Cursor::History(row.id()));
        let rows = rows.iter().take(ROWS_PER_PIECE).map(|row| (row.id(), row.record()));
        Ok((Piece::History(rows.collect()), next))
    }
}

fn read_state(
    group: GroupId,
    checkpoint: &CheckpointFile,
    number: u64,
) -> Result<Option<(Piece, Option<Cursor>)>> {
    if number >= checkpoint.piece_count() {
        return Ok(None);
    }
    let next = if number + 1 < checkpoint.piece_count() {
        Some(Cursor::State(number + 1))
    } else {
        let header = checkpoint.header();
        (group != GroupId::DIRECTORY).then(|| header.cursor_at_page(header.pages.start))
    };
    Ok(Some((Piece::State(checkpoint.piece(number)?.into()), next)))
}
