# `raft` 0.7 lacks two later fixes

Subject: Replication, splits and moves

- **Outcome:** Both are guarded against in `multiraft/src/raft_node.rs`. Neither could give a wrong answer.
- **Tests:** `raft_node/tests.rs`. Each also shows the fault without its guard, and so will say when an upgrade has made that needless.

## Pull request 557: a late rejection

A leader that probes a follower believed a rejection that had been delayed, and went back behind entries that the follower had since acknowledged. It then sent
those again, or a snapshot if they were trimmed. Our mesh may reorder and duplicate, so we can meet this.

The fix in `raft` bounds the next index from below. From outside, that would come too late, since the step has by then made its message. So we drop a rejection
whose hint describes a log without the acknowledged entry: a shorter one, or one of an older term.

The old behaviour also let a leader refill a follower that had really lost entries. We do not need that. A new start makes the leader forget the
follower's progress, and a process whose memory has gone back exits at the heartbeat that shows it.

## Pull request 589: a buffer that never shrinks

Each replica kept room for its largest burst of unwritten entries. We shrink that to 256 entries after each write, which does nothing in the usual case.
