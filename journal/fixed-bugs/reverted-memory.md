# A machine that was reverted with its memory voted as if it had forgotten nothing

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_machine_that_is_reverted_with_its_memory_is_noticed_by_a_peer_that_knows_better`, the tests of `old_starts/reverted.rs`, and `no_process_of_a_node_erases_or_overlooks_the_mark_of_another`. The planted bugs are
  `mark-without-hash`, `keep-highest-mark`, `append-without-hash`, `ack-without-hash` and `read-behind-follower`.
- **Cost:** That of [held answers](../decisions/held-answers.md). Besides, a leader hashes each entry, which grows by 17 bytes. A read may wait for the commit of entries that are under way. Each write of marks creates a file,
  and nodes need the right to delete those. After a revert a replica or a shard may stop until an operator acts. The storage format is 14, the wire version 20, and the archive's format 3.

We have tested this on bare Raft groups and on the files of marks, and not on real virtual machines. A revert counts as one old disk, so a second voter that forgets at the same time is
[not covered](../decisions/held-answers.md#what-remains).

## How it showed

A snapshot of a running machine was resumed. With a partner that had missed some payments, it elected a leader that lacked them.

## The cause

Rejoining and the [marks](old-majority.md) were checked only when a process started, and this one had not started again. It also keeps its incarnation and its term, so it defeats every check that goes by those.

## The fix

Held answers check the marks in every term, and whenever a voter is missing. That alone fixes the case above. A reverted *leader* needs more, since it writes a second entry at one term and index.

| what it could do | what stops it |
| --- | --- |
| Take its own lost mark for one of its new log. | A mark has [the hash of the log](../retired/replication-without-witnesses.md#the-hash-of-a-log). |
| Overwrite that mark. | Files of marks are never replaced, and a mark is dropped only once a log is released beyond it. |
| Have followers acknowledge the second entry, because they hold the first. | A follower stops if its hash differs, and the leader drops an acknowledgement whose hash does. |
| Have every voter confirm a read that misses the first entry. | A confirmation names the follower's last entry. The leader waits until it has applied that, or steps down if it never wrote it. |

A reverted follower used to panic inside Raft at its leader's next heartbeat. It now says why it exits, and puts its disk in doubt.

`no_answer_is_wrong_whenever_a_machine_is_reverted_or_cloned` reverts or clones one machine again and again, amid cuts and outages of the archive. It checks every release and every read.

## Review

An independent reviewer read the hashes, the marks and their files. They found no double spend, and no way for the hashes of sound replicas to differ through a snapshot, a split or a replay. Four faults were found and fixed, each with a test that failed before.

- **A shard stalled with every voter up.** In an outage of the archive, a leader may truncate its log beyond the released position. It then took a returning follower's last entry for a second leader's, and dropped every reply.
  It now compares hashes (`old_starts/far_behind.rs`).
- **Marks piled up in an outage,** up to 1,024 for each shard, and merging them took quadratic time. With 64 shards one exchange took 9 s on a busy machine, of the 10 s that a round may take. A round now repeats its mark until that is released, and merging takes one pass.
- **A follower that was catching up released nothing,** so its hashes grew with its lag. A checkpoint's header holds them, and each offer of a snapshot holds the header. Appends now say how much of them is released.
- **A round that was tried again did not write its mark again,** though the store might have lost it. An exchange now fails in a store that does not list what it wrote (`a_store_that_has_lost_a_mark_counts_only_once_it_has_it_again`).

By reading alone, they noted three things and left them. A store that replaces another gets no marks of nodes that are down, yet counts by itself once the panel has cleared it ([since fixed](marks-not-copied.md)). A process that is killed during a write to a directory
leaves a temporary file, which is never deleted. A store that refuses deletions stops the uploads, with an alarm, and the check at a node's start does not try one. The refusal is reported and loses no mark (`a_store_that_refuses_deletions_says_so_and_loses_no_mark`). Nobody has tried the listings on a network file system.

The changed test `marks_never_fall_and_are_the_highest_of_the_stores_that_answer` only has new arguments.
