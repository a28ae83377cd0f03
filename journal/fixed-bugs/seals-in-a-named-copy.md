# The way back from a copy that was named the archive left out its sealed IDs

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `even_all_nodes_together_drop_nothing_into_old_copies_of_both_stores`, in the cluster tests.
- **Cost:** None.

## The cause

The test names old copies as the archive with `move-archive`, sees that no payment is dropped into them, and goes back to the originals. It failed in a full run, and then in 6 of 19 runs, six at a time.

The alarms and the files showed that shards had sealed their expired IDs into the copies. A new cluster makes its first seals within seconds, so these raced with the test's steps.
The originals then lacked files that the shards had dropped, and the nodes rightly refused them as an old copy. No answer was wrong, and nothing was lost.

The nodes cannot avoid this. To a shard that has archived nothing since the copy was made, the copy is complete, and the operator has said that it is the archive.

## The fix

The runbook had only the segments moved over. It now names the sealed IDs too, and the test takes that step before it goes back.
It moves no segment, and its limits and assertions are the same, so the second payment must still come from the spools.
