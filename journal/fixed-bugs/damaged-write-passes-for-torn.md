# After a power cut, a last write that was damaged in both places passed for a torn one

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** In `tollgate-storage`, `a_last_write_that_is_damaged_in_both_places_after_a_power_cut_does_not_pass_for_a_torn_one` and `a_last_write_that_is_damaged_in_both_places_keeps_its_vote_or_after_a_power_cut_leaves_a_doubt`.
  `a_write_that_a_power_cut_tears_in_both_places_leaves_no_doubt` guards the other side.
- **Cost:** Storage format 15. A copy is 3% longer, and at least 1 KiB. A write has no further sync, unless its copy is the first to outgrow its file, which starts at 128 KiB and at least doubles.
  A node that loses the *older* copy, or its first two sectors, now counts a doubt although it has lost nothing, since it cannot know which copy that was.

## How it showed

The node started without an acknowledged write, and counted no doubt. It had forgotten a vote, and would have taken an ordinary vouch.

## The cause

A write is acknowledged once the log and the copy are synced. The file `synced` is not synced with them, so a power cut may set it back. The copy had one checksum, which a tear and damage failed alike, and the start assumed a tear.

## The fix

A tear and damage do differ. A power cut leaves each sector old or new, while damage leaves it neither. So each sector of a copy now ends with a checksummed stamp, with the number of its write and that write's count of sectors.
An older stamp among the sectors of the unreadable copy proves that it was never synced, and so never acknowledged. Without that proof, a start whose log lacks the next write counts a doubt.
The file grows by blank, stamped sectors that are synced before they are used, so that a tear leaves the proof there too.

The burden of proof is on the harmless case. A disk that garbles sectors in a power cut may cause a needless doubt, which only bars an ordinary vouch. A cluster whose nodes all come back needs none.

A disk that reports a sync and later shows the sector's *old* contents leaves no trace, here or in any other design. It is an old disk, which [rejoining](../retired/replication-without-witnesses.md#rejoining-after-a-restart) deals with.

The independent checker's power cuts of a loaded cluster, 130 in two runs, found no violation, and the cluster came back from each by itself.

## Can a disk that is one write too old give a wrong answer?

Not by itself. Its replicas rejoin through every other voter, cast no vote in the highest term and are fenced at the highest position, so it is like any old disk. But an ordinary vouch excuses the silent voter, who may be the only one
to know of the forgotten vote or entry. The marks then protect only what they cover, which leaves out the directory's last second and [an entry that took the shortcut](shortcut-forgotten.md). The doubt closes that way, since it bars the vouch.

## Options that lost

We weighed these on paper, and measured none.

- A third sync, or syncing the copy after the log, also tells the two apart. Both put two syncs in a row into every write, which doubles each step of a claim on a slow disk, against a limit of 10 s.
- A doubt for every write that is unreadable in both places would follow many ordinary power cuts under load.

## Changed tests

- `a_torn_copy_is_not_damage_and_the_copy_before_it_still_counts` tears at the same bytes and still allows no doubt. A copy that lacks only a stamp is whole, so the test then demands the second entry. It used to skip whole copies.
- `log_end.rs` now reports a doubt as an outcome of its own, where it used to panic. Only the test that [the next entry](two-damaged-files-cost-every-replica.md) names accepts that outcome.

## Review

An independent reviewer read it for an ordinary power cut that leaves a doubt, and for a lost write that leaves none, and found neither. They added `power_cuts_in_a_row_always_leave_the_proof_whatever_the_size_of_the_disks_sectors`,
which also cuts the blanks and the file's growth, in sectors of 512 bytes and of 4 KiB. It fails if a torn copy's stamps are not blanked. The first two tests above fail without the doubt, and the third fails if the stamps are ignored.

A doubt only bars a vouch. So if *every* voter of a group has lost the same write, as the one voter of a single node can, only the marks notice, as for any old disks. The reviewer did not run that case.

Both changed tests are as strict as before. Every use of the helper in `log_end.rs` names the outcomes that it accepts, so a doubt still fails all but the one test.
