//! What a Raft group replicates: a shard, or the directory.

use std::ops::Range;

use bytes::Bytes;
use tollgate_payment::Expiry;
use tollgate_topology::{Incarnation, Now};
use tollgate_witness_rules::Bounds;

use crate::Proposal;
use crate::disk::{Author, Authors};

/// A deterministic state machine, together with what its leader keeps in memory to serve it.
pub trait StateMachine: Sized {
    /// Applies a committed entry. It is `ours` if it is the oldest unapplied one that
    /// [`StateMachine::take_proposal`] gave since [`StateMachine::lead`] was last called.
    fn apply(&mut self, now: Now, entry: &[u8], ours: bool);

    /// Whether an entry has shown that the log was written against another state than this one. Nothing more is applied.
    fn has_forked(&self) -> bool {
        false
    }

    /// Whether this state has something that may be stored nowhere but in the group's replicas, and that can be [compared](crate::Doubt).
    fn may_have_only_copy(&self) -> bool {
        false
    }

    /// For traces: when the entry that is applied next was appended here, and when it was synced, if that is known.
    fn note_sync(&mut self, _time: Option<Range<Now>>) {}

    /// Gives up the IDs from prefix `at` on, as a new machine. Never called during a capture.
    fn split(&mut self, at: u32) -> Self;

    /// Tells the machine to start or stop serving. When it starts, everything that earlier leaders committed is
    /// applied. When it stops, its outstanding proposals may or may not commit.
    fn lead(&mut self, now: Now, leading: bool);

    /// Called at the end of each poll. A stalled leader has waited long for its witnesses, and should refuse requests.
    fn set_stalled(&mut self, _is_stalled: bool) {}

    /// Called at each poll of a leader. While it `doubts`, those starts of restarted witnesses are all that vouch for its log. Returns whether it may
    /// serve all the same, because it does not doubt or because the archive has shown nothing that this state lacks.
    fn check_archive(&mut self, _doubts: Option<Vec<Incarnation>>) -> bool {
        true
    }

    /// Upper bounds that will still hold once `unapplied`, the next of this machine's entries in the log, are applied. They may be
    /// any leader's. A leader calls it for every mark, and so for nearly every entry once, whether or not it serves yet.
    fn bounds(&self, _unapplied: &[Bytes]) -> Bounds {
        Bounds::default()
    }

    /// Whether [`StateMachine::take_proposal`] has anything to give.
    fn has_proposal(&self) -> bool;

    /// The next log entry, which is not empty. The caller always appends it to the leader's log.
    fn take_proposal(&mut self) -> Proposal;

    /// Closes the batch of reads that wait for a quorum, if there are any. Later reads join the next batch.
    fn close_reads(&mut self) -> bool;

    /// A quorum has confirmed this leader since the batch was closed, and all that was then committed is
    /// applied. Only one batch is closed at a time.
    fn answer_reads(&mut self, now: Now);

    /// Starts to copy out the replicated state as it is now, while entries go on being applied.
    fn begin_capture(&mut self);

    /// The next piece of the capture, of about `max_bytes`; there is at least one. `None` ends the capture.
    fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>>;

    fn abandon_capture(&mut self);

    /// Loads the next piece of a capture into a machine that began empty.
    fn restore_piece(&mut self, piece: &[u8]);

    /// The approximate size of a capture.
    fn size_bytes(&self) -> u64;

    /// The machine will never again read [history](crate::disk::History) that expires below this.
    fn horizon(&self) -> Expiry {
        Expiry::ZERO
    }

    /// The rows of history that are part of the state. A capture leaves this out.
    fn authors(&self) -> Authors {
        Authors::default()
    }

    /// Called once before any entry is applied, except on a machine that a split has made. It names the rows that the state
    /// begins with, and the author under which it is to write its own.
    fn open_history(&mut self, _inherited: Authors, _own: Author) {}

    /// The [pages](crate::disk) that are part of the state. A capture leaves their contents out.
    fn pages(&self) -> Range<u64> {
        0..0
    }

    /// The next page that must go to disk: to free memory, or because a capture that names it has begun.
    fn take_page(&mut self) -> Option<(u64, Bytes)> {
        None
    }

    /// Before a replay, the machine is shown its last committed entries, the newest first, until it returns true. It can then
    /// leave unwritten the pages that those entries drop.
    fn foresee(&mut self, _entry: &[u8]) -> bool {
        true
    }

    /// The size of the pages in memory that a checkpoint would have to write.
    fn unwritten_page_bytes(&self) -> u64 {
        0
    }

    /// The size of the pages on disk that only the last checkpoint still needs.
    fn obsolete_page_bytes(&self) -> u64 {
        0
    }
}
