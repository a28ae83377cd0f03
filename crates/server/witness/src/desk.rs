//! The one task that touches a witness's marks. It takes every job that has gathered, syncs once, and only then lets
//! anything out.
//!
//! It shares its thread with the readers of the channels, and blocks it during a sync. The next batch gathers in the sockets
//! meanwhile, and the readers have all run by the time that this task runs again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, time::Instant};

use anyhow::{Context, ensure};
use tokio::sync::{mpsc, oneshot};
use tollgate_mesh::{Channel, Messages};
use tollgate_pki::{Certificate, Identity, Role};
use tollgate_witness_rules::{Gathering, MarkReply, Witness};

use crate::copies::CopyFigures;
use crate::disk::Disk;
use crate::hearing::Hearing;
use crate::uncopied::Uncopied;
use crate::wire::{Reply, Request, WitnessStatus};

type AfterSync = Box<dyn FnOnce() + Send>;

enum Job {
    Request(Arc<Channel>, Request),
    Visit(Box<dyn FnOnce(&mut Desk) -> AfterSync + Send>),
}

/// The queue needs no bound of its own: a reader yields to the desk after 128 reads at most, and a visitor waits for its result.
#[derive(Clone)]
pub struct DeskQueue(mpsc::UnboundedSender<Job>);

pub struct Desk {
    pub witness: Witness,
    pub(crate) disk: Disk,
    pub(crate) uncopied: Uncopied,
    identity: Identity,
    /// How many of the witness's revoked names the identity has been given.
    refused: usize,
    /// Set until it knows which nodes are removed.
    pub(crate) hearing: Option<Hearing>,
    /// A sound node has shown a reply that this start has forgotten. Nothing more may leave the desk.
    is_reverted: bool,
    pub(crate) copies: Arc<CopyFigures>,
    jobs: mpsc::UnboundedReceiver<Job>,
    started: Instant,
    gathering: Gathering,
    sync_us: u64,
    syncs: u64,
    written_bytes: u64,
    packets_sent: u64,
}

impl DeskQueue {
    pub fn push(&self, channel: Arc<Channel>, request: Request) {
        _ = self.0.send(Job::Request(channel, request));
    }

    /// Runs `visitor` at the desk, and returns its result once all that it saw is synced. `None` if the desk has stopped.
    pub async fn visit<T: Send + 'static>(
        &self,
        visitor: impl FnOnce(&mut Desk) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, result) = oneshot::channel();
        _ = self.0.send(Job::Visit(Box::new(|desk| {
            let value = visitor(desk);
            Box::new(|| _ = reply.send(value))
        })));
        result.await.ok()
    }
}

impl Desk {
    pub fn new(
        witness: Witness,
        disk: Disk,
        uncopied: Uncopied,
        identity: Identity,
        copies: Arc<CopyFigures>,
    ) -> (Self, DeskQueue) {
        let ((queue, jobs), started) = (mpsc::unbounded_channel(), Instant::now());
        let (gathering, sync_us, syncs, written_bytes, packets_sent) = Default::default();
        identity.revoke(witness.revoked().clone());
        let desk = Self {
            refused: 0,
            hearing: None,
            is_reverted: false,
            witness,
            disk,
            uncopied,
            identity,
            copies,
            jobs,
            started,
            gathering,
            sync_us,
            syncs,
            written_bytes,
            packets_sent,
        };
        (desk, DeskQueue(queue))
    }

    /// After a failed sync nothing more is answered, since memory then has marks that the disk may lack.
    pub async fn serve(mut self) -> anyhow::Result<()> {
        let (mut jobs, mut visits) = (Vec::new(), Vec::new());
        let mut replies: Vec<(Arc<Channel>, Messages)> = Vec::new();
        let mut has_paused = false;
        while self.jobs.recv_many(&mut jobs, usize::MAX).await > 0 {
            for job in jobs.drain(..) {
                match job {
                    _ if self.is_reverted => {}
                    Job::Visit(visitor) => visits.push(visitor(&mut self)),
                    Job::Request(channel, request) => {
                        let Some(request) = self.screen(&channel.peer, request) else { continue };
                        match (self.answer(request)?, replies.last_mut()) {
                            (reply, Some((last, messages))) if Arc::ptr_eq(last, &channel) => {
                                messages.push(&reply)
                            }
                            (reply, _) => replies.push((channel, Messages::of(&reply))),
                        }
                    }
                }
            }
            ensure!(
                !self.is_reverted,
                "it was reverted with its memory, since a node has a reply that it has forgotten. Start it again"
            );
            let may_pause = !std::mem::take(&mut has_paused) && self.witness.has_unsynced();
            if let Some(pause) = self.gathering.pause().filter(|_| may_pause) {
                tokio::time::sleep(pause).await;
                if !self.jobs.is_empty() {
                    has_paused = true;
                    continue;
                }
            }
            self.sync().context("cannot sync its marks")?;
            self.packets_sent += replies.len() as u64;
            replies.drain(..).for_each(|(channel, messages)| channel.answer(&messages));
            visits.drain(..).for_each(|finish| finish());
        }
        Ok(())
    }

    pub fn status(&self) -> WitnessStatus {
        let (start, expires) = (self.witness.identity(), self.identity.expires());
        WitnessStatus {
            name: self.identity.certificate().name,
            build: tollgate_process::Build::of_process().to_string(),
            formats: tollgate_process::offered_formats(),
            disk: start.disk,
            incarnation: start.incarnation,
            standing: self.witness.standing(),
            groups: self.witness.marks().len() as u64,
            archive_lag_ms: self.copies.lag().map(|lag| lag.as_millis() as u64),
            sync_us: self.sync_us,
            syncs: self.syncs,
            certificate_expires_s: expires.duration_since(std::time::UNIX_EPOCH).map_or(0, |it| it.as_secs()),
            uptime_s: self.started.elapsed().as_secs(),
            cpu_us: tollgate_process::cpu_time().as_micros() as u64,
            resident_bytes: tollgate_process::resident_bytes(),
            disk_written_bytes: self.written_bytes + self.copies.written_bytes(),
            packets_sent: self.packets_sent,
        }
    }

    pub(crate) fn end_hearing(&mut self, revoked: BTreeSet<String>) {
        self.witness.revoke(revoked);
        for held in self.hearing.take().map_or_else(Vec::new, |it| it.into_held(self.witness.revoked())) {
            self.witness.note_rotation(held.last_rotation);
            self.is_reverted |= held.shows_revert;
        }
    }

    /// What is left of a request whose sender is, or may be, removed.
    fn screen(&mut self, peer: &Certificate, request: Request) -> Option<Request> {
        if peer.role == Role::Operator {
            return Some(request);
        } else if self.witness.revoked().contains(&peer.name) {
            return None;
        }
        let Some(hearing) = &mut self.hearing else { return Some(request) };
        let (revoked, harmless) = match &request {
            Request::Marks(_) => (hearing.hear(&peer.name, &BTreeSet::new()), None),
            // With no names, it is the question of a node that does not know either.
            Request::Revoke(names) if !names.is_empty() => {
                (hearing.hear(&peer.name, names), Some(Request::Revoke(BTreeSet::new())))
            }
            &Request::NoteRotation(number) => {
                let held = hearing.held_for(&peer.name);
                held.last_rotation = number.max(held.last_rotation);
                (None, Some(Request::NoteRotation(0)))
            }
            &Request::Remind(receipt) if self.witness.has_forgotten(receipt) => {
                hearing.held_for(&peer.name).shows_revert = true;
                (None, None)
            }
            // A spare hears nothing else. A raise repeats it until the status shows the format.
            Request::RequireFormat(_) => (hearing.hear(&peer.name, &BTreeSet::new()), Some(Request::Status)),
            Request::Revoke(_) | Request::Remind(_) | Request::Status => return Some(request),
            Request::AllMarks { .. }
            | Request::AdmitRestore(_)
            | Request::OverlappingMarks(..)
            | Request::SeekProbe(..)
            | Request::SeekWritten(..) => return None,
        };
        let Some(revoked) = revoked else { return harmless };
        self.end_hearing(revoked);
        (!self.is_reverted).then_some(request)
    }

    fn answer(&mut self, request: Request) -> io::Result<Reply> {
        Ok(match request {
            Request::Marks(request) => Reply::Marks(MarkReply {
                wall_clock: tollgate_process::wall_clock(),
                ..self.witness.answer(request)
            }),
            Request::Remind(receipt) => {
                self.is_reverted |= self.witness.has_forgotten(receipt);
                Reply::Reminded
            }
            Request::Status => Reply::Status(self.status()),
            Request::AdmitRestore(stores) => Reply::RivalRestore(self.witness.admit_restore(stores)),
            Request::AllMarks { retires } => {
                if retires {
                    tracing::warn!("an operator has retired this witness for good");
                    self.witness.retire();
                }
                let marks = self.witness.marks().map(|(group, mark)| (group, mark.clone()));
                Reply::AllMarks(self.status(), marks.collect())
            }
            Request::Revoke(names) => {
                self.witness.revoke(names);
                Reply::Revoked(self.witness.revoked().clone())
            }
            Request::NoteRotation(number) => {
                self.witness.note_rotation(number);
                Reply::LastRotation(self.witness.last_rotation())
            }
            Request::SeekProbe(..) | Request::SeekWritten(..) => unreachable!("the lookout answers it"),
            Request::OverlappingMarks(..) => unreachable!("its reader has unpacked it"),
            Request::RequireFormat(format) => {
                self.disk.require_format(format, &mut self.witness)?;
                Reply::Status(self.status())
            }
        })
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.witness.revoked().len() > self.refused {
            self.refused = self.witness.revoked().len();
            self.identity.revoke(self.witness.revoked().clone());
        }
        let began = Instant::now();
        let bytes = self.disk.sync(&mut self.witness)?;
        if bytes > 0 {
            self.gathering.note_sync(began.elapsed());
            self.syncs += 1;
            self.written_bytes += bytes as u64;
            self.sync_us = (7 * self.sync_us + began.elapsed().as_micros() as u64) / 8;
        }
        Ok(())
    }
}
