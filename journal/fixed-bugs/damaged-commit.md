# A flipped bit in a validator reached every replica

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `a_payment_that_was_damaged_in_its_validator_stays_out_of_the_log`, which flips each bit of a Commit's payment and ID.
- **Cost:** The leader checks the payment's rules once more, and hashes it.

## How it showed

We found it by reading the path of a Commit, and the test then failed at its first bit. It has not been seen on a real machine.

## The cause

A Commit travels with its payment's ID, and the leader applied it under that ID. The log leaves the ID out, so followers derive it from the bytes. If a bit changed
after the signatures were checked, the replicas recorded different payments, and all of them created outputs whose amounts nobody had checked.

## The fix

Just before a Commit is queued, the leader checks the rules and derives the ID. One that fails is answered `overloaded`, so the client sends it again.

The ID does not cover the signatures, so the archive kept a damaged one. In format 27 [a checksum](../decisions/checksums-in-memory.md) replaces this check, and covers them too.
