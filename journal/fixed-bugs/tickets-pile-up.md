# Copies of one payment piled tickets on its claim, and deposed leaders

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `copies_of_one_payment_do_not_pile_up_on_its_claim` in the simulator, and `a_crowded_claim_takes_no_more_tickets_but_the_oldest` in the ledger's tests.
- **Cost:** One more table operation at the leader when a Claim is queued, and when it is applied; this was not measured. With more than 32 copies of a payment under way, further ones may be told `overloaded`.

## How it showed

One signed payment with a missing parent was sent 6,000 times a second to each node, within the rate limit. An independent reviewer saw 10 to 48 leaders
deposed, and other payments wait for 4 to 7 s. In the simulator, 2,000 copies put 2,000 tickets on one claim.

## The cause

Each copy has a ticket of its own, and a claim took any number. Every Claim and Release searches the coin's tickets on every replica, so the cost was quadratic.

## The fix

A leader refuses a Claim when the coin has 32 tickets, counting those that are queued (`proposer/crowding.rs`). A refusal is `Busy`, which attempts already
had to handle, so no rule of safety changes.

A plain limit would have let a flood starve a valid payment: each input's shard could fill up with different tickets, so that none got every input. So a
crowded claim still takes a ticket that is older than all of its own. A validator's tickets only increase, so this adds about one for each validator.

The same flood was run three times with the fix, on a machine with five to eight times more work than cores. The longest claim was 4.5 s, and the slowest other payment took 0.3 to 2.9 s. Leaders
still changed 52 to 102 times. In the one run where we counted them, 50 changes were handovers from slow nodes, so the flood should be run again on a quiet machine.

## Review

An independent reviewer read the fix and found nothing. The limit is applied only when a leader screens a Claim, so replicas cannot differ. A refused Claim makes no grant, and an attempt that was offered
still asks its home before it releases anything. The flood was not run again.
