# A view of an era that the directory has lost unnoticed can spread

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). There are no eras, and views do not cross clusters.
- **Test:** On real processes, `a_disk_of_the_old_cluster_brings_no_token_and_no_view_into_the_new_one`. In [the simulator](../decisions/successors-in-the-simulator.md): the attack `forgotten-directory`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `a_view_with_an_era_that_was_lost_unnoticed_does_not_spread`, in the directory's tests. On real nodes, `a_token_that_was_lost_with_an_era_of_the_directory_is_refused` and
  `a_node_takes_no_token_from_a_peer_whose_era_the_directory_has_lost`. `a_node_with_a_lost_era_doubts_its_tokens_though_its_peers_are_unconfirmed` and
  `a_view_with_a_lost_era_does_not_spread_to_a_node_whose_view_is_from_before_the_backup` are expected to fail.
- **Cost:** A node that its own voters do not confirm answers 503 to a token that a confirmed peer of another history lacks, even if that history has been given up.
  After an accepted loss, a node with a given-up view takes a peer's only while the directory serves that peer, or if the directory has recorded the author of its own. Until then it answers 503 to newer tokens.
- **What was open:** If the directory and the archive both go back to before a `vouch --accept-loss` at the directory, it serves no node that remembers that loss. While the directory is down, such a node takes the lost tokens,
  a peer whose view is from before the backup may take its view, and other peers answer 503 to newer tokens. Revocations still hold. Start those nodes empty, and never restore the archive together with the disks.

## How it showed

An independent reviewer accepted a loss, issued a token, and put the directory's disk and the archive back to before both. A validator that had kept its disk went on taking the token beside the running directory, which did not list it. No alarm rose on either node.

## The cause

[A later era prevails](../fixed-bugs/view-with-a-lost-move.md), so the validator dismissed the directory's view as one that the operator had given up. A directory that has gone back normally begins another era, but [the marks had gone back too](../limits/everything-goes-back.md).

## The fix

1. A peer that the directory's voters confirm now disputes the tokens of any other history, whatever its era. The validator answers 503 to the lost token.
2. A node takes a peer's view only if that contains its own, or if the directory has passed its own. A later era used to be enough, and now counts only at a peer that the directory serves. So no node that has heard of a change by the restored directory takes the lost view,
   and its voters stay able to dispute it. Such a node answers 503 to newer tokens while the voters do not confirm it and the holder disputes them.
3. The alarm `node_down` called the holder silent, and advised starting it. It now says that the node is running and that its reports are ignored, provided that they reach the leader.
   That only helps an operator to find the node. Its test is `the_alarm_for_a_node_with_a_lost_era_says_that_its_reports_are_ignored`.

Without the second part, the directory's test fails, and so does the second test on real nodes, where the peer takes the lost token. With it, both pass, as do all other tests of the directory and the cluster's tests of old views.
`a_node_whose_view_was_given_up_takes_a_peers_once_the_directory_has_passed_it` shows that its cost ends. No format changes.

## What is left

A view from before the backup is a part of both histories. Its node cannot tell the lost view from a newer one, and takes it if the directory is silent.

The holder cannot tell whether an unconfirmed peer's history was given up, or its own era was lost: the two labels are the same in both cases. It could doubt its tokens in both. But nodes would then refuse new tokens after every accepted loss,
whenever the voters are down and one peer has yet to hear of it.

An independent reviewer tried that, by taking the comparison of eras out of `ViewLabel::is_later_than`, and ran the directory's tests of lost views.
`a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders` fails. It would cost every cluster that has accepted a loss, to protect one whose whole archive has also gone back.
By reading, a node that joined in the given-up history is never passed, so it would cast that doubt in every outage of the directory. We did not keep the change, and did not run it on real nodes.

## Changed tests

`a_view_with_an_era_that_was_lost_unnoticed_does_not_spread` has only lost its marker.

## Review

An independent reviewer found that the second part had cut a node off for good after an ordinary accepted loss. Every disk of the directory had been replaced, and the operator went back to the first ones.
A validator that had kept its view took their IDs for retired, so it ignored a peer's addresses for them and never reported. The directory therefore never passed its view, and it never took a peer's.

A peer now also sends a view with a later era and a higher version if the directory answers its reports and the voters confirm it. A directory that has lost an era ignores the reports that have it, and voters that have heard of its changes do not confirm it.
So a lost era spreads that way only once the voters' own views are that view, or from before the backup.
`a_node_finds_a_restored_directory_whose_members_its_given_up_view_has_retired` fails without that on real nodes, and passes with it.

By reading, such a node still waits until the directory's version has passed its own, as it did before the second part. [The cold restore](../../docs/deployment.md) avoids that, since it puts back every node's disk.
No revocation is missed, since a peer that withholds its view sends its revoked hashes. The test that lost its marker is as strict as before.

Another reader read `is_served`, and ran nothing. It lets a peer send a view in fewer cases than before the fix, so it spreads nothing that did not spread then.
