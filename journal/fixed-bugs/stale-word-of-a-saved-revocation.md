# A voter's word that it had saved a revocation outlived its disk

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_voter_that_stops_before_the_archive_has_a_revocation_does_not_count_as_having_saved_it`, in the cluster tests.
- **Cost:** While a member of the directory is down, `credential revoke` takes up to a second longer. It reports that the revocation is not yet saved if a second member stops before the archive has it.

## How it showed

An independent reviewer [found it by reading](old-voter-confirms-revoked-token.md#review). In the test one voter is down and the archive is slow to take the hash. A second voter saves the revocation and is killed, and only then does the archive's write succeed.
The revocation was acknowledged. Had that voter come back on an old disk meanwhile, it and the third would have read a list without the hash, and gone on confirming the token to each other. The test stops at the acknowledgement.

## The cause

The acknowledgement counted each voter's last answer, however old.

## The fix

Towards a majority, only answers count that were asked for after every store had the hash. A voter that forgets after such an answer has a new start, which makes its askers read the list again.

## Review

An independent reviewer read the fix, and found no gap. Earlier answers still count if every voter has given one. A voter that forgets afterwards is checked against all the others, which then have the revocation.
