# A benchmark minted into the operator's ledger, to keys that a stranger could find

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `bench_mints_nothing_into_a_ledger_that_was_not_made_for_it`, `neither_its_seed_nor_its_signatures_give_away_a_guarded_stocks_keys`, and the first step of `two_load_machines_ride_out_a_dead_cluster_and_their_records_merge`.
- **Cost:** At a running cluster, a load needs `--worthless-ledger ID` and the issuer's key, also with `--skip-import`. It no longer uses the fast signer there, so it needs more load machines for the same rate.

## How it showed

In the shell that the deployment guide sets up, a plain `tollgate bench` minted 32,215,132,566,938 into the real ledger. A stranger found the seed from one mint's amount, and took a coin.

## The cause

`bench` took its endpoints and the issuer's key from the environment. The owners' keys followed from a seed of 32 bits, which the amounts give away.
The load's fast signer also gives away every key that it signs with, since its nonces rise in even steps.

## The fix

`bench` no longer reads `TOLLGATE_ENDPOINTS`. Both `bench` and `tollgate-chaos` refuse a ledger that they did not make, unless `--worthless-ledger` gives its ID.
On such a ledger the keys also depend on the issuer's secret, and each nonce is a hash of a secret, the key and the message. A cluster that a tool makes for itself keeps the old keys and signer.

## Changed tests

`bench_runs_in_parts_that_resume_merge_and_report` and the test of two load machines now pass the new flags. Their assertions are the same.

## Review

An independent reviewer read the change. Both tools check the ledger's ID before they mint, and a guarded nonce depends on a secret, the key and the message. They found nothing. The two changed tests only gain flags and a refusal.
