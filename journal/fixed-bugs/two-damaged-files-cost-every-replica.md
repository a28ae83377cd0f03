# A last write that was lost together with its copy cost a node all its replicas

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** In `tollgate-storage`, `a_last_write_that_is_lost_with_its_copy_spares_the_replicas_that_it_did_not_touch`, `a_last_write_that_is_damaged_in_both_places_keeps_its_vote_or_after_a_power_cut_leaves_a_doubt` and
  `damage_to_any_two_of_the_files_beside_a_sound_log_costs_no_replica`.
- **Cost:** Storage format 15. Each write also puts every replica's summary into `synced`, which is not synced for that.

## How it showed

The node set everything aside and joined anew if the log's last write and its copy were both damaged, or `synced` and one of the copies. Two such nodes left the shards that they shared without a majority.

## The cause

`synced` proved that a write was lost, but nothing said which groups it had touched. Any replica might have voted or acknowledged entries in it, so the [rebuild](shared-files-cost-every-replica.md) refused.
A damaged `synced` beside a damaged copy was refused too, since the lost copy might have been of such a write.

## The fix

`synced` now holds the log's outline beside the write's number, and the rebuild reads it like a third copy. So every vote survives, only the replicas with entries in the lost write are dropped, and there is no doubt.

If a power cut has set `synced` back or torn it, or it is damaged too, the log is rebuilt as of the write before and the node counts a doubt. A damaged `synced` is always written anew, since
[the stamps in the copies](damaged-write-passes-for-torn.md) say whether a write may be missing.

A rebuild still refuses if it provably lacks more than one write, or cannot assemble an outline that matches its digest. That takes the loss of the log's records and of both copies.

## Changed tests

Both demanded that the directory be shut. Each keeps its damage.

- `an_older_copy_never_brings_back_an_older_vote` now demands the later vote in both of its cases.
- `damage_to_the_record_of_syncs_does_not_hide_a_lost_write` demands a replica that is dropped at the lost entry's position if the flip is in a number, and a doubt if it is in the outline.

## Review

An independent reviewer read it for an outline in `synced` that is ahead of the log, torn or stale, and for a crash at each step of the rebuild, and found no fault. The second test above and `an_older_copy_never_brings_back_an_older_vote` fail if
that outline is ignored. They found an older bug beside it: [one flipped bit could still cost every replica](flipped-stamp-costs-every-replica.md).

`an_older_copy_never_brings_back_an_older_vote` is stricter than it was. `damage_to_the_record_of_syncs_does_not_hide_a_lost_write` now lets the node start, which is the point of the fix, but demands an exact outcome for each byte,
and fails if the doubt is not counted. A doubt is weaker than a refusal only where [no other voter remembers](damaged-write-passes-for-torn.md#review).
