# Open bugs

- [After all clocks were ahead, payments expire at once](all-clocks-ahead.md)
- [A payment that all its holders have lost cannot be brought back](all-holders-lose-an-entry.md)
- [Every answer waits for the archive, and nine attacks miss their limits beside a slow one](answers-wait-for-the-archive.md)
- [A replay stops at a split that was applied, and that the lost history never had](applied-split-stops-the-replay.md)
- [A hung process that reaches only a new shard can still take its stand-in with it](both-twins-exit-after-a-cut.md)
- [Claims outlast 10 s when a voter is down and the archive is slow](claims-on-a-slow-archive.md)
- [Claims outlast 10 s when a node dies among slow disks or very starved nodes](claims-on-slow-machines.md)
- [What ends a claim queued behind new work on narrow links](claims-queue-on-narrow-links.md)
- [A claim outlasts 10 s while its shard's majority waits for a large snapshot](claims-wait-for-a-snapshot.md)
- [Records are lost if all nodes mount complete copies of every store, and those are thrown away](complete-copies.md)
- [A machine that is paused with its clock can call an old replica current](current-with-a-stopped-clock.md)
- [A file that every store damages or loses between two reads is lost](damage-between-reads.md)
- [A dead node of the panel keeps the others from using stores that look like copies](dead-panel-nodes.md)
- [One empty disk and one restart stall a shard, with every node running](empty-disk-and-restart.md)
- [Nothing notices if the archive goes back in time together with the disks](everything-goes-back.md)
- [A payment that was given up can come back if the archive has no trace of that restore](given-up-payment-leaves-no-trace.md)
- [Nothing notices if every store loses the last second's marks](last-marks-lost-everywhere.md)
- [One payment from a shard that is ahead makes its home refuse others](lead-spreads.md)
- [A client with about 31,000 old statuses waiting at one lane was refused more](many-old-statuses-at-one-lane.md)
- [Voters that forget together are not noticed if the only store with the mark is then down](mark-in-one-store.md)
- [A new shard added coins for a moment although a follower's memory was full](new-shard-on-full-memory.md)
- [Peers that object in turn prolong the wait for a store without limit](objections-in-turn.md)
- [A clock that no other node can outvote keeps a shard from catching up](one-clock-of-three.md)
- [After one voter's reboot while every store is down, a shard answers nothing](one-reboot-in-an-outage.md)
- [Voters that forget together are not noticed while the archive is out](outage-forgotten.md)
- [An election that overwrites a follower's entry stops a shard while the archive is down](overwritten-in-an-outage.md)
- [An election that overwrites an entry stops a shard while one store is down](overwritten-with-a-store-down.md)
- [Money vanishes when a payment's home loses it and the shards of its inputs do not](partial-loss-destroys-money.md)
- [After a power cut during an outage of the archive, nothing is served](reboot-in-an-outage.md)
- [After a power cut, nothing is served while one store is down](reboot-with-a-store-down.md)
- [A replay can refuse statuses and payments for more than 10 s](replay-outlasts-the-limits.md)
- [A replay undid acked payments that every disk still had](replay-undoes-acked-payments.md)
- [A restart in an outage does not stop two machines that have gone back in time](restart-beside-a-reverted-machine.md)
- [After a fork, the true replicas need an accepted loss to serve again](restart-does-not-end-a-fork.md)
- [A restart stalls a shard of three replicas while one is down](restart-stall.md)
- [After two voters have restarted together while every store is down, a shard answers nothing](restarts-together-in-an-outage.md)
- [A restore that keeps newer nodes leaves ranges without a shard, and raised no alarm](restore-beside-newer-nodes.md)
- [A restore can leave more money than was minted](restore-creates-money.md)
- [A cluster that is restored while its archive is down takes revoked tokens](restore-in-an-outage-revives-tokens.md)
- [Machines that are all reverted to a moment in an outage take the shortcut at first](reverted-into-an-outage.md)
- [Abandoning two witnesses does not help a group that was in an election](rival-tails-stop-a-muster.md)
- [With witnesses, a contested payment can take over 1.5 s while leaders keep handing over](rivals-amid-handovers.md)
- [Valid rivals have no winner for over 10 s on slow disks](rivals-on-slow-disks.md)
- [Clients that share a proxy's connection are evicted together](shared-proxy-connection.md)
- [After a surge, nodes spent minutes on stale copies of payments](stale-copies-pile-up.md)
- [One stalled shard stops every shard's horizon](stalled-shard-stops-horizons.md)
- [A copy is not read if the other store is lost before the two have been compared](store-lost-before-a-copy-is-believed.md)
- [A token can fill the ledger with small coins](token-fills-ledger.md)
- [Twins that each reach one store stop their shards for good](twins-with-a-store-each.md)
- [Two clocks alone cannot show that a shard is hours behind](two-clocks-after-outage.md)
- [After a false vouch, a replica stops for entries of which no client was told](unreleased-fork-needs-an-operator.md)
- [A view of an era that the directory has lost unnoticed can spread](view-with-a-lost-era.md)
- [A shard that lacks a voter answers nothing while a store is down](voter-and-store-down.md)
- [A vouch for one loss of marks excused the next](vouch-outlives-its-loss.md)
- [A vouched clone forks the directory, and both sides confirm changes](vouched-clone-forks-the-directory.md)
