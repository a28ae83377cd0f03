# Alarms advised giving up a disk that was still needed

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `no_alarm_says_that_a_disk_is_gone_when_it_may_only_be_unmounted` and `no_alarm_advises_removing_a_node_that_a_shard_needs`, in the directory's tests.
- **Cost:** None.

## How it showed

`rejoin_stalled` said that a disk "is gone for good" when it was only unmounted or set aside, and offered only a vouch. `node_down` advised removing any node that had been given up.

## The cause

The directory took a join under the same name for proof that the earlier disk no longer existed, and the advice never looked at the node's shards.

## The fix

The first alarm says to put the disk back. The second advises a removal only if [the rule](../decisions/moves-and-repairs.md#in-detail-giving-up-a-disk) allows it, and names the ID if the
name has several. The runbook's remedies now say to keep a disk until its replicas are rebuilt.

## Review

An independent reviewer read the fix, and ran no attack of their own. They found no fault. The advice may rest on old reports, but the removal itself applies the same rule to fresh ones.
