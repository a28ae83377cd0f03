# A forged seizure showed who owns a coin

Subject: Tokens and security

- **Found by:** an independent tester (a model).
- **Outcome:** Fixed.
- **Test:** `a_forged_seizure_does_not_show_who_owns_a_coin`.
- **Cost:** An authority that misstates an amount is no longer told which statement is wrong.

## How it showed

A merchant's token sent seizures of a foreign coin, each with a guessed owner and an amount of 1, and signed by its own key. The true owner gave `wrong_amount`, and the others `spent_or_missing`.

## The cause

No owner signs a seizure, and a shard reports a final fault of an input before it judges the signer. The coin's shard does not even see the signer.

## The fix

The validator takes `wrong_amount` of a seizure for a missing coin, before it acts on the reply. So both guesses take the same steps and get the same answer.

Judging the signer first would have cost every seizure a round, and changed the order of a shard's checks, which replicas of two releases must share.
