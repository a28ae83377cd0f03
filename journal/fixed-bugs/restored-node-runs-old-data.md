# A restored node ran the old cluster's logs, and stopped the new cluster

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_restored_node_refuses_the_old_data_that_its_folder_was_copied_over`
- **Cost:** None.

## How it showed

An independent tester of the operator's tools (a model) copied a new node's folder over an old one. The other two nodes then answered `no_majority` until they were restarted.

## The cause

The copy replaced the identity, and nothing else binds the logs to an epoch.

## The fix

The identity's spare is made only where a node runs, so it is still the old one. A node refuses to start if the two name different epochs.
