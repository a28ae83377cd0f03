# Aborts can swamp a leader that has almost no processor

- **Outcome:** Partly fixed.
- **Test:** `claims_end_amid_an_overload_of_very_slow_machines`, which is expected to fail. The same faults pass on machines that are three times as quick.
- **Still open:** If a team changes its leader amid an overload, and its machines need about a millisecond for each request, claims can last over 10 s. No answer is wrong.

## How it showed

The simulator offered three teams up to three times their capacity, while nodes crashed or turned slow at random. A request to a shard cost 1 ms, or 3 ms on a slowed node, which is some hundreds of times what it costs on a real one.
The first run failed at its fifth seed. Two changes to [credit](../decisions/credit.md) then left one seed of 24 that fails: holding new work for any silent shard while the cluster is loaded, and a least credit of one call in place of two.
At 0.3 ms a request, none of 24 failed.

At 0eb89431, the test's first 400 seeds passed, and about one in a hundred of the next 2,000 failed. So it now plays up to 2,000.

## The cause

While a home has no leader, the claims that wait for it grow old, and every replica that holds one asks for an Abort. Those need no credit, and a new leader is sent them all at once. In the failing seed that made a turn of 1.5 s, with about 1,000 Aborts.
The leader missed its heartbeats and was deposed, and its successor got the same.

Credit bounds the claims by the shard's rate, but never below one call for each validator and shard. Only on a machine so slow that this floor is most of its open work do the Aborts outlast an election timeout.

## What might fix it

Resend to a new leader in steps that double with its replies, as blind copies are, or bound the Aborts that a validator has open at one home. Either also delays the end of claims on slow disks, so it needs the tests of those.

## What did not

2d361650 lets the resolver start an Abort only while a busy home has under twice its credit open, and none while that home is silent. Two seeds of 100 failed without it, one of 200 with its first half, and five of 300 with both. That is no clear gain, so it was not kept.
In the seed that we traced with the first half, each new leader still got about 500 Aborts in a second, and several hundred Claims and Commits that were resent with them. Only the steps remain to be tried.
