# Checks that can fail, and a second reading of changed tests

Subject: Testing

- **Decision:** A scenario fails if a figure misses a promised limit. Scripts play many seeds, storms bound their excuses, and CI upgrades a cluster of the last release.
- **Status:** Partly done. Most scenarios still run without tokens, and CI judges no promised rate or percentile.
- **Key figure:** Four of 26 tests that had played only seed 0 fail on other seeds, one of them on 31 of 200.
- **What lost:** Judging percentiles in CI's runs, and tokens for every scenario at once.

A reviewer (a model) found checks that only print, and tests that pass for their seeds. A second reader (a model), who wrote none of them, made these changes. All runs on real processes had a load average of 150 to 1,000 on 32 cores.

## The scenarios' limits

| kind | figures | seen in brief runs of 1.2.0 |
| --- | --- | --- |
| Always a violation | A node's memory grows by over 512 MiB (P17). | 38 MiB at most |
| | A storm, a ring or an orphan's input takes over 10 s (P3, P10). | 4.4 s at most |
| A violation in a run of 20 s or more | Others' p99 and goodput beside any hostile client (P17). The rates of sweeps (P21). Half of the capacity in an overload. No status refused beside an accepted payment. A slow leader's handover in 3 s (P19). The right reason for an orphan or a rival (P14). | See below |
| Aims | The rest, such as a failover in 2 s, and the tighter limits of the figures above. | |

CI's runs measure for one second, so a p99 is that of two or three payments. In eight such runs of `polls` and `forger`, others' p99 went from 76 to 664 ms, and their goodput from 1.0 to 1.6 of the calm one.
We first had a wrong reason fail every run. But in one run of three, seven orphans were told another reason. We did not trace that, and a starved node may rightly be overloaded.
That is too noisy, so those limits count only in long runs. **We made no long run,** since this machine could not have told a bug from its own load. Expect `polls` [to fail](../open-bugs/idle-readers-delay-the-feed.md), and the sweeps on one machine.

## Excused storms

In 1.2.0 the storms of CI excused 1 of 15 runs with twins, 7 of 60 with teams, 5 of 80 with assets, 6 of 60 with freezes, 8 of 50 in the old format, and none of 60 hostile ones. All of those let every replica forget.
Each kind may now excuse a sixth and four more, and only two in which a minority forgets. The four are for chance, since a change to the core gives each seed another course. The hostile storm may excuse none.

## Seeds

| what | seeds | failed | CI plays |
| --- | --- | --- | --- |
| The attack `slow-leader` | 200 | [35](../open-bugs/slow-leader-misses-its-limit.md) | 200, expected to fail, and only by that delay |
| The attack `rings` | 200 | 0 | 200 |
| 14 quick scripts | 200 | 0 | 64 |
| Two of rings on slow disks, with no death | 200 | 0 | 8 |
| Two of claims behind a snapshot | 200 | [31 and 10](../open-bugs/claim-behind-a-snapshot.md) | Seed 0, and a search that is expected to fail |
| Eight of overload | 8, and five of them 24 | [Two tests](../open-bugs/credit-holds-back-slow-leaders.md) | Seed 0, and a search for one |

A seed of overload takes 4 to 8 s, and we had no time for 200. Nor did we repeat the 200 seeds of [rings around a death](../open-bugs/rivals-on-slow-disks.md), whose search is still expected to fail.
The tests that are expected to fail search for a seed and name none, since a named one would pass after the next change to the core. Three new scripts in `full_disks.rs` still play only seed 0.

## Tokens

We wanted tokens in every scenario, and could not prove that steady. `--tokens true` now gives them to any, and a restored cluster has them if the old one did.

| with tokens, on a server that was hardly optimised | passed |
| --- | --- |
| `leader-kill`, `rolling-restart`, `restore` | 5 of 5 each. **They now have tokens.** |
| `zone-loss`, `partition`, `rolling-upgrade` from 1.2.0 | 4 of 4, 3 of 3 and 2 of 2 |
| `validator-crash` | 1 of 2. A claim took 18.6 s, and ten statuses were refused. |
| `pause` | 0 of 1, with a claim of 14.4 s that began before the first fault. With 1.2.0's server it passed once with tokens and once without. |
| Eleven scenarios, seven at once, with 400 threads waiting for 12 cores | None. Three failed in the set-up. `restore` and `restore-with-disks` had late claims and refused statuses. We stopped the rest, of which two had already failed. |

No answer was wrong in the runs that were judged. We traced none of these failures, so the lease may or may not be their cause. The start of the load stalled for 10 s in one run without tokens too.
None failed surely, so none has a test that is expected to fail. The other scenarios have not run with tokens.

## The second reading

| change | judgement |
| --- | --- |
| 70d952fc, which cut a test from 400 seeds to 40 | **Weaker, with no good reason.** Its fix does nothing on nodes, as its entry admits, so it cured only the simulator's settings. The 400 are back, and seed 198 then showed [another delay](../open-bugs/doomed-rivals-amid-long-queues.md). We kept the fix, which keeps a stated rule true for any timeout. |
| 5339f17b: no split while a zone is lost | As strict, for a rule that was changed on purpose ([why](room.md#outages)). It demands exactly no split, keeps the old demand for a lost node, and demands the split once the zone is back. But the rule has no measurement, and no bound: a shard grows for as long as the outage lasts. No promise limits a shard's size, so we left it. |
| `reshard-faults`, with claims of 12.7 s | As strict: the product changed, and not the test. [The cause is inferred](losing-a-zone-of-teams.md#handovers-on-starved-machines) from runs that differ in their cores, so it rightly [stays open](../open-bugs/late-on-busy-machines.md). |
| [A pause that waits until the process has stopped](../fixed-bugs/a-pause-that-came-late.md) | As strict. The test's premise is that the home is stopped, and no demand changed. It would still catch a wrong rejection. The cause of that one failure stays unproved. |
| `narrow_link` runs alone | **Weaker.** Its timing was changed after a failure that nobody traced. The bug is [listed as open](../open-bugs/late-on-busy-machines.md). We did not put it back, since it would then fail now and then, and that can be neither required nor expected. |
| `old-ledger` and `archive_bill` on busy machines | The first is unchanged, and [an easier one was rightly undone](old-ledger-when-starved.md). The second has a quieter place in the queue, which is fair: it counts routine cost, and handovers are not routine. |
| Three schedules that now accept a wait | **Weaker,** since a promise was weakened. Those waits are [an open bug](../open-bugs/witness-restarts-at-a-bad-time.md) or listed limits, and only a fix can restore them. |
| [The other weaker tests](../untested.md#tests-that-a-second-reader-a-model-found-weaker) | We read only their list, and restored none. Files in memory lose nothing against `kill`, but narrow the races around a sync. No test demands a flood's least share, which is the worst of these gaps. |
| 37f3e9d9, which removed tests of format 26 | Sound. Each removed demand was of a cluster that runs in format 26, which this build cannot do. It added a test that such data opens, and demands that 1.2.0 can go back until the raise. We found no test that a running process of format 26 is refused: the mesh's test tries only a newer format. |

## The last release

`scripts/upgrade-from-last-release` builds 1.2.0 from git's history, at the lowest priority and beside the other builds, and plays `rolling-upgrade` from it after the Rust tests. We ran the scenario with a build of 1.2.0 that was made before, and the script's own build only with a stand-in for `cargo`.
