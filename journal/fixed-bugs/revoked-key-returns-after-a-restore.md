# A restore forgot which signing keys were revoked

Subject: Tokens and security

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed.
- **Test:** `a_revoked_key_stays_revoked_in_a_restored_cluster_and_in_its_new_stores`.
- **Cost:** An empty file in each store for each revoked credential. The directory's leader lists them every ten minutes, and `plan` and `found` once or twice.

## How it showed

A key was registered and revoked, and the ledger restored. The same `credential register` then succeeded, and a token from before the revocation read a payment.

## The cause

Only the directory's view had the revoked keys. A stored token is new after a restore, but a key is chosen by its giver, and the ledger's ID stays.

## The fix

The directory's leader leaves [a reminder](../decisions/doubts-and-reminders.md) of each revocation in the stores, and `found` puts them into the genesis. The view does not say which were keys, so tokens' hashes are carried too. That also covers what an earlier release has revoked, once this build has run.

`revoke` does not wait for the stores, since it must work while they are down. It takes 5 s anyway, and the reminder about one. So a revocation is lost only as a payment is: if no store could be written between it and the disaster.
