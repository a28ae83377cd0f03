# One validator that went back with its memory could spend a coin twice

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** The attacks `reverted-validator` and `reverted-command`, and `a_validator_goes_back_with_its_memory` in the model of claims. The planted bugs `count-calls` and `trust-unsent` put the validator's two faults back.
- **Cost:** An attempt that has met a rival logs an Abort before it releases a claim. Contests take as long as before on average, and a little longer at worst. So do claims among starved nodes. A payment with no rival pays nothing.

## How it showed

The manual promised that one machine may be reverted with its memory. Our tests of that ran bare Raft groups, with no validator. The simulator then learned to revert whole nodes, and 8 of its first 500 seeds failed in a validator:
one coin was spent twice, three answers were wrong, and four replies of the wrong kind stopped a node. Two more seeds stopped the directory's leader. Witnesses do not help, since no log has gone back.

## Three causes

1. **Calls were numbered by a counter.** A reverted validator gave a new request the number of one that it had forgotten, and took the old request's reply for it. So `Accepted` or `Claimed` went to another payment.
2. **Commands were numbered in the same way.** The directory answered a new command with the receipt of an old one, so it could confirm a revocation that it had not made.
3. **A claim was released with no Abort if its ticket's Commit had never been sent.** A reverted validator cannot know that. It may have sent the Commit and forgotten, or may forget the release and then commit. We found this one by reading, and the model confirmed it.

## The fixes

A command's number now follows the clock's nanoseconds. A claim is released only after the home has aborted its ticket, or a shard has shown that the payment can never be accepted. That removes the separate rule for offered tickets.

A call's number has 24 bits for its place in a table, and 40 that must differ from every forgotten call's.

| those 40 bits | verdict |
| --- | --- |
| A hash of the clock | Any stale reply would then have a chance in 2^40, with no revert at all. That adds up in a long overload. |
| The clock's nanoseconds | Calls of one turn take consecutive numbers, so two turns can overlap. |
| 20 of a counter, and 20 of the clock | The script failed, since it asks at the very instant of the snapshot, as a coarse clock would. |
| 20 of a counter, and 20 of the clock mixed with the request's ID | Two clones asked for a payment's status and for its coin at one instant, and drew one number. That stopped a node in seed 1000313, and could have given a wrong answer. |
| 20 of a counter, and 20 of a hash of the clock and the whole request | Chosen. `clones_number_different_requests_about_one_payment_differently` tests it. |

So a reply that is in flight across a revert still had about one chance in a million, if its counter and its place match too. A ticket could likewise be drawn twice, so it [now depends on its payment](../decisions/breaking-witnesses.md).
The hash [has since grown to 44 bits](reply-matched-by-20-bits.md).

## What the Abort cost, and how we won it back

Giving way now took three writes in turn: the Abort, the Release and the winner's Claim. The attack `slow-rivals` failed. It has 20 contests on disks that take 600 ms for a write, and allows 10 s. These are 400 seeds with witnesses, in simulated seconds until the last contest is decided.

| | mean | p90 | longest | runs over 10 s |
| --- | --- | --- | --- | --- |
| before, unsafe | 4.65 | 5.65 | 7.1 | 0 |
| with the Abort | 5.34 | 8.35 | over 10 | 23 |
| and the winner's Claim queued right behind the last Release | 4.70 | 6.15 | over 10 | 1 |
| and an Abort sent at once for claims that are still in a log | 4.66 | 6.00 | 8.8 | 0 |

The table is from before the two corrections below. Without witnesses, 100 seeds had 1, 13, 3 and 2 runs over the limit in those four rows, and 7 with the early Abort alone. Our first version of the queued Claim waited for a claim with a single ticket, and left 5: copies of a payment usually share a claim.

The queued Claim had two faults of its own. The Release then chose a second winner, which the ledger's tests caught. And a copy of the holder could be that Claim, so that one payment held a coin with no break.
`claims_end_among_starved_nodes_with_a_sound_archive` caught that: its longest claim rose from 7.5 s to 9.9 s on average. Some cost remains in that case, since a release now needs the home. These are 300 seeds of it.

| | mean | p90 | longest | runs over 10 s |
| --- | --- | --- | --- | --- |
| the old rules | 7.6 | 8.7 | 13.8 | 4 |
| now | 7.8 | 9.1 | 11.9 | 10 |
