# A shard that had forgotten a roster without a quorum raised no alarm

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `the_lost_disk_is_reported_even_if_every_log_has_forgotten_its_roster`.
- **Cost:** None.

## How it showed

Seed 8 of the twins' storms took a new course, and ended with no leader. Every replica had been rolled back to before a change of roster. Then all witnesses restarted, and one lost its disk.
Refusing was right. But no replica said what it waited for, so the simulated operator did nothing.

## The cause

A replica judged only its applied roster, which had a quorum. The later one had none, so no reading could fence the replica either.

## The fix

A replica also judges the newest roster in the marks that it has read. This changes only its status.
