# A revocation whose first try failed could miss the archive for good

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_revocation_that_is_tried_again_after_its_node_has_died_reaches_the_archive` and `a_revocation_reaches_the_archive_though_nobody_tries_it_again`, in the cluster tests.
  `a_revocation_can_be_repeated_and_every_lane_keeps_it_though_the_directory_loses_it`, in the directory's tests.
- **Cost:** Every view keeps 32 bytes for each revoked token for ever, which count towards the 32 MiB of all credentials. Each node writes each revocation to each store, and lists that folder once more when it starts.
  Revoking a name a second time succeeds, where it said `not_found`. The formats of views, entries, checkpoints and messages change.

## How it showed

An independent reviewer [found it by reading](old-voter-confirms-revoked-token.md#review). In the first test the archive refuses the hash, `credential revoke` reports that the revocation is not yet saved, and the node that took the command dies.
A second try said `not_found`, and the archive never listed the token. A member of the directory on an old disk, or a restore, could then have brought it back.

## The cause

Only the node that took the command wrote the token's hash to the archive, and it retried only while it ran. The directory kept that hash in the receipt of the one request, so a new request found no such credential.

## The fix

The hash is now a fact of the view, in the same entry that removes the credential. Every node gives every store each hash in its view, from its start on, and retries until all have it. So one running node that has saved the
revocation is enough, with no second command and no leader of the directory. A store that fails no longer cancels the write to the other.

The directory also keeps the last revoked hash of each name. A second `revoke` changes nothing, and waits for the revocation to be saved just as the first did. `not_found` now means that the name never had a credential.

Writing the hash before the command would be wrong, since the directory may refuse to revoke the last admin.

## Review

An independent reviewer read it for a revocation that is false, and found none. A hash enters a view only from an applied entry or from a peer of the same ledger. Nodes choose tokens at random, so no hash stands for two credentials.
Each hash had a credential, which was larger and counted towards the same 32 MiB, but hashes are never freed: about a million revocations leave room for none but admins' tokens.

A directory that has lost a revocation still counts that admin when it protects the last one, so an operator can revoke the last that works. That was so before, through the archive's list, and `trust_saved_credentials` is the way out.
They ran no case for either. What they found in the passing of hashes between nodes is in [the other entry](lost-view-spreads.md#review).
