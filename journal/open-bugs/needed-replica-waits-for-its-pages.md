# A shard that needs a replica with a slow disk waits until that has written the pages that it missed

- **Outcome:** Not reached.
- **Test:** `a_replica_whose_disk_is_choked_with_pages_carries_its_shard_when_another_dies` in the simulator, which is expected to fail.
- **Still open:** A shard that needs a replica with a slow disk waits until that has written the pages that it missed. That takes an outage of the archive too. It lasted 35 s, and has no bound.

An independent tester (a model) showed it on real processes. A store was away under load, and one node's syncs of pages took 100 ms. After 40 s its spools had 184 MB, and the others' 653.
The load ended, and another node died. Payments and statuses then got `no_majority` for 35 s. The tester found no wrong answer in that run.

**Cause.** It came with [the rule that a slow disk holds up only its own node](../decisions/slow-disks-and-pages.md). `would_choke_on` drops every append with entries, also when the shard needs this replica, and nothing bounds how far it falls behind.

We kept that rule. Without it, one slow or restarted node makes all its shards answer `ledger_full` for as long as it is behind, with no second node down.

**A possible fix, not tried.** Let a choked follower log entries and put off applying them, or store the new ones in an annex. Merely taking the entries would make its lane wait for the disk, which cost over 28 s when it was measured.
