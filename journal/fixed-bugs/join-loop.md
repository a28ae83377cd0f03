# A node that could not write its data directory took a new ID at every start

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_node_that_cannot_write_its_data_directory_takes_no_id` and `a_node_that_fails_after_its_join_gets_the_same_id_again`, in the cluster's tests.
- **Cost:** One more small file, `join-token`, which exists only until the node has started.

## How it showed

Three such nodes were restarted every 2 s. The IDs reached n121, and a repair took 76 s instead of 9 s, since each join made the planner wait.

## The cause

The node joined before it wrote anything, with a new random token each time.

## The fix

It saves the token first, and uses it again until it has opened its storage.

## Review

An independent reviewer found that the token of a node that gave up a copy of its data was set aside with that data. If an operator put the data back and forgot
`move-disk`, the node would have joined with it again, and an empty disk would have got an ID that had been used. The token is now deleted first.
`a_copy_that_is_opened_elsewhere_joins_as_a_new_node` checks that, and failed before.

A second independent reviewer read that change against a crash between its steps. One just after the token is deleted costs another node ID, which has never run. No ID is used twice.
