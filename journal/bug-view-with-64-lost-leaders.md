# A view with 64 leaders that the directory has lost unnoticed can spread

- **Outcome:** Partly fixed.
- **Test:** `a_view_with_64_leaders_that_were_lost_unnoticed_does_not_spread`, in the directory's tests, which is expected to fail.
  `a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders` covers the part that is fixed.
- **Cost:** None beyond that of [eras in views](bug-view-with-a-lost-move.md).
- **Still open:** If the directory goes back by 64 or more of its leaders and the archive does not show it, as when that goes back too, peers may take a node's view of the lost history while the directory is silent.
  They then take its tokens and refuse newer ones until the directory answers, or for good if that view also has a lost move. Revocations still hold.

## How it showed

[The fix for lost views](bug-lost-view-spreads.md) named this gap. The test shows that the lost view supersedes the directory's. What peers then do was found by reading.

## The cause

A view names the last 64 leaders that made a change. A node that is further behind cannot tell its own history from another, and takes the peer's view, since it may need the addresses in it to find the directory.

## The fix

A view never replaces one of a later era. The marks show a directory that has gone back, and it begins an era when the loss is accepted. So this now needs [a loss that the archive cannot show](bug-everything-goes-back.md).

## A fix to try

Refusing every such view would strand a node that has merely been away for long. It could take only the addresses and the directory's route from the peer, and everything else from the directory.
Those would need a place of their own beside the view.
