# The audit passed with wrong totals while shards were stalled

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_audit_fails_while_shards_are_stalled` in the cluster's tests, and `replicas_that_agree_prove_nothing_without_a_leader_whom_they_follow`.
- **Cost:** An audit needs a leader in every shard. A replica's answer has three more fields (wire version 19).

## How it showed

All three nodes were killed and two were started. The audit printed 100 of the 200 that had been minted, and said that the books balance.

## The cause

It counted replicas that had not rejoined. They agreed with each other, on a state without the last accepted payments.

## The fix

It counts only replicas that have caught up and are in their leader's term, and a shard without a leader is a problem that it names.

## Review

An independent reviewer read the fix, and ran no attack of their own. They found no fault: a shard without a leader is always a problem, and a replica that has not caught up never counts towards its majority. The changed unit test keeps all its assertions.
