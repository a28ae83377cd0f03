# `node rebuild` believed abandoned witnesses against the one that had gone on

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_rebuild_does_not_take_the_word_of_abandoned_witnesses`, and `witnesses_that_were_abandoned_cannot_vouch_for_a_survivor` with its two neighbours in the simulator.
- **Cost:** A rebuild needs one store. Until abandoned witnesses are replaced, it also needs their survivors.

## How it showed

An independent tester of the witnesses (a model) abandoned two that hung, and had a payment acked while one node was paused. After the two woke, a rebuild from that node said "no payment is lost". A rival was acked, and the nodes that held the payment deleted it.

## The cause

The roster still named the two, so they were a quorum, and they had never seen the payment's mark. An ordinary leader is safe there because of its voters' logs. A rebuild has no such voters.

## The fix

Each node reads the abandonments from the stores when it is told to rebuild. Its quorum must include their survivors, and its log must contain their marks, whatever ranks the others have. The lagging node need not have heard of the abandonment, so its own memory would not do. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.

## An attempt that failed

At first only the seal needed the survivors. The rebuild was then refused, and the tester's script still spent the coin twice. The lagging replica had won an election with the lost nodes' votes, and kept that term's first entry.
When those nodes came back, they took its log for the latest and elected it, and the abandoned witnesses sealed it. So it now stands only once a reading that includes the survivors is clear, and needs them until something of that term or a later one is applied.
