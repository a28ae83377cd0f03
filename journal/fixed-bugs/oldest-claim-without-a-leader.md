# `tollgate_oldest_claim_seconds` read 0 for a shard without a leader

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_shard_without_a_leader_reports_the_age_of_its_claims` in the simulator.
- **Cost:** A node that is cut off from its shard can report the age of a claim that the others have ended. It cannot tell that from a shard without a majority.

## How it showed

Half of a cluster's shards had no leader for four minutes, and held 155 claims. The metric read 0 on every node, so `TollgateClaimsStuck` did not fire.

## The cause

Only a serving leader reported ages, since a follower may be behind.

## The fix

A replica that follows no other node reports the oldest claim in its own state. `oldest_claim_s` in `GET /v1/node` still covers only the shards that the node
leads, as its description says, because checkers take it as evidence that a claim was there.

## Review

An independent reviewer read the fix and ran its test, and found nothing.
