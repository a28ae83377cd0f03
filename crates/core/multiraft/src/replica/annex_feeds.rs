//! Which voters a leader sends its new entries ahead of their logs, for their [annexes](crate::annex), and which entries.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_probe::{Bug, planted};
use tollgate_topology::{Membership, NodeId, Now, ReplicaId};

use super::leadership::CAUGHT_UP_ENTRIES;
use crate::disk::{Disk, Entry, EntryType};
use crate::raft_node::RaftNode;
use crate::timeouts::{ALIVE_FOR, FEED_ANNEX_AGAIN_AFTER, SUCCESSOR_HEARD_WITHIN};

/// More than a leader leaves uncommitted.
const WINDOW_ENTRIES: u64 = 2 * CAUGHT_UP_ENTRIES;
const MESSAGE_BYTES: usize = 256 << 10;
const MOST_PATIENCE: Duration = Duration::from_secs(2);

/// It lasts for one term of a leader, which need not serve yet.
#[derive(Default)]
pub(super) struct AnnexFeeds {
    term: u64,
    heard: BTreeMap<ReplicaId, Now>,
    feeds: BTreeMap<ReplicaId, Feed>,
}

struct Feed {
    /// The first entry that the voter is not known to have, and the first that has not been sent.
    wanted: u64,
    next: u64,
    /// Until the voter has stored a message, it is sent one at a time.
    is_probing: bool,
    /// Since when it has waited for `wanted` to be stored. It goes back there once its patience has run out.
    waits_since: Now,
    /// It doubles with each repeat and then follows the time of an answer, or copies would fill a narrow link.
    patience: Duration,
}

impl AnnexFeeds {
    /// Call it for each message that a leader of `term` takes.
    pub fn hear(&mut self, now: Now, term: u64, from: ReplicaId) {
        if self.term != term {
            *self = Self { term, ..Self::default() };
        }
        self.heard.insert(from, now);
    }

    /// Whether commits depend on an annex.
    pub fn is_feeding(&self, term: u64) -> bool {
        self.term == term && !self.feeds.is_empty()
    }

    pub fn forget(&mut self, node: NodeId) {
        self.feeds.retain(|id, _| id.node != node);
    }

    pub fn note_stored(&mut self, now: Now, voter: ReplicaId, index: u64) {
        if let Some(feed) = self.feeds.get_mut(&voter).filter(|it| index >= it.wanted) {
            (feed.wanted, feed.next) = (index + 1, feed.next.max(index + 1));
            let took = now - feed.waits_since;
            feed.patience =
                (3 * took).max(feed.patience * 7 / 8).clamp(FEED_ANNEX_AGAIN_AFTER, MOST_PATIENCE);
            (feed.is_probing, feed.waits_since) = (false, now);
        }
    }

    /// Each message that follows a lost one brings the same wish, and only the first counts.
    pub fn note_wanted(&mut self, voter: ReplicaId, index: u64) {
        if let Some(feed) = self.feeds.get_mut(&voter).filter(|it| !it.is_probing || it.wanted != index) {
            (feed.wanted, feed.next, feed.is_probing) = (index, index, true);
        }
    }

    /// The entries to send now, for the leader `own`, which has sealed.
    pub fn poll<D: Disk>(
        &mut self,
        now: Now,
        own: NodeId,
        (raft, members): (&RaftNode<D>, &Membership),
    ) -> Vec<(ReplicaId, Vec<Entry>)> {
        let (commit, base) = (raft.commit_index(), raft.store().base().index);
        let is_heard = |id, within| self.heard.get(&id).is_some_and(|&at| now <= at + within);
        let close = base.max(commit.saturating_sub(CAUGHT_UP_ENTRIES));
        let is_close = |id| raft.matched(id) >= close;
        let is_current = |id| is_close(id) && is_heard(id, SUCCESSOR_HEARD_WITHIN);
        if self.term != raft.term()
            || members.has_quorum(|node| node == own || members.on(node).is_some_and(|it| is_current(it.id)))
        {
            self.feeds.clear();
            return Vec::new();
        }
        // If the rest is on its way, or the voter has yet to say what it lacks, a feed would only send entries twice.
        let is_behind =
            |id| !is_close(id) && (raft.next_to_send(id) <= close || self.feeds.contains_key(&id));
        let needs_feed = |id: ReplicaId| id.node != own && is_behind(id) && is_heard(id, ALIVE_FOR);
        let voters = Vec::from_iter(members.voters().filter(|&id| needs_feed(id)));
        self.feeds.retain(|id, _| voters.contains(id));
        let feed = |id| {
            let wanted = if planted(Bug::AnnexAnywhere) { raft.last_index() } else { commit + 1 };
            let next = wanted;
            let feed = self.feeds.entry(id).or_insert(Feed {
                wanted,
                next,
                is_probing: true,
                waits_since: now,
                patience: FEED_ANNEX_AGAIN_AFTER,
            });
            Some((id, feed.take(now, raft)?))
        };
        voters.into_iter().filter_map(feed).collect()
    }
}

impl Feed {
    fn take<D: Disk>(&mut self, now: Now, raft: &RaftNode<D>) -> Option<Vec<Entry>> {
        let commit = raft.commit_index();
        let is_overdue = now >= self.waits_since + self.patience;
        if is_overdue && self.next > self.wanted {
            (self.next, self.is_probing, self.patience) =
                (self.wanted, true, MOST_PATIENCE.min(2 * self.patience));
        }
        if self.wanted <= raft.store().base().index && is_overdue {
            // The log no longer joins the voter's annex, which it may yet give up.
            (self.wanted, self.next) = (commit + 1, commit + 1);
        }
        if self.next >= self.wanted + if self.is_probing { 1 } else { WINDOW_ENTRIES } {
            return None;
        }
        let mut entries = raft.entries_from(self.next, MESSAGE_BYTES);
        let is_open_change = |it: &Entry| it.index > commit && it.entry_type != EntryType::EntryNormal;
        if let Some(change) = entries.iter().position(is_open_change).filter(|_| !planted(Bug::AnnexChanges))
        {
            entries.truncate(change);
        }
        let end = entries.last()?.index + 1;
        if std::mem::replace(&mut self.next, end) == self.wanted {
            self.waits_since = now;
        }
        Some(entries)
    }
}
