# After a restore, the last working admin's token could be revoked

- **Outcome:** Fixed.
- **Test:** `an_admin_that_only_the_archive_knows_to_be_revoked_does_not_make_up_for_the_last_one`, in the cluster tests.
- **Cost:** None.

## How it showed

An independent reviewer revoked one of two admins, and restored every disk to before that. The nodes refused its token, since the archive listed it. The other admin then revoked itself, and no token could give a command.

## The cause

The directory [keeps one admin that never expires](bug-last-admin.md). But a restored directory knows nothing of later revocations, so it counted the token that every node refuses.

## The fix

A node refuses to pass on a revocation that would leave only such tokens. Unlike the directory's check, this one does not put commands in order: two revocations within the same second can both pass it.
It plays no part once the operator has repeated the lost revocations, which is the last step of a restore.
