# `archive_unusable` rose when a replica was merely behind

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_replica_that_has_not_applied_a_payment_yet_raises_no_alarm_about_the_archive`.
- **Cost:** None.

## How it showed

An independent reviewer reported it. The test gives the node the answer of such a replica. We did not bring it about on real nodes.

## The cause

To read a payment back, a node asks a replica where it is. One that has not applied the payment says that it has no record, as it does of an old one. The node then found no sealed
file for the ID, and raised an alarm that stood until the payment was sealed.

## The fix

Only an ID that its shard has called too old must be in a sealed file. Every read-back begins with that status query, so a lost file still raises the alarm.

## Review

An independent reviewer read the change, and found no fault. A status query still raises the alarm for an ID that no sealed file covers.
