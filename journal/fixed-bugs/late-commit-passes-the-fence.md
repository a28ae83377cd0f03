# A very late Commit from a validator whose clock was ahead used a claim that a restore had lost

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** In the ledger's tests, `a_commit_that_rests_on_a_forgotten_claim_is_refused_although_its_validators_clock_is_ahead` and `a_fence_token_outlasts_a_restart_but_neither_another_fence_nor_the_homes_own_restore`.
  In the validator's, `a_fence_token_is_sent_only_with_claims_that_were_asked_for_after_it_was_learnt`.
- **Cost:** Each Commit has one more number, on the wire and in the log, where it takes one byte until the first replay and up to ten afterwards. Once a cluster has had a replay, a validator that has just started must abort and repeat
  its first attempts with claims at each home.

## How it showed

A shard grants a claim, goes back to a backup, replays, and lets a rival spend the coin. The first payment's Commit is delayed all that time, and its home then accepts it. This was shown on the ledger's state machines, and not on real nodes.

## The cause

[The fence](replay-trusts-clocks.md) aborted the tickets up to one that the restored node drew. That node has forgotten which tickets it granted claims to, so it could bound them only by its clock.

## The fix

Each home has a **fence token**, and every fence changes it by a random amount. An attempt takes the token that its validator knows before it asks for any claim, and sends it with the Commit. The home refuses a Commit with claims and any other token,
and replies with its own. So the claims of an accepted Commit were asked for after the last fence, when the lost history had ended. The refusal is not final, since a deposed leader may give it: the validator aborts the ticket, and begins again.

Tokens are only compared for equality. A home that goes back forgets its fences, but it fences itself before it serves, and so gets a token that no earlier history had. A fence no longer raises the floor.

## Attempts that failed

Raising the floor closed only the case in which clocks agree, and a margin would only have moved the bound.

We did not build the other idea, in which each grant carries its shard's era. A home that goes back would forget the eras that it had been told, and a restore without marks can use an era twice.

## Changed tests

The Commits that tests build now have the initial token.

## Review

An independent reviewer read the change, and found no fault. They followed the token through offers, dry runs, splits, a deposed home and a Commit that is queued behind a fence, which is judged again when it is applied. Before the first
replay every token is zero, so nothing is refused. A replay repeats its fence every 5 s while a home's upload does not come, and each one costs that home's attempts one more round, as raising the floor did. The changed tests only gain the field.
