# `audit` failed on a sound cluster after a long stop

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_audit_passes_under_load_and_an_offline_one_finds_a_gap`
- **Cost:** Under load, the audit waits for one more upload.

## How it showed

An independent tester of the operator's tools (a model) audited under load after a stop of three hours. It failed after a minute.

## The cause

It waited for the archive's watermark, which is ledger time, to reach the wall clock.

## The fix

It asks the shards for their watermarks. The alarm `export_behind` and [the follower](follower-starts-by-the-clock.md) made the same mistake.

## Every use of the wall clock

We searched the Rust crates, outside their tests.

| where | verdict |
| --- | --- |
| The follower, `audit`, `export_behind` | They compared it with ledger time, and are fixed. |
| Lanes and witnesses | It drives ledger time, by design. |
| Certificates, tokens, traces, the scrub, webhooks' signatures, the benchmark | They compare it only with wall clocks. |
| Expiries, and the `time` of an answer | A payment expires by the wall clock, by design. |
| `restore plan` | It is only a lower bound for the new ledger time. |
| `export` | It only sets a pause between looks. |
| `feed --since now` | It is only a hint, and each shard says where its present is. |
| `feed --since 5m`, and other spans before now | They count back from the clock, so they reach less far while ledger time lags. |

The index and the other SDKs were not part of this search. The two times still share one type, so the compiler will not find the next such mistake.
