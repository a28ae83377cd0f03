# Checking witnesses and the restore from outside

Subject: Testing

- **Decision:** The [outside checker](checker.md), which shares no code with Tollgate, judges witnesses, rebuilds and restores by what clients saw.
- **Status:** Two passes, at a33c0b8f and e2a1f42a.
- **Key figure:** At e2a1f42a, 56 of 60 schedules kept every promise, and none gave a wrong answer. Four refused or delayed for too long.

## What changed in the checker

The promises were listed again from [the guarantees](../../docs/guarantees.md). P1 to P15 are judged as before, but a shard's majority now includes its witnesses. P22, on restores, is new.

- Witnesses run as processes, and meet every fault. Where a whole zone or cluster forgets, one witness does.
- Four schedules had a vouch. They lost that command, and kept their faults, seeds and limits.
- A power cut can keep any sectors of a write, since the log is now overwritten in place.
- After a restore, every earlier submission is looked up, and every mint and some lost acks are sent again. The closing audit follows, and the new answers are compared with the old.

## The first pass, at a33c0b8f

| schedules | verdict | since |
| --- | --- | --- |
| `day-*`, but for the next | Kept. The longest stop was 4.0 s. | |
| `day-three-spares` | Broke P13. | Fixed. |
| `witness-old-and-empty` | **Spent 12,782 coins twice.** | [Fixed](../fixed-bugs/old-and-empty-witnesses.md): it refuses. |
| `slow-250`, `slow-400` | Broke P10 and P3b, with 16.3 and 20.4 s. | [Open](../open-bugs/rivals-on-slow-disks.md). |
| `starved` | Broke P10, as at 657d967a. | Passes. |
| `partner-down` | Stopped for 28.7 s. | The same. |
| The controls | Failed, as they must. | |

## The second pass, at e2a1f42a

The records hold 40.1 million requests, 3.9 million accepted payments and 299 faults, without the controls. Each schedule ran once, on three cores of its own.
Those that may end by refusing shared three cores, which cannot explain a wrong answer. `old-after-move` had no verdict there, since its drain ended too late. It was repeated alone, and passed.

| schedules | verdict |
| --- | --- |
| `day-node-restart`, `day-node-store`, `day-object-node`, `day-object-store`, `day-power-store`, `day-reboot-outage`, `day-spare`, `day-three-spares`, `day-witness-faults`, `day-witness-replace`, `day-zone-store` | Kept, with no operator. The longest stop of a shard was 3.9 s. At 657d967a it was 75.8 s. |
| `witness-abandoned`, `witness-cut`, `witness-empty-abandon`, `witness-empty-disk`, `witness-killed`, `witness-old-disk`, `witness-old-power`, `witness-paused`, `witness-power`, `witness-replaced`, `witness-spare`, `witness-twin` | Kept. |
| `archive-copy-each`, `archive-outage`, `crashes`, `empty-disk`, `false-vouch`, `five`, `moves`, `old-after-move`, `old-disk`, `old-two`, `overload-links`, `partitions`, `partner-down`, `power-torn`, `power`, `rebuild-archive-up`, `routine`, `splits`, `stand-in`, `starved`, `twins`, `vouched-twin` | Kept. |
| `day-last-second`, `old-all`, `old-majority`, `witness-last-second`, `witness-old-all`, `witness-old-and-empty`, `witness-old-trio` | Kept by refusing, to the end. Disks with acks had gone back, so delays, and the completeness of the feed and the archive, are waived. |
| `restore-destroyed`, `restore-nothing-left` | Kept. 653 and 2,057 acks were lost, all from the last 3.2 s, and each was `maybe_lost`. No coin was spent again, and the books agree. |
| `restore-salvage`, `restore-running` | Kept, and no ack was lost. The retired cluster accepted nothing, even after a restart. |
| `rebuild` | **Broke P13,** and so P3b, P4b, P10, and the availability of P7 and P12. See below. |
| `slow-250` | **Broke P10.** Rivals kept a coin for 19.9 s. |
| `slow-400` | **Broke P3b and P10.** A claim lasted 11.4 s, and a valid spend was still refused after 23.3 s. |
| `big-snapshot` | **Broke P3b, P4b and P10.** A claim lasted 17.7 s, and 1,399 statuses of acked payments were refused. |

The controls failed, as they must. `two-old-witnesses`, the last row of the fault model, spent 12,045 coins twice. `lying-disks` broke P7, P12 and P13, and `restore-unsalvaged` P22.

**A node on an empty disk exits if a store is unmounted.** In `rebuild`, four nodes came back empty during an outage of the archive. Each exited with "archive.json is not there", and the checker restarts no such node.
That check is meant to catch a wrong path, but the guarantees say that an outage costs only time. The same faults pass with the archive up.

**Slow disks are worse than at 657d967a,** since a commit now waits for a witness's slow sync as well. `slow-250` passed there, and `slow-400` broke only P10, at 12.0 s. `big-snapshot` did not break P4b there.
`overload-links` and `starved` failed there and pass now, but one run near a limit proves little.

`partner-down` passes, but stops every shard for 29.0 s, where 657d967a needed a vouch and 13.6 s. One zone is dead and another restarts, witnesses included, and the fault model lets that wait.

Eleven schedules had a trial at 5983ff11, on an overloaded machine, while the checker was being extended. Their verdicts were the same.

## What was not run

- For lack of time: `archive-copy-one`, `archive-copy-two`, `archive-lost-file`, `clock-one`, `clock-skew`, `clock-two-ahead`, `expiry`, `old-statuses`, `overload`, `quiet`, `slow-400-nodes`, `slow-survivor`, `snapshot`, `stalled-disk`, and the random schedules.
- No schedule covers `upgrade`, `follow`, the index, `export` or the lease on tokens, nor the rest of P16 to P21.
- Of the restore: `--cover`, `--until`, drills, a command that is killed, and the new epoch's feed and archive.
- Any commit after e2a1f42a.

Twelve schedules were repeated at a8b8fbcf. Eleven kept every promise, and none gave a wrong answer. In `rebuild` the command never succeeded, since the checker did not give it the `--admin-dir` that it now needs.

With that flag the command succeeded, but the schedule still breaks P13, and we stopped it during its audit. Since 6fce4192 a node with an empty disk starts beside one unmounted store, but this schedule unmounts both.
The node then exits, as it does for a mistyped location, and the checker does not start it again.
