# After a start from a backup, a restore kept payments and called them lost for good

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_restore_relies_on_no_sealed_file_that_a_cluster_has_made_after_it_forgot`, `the_audits_find_a_sealed_file_of_one_store_that_lacks_an_id` and `a_recorded_audit_finds_a_mint_that_was_accepted_again_after_its_coin_was_spent_and_exported`.
- **Cost:** After a start from a backup, `plan` reads the whole history once, with its workers, and without signatures. `audit --offline` reads it once more. A recorded audit reads back by the longest lifetime.

## How it showed

An independent tester (a model) started a cluster from a backup, let it seal the expiries of 24 mints that it had forgotten, and then let the newest disks upload them. The restore kept all 24, and each status was `maybe_lost` for good. A payer who is told that signs again.

## The cause

[The fix of false watermarks](false-watermarks.md) left out the sealed files, which also declare that a payment is absent. Nothing ever compared them with the streams.

## The fix

`seals.rs` compares each sealed file with the streams, by a keyed digest of IDs and serials. A plan does so if an epoch may have missed IDs, and puts `ids_from` at the first wrong file. Both offline audits always do, the recorded one from where it last stopped.
That also closes the recorded audit's second blind spot: the streams have a payment that was accepted twice two times, and its sealed file once.

## What we rejected

- **Using the epoch's own `ids_from`.** It needs no comparison, but in a first epoch the new nodes would have to hold every ID that was ever accepted.
- **Looking only for payments below an earlier watermark.** The newest disks overwrite the idle mark that would show them.
