# Damaged logs and torn writes

Subject: Disks and memory

- **Decision:** Record the number of the last synced write outside the log, keep whatever recovery cuts off, and take no
  vouch after a cut that might have held a synced write.
- **Status:** In use, since storage format 4. [doubts.md](doubts.md) replaces the lasting `torn/`, and adds the boot ID.
- **Key figure:** After a crash of the process, no flipped bit and no cut at any byte of a small log loses a write
  unreported. After a power cut, only damage to the last write is in doubt, and it is reported.
- **What lost:** Trusting the engine's recovery, treating every unreadable end as damage, and a second sync for each write.

## The problem

A reader who set out to break the system stopped node C, paid Bob through A and B, killed those two, and flipped one bit
in B's newest log file. `raft-engine` cut the file at that bit, as it would a torn write, and said nothing. B came up
and waited for A. The runbook said to vouch for a disk that was never restored, and this one never was. B and C then formed a
majority without the payment, and the coin was paid again, to Eve.

## Why our tests missed it

We knew of the truncation, and [wrote it down](disk-io.md) as harmless: it gives an older log, and rejoining tolerates an older log.
That is true until somebody vouches. Each test checked one half of the argument, and none checked both together.

- The storage test flipped bits in this very file, and accepted any *earlier* state of the log as a right answer. It
  described what the code did, not what the layer above needed.
- The simulator's operator vouched only for disks that the simulator knew to be current. No real operator has that
  knowledge. Ours could not be misled, so no seed could show that the runbook misleads.
- `corrupt-disk` flips bits with both partners up, and `zone-loss` vouches with sound disks. No scenario did both.

## The options

Only the last was built. The others were ruled out by argument, and have no figures.

| option | why not |
| --- | --- |
| Treat every unreadable end as damage | A power cut in a whole cluster would set aside a majority of the disks. |
| Look for readable writes beyond the bad one | It misses a damaged last write, a shortened file and a deleted one. Kept as a second line of evidence. |
| Sync a commit mark after each write | It is exact, but puts a second sync into every payment's way. |
| Write the mark each time, and sync it every 250 ms | **Chosen.** It costs one small write to the page cache, is exact after a crash of the process, and is never ahead. |

Each write carries a stamp with its number and a secret of this log, so that no client can forge one inside a payment. A stamp
among the bytes that were cut off proves that the write before it was synced.

What remains is an unreadable last write that the mark does not cover. The node keeps those bytes in `torn/`, says so, and
refuses a vouch. The doubt outlasts restarts, since the second start finds a clean log. It ends when every replica has rejoined, has passed its
fence, and has applied what an earlier start could have acknowledged. The operator can end it by moving the folder, because
otherwise a power cut and one dead partner would stop a shard for ever.

The price is that a `kill -9` in the middle of a write also leaves that doubt. A boot ID beside the mark might tell the two apart,
but a disk that is detached and mounted again loses its cache within one boot, so we did not rely on it.

## Found on the way

- A missing checkpoint file was not noticed by storage, since a group may rightly have none. A list now says which groups have one.
- The names of the log's first files were never synced.
- If the engine's rewrite queue lost its end, an entry that had been replaced came back. Each group's summary now has its entries' terms.
- A file's header has no checksum, and the engine tried to allocate as many bytes as a damaged one said.

## How it is tested now

- `crates/server/storage/tests/log_end.rs` flips and cuts at every byte, and drops every set of blocks of a last write. `damage.rs` no longer
  accepts an earlier state.
- `crates/tollgate/tests/cluster/damaged_log.rs` plays the story above with real processes, and another with a torn write.
- The simulator's random mix takes synced writes off logs, and its operator vouches for those disks in good faith. The attack
  `damaged-log` aims at it, and catches the planted bug `vouch-for-torn`.

Seeds 7,000,000 to 7,003,999 at 3852de7 lost 1,226 synced writes and had no violation. With the bug planted, the attack fails in 20 seeds
of 20, but 1,500 random seeds did not catch it: chance alone seldom joins the damage, an absent partner and a lagging one.
[Fuzzing](fuzzing.md) then found two holes in this design.
