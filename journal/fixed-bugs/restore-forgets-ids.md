# A second restore forgot acks, so mints were accepted twice and coins spent twice

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `disasters::chains`, seeded chains of three restores and drills, of which two seeds of three fail with 1.2.0's program. Also `a_restore_after_the_upgrade_and_beside_the_exporter_forgets_no_ack`, and `known_ids` in the tests of `tollgate-export`.
- **Cost:** `plan` and `found` each read a few segments of every stream twice more, for the serials. The first restore after one by 1.2.0 reads that one's window of IDs again. Not timed on a large ledger.

## How it showed

Two independent testers (models) found it. After a second restore, or the first after an upgrade from 0.9.0, 40 acks were `not_found`. Their 20 mints were accepted again, and so were new spends of their spent coins. `audit` passed.
If the exporter ran on through one restore, the new nodes counted other IDs than the plan and never started.

## The cause

An epoch's streams begin at time 0, and the exporter ends its steps at multiples of `--every`. So an epoch's first manifest usually had a time below the last epoch's cut, though it held all of that epoch.
`visit_ids` read IDs from the streams up to the manifest's time, and took the rest from the steps after the manifest, which read only the new epoch. The IDs in between were in neither. `found` and the nodes share that code, so their counts agreed.

## The fix

- **The reader** takes a manifest's time to be at least the cuts before it (`Source::time_of`). So archives that have such a manifest restore rightly.
- **The writer** ends no step before that time.
- **A second count.** The number of payments that were read for their IDs must equal the difference of the streams' serials (`serials.rs`), which uses no step and no manifest's time.
- **Those who have made such a restore.** Both offline audits count the present epoch's opening IDs again from the streams, and [compare the sealed files](sealed-files-that-forgot.md). A plan makes the same count for each opening that lacks `has_checked_ids`, and on a difference relies on no sealed file from the first wrong one on.

## What we rejected

- **Beginning an epoch's frontier at the cut.** It is the tidier rule, but `lowest_watermark` would then call an epoch complete up to the cut before `found` has written its first watermarks, and every reader of it would need a case for that.
- **Ignoring such manifests.** The exporter may have deleted the one before, so a large ledger would be read from its beginning.
- **Counting the IDs again by plain reading in every `found`.** It is simpler than the serials, but reads an hour of payments twice.
- **A flag for the mending restore.** An operator who has not run the audit would not give it.

A wrong guess: the first version of the recorded audit read the streams for sealed IDs even when no file was there to compare. The test that it reads no earlier payment caught that.

## What a second tester found in the fix

An independent tester (a model) followed the changelog's remedy, and found two faults.

- **The mending restore kept a second acceptance.** If a client sent a forgotten mint again before the stop, the plan carried it. The new nodes then never started, or spent coins could be spent again. A plan that finds forgotten IDs now seeks each of that opening's IDs among the later payments, and refuses with the `--until` that drops the first repeat. Test: `a_restore_keeps_no_second_acceptance_of_a_forgotten_mint`.
- **One lost old segment barred every restore,** since the new count read it. A first restore cannot have forgotten, so it is no longer counted again. For later ones, `accept-loss` lets the plan go on unchecked, and the next plan tries again.
