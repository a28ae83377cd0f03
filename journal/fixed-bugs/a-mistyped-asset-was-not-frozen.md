# A mistyped asset was "not frozen"

Subject: Assets, issuers and imports

- **Found by:** an independent tester (a model).
- **Outcome:** Fixed.
- **Test:** `a_freeze_holds_in_a_drill_and_after_going_back_in_time`, `no_coin_pays_twice_and_the_list_repays_only_what_is_gone`.
- **Cost:** None.

## How it showed

An owner was frozen in GBP. `freezes ADDRESS --asset GPB` said "not frozen", and `--owners` listed nobody.

## The cause

Nothing checked that the asset exists.

## The fix

The route gives 404, once the directory has confirmed that the asset is not registered. `freezes --owners` refuses too.
So do `restore owed`, which wrote an empty list, and `proposal pay`, `redeem` and `seize`, which said that the owner had too little.

The first test had demanded "not frozen in EUR" of a ledger with no such asset. It now demands the refusal. The committee's test checks that a freeze in one registered asset leaves another alone.
`GET /v1/coins` still says `spent_or_missing` for an unknown asset, as for any wrong statement about a coin.
