# A new leader accepted payments on a full disk

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `a_new_leader_on_a_full_disk_refuses_payments_before_its_first_tick`, `a_shard_that_is_split_from_one_on_a_full_disk_refuses_payments_before_its_first_tick` and
  `a_new_leader_refuses_payments_from_the_start_if_a_followers_disk_is_full`, which all failed before. `the_full_disk_of_a_former_member_stops_no_payments` covers a side effect of the fix.
- **Cost:** A node whose disk is full tells every member of its shards in each tick, and not only their leaders. No format changes.

## How it showed

`with_no_archive_and_no_disk_payments_are_refused_and_none_is_lost` failed once in 90 runs on a busy machine. A payment was accepted although every disk was below its reserve. The logs show that its shard had just been handed to a quicker node.
No answer was false, but each change of leader used up some of [the reserve](full-disks.md).

## The cause

Only a leader kept track of full disks, and it began by assuming that there were none. It learned of its own at its next tick. A follower told only the leader that it knew of, so that news took longer still.

## The fix

Every replica keeps track, and passes what it knows to its own leadership and to a shard that is split from it. A node with a full disk tells all members, as one that lacks memory already did.

That alone would let a former member stop its old shard for as long as it has not heard of its removal. So both messages now count only if they come from a member. The last test failed without that rule.

The test of real nodes is unchanged.

## Review

An independent reviewer found that a split still left a gap, if only a follower's disk was full. The new shard forgot what it had been passed at its first tick, since that follower had yet to say anything about it.
On 12 of 16 seeds it then accepted payments for about 50 ms. A lane now also passes what other nodes have said of a shard to one that is split from it.
`a_new_shard_refuses_payments_from_the_start_if_a_followers_disk_is_full` plays that script.
A second reviewer showed that [full memory had the same gap](../fixed-bugs/new-shard-on-full-memory.md), and moved the split and the mints into a function that both tests call. The steps and assertions are the same.

Reading found no fault in the rule about members. Learners count as members, and the messages are repeated in every tick, so one that comes before its receiver knows of a move is soon made up for.

In the test of real nodes, the reviewer saw no other way for the refused payment to be accepted. The test sends some requests only once, so it still needs a machine that does not stall for as long as a client waits.
