# A payment that its home had lost was acked again, and did not exist

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_payment_that_its_home_has_lost_is_acked_again_only_if_its_home_accepts_it_again`, on real nodes. In the ledger's tests, `a_settled_claim_does_not_show_that_its_payment_is_accepted`.
- **Cost:** A resubmission of an accepted payment takes a look-up in the history of each shard that it needs, and may take one more read at its home. While the home is down it gets a retry.
  All that was already so once the cache had dropped the spender.

## How it showed

A payment's home went back to a backup, and the operator accepted the loss. The shard of its input had stayed up. The payment was sent again, as the runbook advises, and was acked. Its status stayed `not_found`.

## The cause

A leader keeps a cache of the payments that spent its coins lately. If a Claim came from the spender itself, it replied `Accepted`, and the validator passed that on without asking the home.
That rested on an accepted payment never being given up.

## The fix

A shard replies `Accepted` only if it is the home and has the payment's record. Otherwise a write of the spender itself is judged as when the cache has no entry. A Claim is told that the coin is spent, and the validator then asks the home.

The payment is now rejected with `spent_or_missing`, which is true: [its input stays spent](partial-loss-destroys-money.md).

## Review

The first version of this fix, which was never released, had any shard but the home reply `spent` from its cache. An independent reviewer found that it replied so before it checked the write's address. After a split, the former home would have refused a copy of
an accepted Commit, and the validator would have rejected the payment and released its claims. `a_former_home_redirects_a_copy_of_an_accepted_commit_although_it_remembers_the_spend` fails with that version.
It also let a home say `accepted` from its cache, for a claim that a late Settle had ended. Every `Accepted` of a shard now comes from the home's record.

A second version sent even the home's own Claims the longer way. With it, seed 9 of `claims_end_among_starved_nodes_with_a_sound_archive` had a claim of 10.43 s. The home now answers those from its record, which saves a read, and the unchanged test passes.
We did not trace that seed, and any change alters what a seed does. So it may only show that this case is [close to its limit](../open-bugs/claims-on-slow-machines.md).

A second independent reviewer read the released fix for a resend after a split, after its expiry, past the horizon and with the home down. In each, the spender's own write gets the home's `Accepted` or the reply that it would get with an empty cache.
They found that the cache could [name the wrong spender](late-settle-names-the-wrong-spender.md), which is older than this fix and is fixed too.
