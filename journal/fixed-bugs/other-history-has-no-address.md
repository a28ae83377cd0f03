# A node with a view of another history never found a directory on newer nodes

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_node_with_a_view_of_another_history_finds_a_directory_whose_members_it_does_not_know`, in the cluster tests.
- **Cost:** An answer to the search for the directory may hold every node's address, so its format changes.

## How it showed

An independent reviewer read [the fix for lost moves](view-with-a-lost-move.md), after which a node that has followed a revived directory takes no peer's view until the true directory has heard from it.
The test changes the authors in a validator's saved view, and replaces the disk of every member of the directory. The validator never reported.

## The cause

Addresses came only from a view. The node had none for members that had joined since, so the directory could not hear from it, and so could not pass its view.

## The fix

A peer whose view the node can neither take nor rule out by eras and moves sends it [the addresses and the directory's route](../../crates/server/node/src/peer_views.rs). The node uses those addresses only for IDs that its view lacks,
does not save them, and drops them once the directory answers. It follows the route only if that names such an ID. The simulator's address book does not model this.

## Changed tests

`a_node_finds_a_directory_whose_leader_joined_while_it_was_down` now shares its script with the new test, and saves the absent node's view again unchanged. Its checks are the same.
