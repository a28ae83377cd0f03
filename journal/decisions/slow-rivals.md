# Rivals that were slow in a healthy cluster

Subject: Claims and rivals

- **Decision:** A payment that must give way does so at once, and then waits in its dry run. A slow log's extra time belongs to one ticket, and not to the coin.
- **Status:** In use. [dead-validators.md](dead-validators.md) closes what was still open.
- **Key figure:** In the simulator the median contest fell from 455 ms to 183 ms. Amid handovers and brief stalls, the slowest answer fell from a `retry` after 3 s to a decision after 1.2 s.
- **What lost:** Letting both rivals keep their claims for 200 ms, and restarting the age of a claim.

## The problem

On 63 machines at 500,000 payments a second, with no fault, 8141d06 once took 10.7 s for a payment, and answered `input_held` 34 times in 54 million.
Other runs had dozens of payments near 0.65 to 0.9 s. We had no traces of those payments, so what follows is what the simulator showed.

The attack `rivals` races 200 contests over four shards, with hops of 3 to 21 ms. As in `retail`, a rival has the same inputs in reverse order. Some payments have a copy.
`rivals-amid-handovers` adds two orders to hand over each second, and as many disk stalls of 50 to 250 ms. We traced the slowest payments.

## The causes

1. **A new ticket kept a dead one alive.** A Release is lost when its leader hands over. The new leader resolves such a claim as soon as somebody waits for it.
   But the payment's next ticket could join the claim first. If its dry run had met a slow log, which takes one stall of 100 ms, that restarted the claim's age and
   gave the coin 3 s. Both outlasted the ticket, and each later ticket could renew them. In 8141d06 every dry run had that effect. Now the time ends with the ticket that earned it.
2. **A waiter missed that the holder had become senior.** Only the first of two queued Claims of a payment woke the coin's waiters. If the second was
   the senior copy, both payments waited for each other until the resolver aborted them. Now every grant wakes them.
3. **A validator forgot a Claim that was then granted.** It dropped a call that it no longer wanted at a change of leader, or after a second, although a leader parks
   a Claim for two. Nobody released the grant. Now it remembers the call for as long as a leader may park it. It does the same when one copy of a resent Claim is refused,
   since the other may be granted (found later, by seed 136 of `rivals`).
4. **Both rivals gave way, and slowly.** Each claimed the other's coin at home, waited for 200 ms, and started again. Often they crossed a second time, for 200 ms more. That is
   the 0.65 to 0.9 s. Now the higher ID gives way at once. An ID can be chosen, so the lower one earns nothing but the 200 ms that every attempt had before.

## The numbers

Each row is 100 seeds of the working tree, in ms. The median and the 99th percentile are means over the seeds. The attack then had stalls on any node, and not only on a member of the shard that it drew.

| | quiet: median | p99 | longest | handovers and stalls: median | p99 | longest | `retry` answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 455 | 771 | 1,540 | 438 | 1,033 | 3,060 | 123 |
| 1 and 2 fixed | 455 | 770 | 980 | 433 | 857 | 3,060 | 5 |
| 3 too | 455 | 770 | 980 | 434 | 854 | 1,420 | 0 |
| 4 too | 183 | 422 | 580 | 194 | 555 | 1,200 | 0 |

Over 600 seeds of the attacks as they are now, the longest took 760 ms and 1,300 ms. A seed logs its figures with `tollgate-sim --attack rivals --seeds 0 --trace`.

## What we got wrong

We expected handovers alone to reproduce the seconds. They gave 1.6 s at most, and it took the stalls as well. Our first fix for 1 remembered only the last
slowed ticket of a coin, and `slow-contest` then failed in 4 seeds of 300. With all of them remembered, it passed 1,000.

At first every outranked first attempt gave way at once (eca3a10). The simulator was content, but in one run of two `storm` put 5,506 requests in the hot shard's log,
against an aim of 99, since each such attempt needs an Abort. Now only one payment for each holder does so. The table is from before that change.

## What is still open

- One stall of 100 ms makes a log count as slow for 5 s. If the validator of a slowed ticket dies, or its Release is lost without a change of leader, a rival waits for 3 s.

- At f27bd9e, seed 386 of `rivals-amid-handovers` took 1.56 s, against the attack's own limit of 1.5 s. That breaks no promise, and we have not traced it.
