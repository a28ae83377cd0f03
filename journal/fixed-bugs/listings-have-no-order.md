# Three listings were taken to be sorted

Subject: The archive

- **Found by:** an independent tester (a model), with a bucket that lists in another order. `init` accepts such a store.
- **Outcome:** Fixed.
- **Test:** `deleting_finds_every_old_file_in_one_listing_and_keeps_what_was_just_written`.
- **Cost:** A follower lists all that it keeps, 30 times within `--keep` at most. That is about 18 requests each 30 s.

An index that had lost its database got back 1,381 of 1,500 webhooks, with no warning. We then read every use of a listing, and found two more that relied on the order of names.

| listing | what it assumed | harm | now |
| --- | --- | --- | --- |
| A page of a locker | The first 1,000 names are the lowest. | Webhooks were lost. | The folder is listed whole. |
| A follower's deletions | A page without old files has none after it. | Old files stayed for ever. | It reads every page. |
| The marks of 657d967a, in an upgrade | A listing that misses a deleted file shows its successor, whose name is higher. | A node's marks could be overlooked. We did not show this. | A second listing must agree with the first. |

All other uses sort the names, take their maximum, or treat them as a set.

The assumption had lasted because every bucket in our tests sorted. `Store` now shuffles each page itself, so every test of a cluster meets disorder. The archive's own tests also have a bucket that shuffles across pages.
