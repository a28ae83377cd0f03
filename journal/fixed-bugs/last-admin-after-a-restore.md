# After a restore, the last working admin's token could be revoked

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `an_admin_that_only_the_archive_knows_to_be_revoked_does_not_make_up_for_the_last_one`, in the cluster tests.
- **Cost:** After a restore, the lost revocations of admins that never expire must be repeated before any other such admin can be revoked. The refusal names the one to revoke first.

## How it showed

An independent reviewer revoked one of two admins, and restored every disk to before that. The nodes refused its token, since the archive listed it. The other admin then revoked itself, and no token could give a command.

## The cause

The directory [keeps one admin that never expires](last-admin.md). But a restored directory knows nothing of later revocations, so it counted the token that every node refuses.

## The fix

While the directory lists an admin that never expires and that a node refuses, that node passes on no revocation of a working one. Once the operator has repeated the lost revocations, which is the last step of a restore,
the directory's own count is right again. A node that [cannot know of the lost revocation](restore-in-an-outage-revives-tokens.md) still takes that token, and counts it.

## Review

The first fix refused only the revocation of the last working admin. But a node does not put commands in order, so with two working admins, both revocations could pass it at once, and the directory then allowed both.
The reviewer widened the rule to the one above, and added that case to the test, which then failed with the first fix. A node that hears of a revocation before it has the directory's update can refuse in the same way until the update arrives.

A second reviewer read that rule. No test revokes two such admins in turn through a node whose view can lag, and a repeated revocation is never refused, so the brief refusal cannot fail a test by chance. It never applies to a token that expires or is not an admin's.
It lasts only at a node that [no longer follows the directory](view-with-a-lost-move.md), and any other node then takes the revocation.
