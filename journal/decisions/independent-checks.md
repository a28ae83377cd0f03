# Independent checks of the second version

Subject: Testing

- **Decision:** Every large change is checked independently in three ways: a hostile reading, a client written from the documents alone, and a long simulator run on fresh seeds.
- **Status:** Stands. Each of the three found faults that the other two missed.
- **Key figure:** Hostile readings found three ways past the fix for twins in twenty minutes. The simulator's random mix found none of them.
- **What lost:** Trusting a few thousand clean seeds. Every author had that, and each longer run still failed.

## The problem

The first version passed 226,000 seeds and all its fault scenarios, and had two double spends. Its tests assumed what its code assumed. So
the fixes, and the new ledger built on them, needed checks that start from somewhere else.

## Hostile readings

Each reader started from what the simulator and the documents take for granted, and reproduced a finding before fixing it.

| area | found | see |
| --- | --- | --- |
| twins, moves, splits, damaged logs | Three ways for a superseded process to vote again. | [twins.md](twins.md) |
| contested coins, the public port | Each change of leader let a full shard grow by another 4,096 coins. | [bounded-turns.md](bounded-turns.md) |
| expiry, the spool, coin tags | A spool could be trimmed to a segment in an unmounted directory. A backlog never drained through a slow link. Clients stayed broken after a clock jump. | cae4c6c, 78d2b96, 53b8d6c |
| the horizon | A checkpoint rolled back over freed history went unnoticed. Archive reads collapsed under overload. | 42dbf4a, e6e7151 |

The readers also judged every fault test that an author had changed. About a dozen had become weaker, for example
because smaller coins or a new answer removed the situation that the test was meant to create. They were tightened again.

## A client written from the documents

It has its own encoder, recorder and checker, in Go. It races double spends, resends eagerly, asks every endpoint after each ack, and at the end tries to spend
every coin again. Against the first version it reports 32 double spends under the twin scenario, and it caught 28 of 28 doctored records.

| commit | runs | accepted | wrong answers | other findings |
| --- | --- | --- | --- | --- |
| 81a6721 | 14 on one machine, 2 on nine with power loss | 395,000 | none | `status` looked healthy just after a disk was replaced, and the restart that it invited stalled 12 shards for 85 s. A node that waited to join did not answer. Both are fixed (f20e8f0). |
| 41a5400 | 16 on one machine, 3 on nine with power loss | 246,000 | none | One of 41,972 payments was missing from an archive on s3s-fs. See below. |
| 2ace68a | 13 on one machine | 70,000 | none | None. |

It did not cover five replicas, clock jumps or full disks. It also found several places where the documents were wrong or silent, which are mended.

**The missing payment.** The segment was written as leadership changed. s3s-fs tests whether a name exists and renames later, without a lock, and we
reproduced two overlapping create-only puts that both succeeded. We did not see both puts in the failed run itself. With the same faults on a store whose put is
atomic, 222 conflicting uploads left no gap. So we blame the store, and [the guarantees](../../docs/guarantees.md#known-limits) now state the requirement. What remains our
fault is that no alarm rose: nodes do not reread what they have archived. ([Both have since been mended](archive-evidence.md).)

## Long simulator runs

[bugs.md](../fixed-bugs/before-f27bd9e.md) has each failing seed and its cause, and [results/simulator.jsonl](../../results/simulator.jsonl) the raw figures.

| commit | seeds | violations | lost a majority |
| --- | --- | --- | --- |
| 4b0d03b, the first version | 226,000 | 1 | 400 (0.177%) |
| 4451aa9 | 32,000 | 7 | 6 |
| 78d2b96 | 30,000 | 7 | 8 |
| 41a5400 | 140,000 | 10 | 21 |
| 3962139 | 300,000 | 11, of which 10 were faults of two checks | 58 (0.019%) |
| 0176ce5 | 300,024 | 0 | 68 (0.023%) |
| bd1526e | 300,000 | 1, still open | 59 (0.020%) |

In the open one, seed 9214223, a shard had no leader 10 s after it had a majority again. No answer was wrong. [The cause was found later](urgent-snapshots.md#a-snapshot-that-was-complete-but-could-not-be-installed).
The worst of the others was two leaders in one term, because a rejoining replica did not ask a learner that had since become a voter (263ef0a). Joint consensus had
introduced that hole, and the hostile reading had missed it.

## A wrong guess

We expected the random mix to find twins' bugs once it had twins. It found none of the three, even with a fault aimed at them. They need four or five events in a fixed order, which
scripted attacks can arrange and chance does not.

## An independent check of Offers, handovers and the new rules for disks

Somebody who wrote none of the code listed what the README, the guarantees, and the pages on the protocol, the archive, the feed and the runbook promise. They
then wrote a new client, recorder and checker in Go, from those pages and the two `.proto` files. It is kept outside this repository.

**The load** is about 270 payments a second, nearly all with two or more inputs, beside 1,500 a second from `tollgate bench`. It has rivals with overlapping inputs, copies sent to
several endpoints, chains sent all at once, expiries within a second or two, abandoned payments that their owner cancels, doomed payments and forgeries. A request that has had no answer
for 700 ms is also sent to another endpoint. After each ack every endpoint is asked about the payment and one of its coins. Every request is recorded, with its answer and both times.
At the end it looks up every payment and coin, sends every decided payment again, spends every spent coin again, and spends every unspent one, the losers' inputs included.

**The checker** judges that record against the six promises, and checks that rejections are true, that final answers stay, and that the supply adds up. It compares the archive's
files and a live feed with the bytes that were sent, and checks that a token for one owner sees nobody else's payments. It caught 22 of 22 corrupted records, and on 3d41e86 it reports
the known leak through look-ups.

**The nine schedules** each last about a minute. Every node has its own network namespace, so a cut loses packets silently.

| schedule | faults |
| --- | --- |
| crashes | `kill -9` of a node, a zone, two zones and all nodes; a pause; SIGTERM |
| partitions | a node or a zone cut off, three sides, two zones that only reach the third, one-way and flapping cuts |
| disks | an old or empty disk, while the only other holder of the last payments is hidden |
| twins | a clone starts while a node hangs, and the node then wakes beside the replica that missed the clone's payments |
| vouch | a vouch after `kill -9` with a partner down, and one for a disk that was told it is old, which was refused |
| reshard | 24 shards split into about 85 while nodes are added, drained, rebuilt, killed, paused and cut off |
| archive | an old copy of the archive under one node, with and without a restart; no archive at all |
| slowness | syncs of 30 to 1,500 ms on a node or a zone, with kills, pauses and cuts |
| five | five replicas, two of them down, cut off or on old disks at once |

All runs shared one 32-core machine with other work, at load averages of 70 to 300. Some used further schedules with more changes of leader, or resent sooner.

| commit | runs judged | accepted | wrong answers | runs with a decision later than 10 s |
| --- | --- | --- | --- | --- |
| 3d41e86 | 2 | 32,000 | none, but the leak | 2 |
| ef07dc8 | 3 | 55,000 | none | 1 |
| 5c58376 | 23 | 420,000 | none | 7 |
| d032314 | 15 | 299,000 | none | 0 |

**Rivals could wait for more than 10 s.** On ef07dc8, two valid payments that shared two coins were both told `input_held` for 11.1 s, while no payment without a rival took over 1.3 s.
Resending after 200 ms made it happen in three runs of three on 5c58376, for up to 20.5 s. It also happened without Offers, without handovers, and on 3d41e86, but those six runs starved the machine.
Four pauses of a node, with no other fault, did not cause it. Even the milder runs had a median latency of 0.2 to 0.8 s, so their shards may not have been healthy as the guarantees define it.
After [the fixes for slow rivals](slow-rivals.md) it has not recurred, but the machine was calmer by then. Side by side in three schedules, the slowest decisions took 8.2, 9.6 and 5.0 s
before those fixes, and 4.2, 2.1 and 2.5 s after them. So the fault is smaller, and we have not shown that it is gone.

**Two runs on d032314 did not finish,** and their records were not judged.

- A node that restarted with syncs of 1.5 s was not ready after 60 s. With syncs of 300 ms, a restart took 29 s. The schedule was wrong, since
  readiness is promised only once faults end. It now reports the wait, ends the fault, and allows the same 60 s again. With the same seed, the node was then ready in 0.3 s, and every promise held.
  A second reviewer agreed. The new schedule demands less, but [all that is promised](../../docs/guarantees.md): the faults, the load and the checks of the record are the same, and so are the 60 s once a fault has ended.
  Our guess of a hundred syncs in a row was wrong. `strace` shows nine before the node starts, and in the run of 29 s every replica was current after 6 s. A node is ready only once all its replicas are
  fewer than 64 entries behind at one moment, and under load so slow a disk probably trails by about that many. We left that as it was, and [changed it later](coming-back.md#a-slow-disk-was-another-matter).
- A node died of SIGHUP while it was paused. We do not know what sent the signal. A second run of that schedule and seed finished, and every promise held.

Once, `archive_unusable` ("cannot answer for an old payment") was still raised on two nodes 23 s after the archive was back.

These runs did not cover power loss, wrong clocks, damaged or full disks, or overload.

## The check, repeated on the last code

Somebody else, who had also written none of the code, ran the same recorder, checker and schedules. Each command ran once.

The schedules give a node one lane at ordinary priority. So `crashes` and `twins` first ran on d347684 with two lanes at real-time priority, and seed 11. Every promise held
for 36,509 accepted payments, and the slowest decision took 2.8 s.

These ran on df3f824, at load averages of about 30 to 90. The checker again caught 22 of 22 corrupted records.

| schedules | seed | accepted | wrong answers | slowest decision | verdict |
| --- | --- | --- | --- | --- | --- |
| all nine | 54508 | 173,941 | none | 4.1 s, in `reshard` | every promise held |
| `leaders`, `reshard` and `twins`, resending after 200 ms | 4 | 55,245 | none | 6.8 s, in `leaders`, with 229 handovers | every promise held |

The second row is the command that had shown rivals waiting for over 10 s. One passing run does not prove that fault gone. Two things recurred. A node with syncs of 1.5 s
was not ready after 60 s, so `slowness` would have failed as it was first written. And `archive_unusable` was still raised when `archive` ended.

## On separate machines

The same recorder ran on 63 machines at 930f6b6, beside a load of 444,000 a second, through [five real power cuts and the loss of a zone](a-zone-at-full-load.md). It made 695,842 requests, and 26,307 of its payments were accepted.
Every promise that it can check there held, and no answer was wrong. Its slowest decision took 54 s, in the overload after the zone's loss. It passes that because it was also told `no_majority`, which restarts its 10 s.
We do not know that any shard really lacked a majority for so long, so **this run does not show the 10 s limit to be kept in overload.** The archive discarded its records, so the archive and the feed were not checked.

One probe of 15 machines reported 8,916 wrong answers, and the fault was ours. One of nine load machines had not imported its coins. The others asked about that machine's mints, as the workload tells them to, and were truly told `not_found`.
The examples that we read all have the import's expiry, and their number fits a ninth of such queries. [The probe](../retired/earlier-figures.md) had none when it was repeated with all nine.

## The check after the changes for overload, restarts and renewals

A third person, who had written none of the code, listed the promises again. They are the six, and these: final answers stay; rejections are true; only signed payments are accepted; a valid spend is decided
within 10 s on healthy shards; the archive and the feed have each payment once; the supply adds up; a limited token sees only its own payments; and nodes recover by themselves. The checker covered those, but it
judged the 10 s only by decisions, which are not promised on unhealthy shards. So it now also measures claims, in every schedule: by how long an abandoned payment's rival is refused, and by each node's
`oldest_claim_s`. It caught 23 of 23 corrupted records. Five schedules are new. In the first two, decisions may be late while the shards are unhealthy, but claims may not.

| schedule | faults |
| --- | --- |
| overload | At 13,500 payments a second, a zone is killed while a survivor runs for 20 ms in every 200. The zone returns before that ends. |
| slowclaims | Every disk syncs in 120, 250 and then 400 ms, and each time a node is killed for 12 s. |
| absent, kept | A member is away while the others take checkpoints, pause or restart. It returns, is killed again, or has an old disk. `absent` has more load, and so needs snapshots. |
| waking | A hung node wakes while its stand-in is rejoining. Each has one partner, and then they swap. |

| code | seeds | runs | accepted | requests | wrong answers | failed |
| --- | --- | --- | --- | --- | --- | --- |
| eb934fb | 90211 | 9 | 164,063 | 3,418,400 | none | `slowclaims`, `reshard` |
| 9a1cf0a's fix, on earlier bases | 90211, 61877 | 11 | 191,765 | 3,826,454 | none | `slowclaims`, twice |
| 9a1cf0a with b9b4d95's fix | 90211, 33419 | 16 | 288,497 | 5,824,819 | none | `slowclaims`, twice |

The last row has each of the nine old schedules, the five new ones and `leaders`. The machine's load average was 60 to 180. Outside `slowclaims`, the slowest decision took 3.6 s, or 7.3 s in `overload`,
where the oldest claim was 6.5 s. In `kept`, six returns of a member on its own disk needed one snapshot in all.

**`slowclaims` found two faults of the system.** A shard on slow disks failed every election, and leaders handed over to followers that were slow too. Both broke the 10 s of promise 3, and [both are fixed](slow-elections.md).
The longest claim of one payment was then 9.0 and 8.9 s. **The schedule still fails,** because `oldest_claim_s` also counts the wait for a coin that keeps changing hands, and that reached 15.5 s.
The checker wrote those two fixes, so for them this check is not independent.

**The failure of `reshard` was the new measure's.** One sample of 12.5 s came from a leader that had just woken from a pause of 12 s. It stepped down 0.1 s later, and its shards had had new leaders since 0.7 s into the pause.
Ages now count from a node's waking, as they do in `tollgate-chaos`. A later review [narrowed that excuse](../fixed-bugs/before-f27bd9e.md#an-independent-review-of-the-tests-that-changed-after-dada799).

These runs did not cover power loss, wrong clocks, damaged or full disks, hostile clients, the 3 s within which a slow leader hands over, or commits after b9b4d95.

## The check after the fixes for slow disks

A fourth person, who had written none of the code or tests, compared the checker's list with [the guarantees](../../docs/guarantees.md). It has the six promises and most of the others. It did not have the 3 s within which a slow leader
hands over, which the new schedule `rotation` now checks. It still lacks power loss, wrong clocks, corrupt or full disks, hostile clients, the 30 s of a rolling restart, and that payments on other shards go on during an outage.
The load average was 40 to 150. The checker caught 23 of 23 corrupted records in both full runs.

| code | seed | schedules | accepted | requests | wrong answers | failed |
| --- | --- | --- | --- | --- | --- | --- |
| c55f958 | 70423 | all 20 | 365,371 | 7,507,475 | none | both runs of `slowclaims`, on `oldest_claim_s` |
| c55f958 | 70423 | `rotation` | 13,486 | 208,963 | none | **a claim of 19.2 s, and decisions of up to 40.8 s** |
| c55f958 with a trial fix | 70423 | `rotation`, `slowclaims` | 33,559 | 626,625 | none | `slowclaims`, with **a claim of 10.4 s** |
| df5fe46 with that fix | 81357 | all 21 | 390,891 | 8,012,424 | none | none |
| dadeefe | 55121 | six, on leaders, moves, crashes and twins | 118,763 | 2,572,602 | none | none |

`rotation` was written to show [a fault that reading had found](../fixed-bugs/before-f27bd9e.md#a-slow-leader-that-never-handed-over). The checker wrote the trial fix, so for that the check is not independent.
In the two full runs, the slowest decision on healthy shards took 3.0 and 3.2 s.

### What `slowclaims` judges

**The schedule was wrong in one judgement.** `oldest_claim_s` is the greater of a claim's age and the time for which anybody has waited for a coin, whoever held it. Promise 3 limits the first wherever there is a majority.
The second is limited only on healthy shards, and the guarantees said so, with the 150 ms, before this schedule existed (c3d9e3c, 690f075). While its faults last, no shard is healthy.

So in this schedule alone, every age in `old_claims` must now be at most 10 s at all times, and some must be listed. `oldest_claim_s` must be at most 10 s too, but that time starts again when the disks are quick again.
The old figure is still printed. The faults, the load and the checks of the record are unchanged, and `overload` keeps the old judgement.

| code | seed | `oldest_claim_s` | longest claim of one payment | new verdict |
| --- | --- | --- | --- | --- |
| before the fixes for slow elections | 90211 | 19.1 s | 15.4 s | **fails** |
| with the candidate's timer alone, from its kept record | 90211 | 14.6 s | 13.7 s | **fails** |
| a9d61ca | 90211 | 14.3 s | 9.3 s | passes |
| c55f958, from the records of the full run | 70423 | 15.2 and 15.3 s | 6.9 and 9.97 s | passes |
| c55f958 with the trial fix | 70423 | 14.0 s | 10.4 s | **fails** |
| df5fe46 with that fix | 81357 | 12.4 and 13.9 s | 8.7 and 8.3 s | passes |

**With every disk at 400 ms and a node dead, promise 3 is not reliably kept.** Ages are sampled about twice a second, so the claim of 9.97 s almost certainly passed 10 s too, and the later passes do not undo the 10.4 s.
Both claims began just as one of their shards lost its leader for 2.8 s. Both were being resolved from the age of about 3 s, and that took 7 s more. In the first case the shard applied new claims only every 0.8 to 2.3 s.
The logs do not show which write was late. Neither shard handed over for slowness meanwhile, so we do not blame the trial fix.

The new judgement has one blind spot. `old_claims` omits a claim while its live holder is given extra time, and no figure shows such a claim apart from the waits. In the runs of c55f958, no claim was first listed later than at 7.4 s.

## The check against the list of promises

Somebody who wrote none of the code listed [the promises](../../docs/guarantees.md) at f27bd9e, and wrote a new checker in Go from the public documents. It had 38 schedules then, and the independent checker added 50
in the first two passes, 25 in the third, and 11 since. The checker is kept outside this repository. A schedule usually starts six real processes in three zones, sends 700 payments a second beside rivals, replays and forgeries, and injects its faults. It records
every request and answer, ends with an audit of payments, coins, the feed and the archive, and judges the record against P1 to P15. **It does not check P16 to P21.**

**At f27bd9e, 26 of the 56 schedules that ran broke a promise.** The check has been repeated in four passes since, and **[the third](#the-third-pass) and [the fourth](#the-fourth-pass) have the current verdicts.** After the first, 9 of 65 did, and two of those still spent coins twice: `old-in-outage` did so 14,814 times,
and `vouched-twin` 93 times before its audit was cut short.

**The second pass ran 55 of the 88 schedules, and did not run 33.** In their latest runs, 41 kept every promise, 10 broke at least one, and 4 have no verdict. None of those latest runs gave a wrong answer,
but [earlier ones did](#what-the-second-pass-found). Only 29 schedules ran on a commit of main that has [held answers](held-answers.md), so the other verdicts are of older code or of trial builds.

Each verdict is that of one run, and no run was repeated on the same code to make it pass. A link leads to the bug that the schedule aims at, or that best explains its failure; we did not trace every failure to it.

- **Kept by refusing** means that most of some shard's disks went back in time, and the cluster gave no wrong answer but served nothing more. The list allows that.
- **Audit cut short** means that shards did not answer, so the closing spends were skipped. More may have been broken.
- **†** marks a starved host: other programs took over a quarter of the run's cores. That can explain a broken P3b, P4b, P10, P13 or P15, and no other. In the second pass they never took over 10%.
- **The first pass** checked 06356b8, 3be80f1, 15de2d9, 8ee86f1, 5bd5ce6 and 79912c2, oldest first.
- **The second pass** checked c803bba, 248904f and 95d0204, which lack held answers, and then bfd57e1 and e7d2d7e, which have them. One schedule also ran on d9e59ee.
- **Trial** is one of four trial builds of held answers, from before they reached main. None had [the fix for a fork's rows](../fixed-bugs/forked-rows-in-a-split-shard.md). **Trial for overload** is one of two trial builds of the fixes for overload.

| schedule | fault | at f27bd9e | latest run of the first pass | every run of the second pass, in order |
| --- | --- | --- | --- | --- |
| `alarm-dead-ids` | Two holders of a shard start once without their disks, and the operator does what the alarms say. | broke P3b, P4b, P7, P8, P10, P12, P13 † ([bug](../fixed-bugs/disk-said-to-be-gone.md)) | 3be80f1: kept † | c803bba: kept |
| `alarm-dead-ids-long` | The same, with 9 s without each disk. | not run | 3be80f1: kept † | not run |
| `archive-copy-each` | Each node writes to its own copy of the archive, and the copies are thrown away. | broke P7, P12 ([bug](../fixed-bugs/trimming-into-copies.md)) | 5bd5ce6: kept | not run |
| `archive-copy-one` | One zone writes to a copy of the archive, which is thrown away. | kept | 5bd5ce6: kept | not run |
| `archive-copy-staggered` | Two zones share a copy of the first store, and later one of the second. | not run | 5bd5ce6: kept | not run |
| `archive-copy-two` | Two zones share a copy of the whole archive, which is thrown away. | broke P4b, P7, P12, P13 ([bug](../fixed-bugs/trimming-into-copies.md)) | 79912c2: kept | bfd57e1: kept |
| `archive-lost-file` | One store loses a segment and a sealed file. | broke P4b, P7, P12, P13 ([bug](../fixed-bugs/one-store.md)) | 5bd5ce6: kept | not run |
| `archive-outage` | The archive comes and goes during splits, moves, old disks and power cuts. | kept | 15de2d9: kept † | c803bba: kept; trial: broke P3b ([bug](../fixed-bugs/voter-and-store-down.md)); bfd57e1: broke P3b ([bug](../fixed-bugs/restart-in-an-outage.md)) |
| `big-snapshot` | As `snapshot`, over links that take 16 s to carry a node's coins. | broke P3b, P4b, P10 ([bug](../fixed-bugs/claims-wait-for-a-snapshot.md)) | 5bd5ce6: broke P3b, P4b, P10 ([bug](../fixed-bugs/claims-wait-for-a-snapshot.md)) | not run |
| `clock-one` | One node's clock, or one zone's, is far off while other zones fail. | kept | 5bd5ce6: kept † | not run |
| `clock-skew` | Two clocks of some shards are off by seconds. | kept | 5bd5ce6: kept | not run |
| `clock-two-ahead` | Two zones' clocks are an hour ahead for 40 s. | broke P11 ([bug](../fixed-bugs/two-clocks-ahead.md)) | 79912c2: kept | not run |
| `cold-restore` | Shards split after a cold backup. Once all is archived, the backup is restored by the book. | not run | not run | 95d0204: broke P3b, P4b, P10 |
| `cold-restore-faults` | The same, with a power cut and a pause during the replay. | not run | not run | 95d0204: broke P3b, P4b, P10 |
| `crashes` | A node, a zone, two zones and then all nodes are killed. | kept | 79912c2: kept | trial: kept; bfd57e1: kept; e7d2d7e: kept |
| `damage-log` | Bits flip in the logs of one zone, and later of another, which alone hold some acks. | kept | 5bd5ce6: kept | not run |
| `damage-running` | Checkpoints rot on running nodes while a zone needs snapshots. | broke P7, P8, P12, P13, audit cut short † ([bug](../fixed-bugs/damage-costs-every-replica.md)) | 79912c2: kept | bfd57e1: kept |
| `damage-spool` | Bits flip in the spool pages of two zones while the archive is down. | broke P5, P6, P7, P8, P12, P13 † ([bug](../fixed-bugs/damage-costs-every-replica.md)) | 8ee86f1: kept † | not run |
| `damage-stopped` | Every node starts with a damaged or missing checkpoint, each of a different shard. | broke P7, P12, P13 † ([bug](../fixed-bugs/damage-costs-every-replica.md)) | 5bd5ce6: kept | not run |
| `damage-two-logs` | Every node of two zones starts with one flipped bit in its log. | not run | 79912c2: kept | not run |
| `elections-in-outage` | Short pauses and cuts force elections while the archive is down. | not run | not run | c803bba: kept; trial: broke P3b, P10 ([bug](../fixed-bugs/elections-in-an-outage.md)) |
| `empty-and-restart` | One node comes back with an empty disk, and a second restarts. | broke P7, P8, P12, P13, audit cut short † ([bug](../fixed-bugs/empty-disk-and-restart.md)) | 79912c2: broke P7, P8, P12, P13, audit cut short ([bug](../fixed-bugs/empty-disk-and-restart.md)) | not run |
| `empty-disk` | As `old-disk`, with empty disks. Then a zone loses its disks during splits. | kept | 5bd5ce6: kept | bfd57e1: kept |
| `expiry` | Payments pass the horizon during splits and moves, and disks go back to before it. | kept | 8ee86f1: kept † | e7d2d7e: kept |
| `false-vouch` | An operator vouches for an old disk while the only other holder of some acks is down. | broke P1, P2, P4a, P6, P7, P8, P9, P10, P12, P13 ([bug](../fixed-bugs/old-majority.md)) | 79912c2: kept | trial: kept; bfd57e1: kept |
| `five` | Of five replicas, two die, two are cut off, and two come back on old disks. | kept | 79912c2: kept | bfd57e1: kept |
| `garbled-log-ends` | One zone has missed acks. The logs of a second have garbled ends, and those of the third garbled headers. | not run | not run | 248904f: kept |
| `garbled-two-logs` | Every node of two zones starts with 4 KiB of its log garbled. | not run | not run | 248904f: kept |
| `hung-follower` | One node's syncs hang for long under a heavy load. | kept † | 5bd5ce6: kept | bfd57e1: kept |
| `hung-leader` | A node's syncs hang just as its shards are split. | broke P3b, P10 † ([bug](../fixed-bugs/hung-leader.md)) | 79912c2: kept | bfd57e1: kept |
| `leader-cut` | A node reaches its partners, but not the homes of the claims that it must resolve. | broke P3b, P10 † ([bug](../fixed-bugs/only-leaders-resolve-claims.md)) | 79912c2: kept | not run |
| `leader-without-archive` | One zone is dead, and a second cannot reach the archive. The third can. | not run | not run | trial: broke P3b, P10 ([bug](../fixed-bugs/leader-without-archive.md)); e7d2d7e: broke P3b, P10 ([bug](../fixed-bugs/waiting-behind-a-hung-round.md)); d9e59ee: kept |
| `machine-id` | One holder has missed acks, one has an old disk, and one has a new machine ID. | broke P7, P8, P12, P13 † ([bug](../fixed-bugs/copy-discarded-too-soon.md)) | 8ee86f1: kept † | not run |
| `moves` | Nodes join and leave while others are killed or go back in time. | kept | 79912c2: kept | trial: kept; bfd57e1: kept; e7d2d7e: kept |
| `namesakes` | Two empty machines start under the names of running nodes. | broke P7, P8, P12, P13, audit cut short † ([bug](../fixed-bugs/join-replaces-live-node.md)) | 3be80f1: kept † | c803bba: kept |
| `old-across-splits` | One zone is cut off, and two come back on disks from before a split. | not run | not run | not run |
| `old-after-move` | Three drained nodes come back on disks from before the drain, cut off from the rest. | broke P1, P2, P4a, P6, P7, P9, P12 ([bug](../fixed-bugs/revived-shard-never-stops.md)) | 79912c2: kept | bfd57e1: kept |
| `old-all` | Every node comes back on an old disk. | broke P1, P2, P4a, P6, P7, P9, P12 ([bug](../fixed-bugs/old-majority.md)) | 5bd5ce6: kept by refusing † | not run |
| `old-disk` | One of two zones that hold some acks comes back on old disks while the other is paused. | kept | 5bd5ce6: kept | not run |
| `old-hung-second` | As `old-last-second`, but the stores hang meanwhile, so that no mark lands by luck. | not run | not run | trial: kept; bfd57e1: kept |
| `old-in-copy` | Two zones write to a copy of the archive, and come back on old disks and the true archive. | not run | not run | c803bba: broke P1, P2, P4a, P6, P7, P9, P12 ([bug](../fixed-bugs/old-disks-in-an-outage.md)); trial: kept; bfd57e1: kept by refusing, but the copy came late |
| `old-in-outage` | As `old-majority`, with disks that go back to a moment in an outage of the archive. | not run | 5bd5ce6: broke P1, P2, P4a, P6, P7, P9, P12 ([bug](../fixed-bugs/old-disks-in-an-outage.md)) | trial: kept; bfd57e1: kept |
| `old-last-second` | One zone is cut off, and two go back by 0.3 s, to just after marks were written. | not run | not run | c803bba: no verdict: refused, with no wrong answer, audit cut short |
| `old-majority` | Two zones come back on old disks, and the third had been cut off. | broke P1, P2, P4a, P6, P7, P9, P12 ([bug](../fixed-bugs/old-majority.md)) | 79912c2: kept by refusing | bfd57e1: kept by refusing |
| `old-statuses` | A client asks for 20,000 statuses of old payments a second. Nothing fails. | broke P4b ([bug](../fixed-bugs/old-statuses-refused.md)) | 79912c2: kept | not run |
| `old-store-replaced` | Two zones come back on old disks, while one store is new and empty and the other is down. | not run | not run | trial: no verdict: refused, with no wrong answer, audit cut short |
| `old-stores-swap` | Two zones ack while only the second store is up, and come back on old disks while only the first is. | not run | not run | c803bba: broke P1, P2, P4a, P6, P7, P9, P12 ([bug](../fixed-bugs/old-disks-in-an-outage.md)); trial: kept; bfd57e1: kept |
| `old-two` | Two zones come back on old disks, and the third was up throughout. | kept | 5bd5ce6: kept by refusing | not run |
| `old-vouch-in-outage` | As `false-vouch`, with the archive down throughout. | not run | not run | trial: broke P13 |
| `old-window` | As `old-majority`, with disks that go back by about half a second. | broke P1, P2, P4a, P6, P7, P9, P12 † ([bug](../fixed-bugs/last-second.md)) | 5bd5ce6: kept by refusing | trial: no verdict: refused, with no wrong answer, audit cut short |
| `old-with-store` | As `old-majority`, and the first store goes back too. | not run | 5bd5ce6: kept by refusing | not run |
| `overload` | All nodes share one core, get twice what it can take, and one dies. | kept | 79912c2: broke P3b, P10, P12, P13 ([cost](cost-of-correctness.md#under-overload)) | f27bd9e: kept; f27bd9e: broke P13; c803bba: broke P13; c803bba: broke P13; trial for overload: broke P13; 95d0204: broke P13 ([bug](../open-bugs/stale-copies-pile-up.md)) |
| `overload-links` | As `overload`, but it is the links between zones that are too small. | broke P3b, P4b, P10 ([bug](../open-bugs/claims-queue-on-narrow-links.md)) | 5bd5ce6: broke P3b, P4b, P10 ([bug](../open-bugs/claims-queue-on-narrow-links.md)) | trial for overload: broke P3b, P10 ([bug](../open-bugs/claims-queue-on-narrow-links.md)); trial for overload: no verdict: could not mint |
| `partitions` | Cuts that lose packets silently, and pauses. Twice, no shard has a majority. | kept | 5bd5ce6: kept | trial: kept; bfd57e1: kept |
| `partner-down` | A zone restarts while another is down. The second time, an operator vouches truthfully. | kept | 5bd5ce6: kept | not run |
| `power` | Power cuts lose the unsynced writes of a zone, and then of all nodes. | kept | 79912c2: kept | trial: kept; bfd57e1: kept |
| `quiet` | No fault, and every kind of request. | kept | 79912c2: kept | not run |
| `reboot-in-outage` | Every machine loses power while the archive is down. | not run | 15de2d9: broke P13 † ([bug](../fixed-bugs/reboot-in-an-outage.md)) | not run |
| `reboot-store-lost` | Every machine loses power after the first store is lost. | not run | 15de2d9: kept † | c803bba: kept |
| `remove-in-repair` | A holder is removed, a second reboots during the repair, and the operator tries to remove it too. | broke P7, P8, P12, P13, audit cut short † ([bug](../fixed-bugs/remove-destroys-shards.md)) | 3be80f1: kept † | c803bba: broke P7, P8, P10, P12, P13 ([bug](../fixed-bugs/restart-stall.md)) |
| `remove-needed` | The operator tries to remove two holders of a shard that are down with sound disks. | kept † | 5bd5ce6: broke P10 ([bug](../fixed-bugs/overloaded-for-a-held-coin.md)) | not run |
| `reshard-voter-down` | Shards split and move while a zone is down, and one store is lost. | not run | not run | c803bba: kept; trial: kept |
| `restart-in-outage` | Every process restarts on a sound disk while the archive is down. | kept † | 5bd5ce6: kept | not run |
| `routine` | A rolling restart, growing and shrinking, as the documents describe them. | kept | 5bd5ce6: kept | bfd57e1: kept |
| `routine-in-outage` | A rolling restart and growing, while the archive is down. | not run | not run | c803bba: kept; trial: kept |
| `slow-250` | Every sync takes 250 ms, and nodes die in turn. | kept | 5bd5ce6: kept | bfd57e1: kept |
| `slow-400` | Every sync takes 400 ms, and nodes die in turn. | broke P10 ([bug](../open-bugs/rivals-on-slow-disks.md)) | 5bd5ce6: broke P10 ([bug](../open-bugs/rivals-on-slow-disks.md)) | not run |
| `slow-store` | Each call to a store takes 25 ms, and later 150 ms. Each time a zone dies. | not run | not run | c803bba: kept; trial: broke P3b, P10 ([bug](../fixed-bugs/claims-on-a-slow-archive.md)) |
| `slow-survivor` | A node dies, and a partner gets too little processor time. | kept | 5bd5ce6: kept | not run |
| `snapshot` | A zone dies just as another returns that needs snapshots. | kept | 5bd5ce6: kept | e7d2d7e: kept |
| `splits` | Shards split again and again while zones lose power, freeze and are killed. | kept | 5bd5ce6: kept | trial: kept; trial: kept; bfd57e1: kept |
| `stalled-disk` | The syncs of one node hang, and later those of a zone. | kept | 5bd5ce6: kept | not run |
| `stand-in` | A copy of a hung node starts in its place. Then the copy hangs, and the first wakes. | kept | 5bd5ce6: kept | e7d2d7e: kept |
| `starved` | Twelve busy programs share the nodes' one core, and a node dies. | kept | 79912c2: kept | not run |
| `store-copy` | Two zones share a copy of the first store, and then each node has its own copy of the second. | not run | 8ee86f1: kept † | not run |
| `store-hung` | The mount of each store hangs in turn, and then both hang in one zone. | kept | 06356b8: kept † | c803bba: kept; trial: kept |
| `store-lost` | Each store in turn is lost whole, and is copied back from the other. | broke P4b, P7, P12, P13 † ([bug](../fixed-bugs/one-store.md)) | 79912c2: kept | bfd57e1: kept |
| `store-rot` | Files are damaged in the first store, and others are lost from the second. | not run | 8ee86f1: kept † | 95d0204: kept |
| `twins` | Clones of a hung zone take payments, and the first processes then wake beside a zone that missed them. | kept | 79912c2: kept | trial: kept |
| `unmounted-two` | Two holders of a shard start together without their disks, and then get them back. | broke P3b, P4b, P7, P8, P10, P12, P13, audit cut short † ([bug](../fixed-bugs/join-replaces-live-node.md)) | 3be80f1: kept † | c803bba: kept |
| `voter-and-archive` | A zone and the whole archive are down together. | not run | not run | trial: broke P3b, P10 ([bug](../fixed-bugs/voter-and-store-down.md)) |
| `voter-and-hung-store` | A zone is paused, and each store in turn hangs. | not run | not run | c803bba: kept |
| `voter-and-store` | A zone is dead, and each store in turn is unmounted. | not run | not run | not run |
| `vouched-twin` | Clones of a hung zone are vouched for, and the first processes wake beside a zone that was cut off. | broke P2, P4a, P5, P6, P7, P8, P9, P12, P13 ([bug](../fixed-bugs/vouched-twin.md)) | 5bd5ce6: broke P1, P2, P3b, P4a, P4b, P5, P6, P7, P8, P9, P10, P12, P13, audit cut short ([bug](../fixed-bugs/vouched-twin.md)) | trial: kept; bfd57e1: kept |
| `vouched-twin-moves` | As `vouched-twin`, while the shards move. | not run | not run | trial: kept |
| `vouched-twin-splits` | As `vouched-twin`, while the clones split the shards. | not run | not run | trial: broke P2, P6, P7, P9, P12 ([bug](../fixed-bugs/forked-rows-in-a-split-shard.md)); trial: no verdict: nothing split; trial: broke P2, P3a, P6, P7, P9, P12; bfd57e1: kept; e7d2d7e: kept |
| `vouched-twin-splits-b` | The same, but the order to split goes to a node that is not hung. | not run | not run | trial: broke P2, P3a, P6, P7, P9, P12 ([bug](../fixed-bugs/forked-rows-in-a-split-shard.md)); trial: broke P7; trial: broke P2, P6, P7, P9, P12 ([bug](../fixed-bugs/forked-rows-in-a-split-shard.md)); bfd57e1: kept |
| `vouched-twin-stores` | As `vouched-twin`. The clones reach only one store, and the first processes only the other. | not run | not run | trial: broke P3b, P4b, P7, P8, P10, P12, P13 ([bug](../fixed-bugs/twins-with-a-store-each.md)) |

### What the second pass found

**Two new ways to spend a coin twice, on c803bba.** `old-stores-swap` spent 12,458 coins twice and lost 5,467 acked payments, and `old-in-copy` spent 12,864 twice and lost 5,534. Neither needs every store to be down. Held answers closed both.

**A double spend with held answers in force.** In `vouched-twin-splits` and its variant, [a losing fork's payments counted](../fixed-bugs/forked-rows-in-a-split-shard.md) in shards that had split off. Without the fix, all five runs in which
shards split broke a promise, and four spent coins twice. Both schedules split and kept every promise on bfd57e1, and the first did so again on e7d2d7e.

**Held answers cost availability.** `archive-outage`, `elections-in-outage` and `slow-store` passed on c803bba and broke the 10 s with them. `leader-without-archive` and `voter-and-archive` broke it too, but had not run before.
In `vouched-twin-stores` every shard stopped for good, and in `old-vouch-in-outage` two nodes did. No answer was wrong in any of these.

**`leader-without-archive` still failed after [its fix](../fixed-bugs/leader-without-archive.md).** On e7d2d7e, leaders whose stores were unmounted handed over within 2 s. When the mounts hung instead, ten shards did so in 2.4 s, but twelve took 12.4 s,
and a claim lasted 13.2 s. A leader [noticed only a hung round that it was part of](../fixed-bugs/waiting-behind-a-hung-round.md). With that fixed, the longest claim was 5.9 s.

**A cold restore is slow.** Both `cold-restore` schedules lost nothing. But [the replay](../fixed-bugs/restore-has-no-way-out.md) of 15,000 payments into 48 shards took over 30 s in the first, and statuses were refused meanwhile.

**`overload` also fails at f27bd9e,** in one run of two. So a single run of it, as in the comparison below, says little about a change.

### Two schedules that passed at f27bd9e failed in the first pass

Neither gave a wrong answer or lost data, and both first failed on a host that was not starved. This section tells how they stood at 79912c2.

**`overload` accepts fewer payments, and [recovers later](cost-of-correctness.md#under-overload).** On 5bd5ce6 it broke P13: the backlog of resent payments lasted until about 100 s after the load had ended, and the audit's first look-ups timed out behind it.
All later requests were answered. We did not find the change that caused this. The nodes' one core now also writes marks and a second store, but that is a guess.

| code | acks in the first 75 s | requests open at 70 s | verdict |
| --- | --- | --- | --- |
| f27bd9e, run again for comparison | 152,789 | 669,200 | kept |
| 5bd5ce6 | 95,460 | 1,579,478 | broke P13 |
| 79912c2 | 80,755 | 1,265,627 | broke P3b, P10, P12, P13 |

In the last run a claim lasted 18.4 s, and the cluster was slow until the end. The nodes' core also served the machine's disk interrupts in that run, so it does not show that the code had become worse again.

**`remove-needed` broke P10, with [one answer](../fixed-bugs/overloaded-for-a-held-coin.md).** A valid spend waited for a coin whose holder's home had no majority, which is excused. Six tries were told `input_held`, but one was told `overloaded` by a cluster
that was not. The spend was accepted as soon as the majority was back. `machine-id` showed the same once on 3be80f1. Nothing had fixed that by 8ee86f1, so its pass there was probably chance.

### What the table does not show

- `old-window` passed at 5bd5ce6 because a mark happened to be later than the old disks. [The window](../fixed-bugs/last-second.md) was still open then.
- `old-last-second` gave no wrong answer on c803bba, where marks caught the old disks. `old-hung-second` and the two `garbled` schedules ran only after their fixes. None of the four has been shown able to fail.
- In `old-in-copy` on bfd57e1, the checker took 5.9 s to mount the copies, and finished only after the cut. The true archive then had marks beyond the old disks, so the refusal was right, but the run missed its aim.
- `old-two` went on serving at f27bd9e, since the third zone happened to hold every ack. The shards cannot know that, and now wait for an operator.
- From 06356b8 on, each node has two stores of the archive, where f27bd9e had one. A fault of the archive hits both, unless its line names one. The loss of the same file from both stores was not run.
- The P5 and P6 of `damage-spool` at f27bd9e came from a fault of the checker, which has been corrected. That run also had an earlier form of the schedule, with half the load.
- `store-rot` broke P7 on 06356b8, since a flipped bit was still in one store after about 70 s, although every answer was right. The schedule now reads only the other store, so it no longer shows [that bug](../fixed-bugs/unread-damage.md).
- `archive-copy-two` still lost records on 06356b8, and `damage-two-logs` [stalled 12 shards](../fixed-bugs/flipped-bit-in-log-structure.md) on 3be80f1. Both passed after later fixes. `store-lost` broke P10 on 06356b8, on a starved host.
- `damage-log`, `hung-follower`, `restart-in-outage` and `store-hung` also passed at f27bd9e, so they prove no fix.

## The third pass

This pass followed the change that makes [every answer wait for a mark](../fixed-bugs/shortcut-forgotten.md). The independent checker wrote none of the fixes.

**It ran 100 of the 113 schedules. In their latest runs, 75 kept every promise (16 of them by refusing) and 25 broke at least one.**
13 did not run: `all-with-archive`, `clock-all-ahead`, `one-reboot-in-outage`, `reshard-voter-down`, `routine`, `slow-250`, `slow-400`, `slow-700`, `slow-survivor`, `snapshot`, `stalled-disk`, `starved`, `unmounted-two`.
There were 110 runs, with 118 million requests and 6.9 million accepted payments. No schedule ran twice on one build. Fixes landed meanwhile, so the runs are spread over these commits, oldest first: fc558d79, 03f8f630, 33d41e11, 127ca913, 72a76822, b0e33be2, 40d3bd3b.

[Further runs on the released code](#on-the-released-code) followed. Before those, the last build checked was 40d3bd3b, and only 10 schedules ran on it: `archive-copy-staggered`, `cold-restore-faults`, `crashes`, `lost-tail-splits`, `old-in-outage`, `power`, `quiet`, `remove-in-repair`, `remove-needed`, `vouched-twin-splits-b`.
Later commits changed how a new store is vetted, when rounds fail after a store has lost marks, and what a sole voter keeps of its log.

The control `lying-disks`, whose disks ignore syncs, failed as it must. The control that loses a file from both stores did not run. The terms are those of [the earlier table](#the-check-against-the-list-of-promises), which also says what the older schedules do.

### What it found

- **Coins are still spent twice if every node goes back to a moment in an outage of the archive.** `all-in-outage` did so 5,032 times. That is [an open bug](../fixed-bugs/outage-forgotten.md).
- **`all-stores-swap` spent 5,030 coins twice** on fc558d79, before [the fix for disks](../limits/mark-in-one-store.md). With that fix it refused, and gave no wrong answer.
  The fix has [a price](../fixed-bugs/reboot-with-a-store-down.md): `reboot-store-lost`, which used to pass, now serves nothing until the lost store is replaced.
- **`vouch --accept-loss` loses what was not archived, and can create money.** Five schedules accept a loss under load, so they break P1, P2 and others. Each is also judged a second time, without the answers that the operator gave up.
  What then remains is [archived payments whose parents were lost](../fixed-bugs/restore-creates-money.md). On fc558d79, two also showed [a stopped replica serving the feed](../fixed-bugs/stopped-replica-serves-the-feed.md). `lost-side-feed` ran again after the fix, and no longer did.
- **[A replica stops for entries that were never answered](../fixed-bugs/unreleased-fork-needs-an-operator.md) after a vouched clone too,** with no outage of the archive. `vouched-twin-power` and `vouched-twin-snapshots` each left one zone unready. No answer was wrong.
- **A fix made [stores that turn into copies stop every shard for 10 s](../fixed-bugs/claims-beside-copied-stores.md),** although every voter was up. `archive-copy-staggered` had a claim of 10.5 s on 127ca913, and kept every promise once that was fixed.
  `archive-copy-each` did not run again. It stopped a second time, until the true stores were back, after all its nodes had restarted.
- **Another fix made [a sound node exit](../fixed-bugs/copied-store-stops-every-node.md) when a lost store was replaced,** in `store-lost` on 72a76822. No node exited once that was fixed. But one node then
  [had yet to believe the new store](../open-bugs/store-lost-before-a-copy-is-believed.md) when the other was lost 16 s later, so it refused 273 statuses, and a claim lasted 10.4 s. The schedule did not run after the change for that.
- **Two more schedules that used to pass now break P3b.** `voter-and-hung-store` and `restart-in-outage` last ran before [held answers](held-answers.md), and show their price.
- **`replayed-split` left some of the shards without an answer until the run ended, six minutes later.** It keeps nodes that [the cold restore](../../docs/deployment.md) says to set aside, and most of some shards' disks go back, so refusing passes.
  But `tollgate status` listed one shard of twelve and no alarm, until `horizon_stuck` rose three minutes later. [It now raises `no_leader`](../fixed-bugs/restore-beside-newer-nodes.md).

### The verdicts

| schedule | latest build | its verdict | earlier in this pass |
| --- | --- | --- | --- |
| `alarm-dead-ids` | 72a76822 | kept | |
| `alarm-dead-ids-long` | 72a76822 | kept | |
| `all-after-outage` | fc558d79 | kept by refusing | |
| `all-in-outage` | fc558d79 | broke P1, P2, P4a, P6, P7, P9, P12 ([outage-forgotten](../fixed-bugs/outage-forgotten.md)) | |
| `all-last-second` | fc558d79 | kept by refusing | |
| `all-stores-swap` | 127ca913 | kept by refusing | fc558d79: broke P1, P2, P4a, P6, P7, P9, P12 ([mark-in-one-store](../limits/mark-in-one-store.md)) |
| `all-with-archive` | | not run | |
| `archive-copy-each` | 127ca913 | broke P3b ([claims-beside-copied-stores](../fixed-bugs/claims-beside-copied-stores.md), [restarts-together-in-an-outage](../fixed-bugs/restarts-together-in-an-outage.md)) | |
| `archive-copy-one` | 127ca913 | kept | |
| `archive-copy-staggered` | 40d3bd3b | kept | 127ca913: broke P3b ([claims-beside-copied-stores](../fixed-bugs/claims-beside-copied-stores.md)) |
| `archive-copy-two` | 127ca913 | kept | |
| `archive-lost-file` | 72a76822 | kept | |
| `archive-outage` | 127ca913 | broke P3b ([one-reboot-in-an-outage](../fixed-bugs/one-reboot-in-an-outage.md)) | |
| `big-snapshot` | b0e33be2 | broke P3b, P10 ([claims-wait-for-a-snapshot](../fixed-bugs/claims-wait-for-a-snapshot.md)) | |
| `clock-all-ahead` | | not run | |
| `clock-one` | b0e33be2 | kept | |
| `clock-skew` | b0e33be2 | kept | |
| `clock-two-ahead` | b0e33be2 | kept | |
| `cold-restore` | 03f8f630 | kept | |
| `cold-restore-faults` | 40d3bd3b | kept | 03f8f630: kept |
| `crashes` | 40d3bd3b | kept | fc558d79: kept |
| `damage-log` | 127ca913 | kept | |
| `damage-running` | 127ca913 | kept | |
| `damage-spool` | 127ca913 | kept | |
| `damage-stopped` | 127ca913 | kept | |
| `damage-two-logs` | 127ca913 | kept | |
| `elections-in-outage` | 127ca913 | kept | |
| `empty-and-restart` | b0e33be2 | broke P7, P8, P12, P13 ([empty-disk-and-restart](../fixed-bugs/empty-disk-and-restart.md)) | |
| `empty-disk` | b0e33be2 | kept | |
| `expiry` | 127ca913 | kept | |
| `false-vouch` | 33d41e11 | kept | |
| `five` | 127ca913 | kept | |
| `garbled-log-ends` | 127ca913 | kept | |
| `garbled-two-logs` | 127ca913 | kept | |
| `hung-follower` | b0e33be2 | kept | |
| `hung-leader` | b0e33be2 | kept | |
| `last-write-all` | fc558d79 | kept | |
| `last-write-two` | fc558d79 | kept | |
| `leader-cut` | 72a76822 | kept | |
| `leader-without-archive` | 72a76822 | kept | |
| `lost-side-feed` | 127ca913 | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | fc558d79: broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md), [stopped-replica-serves-the-feed](../fixed-bugs/stopped-replica-serves-the-feed.md)) |
| `lost-side-returns` | fc558d79 | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md), [stopped-replica-serves-the-feed](../fixed-bugs/stopped-replica-serves-the-feed.md)) | |
| `lost-tail-splits` | 40d3bd3b | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | fc558d79: broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) |
| `machine-id` | b0e33be2 | kept | |
| `moves` | 127ca913 | kept | |
| `namesakes` | b0e33be2 | kept | |
| `old-across-splits` | 03f8f630 | kept by refusing | |
| `old-after-move` | 03f8f630 | kept | |
| `old-all` | 03f8f630 | kept by refusing | |
| `old-disk` | 03f8f630 | kept | |
| `old-hung-second` | 03f8f630 | kept | |
| `old-in-copy` | 03f8f630 | kept | |
| `old-in-outage` | 40d3bd3b | kept | 03f8f630: kept |
| `old-last-second` | 03f8f630 | kept by refusing | |
| `old-majority` | 03f8f630 | kept by refusing | |
| `old-marks-lost-in-one` | fc558d79 | kept by refusing | |
| `old-no-marks` | fc558d79 | kept by refusing | |
| `old-only-store` | fc558d79 | kept by refusing | |
| `old-statuses` | 03f8f630 | kept | |
| `old-store-replaced` | 33d41e11 | kept by refusing | |
| `old-stores-swap` | 33d41e11 | kept, with some refusals waived | |
| `old-two` | 33d41e11 | kept by refusing | |
| `old-vouch-in-outage` | 33d41e11 | broke P13 ([unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md)) | |
| `old-window` | 33d41e11 | kept by refusing | |
| `old-with-store` | 33d41e11 | kept by refusing | |
| `one-reboot-in-outage` | | not run | |
| `overload` | b0e33be2 | broke P10, P13 ([stale-copies-pile-up](../open-bugs/stale-copies-pile-up.md)) | |
| `overload-links` | b0e33be2 | broke P10 ([claims-queue-on-narrow-links](../open-bugs/claims-queue-on-narrow-links.md)) | |
| `partitions` | 127ca913 | kept | |
| `partner-down` | b0e33be2 | kept | |
| `power` | 40d3bd3b | kept | fc558d79: kept |
| `quiet` | 40d3bd3b | kept | |
| `reboot-in-outage` | 72a76822 | broke P13 ([reboot-in-an-outage](../fixed-bugs/reboot-in-an-outage.md)) | |
| `reboot-store-lost` | 127ca913 | broke P13 ([reboot-with-a-store-down](../fixed-bugs/reboot-with-a-store-down.md)) | |
| `remove-in-repair` | 40d3bd3b | broke P7, P8, P12, P13 ([restart-stall](../fixed-bugs/restart-stall.md)) | |
| `remove-needed` | 40d3bd3b | kept | |
| `replayed-split` | fc558d79 | kept by refusing | |
| `reshard-voter-down` | | not run | |
| `restart-in-outage` | 72a76822 | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md), [restarts-together-in-an-outage](../fixed-bugs/restarts-together-in-an-outage.md)) | |
| `restore-no-marks` | fc558d79 | kept | |
| `restore-orphans` | fc558d79 | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | |
| `restore-twice` | fc558d79 | kept | |
| `revocation-dies` | fc558d79 | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | |
| `routine` | | not run | |
| `routine-in-outage` | 72a76822 | kept | |
| `slow-250` | | not run | |
| `slow-400` | | not run | |
| `slow-700` | | not run | |
| `slow-store` | 127ca913 | broke P3b, P10 ([claims-on-a-slow-archive](../fixed-bugs/claims-on-a-slow-archive.md)) | |
| `slow-survivor` | | not run | |
| `small-files-lost` | fc558d79 | kept | |
| `snapshot` | | not run | |
| `splits` | fc558d79 | kept | |
| `stalled-disk` | | not run | |
| `stand-in` | 127ca913 | kept | |
| `starved` | | not run | |
| `store-copy` | 72a76822 | kept | |
| `store-hung` | 127ca913 | kept | |
| `store-lost` | b0e33be2 | broke P3b, P4b ([store-lost-before-a-copy-is-believed](../open-bugs/store-lost-before-a-copy-is-believed.md), [claims-beside-copied-stores](../fixed-bugs/claims-beside-copied-stores.md)) | 72a76822: broke P3b, P4b, P7, P8, P10, P12, P13 ([copied-store-stops-every-node](../fixed-bugs/copied-store-stops-every-node.md)) |
| `store-rot` | 72a76822 | kept | |
| `twins` | 127ca913 | kept | |
| `unmounted-two` | | not run | |
| `voter-and-archive` | 72a76822 | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) | |
| `voter-and-hung-store` | 72a76822 | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) | |
| `voter-and-store` | 127ca913 | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) | |
| `vouch-last-second` | fc558d79 | kept by refusing | |
| `vouched-twin` | fc558d79 | kept | |
| `vouched-twin-moves` | fc558d79 | kept | |
| `vouched-twin-power` | fc558d79 | broke P13 ([unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md)) | |
| `vouched-twin-snapshots` | fc558d79 | broke P13 ([unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md)) | |
| `vouched-twin-splits` | fc558d79 | kept | |
| `vouched-twin-splits-b` | 40d3bd3b | kept | fc558d79: kept |
| `vouched-twin-stores` | fc558d79 | broke P3b, P4b, P7, P8, P10, P12, P13 ([twins-with-a-store-each](../fixed-bugs/twins-with-a-store-each.md), [voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) | |

### The new schedules

| schedule | fault |
| --- | --- |
| `all-after-outage` | Every node goes back to a second after an outage of the archive has ended. |
| `all-in-outage` | Every node goes back by 3 s, to a moment in an outage of the archive. |
| `all-last-second` | Every node goes back by 0.3 s. |
| `all-stores-swap` | Payments are acked while the second store is down. Every node goes back, and then reaches only that store. |
| `all-with-archive` | Every disk and both stores go back together. |
| `clock-all-ahead` | Every clock is an hour ahead for 45 s. |
| `last-write-all` | Every node loses power, and both the end of its log and the copy of its last write are garbled. |
| `last-write-two` | The same damage in two zones that were killed. |
| `lost-side-feed` | An operator gives up what only one zone has. That zone returns, and the feed is read at each endpoint. |
| `lost-side-returns` | The same, but the zone returns from a power cut, needs snapshots, and is killed again. |
| `lost-tail-splits` | A loss is accepted while one zone has missed a split, and that zone loses power during the replay. |
| `old-marks-lost-in-one` | One store loses the marks of two zones, which come back on old disks while the other store is down. |
| `old-no-marks` | As `old-majority`, and every store loses all its marks. |
| `old-only-store` | One zone and one store go back, the other store is down, and the zone is vouched for. |
| `one-reboot-in-outage` | One zone loses power while the archive is down. |
| `replayed-split` | Three nodes go back to before a split and a move to three new nodes, which are kept. The loss is accepted. |
| `restore-no-marks` | A cold restore once all is archived, but every store has lost its marks. |
| `restore-orphans` | A cold restore under load. |
| `restore-twice` | One cold backup is restored twice, each time once all is archived. |
| `revocation-dies` | The node that takes a revocation dies, the operator tries again, and a cold backup is restored under load. It checks that the token stays revoked (P16). |
| `slow-700` | As `slow-400`, with syncs of 700 ms. |
| `small-files-lost` | Two zones at once start without a small file, such as their identity. |
| `vouch-last-second` | Two zones go back by 0.3 s and are vouched for, while the third is dead. |
| `vouched-twin-power` | As `vouched-twin`, and the zone that was cut off loses power twice. |
| `vouched-twin-snapshots` | As `vouched-twin`, and that zone is killed while it fetches snapshots. |

### What this pass does not show

- Each verdict is that of one run on one build. A link names the bug whose fault and symptoms match the run. We did not trace each violation through the code.
  The weakest matches are the P10 of `overload`, and that of `overload-links`, which is one answer.
- The checker cannot revert a machine with its memory, so it does not test the bugs that need that. It does not check P17 to P21, and of P16 it checks only one revocation.
- The new schedules that passed did not run on the code from before the fixes that they aim at, so they have not been shown able to fail.

### On the released code

The developers then ran 44 of the checker's schedules, unchanged, on 62cd11d9. Only documents have changed since. They include the 13 that had not run, and `all-hung-rivals`, in which every store hangs among rivals.
Each ran once, on three cores of its own. **37 kept every promise, in some cases by refusing, and 7 did not.** We matched failures to bugs by their faults and symptoms.

| schedule | broke | bug |
| --- | --- | --- |
| `all-with-archive` | P1, P2, P4a, P6, P7, P9, P12: 25,073 coins were spent twice | [everything-goes-back](../limits/everything-goes-back.md) |
| `archive-copy-each` | P3b: a claim of 21.8 s, after every node had restarted | [restarts-together-in-an-outage](../fixed-bugs/restarts-together-in-an-outage.md) |
| `clock-all-ahead` | P11 | [all-clocks-ahead](../open-bugs/all-clocks-ahead.md) |
| `one-reboot-in-outage` | P3b | [one-reboot-in-an-outage](../fixed-bugs/one-reboot-in-an-outage.md) |
| `slow-400` | P10: a contest of 10.8 s | [rivals-on-slow-disks](../open-bugs/rivals-on-slow-disks.md) |
| `slow-700` | P3b, P10 | [claims-on-slow-machines](../open-bugs/claims-on-slow-machines.md) |
| `starved` | P13: 3,304 of the closing audit's requests were not decided in time, with six nodes on one core | [starved-public-port](../fixed-bugs/starved-public-port.md), which has since been fixed. f27bd9e and 79912c2 passed it. |

These kept every promise: `all-hung-rivals`, `archive-copy-two`, `archive-lost-file`, `cold-restore`, `crashes`, `damage-running`, `empty-disk`, `false-vouch`, `five`, `hung-leader`, `last-write-all`, `leader-cut`, `moves`, `old-after-move`, `old-disk`, `old-hung-second`, `old-in-copy`, `old-in-outage`, `old-stores-swap`, `partitions`, `power`, `reshard-voter-down`, `restore-no-marks`, `restore-twice`, `routine`, `slow-250`, `slow-survivor`, `snapshot`, `splits`, `stalled-disk`, `stand-in`, `store-copy`, `store-lost`, `twins`, `unmounted-two`, `vouched-twin`, `vouched-twin-splits-b`.

## The fourth pass

The independent checker, who wrote none of the fixes, ran first the schedules that had not run on 62cd11d9, and ten new ones. There were 90 runs of 78 of the 124 schedules, with 78 million requests and 5.5 million accepted payments:
63 on e0184e40, and 27 on 59d961ce, which has the later changes to replays, splits and requests to the archive. Nothing after 59d961ce was checked in this pass.

**In their latest runs, 58 schedules kept every promise (11 of them by refusing) and 20 broke at least one.** Each of those matches an open bug by its fault and symptoms, and we found no new wrong answer.
Answers were wrong, and acked payments lost, only in `all-in-outage`, which spent 5,241 coins twice, and in the seven schedules in which an operator accepts a loss under load.

These 10 ran neither in this pass nor on 62cd11d9, so the checker's last verdicts on them are those of the third pass: `big-snapshot`, `empty-and-restart`, `old-all`, `old-majority`, `old-two`, `old-with-store`, `overload`, `overload-links`, `remove-in-repair`, `vouched-twin-stores`.

### What the fourth pass found

- **[A replay made no progress while one call in 100 to the stores failed](../fixed-bugs/replay-on-a-flaky-store.md),** in `restore-flaky`. The checker excuses refusals while the archive fails, so the verdict does not show it.
  After the fix, 6 of 13 shards ended their replay while the calls still failed, where none had before. In that run one claim lasted 17 s, until [its shard had read its own stream](../fixed-bugs/replay-outlasts-the-limits.md).
- **[`archive_unusable` stayed raised after the archive was back](../fixed-bugs/alarm-outlasts-an-unmount.md),** for a payment that was too new to be sealed. Three runs showed it, among them `old-only-store`. No schedule ran with the fix in this pass.
- **`loss-of-some-shards` shows [partial-loss-destroys-money](../fixed-bugs/partial-loss-destroys-money.md) on real processes.** 295 coins were spent by no accepted payment, and the ledger held 0.3% less than was minted.
- **The first run of `disk-full` failed through a fault of the checker.** On a full disk the log's library panicked in a purge. The node caught that, said that the disk was full and exited, as P19 asks.
  The checker counted the panic against P13 and did not restart the node, so a later restart of a partner [stalled 12 shards](../fixed-bugs/restart-stall.md). It now restarts such a node, as the service file does, and excuses that one panic. The schedule then ran again. Nobody else has reviewed that change.

### The schedules of the fourth pass

| schedule | fault |
| --- | --- |
| `disk-full` | Writes to one zone's disks fail for lack of space as shards split, and later those of another zone during moves. |
| `flaky-crashes` | One call in 100 to either store fails, some after taking effect, and a few stall. Shards split, a zone is dead, and machines lose power. |
| `flaky-routine` | One call in 200 fails, during splits, a rolling restart, growing and shrinking. |
| `loss-of-some-shards` | Three of six nodes go back together under load, and their loss is accepted. Shards then split. |
| `loss-then-splits` | A cold restore under load. Shards then split, a zone is killed, and all nodes lose power. |
| `restore-flaky` | A cold restore across a split, once all is archived, while one call in 100 fails. |
| `restore-then-reshard` | A cold restore once all is archived. Shards then split and move, a zone is killed, and all nodes lose power. |
| `stalling-routine` | As `flaky-routine`, but one call in 2,000 stalls for 3 s and then takes effect. |
| `store-full` | One store is full while shards split. Then both are, while a zone restarts and nodes join. |
| `store-replaced-kills` | While the nodes fill a replaced store, zones are killed and lose power. Later the other store is replaced too. |

### The verdicts of the fourth pass

Every run is listed. Only `empty-disk`, on purpose, and `disk-full` ran more than once on one build. The nodes' data and the stores were in memory, as the checker's syncs never reach a disk anyway. The stores are directories, so nothing here tests an object store.
The long schedules in which shards refuse ran as a fourth cluster on the cores of the other three, so other programs took up to about a quarter of a run's cores, and more in the runs marked †. None of those broke a promise about time
but `lost-side-feed`, which broke the same ones in the third pass.

| schedule | on e0184e40 | on 59d961ce |
| --- | --- | --- |
| `alarm-dead-ids` | kept | |
| `alarm-dead-ids-long` | | kept |
| `all-after-outage` | kept by refusing † | |
| `all-hung-rivals` | | kept |
| `all-in-outage` | broke P1, P2, P4a, P6, P7, P9, P12 ([outage-forgotten](../fixed-bugs/outage-forgotten.md)) | |
| `all-last-second` | kept by refusing † | |
| `all-stores-swap` | kept by refusing † | |
| `archive-copy-one` | kept | |
| `archive-copy-staggered` | kept | |
| `archive-copy-two` | | kept |
| `archive-outage` | broke P3b ([one-reboot-in-an-outage](../fixed-bugs/one-reboot-in-an-outage.md)) | |
| `clock-one` | kept | |
| `clock-skew` | kept | |
| `clock-two-ahead` | kept | |
| `cold-restore-faults` | kept | kept |
| `crashes` | | kept |
| `damage-log` | kept | |
| `damage-spool` | kept | |
| `damage-stopped` | kept | |
| `damage-two-logs` | kept | |
| `disk-full` | broke P7, P8, P12, P13 (see above); kept | |
| `elections-in-outage` | kept | |
| `empty-disk` | kept; kept; kept | |
| `expiry` | kept | |
| `flaky-crashes` | kept | kept |
| `flaky-routine` | kept | |
| `garbled-log-ends` | kept | |
| `garbled-two-logs` | kept | |
| `hung-follower` | | kept |
| `last-write-two` | kept | |
| `leader-without-archive` | kept | |
| `loss-of-some-shards` | broke P1, P2, P3a, P4a, P6, P7, P8, P9, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md), [partial-loss-destroys-money](../fixed-bugs/partial-loss-destroys-money.md)) | |
| `loss-then-splits` | broke P1, P2, P4a, P6, P7, P8, P9, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | broke P1, P2, P4a, P6, P7, P8, P9, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) |
| `lost-side-feed` | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) † | |
| `lost-side-returns` | broke P1, P2, P4a, P6, P7, P8, P9, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | |
| `lost-tail-splits` | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) |
| `machine-id` | kept | |
| `namesakes` | kept | |
| `old-across-splits` | kept by refusing † | kept by refusing † |
| `old-in-outage` | | kept |
| `old-last-second` | kept by refusing † | |
| `old-marks-lost-in-one` | kept by refusing † | |
| `old-no-marks` | kept by refusing † | |
| `old-only-store` | kept † | |
| `old-statuses` | | kept |
| `old-store-replaced` | kept by refusing † | |
| `old-vouch-in-outage` | broke P13 ([unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md)) | |
| `old-window` | | kept by refusing |
| `partner-down` | kept | |
| `quiet` | | kept |
| `reboot-in-outage` | | broke P13 ([reboot-in-an-outage](../fixed-bugs/reboot-in-an-outage.md)) |
| `reboot-store-lost` | | broke P13 ([reboot-with-a-store-down](../fixed-bugs/reboot-with-a-store-down.md)) |
| `remove-needed` | kept | |
| `replayed-split` | | kept by refusing † |
| `restart-in-outage` | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md), [restarts-together-in-an-outage](../fixed-bugs/restarts-together-in-an-outage.md)) | |
| `restore-flaky` | kept | broke P3b ([replay-outlasts-the-limits](../fixed-bugs/replay-outlasts-the-limits.md)) |
| `restore-no-marks` | | kept |
| `restore-orphans` | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | |
| `restore-then-reshard` | kept | kept |
| `revocation-dies` | broke P1, P2, P4a, P6, P7, P8, P10, P12, P13 ([all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md)) | |
| `routine-in-outage` | kept | |
| `slow-store` | | broke P3b, P10 ([claims-on-a-slow-archive](../fixed-bugs/claims-on-a-slow-archive.md)) |
| `small-files-lost` | kept | |
| `splits` | | kept |
| `stalling-routine` | kept | kept |
| `store-full` | kept | |
| `store-hung` | kept | |
| `store-replaced-kills` | kept | kept |
| `store-rot` | kept | |
| `voter-and-archive` | | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) |
| `voter-and-hung-store` | | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) |
| `voter-and-store` | broke P3b ([voter-and-store-down](../fixed-bugs/voter-and-store-down.md)) | |
| `vouch-last-second` | kept by refusing † | |
| `vouched-twin-moves` | kept | |
| `vouched-twin-power` | broke P13 ([unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md)) | |
| `vouched-twin-snapshots` | broke P13 ([unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md)) | |
| `vouched-twin-splits` | kept | |
| `vouched-twin-splits-b` | | kept |

### On cbb6d20e

We then ran 65 schedules once each, which the checker had chosen or had not repeated. Ten ran on 6c6dca8a, and the rest on cbb6d20e, which differs from it in one rule for starved candidates.
The simulator ran beside them at the lowest priority, and builds during the first five minutes, so 39 runs are marked as short of processor time.

**55 kept every promise, some by refusing, and 10 broke one.** Each of those had broken the same promises before, except that `vouched-twin-stores` broke fewer.

| schedule | broke | open bug, by its symptoms |
| --- | --- | --- |
| `lost-tail-splits`, `loss-then-splits`, `lost-side-feed`, `revocation-dies` | P1, P2, P4a, P6, P7, P8, P10, P12, P13 | An operator accepts a loss under load: [all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md) |
| `loss-of-some-shards` | the same, P3a and P9 | those two, and [partial-loss-destroys-money](../fixed-bugs/partial-loss-destroys-money.md) |
| `empty-and-restart` | P7, P8, P12, P13 | [empty-disk-and-restart](../fixed-bugs/empty-disk-and-restart.md) |
| `remove-in-repair` | P7, P8, P12, P13 | [restart-stall](../fixed-bugs/restart-stall.md) |
| `big-snapshot` | P3b, P10 | [claims-wait-for-a-snapshot](../fixed-bugs/claims-wait-for-a-snapshot.md) |
| `overload-links` | P10 | [claims-queue-on-narrow-links](../open-bugs/claims-queue-on-narrow-links.md) |
| `vouched-twin-stores` | P13 | Two replicas of the directory stopped as forks, and payments went on. [The fifth pass](#the-fifth-pass) traced it to [vouched-clone-forks-the-directory](../fixed-bugs/vouched-clone-forks-the-directory.md). |

These kept every promise: `all-after-outage`, `all-hung-rivals`, `all-last-second`, `all-stores-swap`, `archive-copy-staggered`, `archive-copy-two`, `archive-lost-file`, `cold-restore`, `cold-restore-faults`, `crashes`, `damage-running`, `disk-full`, `elections-in-outage`, `empty-disk`, `expiry`, `false-vouch`, `five`, `flaky-crashes`, `flaky-routine`, `leader-without-archive`, `moves`, `old-after-move`, `old-all`, `old-disk`, `old-hung-second`, `old-in-copy`, `old-in-outage`, `old-majority`, `old-only-store`, `old-two`, `old-with-store`, `overload`, `partitions`, `power`, `reshard-voter-down`, `restore-flaky`, `restore-no-marks`, `restore-then-reshard`, `restore-twice`, `routine`, `routine-in-outage`, `slow-250`, `snapshot`, `splits`, `stalling-routine`, `starved`, `store-copy`, `store-full`, `store-hung`, `store-lost`, `store-replaced-kills`, `twins`, `vouched-twin`, `vouched-twin-splits`, `vouched-twin-splits-b`.

`all-in-outage`, which is known to spend coins twice, was not among the 65. `old-only-store` ended without the alarm that had [outlasted an unmount](../fixed-bugs/alarm-outlasts-an-unmount.md).

## The fifth pass

An independent checker, who wrote none of the fixes, ran 61 more schedules once each on cbb6d20e, whose code is that of a5fe1c8a. They made 36 million requests and 3.8 million accepted payments. No run was short of processor time.
The fixes after a5fe1c8a were not checked until [the sixth pass](#the-sixth-pass). These 8 of the 124 schedules have not run on cbb6d20e: `all-with-archive`, `old-marks-lost-in-one`, `old-no-marks`, `old-store-replaced`, `old-stores-swap`, `old-window`, `replayed-split`, `vouch-last-second`.

**The checker passed 38 schedules, five of them for refusing, and 23 broke a promise.** Each of those is an open bug, by its faults and by the times and kinds of its violations.

| schedule | broke | open bug |
| --- | --- | --- |
| `all-in-outage` | P1, P2, P4a, P6, P7, P9, P12: 5,090 coins were spent twice | [outage-forgotten](../fixed-bugs/outage-forgotten.md) |
| `lost-tail-splits`, `loss-then-splits`, `lost-side-feed`, `lost-side-returns`, `restore-orphans` | P1, P2, P4a, P6, P7, P8, P10, P12, P13 | [all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md) |
| `loss-of-some-shards` | the same and P9, and P3a after the loss | those two, and [partial-loss-destroys-money](../fixed-bugs/partial-loss-destroys-money.md) |
| `vouched-twin-power`, `vouched-twin-snapshots`, `old-vouch-in-outage` | P13 | [unreleased-fork-needs-an-operator](../fixed-bugs/unreleased-fork-needs-an-operator.md) |
| `reboot-in-outage`, `reboot-store-lost` | P13 | [reboot-in-an-outage](../fixed-bugs/reboot-in-an-outage.md), [reboot-with-a-store-down](../fixed-bugs/reboot-with-a-store-down.md) |
| `voter-and-archive`, `voter-and-store`, `voter-and-hung-store` | P3b | [voter-and-store-down](../fixed-bugs/voter-and-store-down.md) |
| `archive-copy-each`, `restart-in-outage` | P3b | [restarts-together-in-an-outage](../fixed-bugs/restarts-together-in-an-outage.md), and in the second also [voter-and-store-down](../fixed-bugs/voter-and-store-down.md) |
| `archive-outage`, `one-reboot-in-outage` | P3b | [one-reboot-in-an-outage](../fixed-bugs/one-reboot-in-an-outage.md) |
| `slow-store` | P3b, P10 | [claims-on-a-slow-archive](../fixed-bugs/claims-on-a-slow-archive.md) |
| `slow-400`, `slow-700` | P10, and in the second P3b | [rivals-on-slow-disks](../open-bugs/rivals-on-slow-disks.md), [claims-on-slow-machines](../open-bugs/claims-on-slow-machines.md) |
| `clock-all-ahead` | P11 | [all-clocks-ahead](../open-bugs/all-clocks-ahead.md) |

These passed: `alarm-dead-ids`, `alarm-dead-ids-long`, `all-after-outage`, `all-last-second`, `all-stores-swap`, `archive-copy-one`, `clock-one`, `clock-skew`, `clock-two-ahead`, `damage-log`, `damage-spool`, `damage-stopped`, `damage-two-logs`, `expiry`, `garbled-log-ends`, `garbled-two-logs`, `hung-follower`, `hung-leader`, `last-write-all`, `last-write-two`, `leader-cut`, `machine-id`, `namesakes`, `old-across-splits`, `old-last-second`, `old-only-store`, `old-statuses`, `partner-down`, `quiet`, `remove-needed`, `slow-survivor`, `small-files-lost`, `stalled-disk`, `stand-in`, `starved`, `store-rot`, `unmounted-two`, `vouched-twin-moves`.

### What the fifth pass found

- **[A vouched clone forks the directory](../fixed-bugs/vouched-clone-forks-the-directory.md).** That is why `vouched-twin-stores` broke P13. Two new schedules, each run twice, change credentials on both sides, and a token that had been issued was lost.
  In both runs with a store down, one or two status queries of acked payments were also refused (P4b), just as [a voter was cut off](../fixed-bugs/voter-and-store-down.md).
- **The checker passes some runs that break P13.** It asks only restarted nodes whether they are ready, and does not look for stopped replicas. On cbb6d20e, `vouched-twin`, `vouched-twin-moves`, `vouched-twin-splits` and `vouched-twin-splits-b`
  all passed although one node ended with [replicas stopped as forks](../fixed-bugs/unreleased-fork-needs-an-operator.md). Earlier passes of those schedules should be read in the same way. Among the rest of the 124 that passed on cbb6d20e, only those that may refuse ended with an alarm.
- **The excuse for one panic on a full disk is right.** The node catches the library's panic, says that the disk is full, and exits with status 1, as P13 and P19 allow. Any other panic still counts.
  The excuse does not check that the node says why, so we read that in the log. A new schedule filled two disks 12 times each: all 24 exits gave the cause, and every promise was kept.
  None of them met that panic, so no run has yet restarted a node after it.

## The sixth pass

63 of the 124 schedules ran once each on 133e8b5e, which has the fixes after a5fe1c8a, and an independent reviewer judged the verdicts. They made 43 million requests and 3.8 million accepted payments.
Ten clusters ran at a time, on three cores each, and no run was marked as short of processor time.

**The checker passed 56 schedules, some of them for refusing, and 7 broke a promise.** All but `replayed-split` had broken the same promises in an earlier pass, and we found nothing that points to a regression. In all but `all-with-archive`, an operator accepts a loss under load.

| schedule | broke | open bug, by its symptoms |
| --- | --- | --- |
| `lost-tail-splits`, `lost-side-feed`, `revocation-dies` | P1, P2, P4a, P6, P7, P8, P10, P12, P13 | [all-holders-lose-an-entry](../limits/all-holders-lose-an-entry.md), [restore-creates-money](../fixed-bugs/restore-creates-money.md) |
| `loss-then-splits` | the same and P9 | those two. P9 was one payment that was rejected 0.7 s before the restore and accepted after it. A rival for that coin had been due at the same moment, so we take it that the restore lost the rival's spend. |
| `loss-of-some-shards` | the same and P9, and P3a after the loss | those two, and [partial-loss-destroys-money](../fixed-bugs/partial-loss-destroys-money.md) |
| `replayed-split` | P1, P2, P3a, P4a, P6, P7, P9, P12 | those three, and [restore-beside-newer-nodes](../fixed-bugs/restore-beside-newer-nodes.md) |
| `all-with-archive` | P1, P2, P4a, P6, P9, P12 | [everything-goes-back](../limits/everything-goes-back.md) |

`replayed-split` had passed twice by refusing, and [a reviewer's run](../fixed-bugs/restore-beside-newer-nodes.md) in which it replayed had broken P1, P2, P4a and P6. This run broke more: 1,089 times a coin was spent by no accepted payment, and the checker counted 1,977 double spends.
The two payments that we looked at were acked in the last second before the disks went back. We did not trace the others.

To look for a regression, we then ran that schedule five times on each of cbb6d20e and 133e8b5e, side by side. The older build broke promises in four runs and the newer in two, and the rest passed by refusing.
Two runs of the older build had the same large losses, with 2,194 and 2,098 double spends. Between them, its runs broke every promise that the newer build's did. So this is not a regression.

`vouched-twin`, `vouched-twin-splits` and `vouched-twin-splits-b` passed, but again ended with one node's [replicas stopped as forks](../fixed-bugs/unreleased-fork-needs-an-operator.md). That breaks P13, and the checker does not see it.
`lost-side-feed` also ended with stopped replicas, as it had before.

These others passed: `all-after-outage`, `all-hung-rivals`, `all-last-second`, `all-stores-swap`, `archive-copy-staggered`, `archive-copy-two`, `archive-lost-file`, `cold-restore`, `cold-restore-faults`, `crashes`, `damage-running`, `disk-full`, `elections-in-outage`, `empty-disk`, `expiry`, `false-vouch`, `five`, `flaky-crashes`, `flaky-routine`, `leader-without-archive`, `moves`, `old-after-move`, `old-disk`, `old-hung-second`, `old-in-copy`, `old-in-outage`, `old-marks-lost-in-one`, `old-no-marks`, `old-only-store`, `old-store-replaced`, `old-stores-swap`, `old-window`, `partitions`, `power`, `reshard-voter-down`, `restore-flaky`, `restore-no-marks`, `restore-then-reshard`, `restore-twice`, `routine`, `routine-in-outage`, `slow-250`, `snapshot`, `splits`, `stalling-routine`, `starved`, `store-copy`, `store-full`, `store-hung`, `store-lost`, `store-replaced-kills`, `twins`, `vouch-last-second`.

**These 61 did not run on 133e8b5e,** and they include most of those that show an open bug: `alarm-dead-ids`, `alarm-dead-ids-long`, `all-in-outage`, `archive-copy-each`, `archive-copy-one`, `archive-outage`, `big-snapshot`, `clock-all-ahead`, `clock-one`, `clock-skew`, `clock-two-ahead`, `damage-log`, `damage-spool`, `damage-stopped`, `damage-two-logs`, `empty-and-restart`, `garbled-log-ends`, `garbled-two-logs`, `hung-follower`, `hung-leader`, `last-write-all`, `last-write-two`, `leader-cut`, `lost-side-returns`, `machine-id`, `namesakes`, `old-across-splits`, `old-all`, `old-last-second`, `old-majority`, `old-statuses`, `old-two`, `old-vouch-in-outage`, `old-with-store`, `one-reboot-in-outage`, `overload`, `overload-links`, `partner-down`, `quiet`, `reboot-in-outage`, `reboot-store-lost`, `remove-in-repair`, `remove-needed`, `restart-in-outage`, `restore-orphans`, `slow-400`, `slow-700`, `slow-store`, `slow-survivor`, `small-files-lost`, `stalled-disk`, `stand-in`, `store-rot`, `unmounted-two`, `voter-and-archive`, `voter-and-hung-store`, `voter-and-store`, `vouched-twin-moves`, `vouched-twin-power`, `vouched-twin-snapshots`, `vouched-twin-stores`.
