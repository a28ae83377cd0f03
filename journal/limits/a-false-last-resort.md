# A cluster that is falsely stated to be destroyed serves beside its successor

- **Outcome:** Not fixed, and no fix is possible.
- **Test:** `a_cluster_that_is_falsely_stated_to_be_destroyed_does_not_serve_beside_its_successor`, which is expected to fail.
- **Cost:** None.
- **Outside the fault model:** If `--old-cluster-is-stopped` or `--nothing-else-survives` is false, and nothing that answers shows it, a coin can be spent twice.

A design review (by a model) named it. The commands now [refuse on every sign](../decisions/notes-in-the-stores.md) that they can reach. What is left is an old cluster that shares no store and no witness with the restore.

No message passes between the two. So the old cluster sees just what it sees on an ordinary day, when it must serve. The restore sees just what it sees after the loss of everything but a backup, when it must succeed.

## A second reader (a model)

The argument holds.
