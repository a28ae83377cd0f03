# A view of an era that the directory has lost unnoticed can spread

- **Outcome:** Partly fixed.
- **Test:** `a_view_with_an_era_that_was_lost_unnoticed_does_not_spread`, in the directory's tests, which is expected to fail.
  `a_token_that_was_lost_with_an_era_of_the_directory_is_refused`, on real nodes, covers the part that is fixed.
- **Cost:** A node that its own voters do not confirm answers 503 to a token that a confirmed peer of another history lacks, even if that history has been given up.
- **Still open:** If the directory and the archive both go back to before a `vouch --accept-loss` at the directory, it serves no node that remembers that loss. Peers take such a node's view while the directory is silent,
  and then take its lost tokens and refuse newer ones. Revocations still hold. Start those nodes empty, and never restore the archive together with the disks.

## How it showed

An independent reviewer accepted a loss, issued a token, and put the directory's disk and the archive back to before both. A validator that had kept its disk went on taking the token beside the running directory, which did not list it. No alarm rose on either node.

## The cause

[A later era prevails](bug-view-with-a-lost-move.md), so the validator dismissed the directory's view as one that the operator had given up. A directory that has gone back normally begins another era, but [the marks had gone back too](bug-everything-goes-back.md).

## The fix

A peer that the directory's voters confirm now disputes the tokens of any other history, whatever its era. The validator answers 503 to the lost token. This does not help once a majority of the voters have taken the lost view themselves.

## What is left

A node that meets a view of a later era cannot tell whether its own history was given up, or that era was. It could take such a view only from the directory, and treat a peer's as a dispute. But nodes would then refuse new tokens after every accepted loss,
whenever the voters are down and one peer has yet to hear of it.

An independent reviewer tried that, by taking the comparison of eras out of `ViewLabel::is_later_than`, and ran the directory's tests of lost views. The lost view no longer spreads.
But `a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders` fails. It would cost every cluster that has accepted a loss, to protect one whose whole archive has also gone back.
By reading, a node that joined in the given-up history is never passed, so it would cast that doubt in every outage of the directory. We did not keep the change, and did not run it on real nodes.

Two things are left to try. A node could refuse a peer's view of a later era while that peer still dismisses the node's. That would stop the spread, although the holder would take its lost tokens while no confirmed peer answers it.
The directory could also raise an alarm when it ignores a report.

A second reviewer wrote the first of these, as one more condition in `ViewLabel::supersedes`: the view must contain the other, or have passed it. It was not kept, and **no test was run on it**, so it is still left to try.
By reading, the lost view would then dispute its peers' views, so unconfirmed peers would still refuse newer tokens. And after every accepted loss, a node with the given-up view could no longer catch up from a peer until the directory had passed it.
