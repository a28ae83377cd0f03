# A repeated `seize --amount` took the amount twice

Subject: Assets, issuers and imports

- **Found by:** an independent tester (a model). The manual had warned of it.
- **Outcome:** Fixed.
- **Test:** `an_amount_is_seized_once_however_many_coins_and_runs_it_takes`.
- **Cost:** The command asks the index once more, and each question waits about a second for the present. With 1 coin or 3,000, it took 1.0 s before and 1.9 s now. A first version, which also asked for the balance each time, took 3.0 s. Without a reference it reads the owner's whole history. An index that began from an export needs `--since`.

## How it showed

`seize --amount 250` was run twice with one reference, as by an operator who had not seen its answer. It took 500.
Another tester could not seize 25,000 from an owner of 3,000 coins of 10, and was told only that "the largest coins give 20480".

## The cause

Nothing named the order, so each run was a new one. And an amount was always one payment, which has at most 2,048 inputs.

## The fix

The owner, asset, payee, amount and reference name the order. Each payment takes what the owner's history says is missing, and its nonce names the whole amount. `proposal seize` does the same.
A payment that is still in doubt is in no history. So each spends the owner's largest 2,048 coins, and shares one with any such payment.

## What we tried first

- **A lock by `Reserve`,** with a ladder of expiries as in an import. That needs a token with no rate limit, and a seizure needs only one that may pay.
- **Always spending the oldest coin.** The index does not list coins by age, and the oldest may be at the start of a long history.
- **Refusing any reference that has been used.** A run that was cut short could not go on, and one case may have several amounts.

## What is left

Two payments of one order share no coin if the owner gets 2,048 larger coins while the first is in doubt. No test covers that.
