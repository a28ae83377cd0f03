# Salvage in the wrong order lost an annex's acks

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `no_ack_is_lost_if_one_surviving_disk_has_an_old_log_and_the_other_an_annex`, `an_annex_saves_its_acks_without_witnesses_too`, `a_restore_goes_on_without_an_unfinished_disk_only_once_its_reading_is_deleted`, `a_disk_that_was_salvaged_before_the_witnesses_were_found_is_salvaged_again`
- **Cost:** One small file for each run of salvage. While a shard may lack payments, `plan` and `found` read those files, and list the annexes. Salvage took 0.05 to 0.06 s of processor time for 200 payments and 0.15 to 0.16 s for 12,000, in a less optimized build, against 0.05 and 0.13 to 0.14 s in 1.2.0.

## How it showed

We knew of it, and printed a warning. An independent tester (a model) salvaged two disks once each, the one with the annex last. `found` went ahead, all 8 acks were `maybe_lost`, and 8 rivals were accepted.

## The cause

Entries become payments only on a shard's state, so an annex is used only while a disk with that state is salvaged. Nothing recorded which disks had been read with which annexes, so `plan` could only guess.

The marks have the same fault. A disk that was salvaged without witnesses lost its last entries if the witnesses were retired after all. One that was salvaged with them cast no vote if `went-back` was created later.

## The fix

Each run stores [a reading](../../crates/tools/restore/src/readings.rs): its disk, the ranges of its logs, and the annexes and marks that it had. While a shard may lack payments, every disk with a log of it must have been read with all that the stores now have.
The plan names the others. `found` looks for itself, since an annex adds no payment, and so does not make an earlier plan stale.

The marks or the election still choose each shard's end, once. The random test of salvage gives every disk all annexes, and the rule makes a real restore do the same.

| option | why not |
| --- | --- |
| Publish each log's hashes, and let the plan find the one disk that reaches the annex | The plan would read every annex, of up to 1 GiB each, and restate the rules for joining one. It would only spare a second salvage that adds nothing. |
| Publish each shard's state, so that the plan can apply an annex | That uploads whole disks. |
| A flag that overrides the refusal | It would cover every disk at once. Deleting one reading gives up only that disk. |
