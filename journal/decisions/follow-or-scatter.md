# Follow or scatter

Subject: Claims and rivals

- **Decision:** Wallets place a payment in the slot of its first input, but scatter a payout of more than eight outputs, and one other transfer in sixteen.
- **Status:** Stands.
- **Key figure:** That accepts at least 8% more than always scattering, and the fullest shard stayed within 1.10 times the mean.
- **What lost:** Always scattering, and always following, under which the fullest shard reached 1.39 times the mean.

## Background

A payment that follows lives in the slot of its first input, which saves that input's claim. The fear was that
coins would then drift together: nothing ever moves the descendants of a coin out of its slot. So wallets follow, but scatter a
payout of more than eight outputs. We compared that rule with the two pure ones, by setting `placement` in a copy
of `workloads/retail.toml`.

## Throughput and latency

Six nodes and the load on one 32-core machine, 2 million coins, fdc637d. Three rounds, each with both placements:
`tollgate bench --workload FILE --rate 1000,100000,250000,350000 --seconds 4 --warm-up 1`. Medians, with the range
where it is wide; all of it is in `results/chaos/follow-and-scatter.csv`.

| | the wallets' rule | scatter |
| --- | --- | --- |
| p50 / p99 at 1,000 a second | 3.1 / 5.8 ms | 4.5 / 7.6 ms |
| p50 / p99 at 100,000 | 28 / 50 ms (p99 49 to 77) | 40 / 67 ms (p99 57 to 67) |
| server CPU a payment at 100,000 | 132 µs | 140 µs |
| written to disk a payment at 100,000 | 1,116 B | 1,517 B |
| accepted a second, offered 250,000 | 249,000 (197,000 to 252,000) | 221,000 (173,000 to 225,000) |
| accepted a second, offered 350,000 | 206,000 (179,000 to 210,000) | 185,000 (129,000 to 190,000) |

The machine was virtual, and at the two high rates its host kept it waiting for processors, worst in the second
round. So take only the ratios: in every round following accepted at least 8% more once the machine was full, and its
median latency was a fifth to a third lower. Half of retail's payments have one input, and for them following
turns two rounds of Raft into one. The windows were short, and we did not search for either's capacity.

## How evenly shards fill

Drift depends on how often each coin has been passed on, not on time. So we took a small ledger, 100,000 coins on
12 shards with balancing off, and made 6 million payments: 13 million coins spent, while the ledger grew to
335,000. One run each with the same seed, on d87b477; the samples are in `results/chaos/shard-fill.csv`.

| fullest and emptiest shard over the mean, after | the wallets' rule | scatter | always follow |
| --- | --- | --- | --- |
| 0.9 million payments | 1.08, 0.96 | 1.05, 0.98 | 1.18, 0.82 |
| 2.8 million | 1.05, 0.96 | 1.02, 0.98 | 1.34, 0.75 |
| 5.9 million | 1.04, 0.95 | 1.02, 0.98 | 1.39, 0.59 |
| fullest at any time | 1.10 | 1.05 | 1.39 |

The fear was justified, and the rule deals with it. With payments that always follow, the shards drifted apart and showed no sign
of evening out. Scattering only the wide payouts is enough to stop it: they are under 2% of retail's payments, but make about one
new coin in seven.

We keep the wallets' rule. It depends on how clients behave: traffic with no wide payouts at all would
drift as in the last column, and the directory would have to split and move to keep up. We have not run that for
long with balancing on.

## Money from one mint

Those ledgers began evenly spread. A real one begins with one mint to a treasury. With no wide payouts, all 456,192 payments of 512 wallets then fell in one slot, and half of six nodes had no load. We made two changes.

**One transfer in sixteen scatters.** After 11 hands half the money has left its slot, and after 50 all but 4%. By arithmetic that costs a sixteenth of what always scattering does. The benchmark's generator does not mix, so its workloads mean what they did.
With that, the same test put 321,024 payments in 17,368 slots, and each node had 16 to 18% of the load.

We first meant to choose by the first input's ID, or by the nonce. But a caller who gives a nonce and an expiry relies on getting the same payment again, and would get another after an upgrade of the SDK.
So only a transfer whose nonce is drawn at random mixes. Rust's `Draft` cannot tell that its nonce was replaced, so there the caller asks, as the wallet and the index do.

**The planner cuts a slot** whose shard has more load than one node should lead. That helps old clients too. Payments inside a cut slot land on any of its shards, so they pay for claims, and clients that route by slot often miss.
Two things in the measure of heat had to change for such narrow shards. Its allowance for noise now shrinks with the width, and the parts of a hot shard each inherit half its weight, and not its heat.
