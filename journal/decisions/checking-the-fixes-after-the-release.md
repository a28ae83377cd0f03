# The outside check of the fixes since 1.0.0

Subject: Testing

- **Decision:** Keep the fixes, although some schedules that 9b92fcfe passed now break a promise of availability.
- **Status:** Two passes, at 6020e4cc and eb6eff7e. Two fixes of the wallet's `receive` came later. No single build had every check.
- **Key figure:** 60 of the checker's 70 schedules kept every promise. No verdict had a wrong answer.
- **What lost:** Availability after a clock's step, after a power cut beside a down store, and with one spare witness.

Independent testers (models) ran these on crowded cores, and most schedules on two cores and not three. We started the last 13 schedules and the seeds ourselves.

| part | at 6020e4cc | at eb6eff7e |
| --- | --- | --- |
| The scripts of the testers' finds | 126 of 133, and 133 of 134 once mended | 131 of 134 |
| Their controls | 8 of 8 | 133 of 134 |
| The scripts of older bugs | 91 of 92, and all once mended | 92 of 92 |
| The checker's schedules | 35 of 39 | 25 of the other 31 |
| Its two controls | both fail, as they must | the same |
| A cluster of 9b92fcfe, upgraded under load | nothing lost | nothing lost of 11,396 acks; the longest wait was 2.1 s |
| The nine long searches of the witness model | all pass | not run; neither the model nor the witnesses' rules had changed |

The upgrade had a rotation, an index with webhooks, a follower and wallets. It went through mixed zones, a rollback, the format's raise, a power cut and a restore.
The old guide's examples and the old SDKs pass against the new build, but its example in Rust was not run. [The benchmark](cost-of-the-fixes-after-the-release.md) has its own entry.

## What failed

| case | what showed | why |
| --- | --- | --- |
| `clock-one`, `clock-all-ahead`, `clock-skew`, `clock-two-ahead` | Up to 138 statuses were refused (P4b, P7). | [A fix of ours](../fixed-bugs/clock-step-refuses-statuses.md) |
| `day-power-store`, `w-all-restart` | Stops of 47 and 26 s, against 4 and 5 at 9b92fcfe (P13). | Restarted witnesses now wait for every store, since one could hide a spend. |
| `w-spare` | A stop of 21 s, against 5 (P13). | [A spare covers only its own zone.](../fixed-bugs/one-zone-gets-the-quorum.md) |
| `big-snapshot` | Stops of 23.5 and 20.1 s, against 16.9. One [read-back](../fixed-bugs/read-back-amid-a-handover.md) blamed the archive. In one more run at eb6eff7e none did, and the stop was 22.0 s. | [Open](../fixed-bugs/claims-wait-for-a-snapshot.md) |
| `slow-400` | A contest of 12.0 s. | [Open](../open-bugs/rivals-on-slow-disks.md) |
| `overload-links` | Two late `input_held`, as at 9b92fcfe. | [Open](../open-bugs/claims-queue-on-narrow-links.md) |
| The script suspects13 | Its bug. | [Open](../open-bugs/newest-disks-after-a-backup.md) |
| payments1b; sdks7; the control of payments2 | 23 refusals against a limit of 20; no verdict; no verdict. | Probably crowding. They passed one, three and one more runs on quiet cores. |

## The simulator

We ran 100,000 new seeds, on three builds. Two failed.

| build | seeds | failed |
| --- | --- | --- |
| 6020e4cc | 27,000 from 91000000 | 91013219: a seal went into [old clones of both stores](../limits/clones-of-every-store.md#old-clones-in-the-simulator). |
| ba020cb0 | 19,000 from 92000000 | 92014315: clients still waited after 30 s. It draws the three settings of [the resolver's livelock](../fixed-bugs/resolver-aborts-queued-attempts.md), which is all that we checked. |
| eb6eff7e, whose core is the last | 54,000 from 93000000 | None. |

## Mended scripts

Fixes had made the set-ups of eight scripts stale. A patch mends them, on top of the older ones in its folder, and another tightens a check of a refusal.
A second reader (a model) found every fault kept. Only contracts7 has a weaker verdict, and a new case keeps the old one. Two of the mended scripts have not been shown to fail on a faulty build.

The patches, and the scripts of some later finds, are in `journal/script-patches` at deabbc1e.
