# A revocation whose first try failed may never reach the archive

- **Outcome:** Not reached.
- **Test:** `a_revocation_that_is_tried_again_after_its_node_has_died_reaches_the_archive`, in the cluster tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If `credential revoke` reports that the revocation is not yet saved, and the node that took the command dies before the archive has it, a second try says `not_found` and the archive never lists the token. A member of the directory on an old disk, or a restore, can then bring the token back.

## The cause

Only the node that took the command writes the token's hash to the archive, and it retries only while it runs. The directory keeps that hash in the receipt of the one request, so a new request finds no such credential.

## A fix to try

The directory already keeps the name of every revoked credential for ever. It could keep the hash beside it, and give that to a second `revoke`, whose node would save the revocation before it answers. That changes the directory's checkpoints.
Writing the hash before the command would be wrong, since the directory may refuse to revoke the last admin.
