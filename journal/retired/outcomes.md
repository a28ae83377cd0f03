# The bugs of f27bd9e, and what became of them

Each bug that was found at or after f27bd9e has an entry: how it showed, its cause, its fix, its test and what the fix cost.
Older bugs are in [bugs.md](../fixed-bugs/before-f27bd9e.md).

## Not reached

- [Peers that object in turn prolong the wait for a store without limit](../fixed-bugs/objections-in-turn.md)
- [An election that overwrites a follower's entry stops a shard while the archive is down](../fixed-bugs/overwritten-in-an-outage.md)
- [A token can fill the ledger with small coins](../fixed-bugs/token-fills-ledger.md)
- [Twins that each reach one store stop their shards for good](../fixed-bugs/twins-with-a-store-each.md)
- [After a false vouch, a replica stops for entries of which no client was told](../fixed-bugs/unreleased-fork-needs-an-operator.md)
- [One simulated run answers `not_found` wrongly after an accepted loss](../fixed-bugs/wrong-not-found-in-one-seed.md)

## Tried and failed

- [A hung process that reaches only a new shard can still take its stand-in with it](../fixed-bugs/both-twins-exit-after-a-cut.md)
- [One payment from a shard that is ahead makes its home refuse others](../fixed-bugs/lead-spreads.md)
- [A clock that no other node can outvote keeps a shard from catching up](../fixed-bugs/one-clock-of-three.md)
- [An election that overwrites an entry stops a shard while one store is down](../fixed-bugs/overwritten-with-a-store-down.md)
- [Money vanishes when a payment's home loses it and the shards of its inputs do not](../fixed-bugs/partial-loss-destroys-money.md)
- [A replay can refuse statuses and payments for more than 10 s](../fixed-bugs/replay-outlasts-the-limits.md)
- [A restore can leave more money than was minted](../fixed-bugs/restore-creates-money.md)
- [Valid rivals have no winner for over 10 s on slow disks](../open-bugs/rivals-on-slow-disks.md)
- [Clients that share a proxy's connection are evicted together](../fixed-bugs/shared-proxy-connection.md)
- [One stalled shard stops every shard's horizon](../fixed-bugs/stalled-shard-stops-horizons.md)
- [A vouched clone forks the directory, and both sides confirm changes](../fixed-bugs/vouched-clone-forks-the-directory.md)

## Partly fixed

- [A replay stops at a split that was applied, and that the lost history never had](../fixed-bugs/applied-split-stops-the-replay.md)
- [Claims outlast 10 s when a voter is down and the archive is slow](../fixed-bugs/claims-on-a-slow-archive.md)
- [Claims outlast 10 s when a node dies among slow disks or very starved nodes](../open-bugs/claims-on-slow-machines.md)
- [What ends a claim queued behind new work on narrow links](../open-bugs/claims-queue-on-narrow-links.md)
- [A claim outlasts 10 s while its shard's majority waits for a large snapshot](../fixed-bugs/claims-wait-for-a-snapshot.md)
- [A payment that was given up can come back if the archive has no trace of that restore](../fixed-bugs/given-up-payment-leaves-no-trace.md)
- [A client with about 31,000 old statuses waiting at one lane was refused more](../fixed-bugs/many-old-statuses-at-one-lane.md)
- [Voters that forget together are not noticed if the only store with the mark is then down](../limits/mark-in-one-store.md)
- [A new shard added coins for a moment although a follower's memory was full](../fixed-bugs/new-shard-on-full-memory.md)
- [A replay undid acked payments that every disk still had](../fixed-bugs/replay-undoes-acked-payments.md)
- [A restore that keeps newer nodes leaves ranges without a shard, and raised no alarm](../fixed-bugs/restore-beside-newer-nodes.md)
- [A cluster that is restored while its archive is down takes revoked tokens](../fixed-bugs/restore-in-an-outage-revives-tokens.md)
- [Machines that are all reverted to a moment in an outage take the shortcut at first](../fixed-bugs/reverted-into-an-outage.md)
- [After a surge, nodes spent minutes on stale copies of payments](../open-bugs/stale-copies-pile-up.md)
- [A copy is not read if the other store is lost before the two have been compared](../open-bugs/store-lost-before-a-copy-is-believed.md)
- [A view of an era that the directory has lost unnoticed can spread](../fixed-bugs/view-with-a-lost-era.md)
- [A vouch for one loss of marks excused the next](../fixed-bugs/vouch-outlives-its-loss.md)

## Shown impossible

- [After all clocks were ahead, payments expire at once](../open-bugs/all-clocks-ahead.md)
- [A payment that all its holders have lost cannot be brought back](../limits/all-holders-lose-an-entry.md)
- [Every answer waits for the archive, and nine attacks miss their limits beside a slow one](../fixed-bugs/answers-wait-for-the-archive.md)
- [Records are lost if all nodes mount complete copies of every store, and those are thrown away](../fixed-bugs/complete-copies.md)
- [A machine that is paused with its clock can call an old replica current](../fixed-bugs/current-with-a-stopped-clock.md)
- [A file that every store damages or loses between two reads is lost](../limits/damage-between-reads.md)
- [A dead node of the panel keeps the others from using stores that look like copies](../open-bugs/dead-panel-nodes.md)
- [One empty disk and one restart stall a shard, with every node running](../fixed-bugs/empty-disk-and-restart.md)
- [Nothing notices if the archive goes back in time together with the disks](../limits/everything-goes-back.md)
- [Nothing notices if every store loses the last second's marks](../fixed-bugs/last-marks-lost-everywhere.md)
- [After one voter's reboot while every store is down, a shard answers nothing](../fixed-bugs/one-reboot-in-an-outage.md)
- [Voters that forget together are not noticed while the archive is out](../fixed-bugs/outage-forgotten.md)
- [After a power cut during an outage of the archive, nothing is served](../fixed-bugs/reboot-in-an-outage.md)
- [After a power cut, nothing is served while one store is down](../fixed-bugs/reboot-with-a-store-down.md)
- [A restart in an outage does not stop two machines that have gone back in time](../fixed-bugs/restart-beside-a-reverted-machine.md)
- [After a fork, the true replicas need an accepted loss to serve again](../fixed-bugs/restart-does-not-end-a-fork.md)
- [A restart stalls a shard of three replicas while one is down](../fixed-bugs/restart-stall.md)
- [After two voters have restarted together while every store is down, a shard answers nothing](../fixed-bugs/restarts-together-in-an-outage.md)
- [A revoked token can pay at a node that reaches nobody who knows of the revocation](../fixed-bugs/revoked-token-pays.md)
- [Two clocks alone cannot show that a shard is hours behind](../fixed-bugs/two-clocks-after-outage.md)
- [A shard that lacks a voter answers nothing while a store is down](../fixed-bugs/voter-and-store-down.md)

## Fixed

- [The accepted loss of whole disks revived a shard that had moved away](../fixed-bugs/accepted-loss-revives-a-moved-shard.md)
- [A few tokens kept every admin out of a node](../fixed-bugs/admin-locked-out.md)
- [`archive_unusable` stayed raised after the archive was back](../fixed-bugs/alarm-outlasts-an-unmount.md)
- [One token filled a node's memory by announcing long messages](../fixed-bugs/announced-length.md)
- [Strangers filled a small node's memory](../fixed-bugs/anonymous-memory.md)
- [The archive's checks ran at the pace of its uploads, however quick or slow](../fixed-bugs/archive-checks-follow-uploads.md)
- [The audit passed with wrong totals while shards were stalled](../fixed-bugs/audit-of-stalled-shards.md)
- [A benchmark minted into the operator's ledger, to keys that a stranger could find](../fixed-bugs/bench-mints-real-money.md)
- [A hung process and its stand-in could both exit](../fixed-bugs/both-twins-exit.md)
- [The scenarios' checker passed five broken histories](../fixed-bugs/checker-gaps.md)
- [A checkpoint restarted the snapshot that its shard was waiting for](../fixed-bugs/checkpoint-restarts-snapshot.md)
- [Claims lasted over 10 s when the nodes' stores became unshared copies](../fixed-bugs/claims-beside-copied-stores.md)
- [Two temporary clusters could get the same addresses](../fixed-bugs/clusters-share-addresses.md)
- [The comparison of the stores made a node's marks seem lost](../fixed-bugs/comparison-loses-empty-marks.md)
- [Nodes exited when a lost store was replaced by a copy of the other](../fixed-bugs/copied-store-stops-every-node.md)
- [A node gave up data that its partners still needed](../fixed-bugs/copy-discarded-too-soon.md)
- [A cursor that had been cut short was taken for a whole one](../fixed-bugs/cut-cursor.md)
- [One flipped bit made a node discard all its replicas, so two bits lost the whole ledger](../fixed-bugs/damage-costs-every-replica.md)
- [After a power cut, a last write that was damaged in both places passed for a torn one](../fixed-bugs/damaged-write-passes-for-torn.md)
- [One election under load stopped a shard for the rest of an outage](../fixed-bugs/deposed-leader-in-an-outage.md)
- [Alarms advised giving up a disk that was still needed](../fixed-bugs/disk-said-to-be-gone.md)
- [Doomed rivals passed their dry runs, and kept a coin from its owner](../fixed-bugs/doomed-rivals-pass-dry-runs.md)
- [`node drain` gave up when one endpoint died, and could watch another node](../fixed-bugs/drain-watch.md)
- [Dropping a voter let a shard do without both that voter and a store](../fixed-bugs/drop-with-one-store.md)
- [A sound voter was dropped before its successor was whole](../fixed-bugs/dropped-before-successor.md)
- [Two elections in a row stopped a shard while the archive was down](../fixed-bugs/elections-in-an-outage.md)
- [One read or `stat` that failed during a start cut or erased a sound log](../fixed-bugs/failed-read-taken-for-damage.md)
- [A vouch that failed did not say what it had vouched for](../fixed-bugs/failed-vouch-hides-its-effect.md)
- [`archive_unusable` rose when a replica was merely behind](../fixed-bugs/false-archive-alarm.md)
- [Late answers made a replica say that it is current](../fixed-bugs/false-current.md)
- [`feed --since now` skipped payments that were made after it began](../fixed-bugs/feed-since-now.md)
- [A reader that was up to date waited 30 s for a hung archive](../fixed-bugs/feed-waits-for-a-hung-archive.md)
- [A reverted leader could lead an old disk past its fence](../fixed-bugs/fence-without-a-hash.md)
- [Five tests could fail by chance](../fixed-bugs/flaky-tests.md)
- [One flipped bit in the structure of the log cost a node all its replicas](../fixed-bugs/flipped-bit-in-log-structure.md)
- [One flipped bit in the number of the log's last write cost a node all its replicas](../fixed-bugs/flipped-stamp-costs-every-replica.md)
- [After a voter was removed, one damaged or old disk could lose an acked payment](../fixed-bugs/forgotten-after-shrinking.md)
- [Replicas were deleted on the word of another history](../fixed-bugs/fork-deletes-replicas.md)
- [A fork in place of one store was believed, and its files were copied into the true store](../fixed-bugs/fork-of-one-store.md)
- [Nodes panicked when two histories of a shard met](../fixed-bugs/fork-panics.md)
- [A node on a fork of the archive called acked payments expired](../fixed-bugs/forked-archive.md)
- [A losing fork's payments counted in shards that the true history had split off](../fixed-bugs/forked-rows-in-a-split-shard.md)
- [Empty disks founded the same ledger again from a read-only folder](../fixed-bugs/founder-starts-twice.md)
- [A stalled shard, or a repair, filled the disks of sound nodes until they exited](../fixed-bugs/full-disks.md)
- [The holders of a move that had been given up came back and served](../fixed-bugs/given-up-history-serves.md)
- [A payment that one restore had given up came back with a newer disk](../fixed-bugs/given-up-payment-returns.md)
- [A leader without the archive kept choosing a successor whose disk hung](../fixed-bugs/handover-to-a-hung-disk.md)
- [A handover early in a replay undid acked payments](../fixed-bugs/handover-undoes-acked-payments.md)
- [Needless handovers stopped shards during an outage of the archive](../fixed-bugs/handovers-in-an-outage.md)
- [Handovers stopped a shard while the archive could be read but not written](../fixed-bugs/handovers-on-a-full-archive.md)
- [A token acted after it had expired, if its request's body was held back](../fixed-bugs/held-body.md)
- [A node whose view had 64 lost leaders took its lost tokens while the directory's voters were down](../fixed-bugs/holder-of-64-lost-leaders.md)
- [The sound nodes ran out of memory when a follower's disk hung](../fixed-bugs/hung-follower-fills-memory.md)
- [A leader whose disk hung stayed leader for good](../fixed-bugs/hung-leader.md)
- [A hung mount of the archive silently stopped the feed](../fixed-bugs/hung-mount.md)
- [`import` minted rows twice if the file changed or was reordered](../fixed-bugs/import-mints-twice.md)
- [`import` left out a row that another file also had, and reported success](../fixed-bugs/import-skips-a-shared-row.md)
- [`import` takes another file for a repeat if it has every row that has been imported](../fixed-bugs/import-takes-a-file-for-a-repeat.md)
- [A node that could not write its data directory took a new ID at every start](../fixed-bugs/join-loop.md)
- [A join replaced a node that was up, or that a shard needed](../fixed-bugs/join-replaces-live-node.md)
- [After a restore, the last working admin's token could be revoked](../fixed-bugs/last-admin-after-a-restore.md)
- [The last working admin's token could be revoked](../fixed-bugs/last-admin.md)
- [Disks that went back by less than a second could spend a coin twice](../fixed-bugs/last-second.md)
- [A very late Commit from a validator whose clock was ahead used a claim that a restore had lost](../fixed-bugs/late-commit-passes-the-fence.md)
- [A Settle that arrived during a replay could get its own payment rejected](../fixed-bugs/late-settle-names-the-wrong-spender.md)
- [A vouch that was carried out late covered a process that nobody had vouched for](../fixed-bugs/late-vouch.md)
- [A leader that could not reach the archive kept its shard](../fixed-bugs/leader-without-archive.md)
- [A stranger flooded a node's log](../fixed-bugs/log-flood.md)
- [After a long wait, a rebooted voter could not make up for a store that was down](../fixed-bugs/long-wait-leaves-no-room.md)
- [After a loss had been accepted, a holder that came back late deleted the lost entries](../fixed-bugs/lost-entries-deleted-unseen.md)
- [The holder of a move that was given up stopped the shard](../fixed-bugs/lost-move-stops-the-group.md)
- [A payment that its home had lost was acked again, and did not exist](../fixed-bugs/lost-payment-is-acked-again.md)
- [A request that was lost just after its shard had been slow was never sent again](../fixed-bugs/lost-request-taken-for-queued.md)
- [A load that ran out of coins dropped its open requests from the record](../fixed-bugs/lost-requests-in-the-harness.md)
- [A small file that was lost whole cost a node all its replicas](../fixed-bugs/lost-small-file-costs-every-replica.md)
- [After the directory had gone back twice, a lost view could bring back a revoked token](../fixed-bugs/lost-view-spreads.md)
- [With many shards and a slow store, no old record could be read](../fixed-bugs/many-streams.md)
- [A store that replaced another was believed without the marks of dead nodes](../fixed-bugs/marks-not-copied.md)
- [`move-disk` run as root left a file that the node could not use](../fixed-bugs/move-disk-as-root.md)
- [A new leader accepted payments on a full disk](../fixed-bugs/new-leader-on-a-full-disk.md)
- [A store that had been replaced went unread until the next regular comparison](../fixed-bugs/new-store-waits-for-a-round.md)
- [A token that had just been issued got a final 401](../fixed-bugs/new-token-refused.md)
- [A shard could stay without a leader if its majority needed a disk that takes seconds to sync](../fixed-bugs/no-leader-beside-a-very-slow-disk.md)
- [After an accepted loss, a node that had stayed up rejected an accepted payment](../fixed-bugs/node-remembers-a-lost-spend.md)
- [Disks that went back to a moment in an outage of the archive could spend coins twice](../fixed-bugs/old-disks-in-an-outage.md)
- [A majority on old disks spent coins twice](../fixed-bugs/old-majority.md)
- [Behind a backlog of old statuses, every answer came after its client had given up](../fixed-bugs/old-statuses-all-late.md)
- [Statuses of old payments were refused above 2,000 a second](../fixed-bugs/old-statuses-refused.md)
- [A member of the directory on an old disk could confirm a revoked token](../fixed-bugs/old-voter-confirms-revoked-token.md)
- [`tollgate_oldest_claim_seconds` read 0 for a shard without a leader](../fixed-bugs/oldest-claim-without-a-leader.md)
- [After an outage, one wrong clock kept a shard from catching up](../fixed-bugs/one-clock-holds-time-back.md)
- [One lost file of the archive lost acked payments](../fixed-bugs/one-store.md)
- [A shard had no leader for 17 s, since its majority included one very slow follower](../fixed-bugs/one-very-slow-follower.md)
- [A claim never ended if its shard's leader could not reach the home](../fixed-bugs/only-leaders-resolve-claims.md)
- [The only store that answered could go back in time together with one voter](../fixed-bugs/only-store-goes-back.md)
- [A node with a view of another history never found a directory on newer nodes](../fixed-bugs/other-history-has-no-address.md)
- [A payment that waited for a held coin was told `overloaded`](../fixed-bugs/overloaded-for-a-held-coin.md)
- [A node that had missed 8 MiB of credentials never heard from the directory again](../fixed-bugs/oversized-update.md)
- [Spool pages waited for the disk in a queue with no bound](../fixed-bugs/page-backlog.md)
- [The test of a paused object store could fail by chance](../fixed-bugs/paused-server-still-answers.md)
- [A stranger at the peer port stopped the cluster](../fixed-bugs/peer-port-stranger.md)
- [A client could make a torn write pass the log's checksum, and every node then panicked at every start](../fixed-bugs/poisoned-torn-write.md)
- [A provisional replica stopped a first shard that had partly moved](../fixed-bugs/provisional-replica-stops-the-first-shard.md)
- [After a fork, the Python client called accepted payments rejected](../fixed-bugs/python-fork.md)
- [Some cluster tests could lose a race](../fixed-bugs/races-in-cluster-tests.md)
- [A read that raced with two purges marked a sound disk as damaged](../fixed-bugs/read-during-purges.md)
- [A removal counted on a shard that contradicted the archive](../fixed-bugs/removal-counts-rolled-back-shard.md)
- [A removal counted on a partner that stored nothing](../fixed-bugs/removal-counts-stuck-partner.md)
- [`node remove` destroyed shards whose disks were intact](../fixed-bugs/remove-destroys-shards.md)
- [A replay missed payments that another shard had yet to archive, and their coins were spent again](../fixed-bugs/replay-misses-spooled-payments.md)
- [A replay made no progress while a few calls to the stores failed](../fixed-bugs/replay-on-a-flaky-store.md)
- [A replay judged by its clock whether other shards had spent its coins, and they were spent again](../fixed-bugs/replay-trusts-clocks.md)
- [A shard that replayed its own split behind a cut made a second new shard](../fixed-bugs/replayed-split-makes-a-twin.md)
- [A node that restarted while half of the panel was dead could not use the archive](../fixed-bugs/restart-beside-a-dead-panel.md)
- [After a process had restarted while every store was down, its shards answered nothing](../fixed-bugs/restart-in-an-outage.md)
- [With five replicas and one down, restarts stalled a shard](../fixed-bugs/restart-stall-of-five.md)
- [A restart was allowed while a store was down, although it would stop shards](../fixed-bugs/restartable-in-an-outage.md)
- [`status --restartable` allowed restarts that stalled shards](../fixed-bugs/restartable-says-yes.md)
- [A cluster that was restored from a backup could not be brought back](../fixed-bugs/restore-has-no-way-out.md)
- [A cluster that was restored beside an archive without its marks spent coins twice](../fixed-bugs/restore-without-marks.md)
- [A node that came back after the directory had moved never found it](../fixed-bugs/returning-node.md)
- [After the directory had gone back, nodes ignored its revocations](../fixed-bugs/reused-view-versions.md)
- [A machine that was reverted with its memory hid the loss of its marks](../fixed-bugs/reverted-machine-refills-its-marks.md)
- [A machine that was reverted with its memory voted as if it had forgotten nothing](../fixed-bugs/reverted-memory.md)
- [The route of a revived shard kept the true one from serving again](../fixed-bugs/revived-route-outlasts-its-shard.md)
- [Former members that had revived a shard went on after the network had healed](../fixed-bugs/revived-shard-never-stops.md)
- [A revived shard that had made more moves than the true one went on serving](../fixed-bugs/revived-shard-wins.md)
- [A revocation whose first try failed could miss the archive for good](../fixed-bugs/revocation-never-archived.md)
- [A replaced store was never given the list of revoked tokens](../fixed-bugs/revocations-not-copied.md)
- [A revoked admin came back through a node that had been down](../fixed-bugs/revoked-admin.md)
- [A losing fork's payments counted on a node that never noticed the fork](../fixed-bugs/rows-of-a-lost-history.md)
- [Fault scenarios failed when several clusters shared one disk](../fixed-bugs/scenarios-share-one-disk.md)
- [A second restore, of a newer disk, could pass over spends that followed the first](../fixed-bugs/second-restore-skips-spends.md)
- [Setting data aside deleted what had been set aside before](../fixed-bugs/set-aside-deleted.md)
- [Damage to the structure of the log cost a node all its replicas](../fixed-bugs/shared-files-cost-every-replica.md)
- [A shop's feed was complete, and lacked the payments of its orders](../fixed-bugs/shop-feed.md)
- [Two voters that forgot an answer which every voter had could spend a coin twice](../fixed-bugs/shortcut-forgotten.md)
- [Requests to an object store could use up a node's threads while no name server answered](../fixed-bugs/silent-name-server.md)
- [A shard that is hours behind, with a silent voter and a slow clock, refused every payment](../fixed-bugs/slow-clock-after-outage.md)
- [One silent node and one slow clock stopped ledger time](../fixed-bugs/slow-clock-stops-time.md)
- [A replay waited for clocks, began again at each election, and refused more than it had to](../fixed-bugs/slow-replay.md)
- [A flood of small HTTP batches was not recognised as a flood](../fixed-bugs/small-http-batches.md)
- [A snapshot never arrived if each of its pieces took over 500 ms](../fixed-bugs/snapshot-floods-a-slow-link.md)
- [A snapshot of a lost history replaced entries that were acked during its fetch](../fixed-bugs/snapshot-over-later-entries.md)
- [A snapshot and the state beside it overwrote each other's spool pages](../fixed-bugs/snapshot-overwrites-pages.md)
- [A snapshot could replace a released entry unnoticed, in an outage](../fixed-bugs/snapshot-replaces-a-released-entry.md)
- [A snapshot began again and again if a disk took over 5 s for one piece](../fixed-bugs/snapshot-restarts-on-a-slow-disk.md)
- [A snapshot could use up the reserve of a full disk](../fixed-bugs/snapshots-use-the-reserve.md)
- [Voters that restarted together on old disks answered without a round](../fixed-bugs/stale-proof-of-a-run.md)
- [After an accepted loss, a deposed leader accepted payments that had been rejected](../fixed-bugs/stale-tail-outlives-a-loss.md)
- [A voter's word that it had saved a revocation outlived its disk](../fixed-bugs/stale-word-of-a-saved-revocation.md)
- [A working archive counted as out, as it did just after a start](../fixed-bugs/start-counts-as-an-outage.md)
- [A move never ended among starved nodes](../fixed-bugs/starved-move.md)
- [On a busy core, the public port read only about twenty batches a second](../fixed-bugs/starved-public-port.md)
- [Queries that no follower could answer crowded out those that one could](../fixed-bugs/statuses-crowded-out.md)
- [Status queries for a dead shard held up a stream's other requests](../fixed-bugs/statuses-fill-a-stream.md)
- [The status of an acked payment was refused during an election, or as `overloaded`](../fixed-bugs/statuses-refused.md)
- [A replica that had stopped for another history went on serving the feed](../fixed-bugs/stopped-replica-serves-the-feed.md)
- [A store that lost a dead node's marks did not get them back](../fixed-bugs/store-loses-marks.md)
- [Copies of one payment piled tickets on its claim, and deposed leaders](../fixed-bugs/tickets-pile-up.md)
- [A payment was accepted with a timestamp past its expiry](../fixed-bugs/timestamp-past-expiry.md)
- [`TOLLGATE_TOKEN_FILE` overrode `--token`](../fixed-bugs/token-flag.md)
- [Shards dropped their records into copies of the archive](../fixed-bugs/trimming-into-copies.md)
- [A hung process that woke beside an old disk could lose what its stand-in had acked](../fixed-bugs/twin-beside-an-old-disk.md)
- [The simulator's check of twins accused a voter that a rejoin may do without](../fixed-bugs/twin-check-of-five.md)
- [Two wrong clocks took ledger time ahead, and payments expired at once](../fixed-bugs/two-clocks-ahead.md)
- [A last write that was lost together with its copy cost a node all its replicas](../fixed-bugs/two-damaged-files-cost-every-replica.md)
- [After a loss was accepted at former members by mistake, nodes never returned to the true directory](../fixed-bugs/two-directories-in-one-era.md)
- [In a group of four, one old disk could give a term two leaders](../fixed-bugs/two-of-four.md)
- [Nothing bounded the number of splits](../fixed-bugs/unbounded-splits.md)
- [One zone could hold half of the archive's panel](../fixed-bugs/uneven-panel.md)
- [Under the systemd unit, nothing was archived to a shared directory](../fixed-bugs/unit-umask.md)
- [A view's version did not say which history of the directory it came from](../fixed-bugs/unnoticed-reuse-of-versions.md)
- [Damaged rows that nobody read stayed damaged for long](../fixed-bugs/unread-damage.md)
- [After a power cut, loss in the last 250 ms of a log went unseen, and a vouch in good faith spent a coin twice](../fixed-bugs/unseen-end-of-log.md)
- [Thirteen guards could be deleted without failing a test](../fixed-bugs/untested-guards.md)
- [`up` overwrote a plan, disturbed a running cluster, and named only one node](../fixed-bugs/up.md)
- [Three urgent snapshots from slow disks displaced each other for ever](../fixed-bugs/urgent-snapshots-displace-each-other.md)
- [A view with 64 leaders that the directory had lost unnoticed could spread](../fixed-bugs/view-with-64-lost-leaders.md)
- [A node that knew of a move which the directory had lost never followed the directory again](../fixed-bugs/view-with-a-lost-move.md)
- [A vouch for a clone forked the shard when the first process woke](../fixed-bugs/vouched-twin.md)
- [Leaders that waited behind another's hung round did not hand over](../fixed-bugs/waiting-behind-a-hung-round.md)
