//! Lets a team leader's followers make two thirds of its large uploads.
//!
//! Encoding a team's payments and sending them to two stores takes about a third of a small machine's core. The log fixes where
//! each upload ends, so any replica writes the same file. A *deputy* writes it just as a leader would, has it
//! [witnessed](crate::witnesses) in its own name, and only then tells the leader, which logs the trim.
//!
//! Whatever goes wrong, the leader makes the upload itself. So only leaders judge a failure, and raise its alarm.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::StreamCursor;
use tollgate_ledger::{SpoolCut, Upload, UploadOutcome};
use tollgate_probe::reached;
use tollgate_topology::{GroupId, NodeId, Now};

/// A follower learns that the cut is committed only with the next entry or heartbeat.
const CUT_APPLIED_WITHIN: Duration = Duration::from_millis(500);
/// After this long, a leader waits only for a deputy that keeps up with the log.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// After any failure, a leader makes a shard's uploads itself for this long.
const ALONE_FOR: Duration = Duration::from_secs(30);

/// Names an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Errand {
    pub group: GroupId,
    /// The position of the spool's front.
    pub from: u64,
    pub cut: SpoolCut,
}

impl Errand {
    pub(crate) fn of(group: GroupId, Upload { from, slice, .. }: &Upload) -> Self {
        Self {
            group,
            from: from.place().position,
            cut: SpoolCut { end: slice.end, watermark: slice.watermark },
        }
    }
}

/// A lane has one upload of a shard under way, since an outcome does not say whose it is.
enum Job {
    Own,
    Delegated { errand: Errand, deputy: NodeId, since: Now },
    ForLeader { errand: Errand, leader: NodeId },
}

#[derive(Default)]
pub(crate) struct Deputies {
    /// See [`tollgate_ledger::UploadTuning::deputy_within`].
    patience: Duration,
    jobs: BTreeMap<GroupId, Job>,
    /// Each shard whose last upload here has failed, or has lately done so, and until when it has no deputy.
    alone_until: BTreeMap<GroupId, Option<Now>>,
    /// The last errand of each shard that has yet to begin: its leader, and when it is refused.
    waiting: BTreeMap<GroupId, (NodeId, Errand, Now)>,
    /// The uploads to make on this node, yet to be handed out.
    pub uploads: Vec<(GroupId, Upload)>,
    /// What the shards here have yet to be told of their uploads.
    pub outcomes: Vec<(GroupId, UploadOutcome)>,
}

impl Deputies {
    pub fn new(patience: Duration) -> Self {
        Self { patience, ..Self::default() }
    }

    /// Takes a leader's upload. Returns the errand, if it is to be sent to the `deputy`.
    pub fn begin(
        &mut self,
        now: Now,
        group: GroupId,
        upload: Upload,
        deputy: Option<NodeId>,
    ) -> Option<(NodeId, Errand)> {
        if let Some(Job::ForLeader { .. }) = self.jobs.get(&group) {
            self.outcomes.push((group, UploadOutcome::Failed));
        } else if let Some(deputy) = deputy.filter(|_| !self.alone_until.contains_key(&group)) {
            let errand = Errand::of(group, &upload);
            self.jobs.insert(group, Job::Delegated { errand, deputy, since: now });
            return Some((deputy, errand));
        } else {
            self.start(group, Job::Own, upload);
        }
        None
    }

    pub fn take_errand(&mut self, now: Now, leader: NodeId, errand: Errand) {
        if !matches!(self.jobs.get(&errand.group), Some(Job::ForLeader { errand: begun, .. }) if *begun == errand)
        {
            self.waiting.insert(errand.group, (leader, errand, now + CUT_APPLIED_WITHIN));
        }
    }

    /// `upload_for` gives what the replica here would upload for that leader now. Returns the errands that are refused.
    pub fn begin_errands(
        &mut self,
        now: Now,
        upload_for: impl Fn(GroupId, NodeId) -> Option<Upload>,
    ) -> Vec<(NodeId, Errand)> {
        let mut refused = Vec::new();
        for (group, (leader, errand, until)) in std::mem::take(&mut self.waiting) {
            let upload = (!self.jobs.contains_key(&group)).then(|| upload_for(group, leader)).flatten();
            match upload.filter(|it| Errand::of(group, it) == errand) {
                Some(upload) => self.start(group, Job::ForLeader { errand, leader }, upload),
                None if now < until => _ = self.waiting.insert(group, (leader, errand, until)),
                None => refused.push((leader, errand)),
            }
        }
        refused
    }

    /// Takes the witnessed outcome of an upload on this node. Returns the errand and its leader, unless it was the shard's own.
    pub fn finish(&mut self, now: Now, group: GroupId, outcome: UploadOutcome) -> Option<(NodeId, Errand)> {
        match self.jobs.remove(&group) {
            Some(Job::ForLeader { errand, leader }) => return Some((leader, errand)),
            // An earlier replica began this one.
            Some(job @ Job::Delegated { .. }) => _ = self.jobs.insert(group, job),
            Some(Job::Own) | None => {}
        }
        if matches!(outcome, UploadOutcome::Failed | UploadOutcome::Diverged) {
            self.alone_until.insert(group, None);
        } else if let Some(until) = self.alone_until.get_mut(&group) {
            until.get_or_insert(now + ALONE_FOR);
        }
        self.outcomes.push((group, outcome));
        None
    }

    /// Takes a deputy's answer: the bounds of the segment, if it is stored.
    pub fn hear(&mut self, from: NodeId, answered: Errand, stored: Option<[StreamCursor; 2]>) {
        let group = answered.group;
        if !matches!(self.jobs.get(&group), Some(&Job::Delegated { errand, deputy, .. }) if (errand, deputy) == (answered, from))
        {
            return;
        }
        let Some([start, end]) = stored else { return self.take_back(group) };
        reached("archive: a deputy made an upload");
        self.jobs.remove(&group);
        self.outcomes.push((group, UploadOutcome::Stored { start, end }));
    }

    pub fn tick(&mut self, now: Now, do_voters_keep_up: impl Fn(GroupId) -> bool) {
        self.alone_until.retain(|_, until| until.is_none_or(|until| now < until));
        let patience = self.patience;
        let is_late = |group, job: &Job| {
            matches!(*job, Job::Delegated { since, .. }
                if now >= since + ANSWER_WITHIN && (now >= since + patience || !do_voters_keep_up(group)))
        };
        while let Some((&group, _)) = self.jobs.iter().find(|(group, job)| is_late(**group, job)) {
            self.take_back(group);
        }
    }

    /// The shard then tries again.
    fn take_back(&mut self, group: GroupId) {
        reached("archive: a leader took an upload back");
        self.jobs.remove(&group);
        self.alone_until.insert(group, None);
        self.outcomes.push((group, UploadOutcome::Failed));
    }

    fn start(&mut self, group: GroupId, job: Job, upload: Upload) {
        self.jobs.insert(group, job);
        self.uploads.push((group, upload));
    }
}
