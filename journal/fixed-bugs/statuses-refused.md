# The status of an acked payment was refused during an election, or as `overloaded`

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `an_acked_payment_is_reported_while_its_home_elects_a_leader` and `an_acked_payment_is_reported_late_and_not_refused_as_overloaded` in the simulator. `a_follower_that_is_behind_says_nothing_of_a_payment` and `a_follower_that_contradicts_the_archive_says_nothing_of_a_payment` guard the fix.
- **Cost:** Two new messages, in wire version 19. A query that only a leader can answer now waits 3 s for a shard that is down, where it was refused at once. A late query is sent to every member, at intervals that double.

## How it showed

With syncs of 400 ms, 11 to 40 of 500 queries were refused while the home elected a leader, though both followers had applied the payment.
On narrow links, 2,300 of a burst of 5,000 were refused at their deadline, while the home was answering all the time.

## The cause

Only a leader gave a status, and the validator gave up on any request after 3 s.

## The fix

A query that is 200 ms old is put to every member (`shard_client/recall.rs`). A member gives only `Accepted` and `TooOld`, which never change, and only if it has caught up
since it started. A follower can apply an entry before its leader does. No later answer contradicts it, since a leader confirms `NotFound`, `Present` and `ParentUnseen`
only when it has applied all that it knows to be committed.

A query waits for up to 30 s, which is a client's default deadline, unless its shard has been silent for 2 s. It is still refused if the leader dies before any follower
has heard of the commit and the election takes over 3 s, or if the node has no memory for another request. Links that are full for longer are [another bug](../open-bugs/claims-queue-on-narrow-links.md).

## Review

An independent reviewer read the new path against replicas that are rejoining, forked, split or behind, and against history that is ahead of the coins. One gap showed. A follower still said `accepted` after its
leader had found the archive ahead of the shard, although that state may have spent coins twice and the leader refuses everything. It now says nothing, and the new test fails without that.

Two costs were found by reading. Queries for a shard that is down now count for 3 s towards a stream's 16,384 unanswered look-ups, so over about 5,000 a second they delay that stream's other requests. That [has since been fixed](statuses-fill-a-stream.md).
The SDKs wait 4 s for one answer, so they ask again for a status that is later than that, while the node still works on the first query.

The reviewer also checked, by reading, that a query which reaches the archive after its first 3 s is no longer refused at once: the archive's queue now has no deadline of its own.

A second independent reviewer read the check for a follower that contradicts the archive. It only withholds answers. A follower that its leader has not yet told still gives them.
