# One unreadable `watermark` kept a replaced store from passing, with no alarm

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_small_file_that_cannot_be_read_is_mended_and_holds_up_no_comparison`.
- **Cost:** A small file whose read fails costs a listing and two more reads.

An independent tester of the operator's tools (a model) had a bucket answer 503 for one idle mark, as a store with checksums of its own does for a damaged file. It then replaced the other store. That got every segment, but never passed its comparison, so the loss of the first would have left no archive.

We had lately added those marks to the comparison (32f04b54). Only permanent files could be found rotten, so this one passed for an outage, and the comparison began again for ever. Any other side file would have done the same.

The mending of side files now takes one for damaged if it fails twice while the store lists its folder and gives its manifest. It is then replaced from the other store, or named in `archive_damaged`. Restores and audits still believe only proved damage.
