# The last runs of the simulator, the reproductions and the scenarios

Subject: Testing

- **Decision:** Before a release we run unused seeds, the scripts that first showed each bug, and every scenario, and report every failure.
- **Status:** Done in part. All 100,000 seeds were run, 21,000 of them on the last code. Most other runs are from before the last fixes.
- **Key figure:** One seed gave [a wrong answer](../fixed-bugs/wrong-not-found-in-one-seed.md), which was traced later. The runs also found one delay of the feed and two false alarms of the simulator, which are all fixed.
- **What lost:** A quiet machine. Its 32 cores had a load of 110 to 740, so the failures of time below prove little either way.

## The simulator

A seed now takes 0.6 s of CPU, so 100,000 need 17 hours of it. From 9115000 on, a fifth of the seeds had `--twins` and a fifth `--hostile`. Start at 9300000 for seeds that have not been used.

| seeds | commit | violations |
| --- | --- | --- |
| 9100000..9109000 | 9f590ff3 | 1: seed 9105899, [a fault of the check](../fixed-bugs/twin-check-of-five.md) |
| 9109000..9112000 | 95f81eed, with the new check | 0 |
| 9112000..9113000 | 33d41e11, with the new check | 0 |
| 9113000..9114000 | 127ca913 | 0 |
| about 700 from 9114000 | 127ca913 | 1: seed 9114727, [a second false alarm](../fixed-bugs/twin-check-of-five.md#a-second-false-alarm), since fixed |
| 9115000..9125000 | e0184e40 | 0 |
| 9125000..9132000 | 42b7d98d | 0 |
| 9132000..9139000 | 0e6565e9 | 0 |
| 9139000..9140000 | 6c6dca8a | 0 |
| 9140000..9180000 | cbb6d20e | 0 |
| 9200000..9221000 | 133e8b5e | 1: seed 9205612, [not traced](../fixed-bugs/wrong-not-found-in-one-seed.md) |

## The reproductions

Independent reviewers wrote 76 cases against f27bd9e. At 9f590ff3, 70 passed and five showed a bug that is open. One could not set its scene, since leaders kept leaving a starved node. It passed at 127ca913.
So did 19 cases of lost ledgers and old disks, which were all that finished of a second pass.

| case | result | open bug |
| --- | --- | --- |
| One of three is down, and a second restarts or all lose power (two cases). | `no_majority` | [restart-stall](../fixed-bugs/restart-stall.md) |
| One disk is empty, and a partner restarts. | Nothing is served. | [empty-disk-and-restart](../fixed-bugs/empty-disk-and-restart.md) |
| One of three is down, and one clock is 3 h slow. | `expiry_too_far` | [two-clocks-after-outage](../fixed-bugs/two-clocks-after-outage.md) |
| Every sync takes 800 ms, and a node dies. | Claims last 80 s, against 12.5 s at f27bd9e. | [claims-on-a-slow-archive](../fixed-bugs/claims-on-a-slow-archive.md) |

Thirteen of the 70 had to be adapted.

- Six give `import` its `--set`. One names starts in its vouch, one adds the vouch of a cold restore, and one gives the group rights to the second store too.
- One damages a small file's spare too, or nothing is set aside. One goes on when the node closes its hostile connection.
- Two now take a refusal for a right answer: a shop's feed that names no owners, and payments while two voters are on a copy of the archive and the third is down. Both still check that nothing is missing afterwards.

The case of the hung mount passed, but its log showed [a delay of the feed](../fixed-bugs/feed-waits-for-a-hung-archive.md).

### Again at 42b7d98d

All 76 ran once more, with the same adaptations, at a load of about 90 to 190. **71 passed, and the five above showed their bugs again.** With syncs of 800 ms, claims were still open when the script stopped watching, after 40 s.

The reviewers' three random scripts then ran for 100 s a seed. Every run in this table was clean.

| script | seeds | what it did |
| --- | --- | --- |
| Power cuts at chosen calls and during recovery, under load | 3 | 244 cuts, on three or four nodes |
| Calls to the disk that fail, under load | 3 | 128 errors, on three nodes |
| Random steps of the runbook, each with a second fault | 4 | Three to six nodes, with three or five replicas |

The first two scripts had to give their load `--worthless-ledger`. Before that, one run of each failed because the load refused to start, and one more of each was stopped.
All these runs kept their data in memory, so they did not test a real disk.

## The scenarios

All 38 ran once at 9f590ff3, for their usual time, with `--seed 9100 --rate 2000 --coins 200000`. The hot ones had `--capacity 4000 --hot-rate 5000`, and `thousand` had 60 nodes.
`validator-crash` and `leader-kill` had a rate of 5,000 and a million coins. That is more than CI's load, but less than the defaults. 36 passed. These are the other two, and every later run.

| scenario | commit | load | result |
| --- | --- | --- | --- |
| `sweep-fan-in` | 9f590ff3 | 290 | **Failed.** 50 chained sweeps of 2,048 inputs were undecided after 60 s. No other promise was broken. |
| `thousand` | 9f590ff3 | 340 to 710 | **Failed.** Its mints expired before the first fault. |
| `feed` | 127ca913 | 150 to 740 | **Failed.** Ten moves were left after 180 s, 18,133 requests had no final answer, and the closing checks were stopped after nine minutes. A sync took 200 ms. |
| `feed` | 127ca913 | 430 | **Failed.** Its mints expired before the first fault. |
| `sweep-fan-in` | 127ca913 | 410 to 740 | **Failed** to make its coins within 60 s, and was stopped. |
| `thousand` | 127ca913 | 450 to 740 | Stopped while it began. |
| `feed` | 127ca913 | 140 to 490 | Stopped after 210 s, with no violation until then. |
| `sweep-fan-in` | 127ca913 | 140 to 490 | **Failed** again with payments undecided after 60 s, and was stopped. |

The runs at 127ca913 shared seven cores with several builds. On the code of 62cd11d9, `sweep-fan-in` and `feed` then ran side by side on an otherwise idle machine, with the same options, and both passed.
On cbb6d20e, `thousand` then passed with 60 nodes and the same options, in its one run on a quiet machine. Its longest claim was 3.2 s.
