# A snapshot and the state beside it overwrote each other's spool pages

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_snapshot_and_the_state_beside_it_do_not_overwrite_each_others_pages`, and `a_snapshot_takes_no_room_for_the_sound_pages_that_are_here_already`.
- **Cost:** The receiver reads each of its own pages that a snapshot also has. On a file system without hard links, it holds those twice during the fetch. Storage format 15.

## How it showed

We found it by reading, while fixing [the rows of a lost history](rows-of-a-lost-history.md). The test shows it on real storage. We have not seen it in a cluster, where it needs a fork that the replica has not noticed.

## The cause

A page's file was named by its number alone, since every replica of one history has the same pages. A snapshot's pages were written in place as they arrived. If the two histories differed, an abandoned fetch left the old state with
the other's records, and a page that the old state wrote during a fetch ended up in the new one. A spool with such a page would upload the wrong payments, or fail an assertion.

## The fix

A snapshot's pages form a new set of files, which its checkpoint names. The rename that installs the checkpoint thus switches the pages too. The other set is deleted then, or when the fetch is abandoned, or at the next start.

## Review

An independent reviewer read the fix for crashes between its steps, snapshots without pages, splits and dropped replicas, and found no way to a wrong page.

They found that it could stall a cluster that has no fork. In a long outage of the archive a spool may take most of its disk, and a replica that fell behind then needed room for nearly all of it again.
If its shard needed that replica for a majority, it could not even trim the spool. The second test showed 13 files where 8 had been enough. The stall itself was found by reading, and not run.
Now a fetched page that has the same bytes as the old state's becomes a hard link to it. A damaged or different one is written as before.
