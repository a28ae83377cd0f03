# A snapshot and the state beside it overwrote each other's spool pages

- **Outcome:** Fixed.
- **Test:** `a_snapshot_and_the_state_beside_it_do_not_overwrite_each_others_pages`.
- **Cost:** While a snapshot is fetched, the disk holds the pages that it shares with the old state twice. Storage format 15.

## How it showed

We found it by reading, while fixing [the rows of a lost history](bug-rows-of-a-lost-history.md). The test shows it on real storage. We have not seen it in a cluster, where it needs a fork that the replica has not noticed.

## The cause

A page's file was named by its number alone, since every replica of one history has the same pages. A snapshot's pages were written in place as they arrived. If the two histories differed, an abandoned fetch left the old state with
the other's records, and a page that the old state wrote during a fetch ended up in the new one. A spool with such a page would upload the wrong payments, or fail an assertion.

## The fix

A snapshot's pages form a new set of files, which its checkpoint names. The rename that installs the checkpoint thus switches the pages too. The other set is deleted then, or when the fetch is abandoned, or at the next start.
