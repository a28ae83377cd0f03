# `restore found` gave every new store a damaged `watermark`, although an old store had it sound

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_copy_takes_an_idle_mark_from_the_store_that_has_it_sound`.
- **Cost:** None.

An independent tester of the operator's tools (a model) flipped a bit in an idle mark of an earlier epoch, in the first store only, and restored into new stores. The command succeeded, and no node of the restored cluster could start.

The copy checked only the files that never change, and took any other from the first store that had it. It now checks idle marks too, and goes on to the next store. A mark that is damaged everywhere is still copied as it is, since a restore writes those of the last epoch anew.
