# `move-archive` passed copies whose small files were zeros

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_move_is_refused_while_the_copies_have_zeros_for_a_small_file`.
- **Cost:** A move makes one more read for each stream, note and witness.

An independent tester of our fixes (a model) filled the `watermark` files of an ended epoch with zeros in both copies. The move passed. With the old stores gone, `archive_damaged` rose, and `audit --offline` and `restore plan --drill` failed. Zeroed notes passed too.

The command read only the files that never change. It now also reads the side files, the notes, the idle marks and the witnesses' copies of their marks, with the checks that nodes use. It refuses if one is damaged in a new store, sound in none, and sound in an old one.
A copy may still lack such a file or have an older one, since witnesses rewrite theirs while the copy is taken.
