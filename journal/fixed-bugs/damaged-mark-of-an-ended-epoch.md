# A damaged `watermark` of an earlier epoch kept a restored cluster from starting

Subject: Restores and audits

- **Found by:** an independent tester of [the fix for copies of such files](restore-copies-a-damaged-mark.md) (a model).
- **Outcome:** Fixed.
- **Test:** `a_stream_whose_end_is_recorded_is_read_although_its_idle_mark_is_damaged_everywhere`.
- **Cost:** None.

An idle mark of the first epoch was damaged in one store, and absent in the other. A second restore succeeded, but no node could load the ledger until the file was deleted by hand.

`plan` took the absence for an answer. `found` then gave every store the damaged bytes, and a reader of the stream failed if no store had a sound answer.

A reader now does without a damaged mark if the next epoch records where the stream ends, since that says all that the mark would. An epoch that 1.0.0 ended has no such record, and still needs its marks.
