# A payment that waited for a held coin was told `overloaded`

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `a_payment_that_waits_for_a_claim_until_its_deadline_is_told_input_held`. `a_payment_that_waits_only_for_its_own_copy_blames_no_rival` and `a_parked_write_is_told_whether_it_waits_for_a_rival_or_for_its_own_copy` guard against the opposite mistake.
- **Cost:** One more reply between nodes (wire version 20).

## How it showed

The independent checker saw it once in each of two schedules, in which the holder's home had no majority. The payment's other tries got `input_held`,
and it was accepted as soon as that majority was back.

## The cause

We inferred this from the code, and the test shows that it can happen. At the deadline, `Attempt::cause_of_delay` said `input_held` only if a shard had already
refused the attempt as `Held`. A shard that had only parked the request did not count.

## The fix

`Parked` for a coin now counts too. A leader also parks a write behind a copy of the same payment, where `input_held` would blame a rival that does not exist. It now says `ParkedBehindCopy` of that.
`Contested` still does not count, since it says only that somebody wanted the coin in the last 20 s. If the coin is held, the dry run that follows is parked.

## Changed tests

The first test's set-up moved into a function that it shares with the second. Its steps and its assertion are the same.

## Review

An independent reviewer read the change, which alters only the reason of a refusal. `ParkedBehindCopy` waits with held answers although `Parked` does not. That is needless, but only delays a notice.
