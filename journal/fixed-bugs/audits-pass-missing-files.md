# The offline audits passed a lost segment and an outdated store

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `copies` in the tests of `tollgate-export`, which takes each kind of file from one store and from both.
- **Cost:** The plain audit reads the headers of ended epochs once more for each store, and waits up to 20 s for a store that is behind. The recorded one lists each stream's last folder.

## How it showed

Independent testers (models) showed both. With a segment gone from both stores, `audit --offline --record` said that the books balance, and had counted 161 payments of 500. The plain audit passed a mirror that lacked 36 of 48 segments, or all.

## The cause

Each saw a gap only where the place that it read had a later file. The recorded audit stopped at the lowest watermark, which a gap merely holds back. The plain one surveyed each store alone, and then read the history from whichever had it.

## The fix

Both now first ask how far the archive has got, and then demand that much.

- The recorded audit uses the restore's check of gaps, which has moved to `ends.rs`.
- `copies.rs` demands of each store the furthest end of every stream with the same hash, the origins, the ended epochs up to their cuts, and as many sealed files, rotations and orders as any store has.
- Nothing follows the last order or rotation, so both audits take their counts from the witnesses' copies of their marks.

Comparing the stores' lists of names would be simpler, but two sound stores may seal the same IDs in different files, and an old node may write beyond a cut in only one.
If every store loses its newest sealed files, the archive only looks older, and no audit says so.
