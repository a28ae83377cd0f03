# A restore took a passing error for a gap or for damage, and advised dropping payments

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_restores_source_never_takes_a_stores_outage_for_absence`, `a_copy_fails_for_a_file_that_no_store_can_read_and_does_not_call_it_damaged`
- **Cost:** A store that fails for a moment fails the command.

## How it showed

An independent tester of a design review's suspicions (a model) had the only store with some segment refuse requests for a moment. `plan` advised `--until 1970`, which dropped all 200 payments. Another tester throttled a store, and `plan` called its only copy damaged.

## The cause

The restore shared the exporter's reader, which ranks absence above an outage, and then rests that store. It also shared the nodes' guess that a file is rotten if it cannot be read while its folder can be listed. Both are right only for work that is repeated.

## The fix

A restore needs every store for every answer but a sound copy. It calls a file damaged only for wrong bytes, and only if every other store has answered. It no longer advises deleting a file of tails that it merely failed to read.

## The same mistake elsewhere

| where | verdict |
| --- | --- |
| [Listings](listings-hide-failures.md), [the restore's copy](restore-skips-files.md), [the last rotation](restore-misses-the-last-rotation.md) | Fixed. |
| A file of tails that one store lacked counted as empty, although another had it or had failed. | Fixed. |
| A restore's claim and a drill's mark took a refused create for success. | They now look for the file. |
| The exporter, a loading node and the audit under load go on without a store. | A false absence only holds their watermark back, or fails a step that is repeated. |
