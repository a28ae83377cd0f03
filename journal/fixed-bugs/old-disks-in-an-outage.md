# Disks that went back to a moment in an outage of the archive could spend coins twice

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `disks_that_go_back_to_a_moment_in_an_outage_of_the_archive_are_noticed`, `a_shard_that_lacks_a_voter_and_a_store_waits_for_either` and `a_shard_that_lacks_a_voter_in_an_outage_refuses_until_the_archive_is_back`.
- **Cost:** Answers wait for the slowest voter, or for the archive. A shard that lacks a voter stops while a store is down, and one with a new leader while all are. See [the price](../decisions/held-answers.md#the-price).

## How it showed

The independent checker took the archive down, backed up two zones, cut off the third, and later restored the two. They waited for the archive. When it returned, its [marks](old-majority.md) were 25 s old, and the old disks passed them.
The checker counted 14,995 coins spent twice, and 6,558 acked payments lost.

## The cause

This is [the last second](last-second.md), stretched to the length of the outage. The third replica and the archive see the same as if the other two had lost power at the moment of the backup.
So nothing can notice the loss afterwards, and the shard must not answer in the first place.

## The fix

A shard that lacks a voter [answers nothing](../decisions/held-answers.md) while it cannot write its marks. It says `archive_unavailable`, raises `answers_held`, and goes on when the voter or the archive is back.

## Changed tests

- `disks_that_go_back_to_a_moment_in_an_outage_of_the_archive_are_noticed` asserted that no leader lacks a word that was *committed* in the outage, which no rule can ensure. It now asserts that this word is never released,
  that the word which every voter had is released and kept, and that the shard serves again.
