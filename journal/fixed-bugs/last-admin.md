# The last working admin's token could be revoked

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `an_admin_that_expires_does_not_make_up_for_the_last_lasting_one`, in the directory's tests.
- **Cost:** A cluster always keeps one admin's token that never expires. An operator can no longer use only tokens that expire.

## How it showed

An operator issued an admin's token that was valid for a second, waited, and revoked the founding one. Every command was then refused, and
nobody could issue another token.

## The cause

The directory refused to revoke the last admin's credential, but it counted those that had expired.

## The fix

Only credentials that never expire count. Leaving out just the expired ones would put off the same loss until the next expiry, and
would make the decision depend on the leader's clock.

## Review

An independent reviewer read the fix, and found no way to revoke the last lasting admin, since the directory decides one command at a time.
