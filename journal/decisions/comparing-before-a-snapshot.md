# A replica compares its payments before it gives up its state

Subject: Replication, splits and moves

- **Decision:** Unless the lineage places its last entry, a replica with payments in its spool sends its stream's hash to the member that would replace or delete it. That member answers from its spool or the archive.
- **Status:** It stands, since format 27.
- **Key figure:** An ordinary absentee catches up by a snapshot with no comparison at all. The script that overwrote the only copy now ends with it kept.
- **What lost:** Comparing only the last payment; asking only the archive; comparing before every snapshot; setting the old state aside.

## The problem

The lineage could prove that a snapshot lacks a replica's last entry. When it could prove nothing, [the replica was overwritten](../fixed-bugs/fork-during-an-absence.md). The rule had the burden of proof the wrong way round.

## In detail: the rule

A replica gives up its state, for a snapshot or on word of its removal, only if one of these holds.

1. The other history's lineage has its last applied entry. A note of an absence keeps the 4,096 hashes before it, so this covers a member that fell silent and stayed away.
2. Its spool is empty. It then has no payment that the archive did not have.
3. A member of the other history has the same cursor at the position where its spool ends. A cursor has the archive's hash chain, which covers every payment since the stream began.

For the third, the replica hashes its spool a page at a time, on the archive's threads, and asks twice a second. The member is the snapshot's sender, or one that has applied the removal. It need not lead or serve.

| the member finds | it |
| --- | --- |
| That it has applied less than the asker, or has stopped for a fork | Says nothing. |
| That its own stream ends earlier | Denies it. |
| That position in its spool | Hashes its spool up to there, and compares. |
| That position before its spool | Reads and checks the one segment that has it, and compares. If it cannot, it says nothing, and raises an alarm. |

A replica that is denied stops as for any other fork. The doubt arises when a snapshot is complete, since the lineage comes with it. The snapshot is kept for 5 s and then dropped, so that other groups can fetch. No new one is fetched until the answer has come.

**What waits for the archive** is a replica that meets neither of the first two conditions, and whose end the shard has trimmed. It does not catch up, and is not deleted. Its node takes no new replica of that shard, and a group that needs it for a majority waits too.
A new replica has no state, so a repair onto another node never waits. If the segment is lost in every store, the replica may indeed have the only copy, and waits until an operator starts its node empty.

**A disk from before the raise** has format 26 in its view. Its node once finished a snapshot before the directory had told it of format 27, and so compared nothing: a tester (a model) saw that at the second try, with the directory's third voter down. An offer now says that its sender settles doubts.

The directory has no payments, and is judged by its lineage alone. Entries that a replica has stored and not applied are not compared either, since it cannot tell them from those of a deposed leader.

## How often it runs

In the simulator's storms of seeds 0 to 399 the lineage placed every replica, so none compared. To test the comparison amid faults, we ran the same seeds with a patch under which a lineage vouches for nothing.
That began 1,144 comparisons, with 562 searches in a spool and 613 in the archive. No sound replica stopped or was left behind, and 45 runs lost a majority or an entry for good, as many as without the patch.

## Options that we rejected without building them

- **Only the last payment,** as the review proposed. Two histories can have the same payment at the same position after different ones, if clients send again. The hash costs little more.
- **Only the archive.** It is the simplest rule, and we began with it. But a group that needs the replica for its majority cannot log a cut, so the payments would never reach the archive.
- **The pages of the snapshot.** They arrive in any order, on the lane's thread, and a removal brings none.
- **Before every snapshot.** Each catch-up would read the archive, and most would wait while it is down.
- **Setting the state aside and comparing later** would make nothing wait. But the disk needs room for two states, and a replica with a fork would already have joined the other history.
