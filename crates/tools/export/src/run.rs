//! Writing and reading one run, a file ahead of the caller.

use futures::future::RemoteHandle;
use tokio::sync::mpsc;
use tollgate_archive::exports::{CoinRow, Encoded, Stamp};
use tollgate_archive::{Error as ArchiveError, compute};
use tollgate_topology::FineRange;

use crate::manifest::{CoinFile, Run};
use crate::stores::Stores;
use crate::tasks::spawn;
use crate::{Error, Limits, Result};

/// Where runs are written, and under which stamp.
#[derive(Clone)]
pub(crate) struct Sink {
    pub stores: Stores,
    pub stamp: Stamp,
    pub limits: Limits,
}

pub(crate) struct RunWriter {
    sink: Sink,
    rows: Vec<CoinRow>,
    upload: Option<RemoteHandle<Result<CoinFile>>>,
    run: Run,
}

impl RunWriter {
    pub fn new(sink: &Sink) -> Self {
        Self { sink: sink.clone(), rows: Vec::new(), upload: None, run: Run::new() }
    }

    /// Rows must come in order.
    pub async fn push(&mut self, mut rows: &[CoinRow]) -> Result<()> {
        while !rows.is_empty() {
            let room = self.sink.limits.file_rows - self.rows.len();
            let (now, later) = rows.split_at(room.min(rows.len()));
            self.rows.reserve_exact(room);
            self.rows.extend_from_slice(now);
            rows = later;
            if now.len() == room {
                self.flush().await?;
            }
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Run> {
        while self.upload.is_some() || !self.rows.is_empty() {
            self.flush().await?;
        }
        Ok(self.run)
    }

    /// Waits for the last upload, and begins the next.
    async fn flush(&mut self) -> Result<()> {
        if let Some(upload) = self.upload.take() {
            self.run.push(upload.await?);
        }
        let (rows, Sink { stores, stamp, .. }) = (std::mem::take(&mut self.rows), self.sink.clone());
        let (Some(first), Some(last)) = (rows.first(), rows.last()) else { return Ok(()) };
        let (first, last, count, ledger) = (first.payment, last.payment, rows.len() as u64, stores.ledger());
        self.upload = Some(spawn(async move {
            let file = compute(move || Encoded::coins(ledger, stamp, &rows)).await;
            stores.write(&file).await?;
            Ok(CoinFile { name: file.name().into(), rows: count, first, last })
        }));
        Ok(())
    }
}

pub(crate) struct RunReader {
    chunks: mpsc::Receiver<Vec<CoinRow>>,
    task: Option<RemoteHandle<Result<()>>>,
}

impl RunReader {
    pub fn new(stores: &Stores, run: &Run, range: FineRange, chunk_bytes: usize) -> Self {
        let files = Vec::from_iter(run.iter().filter(|file| file.span().overlaps(&range)).cloned());
        let ((sender, chunks), stores) = (mpsc::channel(1), stores.clone());
        let task = spawn(async move {
            for CoinFile { name, .. } in files {
                let mut groups =
                    or_lost(&name, stores.find_due(|it| it.exports().open_coins(&name, range)).await)?;
                while let Some(taken) = groups.take(chunk_bytes as u64) {
                    let Ok(slot) = sender.reserve().await else { return Ok(()) };
                    let mut rows =
                        or_lost(&name, stores.find_due(|it| it.exports().read_coins(&taken)).await)?;
                    rows.truncate(rows.partition_point(|row| row.place() <= range.last));
                    rows.drain(..rows.partition_point(|row| row.place() < range.first));
                    if !rows.is_empty() {
                        slot.send(rows);
                    }
                }
            }
            Ok(())
        });
        Self { chunks, task: Some(task) }
    }

    /// The next rows in the range. It is empty only at the end.
    pub async fn next(&mut self) -> Result<Vec<CoinRow>> {
        let chunk = self.chunks.recv().await;
        if let Some(task) = self.task.take_if(|_| chunk.is_none()) {
            task.await?;
        }
        Ok(chunk.unwrap_or_default())
    }
}

pub(crate) fn or_lost<T>(name: &str, read: Result<Option<T>, ArchiveError>) -> Result<T> {
    match read {
        Ok(Some(found)) => Ok(found),
        Ok(None) | Err(ArchiveError::Damaged { .. }) => Err(Error::Lost { name: name.into() }),
        Err(error) => Err(error.into()),
    }
}
