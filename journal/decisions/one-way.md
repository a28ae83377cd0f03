# One way to commit: with witnesses

Subject: Witnesses

- **Decision:** No cluster forms or runs without witnesses. Everything that tried to make two voters of three safe against old disks is deleted.
- **Status:** Built. The last commit that has both ways is 064f1c65.
- **Key figure:** The three deletions remove 11,083 lines and add 973. `multiraft/src` goes from 12,013 lines to 8,075, and the 14 wrong answers that needed a cluster without witnesses can no longer be reached.
- **What lost:** Keeping the old way as an option; a migration in place; leases for tokens from the directory; dropping starts and authors with the rest.

## The problem

[Witnesses](witnesses.md) and the restore were built beside the old mechanisms, and a cluster formed without witnesses still ran those. The list of known
bugs had 14 wrong answers under "Only without witnesses". Each had come from a repair of the one before: marks in the archive, then rounds, the shortcut,
signs of reverts, files of marks, vouches, doubts, lineages and eras. [The retired manual](../retired/replication-without-witnesses.md) describes them.

The two ways also cost the new one. A roster was an `Option` in the genesis, the directory, the ledger, the replica and the lane, and `Replica` had 53 fields.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep both, and warn at `init` | A setting would still lead to a coin spent twice. |
| Give a running cluster witnesses | The first mark has to be right, and only the old mechanisms could vouch for it. They would have stayed for ever. |
| **Refuse, and move old clusters through the restore** | One way in. It costs a stop, which [the upgrade](../../docs/upgrade-and-restore.md#upgrading) takes. |

## What went

| Step | Commit | Lines added | Lines removed |
| --- | --- | --- | --- |
| Refuse to form or run without witnesses; `vouch`, `--accept-loss` and `--witnesses 0` | 2ea9852d | 45 | 237 |
| Rounds, the shortcut, files of marks, vouches, doubts, lineages, provenance, eras, replay, undo, fence tokens, provisional shards | feebdbfd | 878 | 10,260 |
| Archived revocations and `trust_saved_credentials` | 3693d652 | 50 | 586 |

The refusal landed first, by itself, so that the tests could drop the old paths while the code still compiled. Those tests are not in these counts.

| Source, in lines | 064f1c65 | After |
| --- | --- | --- |
| `multiraft` | 12,013 | 8,075 |
| `ledger` | 6,775 | 5,573 |
| `archive` | 5,386 | 4,621 |

The second table counts every `.rs` file under `src`, so it includes other changes of the same hour. After the deletion, 200 seeds of the simulator found no violation.
No speed was measured: with witnesses, the deleted code was already skipped.

## What stayed, and why

- **Starts and generations.** They no longer decide what is committed, but they tell a replaced process that it is a twin, and they keep an
  acknowledgement from before a restart from counting after it.
- **Authors of entries.** Two leaders on copied disks can share a term, so an index and a term do not name an entry.
- **Parts of rejoining.** A leader forgets what a restarted follower had acknowledged, a starting replica learns the commit index, and a removed replica leaves a tombstone.
- **The reading of archives of versions 2 to 4,** for the restore and the upgrade. The archive's file `accept-loss` is another matter, and is untouched.
- **Asking the directory's voters about a token,** for metrics, alarms, status and an abandonment alone. These must work while no shard can give a lease.
  A majority of voters on old disks can miss a revocation, so the audit log, the credentials and the spans take a lease only.

## The replica's parts

`Replica` then got parts with private fields, in bb882097: elections, starts, pending writes, checkpoints, fetches, moves, leadership, the disk's watch,
slow members, splits and forks. It has 20 fields now. Seeds 0 to 99 give the same fingerprint before and after, 4107397029, over 13.8 million events.
Files that join several parts, such as `messages.rs` and `copying.rs`, are still methods of `Replica`.

## What changed besides

- A parent no longer pauses while its child is founded. The pause let a round cover the split, and the child's first mark now does.
- A leader that cannot commit answers `no_majority`. `answers_held` had no other use.

## Wrong guesses, and what was not tried

- Archived revocations were to be replaced by a lease from the directory. That makes every payment depend on one group. A lease from any shard, which was
  built at the same time, does not.
- Deleting the archived revocations first failed three tests of old disks: the voters' word let a revoked admin read the audit log. Hence the two levels above.
- With the archive's copy gone, a voter on an old disk and one that missed a revocation let that admin abandon witnesses. A review found it. An abandonment now takes
  every voter, or a majority that the directory has answered since their start. It costs an abandonment while one voter is lost and another has restarted
  in the outage. Metrics, alarms and the status keep the plain majority, since that is when they are needed. A signature by `ca.key` would cost neither, and [has since replaced that rule](../fixed-bugs/revoked-admin-beside-old-disks.md#the-last-resorts).
- With witnesses, no test catches the planted bugs in `forget_support` and in keeping a removed member's start. Those rules may be needless. They stay until a model says so.
- The panel, the probes and the inodes that detect two processes on one directory are as they were. A simpler rule was proposed, and was not tried.
