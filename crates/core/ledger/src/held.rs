//! What a shard keeps back until the entries that it rests on are [released](tollgate_multiraft::Release).
//!
//! A majority may forget an entry that is committed and not yet released. So nobody may learn anything from such an
//! entry that they would act on. Replies, grants and uploads wait here, each with the index that was applied when it was
//! made. Readers that need no leader are given the state as of the released index.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_multiraft::Release;
use tollgate_payment::Expiry;
use tollgate_probe::{Bug, planted};
use tollgate_topology::{ClientId, Now, Timestamp};

use crate::proposer::Replies;
use crate::{Grant, ShardReply, SpoolPlace, Upload};

/// A leader takes no more requests while it holds this many replies.
const MAX_HELD_REPLIES: usize = 1 << 18;

/// How far a shard's state had come at one index of its log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Milestone {
    pub spool_end: SpoolPlace,
    pub watermark: Timestamp,
    pub first_open_expiry: Expiry,
}

struct HeldBatch {
    index: u64,
    since: Now,
    replies: Replies,
    grants: Vec<(ClientId, Grant)>,
}

pub(crate) struct Held {
    progress: Release,
    now: Now,
    /// One for each index that is applied and not released.
    milestones: VecDeque<(u64, Milestone)>,
    /// `None` if this state was loaded at an index that is not yet released.
    pub released: Option<Milestone>,
    batches: VecDeque<HeldBatch>,
    reply_count: usize,
    upload: Option<(u64, Upload)>,
    /// [`crate::ShardState::finished_below`] as of an index that is not yet released, and as of one that is.
    next_finished_below: Option<(u64, Expiry)>,
    pub finished_below: Expiry,
    /// These may be sent.
    pub replies: Replies,
    pub grants: Vec<(ClientId, Grant)>,
}

impl Default for Held {
    /// Nothing counts as released until the replica has said how far it is.
    fn default() -> Self {
        Self {
            progress: Release {
                applied: u64::MAX,
                released: 0,
                is_stalled: false,
                is_old_tail_contested: true,
            },
            now: Now::ZERO,
            milestones: VecDeque::new(),
            released: None,
            batches: VecDeque::new(),
            reply_count: 0,
            upload: None,
            next_finished_below: None,
            finished_below: Expiry::ZERO,
            replies: Replies::new(),
            grants: Vec::new(),
        }
    }
}

impl Held {
    /// `milestone` describes the state at the applied index.
    pub fn advance(&mut self, now: Now, progress: Release, milestone: Milestone) {
        if progress.applied != self.progress.applied {
            self.milestones.push_back((progress.applied, milestone));
        }
        (self.now, self.progress) = (now, progress);
        let is_released = |index| index <= progress.released;
        while let Some((_, milestone)) = self.milestones.pop_front_if(|it| is_released(it.0)) {
            self.released = Some(milestone);
        }
        while let Some(batch) = self.batches.pop_front_if(|it| is_released(it.index)) {
            self.reply_count -= batch.replies.values().map(Vec::len).sum::<usize>();
            self.pass(batch.replies);
            self.grants.extend(batch.grants);
        }
        if let Some((_, expiry)) = self.next_finished_below.take_if(|it| is_released(it.0)) {
            self.finished_below = expiry;
        }
    }

    pub fn is_all_released(&self) -> bool {
        self.progress.applied <= self.progress.released
    }

    /// See [`Release::is_old_tail_contested`]. `None` until that is settled.
    pub fn is_old_tail_contested(&self) -> Option<bool> {
        self.is_all_released().then_some(self.progress.is_old_tail_contested)
    }

    /// Forgets how far the state had come, since a replay may undo some of that.
    pub fn forget_milestones(&mut self) {
        self.released = None;
        self.milestones.clear();
    }

    pub fn is_stalled(&self) -> bool {
        self.progress.is_stalled
    }

    pub fn is_full(&self) -> bool {
        self.reply_count >= MAX_HELD_REPLIES
    }

    pub fn longest_wait(&self, now: Now) -> Duration {
        self.batches.front().map_or(Duration::ZERO, |batch| now.saturating_sub(batch.since))
    }

    /// Takes what a leader has said from its applied state.
    pub fn add(&mut self, mut replies: Replies, grants: &mut Vec<(ClientId, Grant)>) {
        if self.is_all_released() || planted(Bug::AnswerUnreleased) {
            self.grants.append(grants);
            return self.pass(replies);
        }
        replies.retain(|&to, replies| {
            for reply in replies.extract_if(.., |(_, reply)| !must_be_held(reply)) {
                self.replies.entry(to).or_default().push(reply);
            }
            self.reply_count += replies.len();
            !replies.is_empty()
        });
        if !replies.is_empty() || !grants.is_empty() {
            let (index, grants) = (self.progress.applied, std::mem::take(grants));
            self.batches.push_back(HeldBatch { index, since: self.now, replies, grants });
        }
    }

    fn pass(&mut self, replies: Replies) {
        if self.replies.is_empty() {
            return self.replies = replies;
        }
        replies.into_iter().for_each(|(to, replies)| self.replies.entry(to).or_default().extend(replies));
    }

    /// Sends everybody who waits, and those whom a deposed leader had yet to tell, on to the next leader.
    pub fn redirect(&mut self, last_replies: Replies) {
        let held = Vec::from_iter(self.batches.drain(..).map(|batch| batch.replies));
        for mut replies in held.into_iter().chain([last_replies]) {
            let waiting = replies.values_mut().flatten().filter(|(_, reply)| must_be_held(reply));
            waiting.for_each(|(_, reply)| *reply = ShardReply::Elsewhere);
            self.pass(replies);
        }
        self.reply_count = 0;
    }

    pub fn add_upload(&mut self, upload: Upload) {
        self.upload = Some((self.progress.applied, upload));
    }

    pub fn take_released_upload(&mut self) -> Option<Upload> {
        let is_released = |index| index <= self.progress.released || planted(Bug::UploadUnreleased);
        self.upload.take_if(|it| is_released(it.0)).map(|(_, upload)| upload)
    }

    /// Drops the upload that waits, if there is one and it is not wanted. Returns whether it did.
    pub fn drop_upload_unless(&mut self, is_wanted: impl FnOnce(&Upload) -> bool) -> bool {
        self.upload.take_if(|(_, upload)| !is_wanted(upload)).is_some()
    }

    pub fn add_finished_below(&mut self, expiry: impl FnOnce() -> Expiry) {
        self.next_finished_below.get_or_insert_with(|| (self.progress.applied, expiry()));
    }
}

/// The other replies promise nothing, but for `TooOld`. That rests on a seal, which has itself waited.
fn must_be_held(reply: &ShardReply) -> bool {
    use ShardReply::{Busy, Elsewhere, Granted, GrantedSlowly, NoOffer, Parked, TooOld};
    !matches!(reply, Granted | GrantedSlowly | Parked { .. } | Busy(_) | Elsewhere | NoOffer | TooOld)
}
