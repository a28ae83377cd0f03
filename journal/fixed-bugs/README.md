# Fixed bugs

- [Claims and rivals](#claims-and-rivals)
- [Time and expiry](#time-and-expiry)
- [Replication, splits and moves](#replication-splits-and-moves)
- [Witnesses](#witnesses)
- [Disks and memory](#disks-and-memory)
- [The archive](#the-archive)
- [Restores and audits](#restores-and-audits)
- [Upgrades](#upgrades)
- [Speed](#speed)
- [Overload and slow machines](#overload-and-slow-machines)
- [Tokens and security](#tokens-and-security)
- [Assets, issuers and imports](#assets-issuers-and-imports)
- [SDKs and the wallet](#sdks-and-the-wallet)
- [The index and webhooks](#the-index-and-webhooks)
- [The feed](#the-feed)
- [Operations](#operations)
- [Testing](#testing)
- [Recovery before witnesses](#recovery-before-witnesses)

## Claims and rivals

- [A claim outlasts 10 s while its shard's majority waits for a large snapshot](claims-wait-for-a-snapshot.md)
- [Each query of a coin scanned all of its shard's claims](coin-reads-scan-claims.md)
- [A flipped bit in a validator reached every replica](damaged-commit.md)
- [Doomed rivals passed their dry runs, and kept a coin from its owner](doomed-rivals-pass-dry-runs.md)
- [Over HTTP, `fields` checked amounts before earlier rules](fields-broke-the-order-of-rules.md)
- [A claim never ended if its shard's leader could not reach the home](only-leaders-resolve-claims.md)
- [A payment that waited for a held coin was told `overloaded`](overloaded-for-a-held-coin.md)
- [A reverted validator told its replies apart by 20 bits](reply-matched-by-20-bits.md)
- [The resolver aborts live attempts whose claims queue for longer than it waits](resolver-aborts-queued-attempts.md)
- [One validator that went back with its memory could spend a coin twice](reverted-validator.md)
- [Copies of one payment piled tickets on its claim, and deposed leaders](tickets-pile-up.md)

## Time and expiry

- [A step of the wall clock makes a node refuse statuses for a moment](clock-step-refuses-statuses.md)
- [One payment from a shard that is ahead made its home refuse others](lead-spreads.md)
- [After an outage, one wrong clock kept a shard from catching up](one-clock-holds-time-back.md)
- [A clock that no other node could outvote kept a shard from catching up](one-clock-of-three.md)
- [A shard that is hours behind, with a silent voter and a slow clock, refused every payment](slow-clock-after-outage.md)
- [One silent node and one slow clock stopped ledger time](slow-clock-stops-time.md)
- [One stalled shard stopped every shard's horizon](stalled-shard-stops-horizons.md)
- [A payment was accepted with a timestamp past its expiry](timestamp-past-expiry.md)
- [Two clocks alone could not show that a shard is hours behind](two-clocks-after-outage.md)
- [Two wrong clocks took ledger time ahead, and payments expired at once](two-clocks-ahead.md)
- [Two wrong clocks of six expired payments early](two-clocks-expire-early.md)
- [Two slow clocks of six got every payment refused](two-slow-clocks-refuse.md)

## Replication, splits and moves

- [A replica that another history had removed deleted its entries](another-history-deletes-a-replica.md)
- [A hung process that reaches only a new shard can still take its stand-in with it](both-twins-exit-after-a-cut.md)
- [A hung process and its stand-in could both exit](both-twins-exit.md)
- [A checkpoint restarted the snapshot that its shard was waiting for](checkpoint-restarts-snapshot.md)
- [A node gave up data that its partners still needed](copy-discarded-too-soon.md)
- [A machine that is paused with its clock can call an old replica current](current-with-a-stopped-clock.md)
- [One cut link stalled a drain, or the repairs on a slow node](cut-link-stalls-a-drain.md)
- [One cut link still stopped repairs](cut-link-stops-repairs.md)
- [A directory that had fallen behind never answered a command again](directory-serves-abandoned-commands.md)
- [A sound voter was dropped before its successor was whole](dropped-before-successor.md)
- [Late answers made a replica say that it is current](false-current.md)
- [After a voter was removed, one damaged or old disk could lose an acked payment](forgotten-after-shrinking.md)
- [Replicas were deleted on the word of another history](fork-deletes-replicas.md)
- [A snapshot could replace a replica that saw a lost history only for a moment](fork-during-an-absence.md)
- [Nodes panicked when two histories of a shard met](fork-panics.md)
- [A snapshot replaced a replica whose history had parted within one term](fork-within-a-term.md)
- [A losing fork's payments counted in shards that the true history had split off](forked-rows-in-a-split-shard.md)
- [A leader whose disk hung stayed leader for good](hung-leader.md)
- [A join replaced a node that was up, or that a shard needed](join-replaces-live-node.md)
- [`raft` 0.7 lacks two later fixes](later-fixes-of-raft.md)
- [A process exits as superseded, although it has no running rival](lone-start-exits.md)
- [A shard could stay without a leader if its majority needed a disk that takes seconds to sync](no-leader-beside-a-very-slow-disk.md)
- [A shard had no leader for 17 s, since its majority included one very slow follower](one-very-slow-follower.md)
- [A reverted leader could confirm a read by old replies](read-token-repeats.md)
- [A refused repair held up the others](refused-repair-holds-up-others.md)
- [A removal counted on a shard that contradicted the archive](removal-counts-rolled-back-shard.md)
- [A removal counted on a partner that stored nothing](removal-counts-stuck-partner.md)
- [`node remove` destroyed shards whose disks were intact](remove-destroys-shards.md)
- [A repair that made progress was undone, and begun again on the same node](repair-undone-at-a-peak.md)
- [A node that came back after the directory had moved never found it](returning-node.md)
- [A machine that was reverted with its memory voted as if it had forgotten nothing](reverted-memory.md)
- [A losing fork's payments counted on a node that never noticed the fork](rows-of-a-lost-history.md)
- [A snapshot never arrived if each of its pieces took over 500 ms](snapshot-floods-a-slow-link.md)
- [A snapshot could be made of two checkpoints, and so hold wrong coins](snapshot-of-two-checkpoints.md)
- [A snapshot of a lost history replaced entries that were acked during its fetch](snapshot-over-later-entries.md)
- [A snapshot and the state beside it overwrote each other's spool pages](snapshot-overwrites-pages.md)
- [A snapshot began again and again if a disk took over 5 s for one piece](snapshot-restarts-on-a-slow-disk.md)
- [A move never ended among starved nodes](starved-move.md)
- [A hung process that woke beside an old disk could lose what its stand-in had acked](twin-beside-an-old-disk.md)
- [Twins of a node without replicas both went on](twins-without-replicas.md)
- [In a group of four, one old disk could give a term two leaders](two-of-four.md)
- [Nothing bounded the number of splits](unbounded-splits.md)
- [Three urgent snapshots from slow disks displaced each other for ever](urgent-snapshots-displace-each-other.md)
- [A node that had hung ousted its replacement](woken-twin-ousts-its-replacement.md)
- [A validator that woke while its replacement was paused ousted that](woken-validator-ousts-its-replacement.md)

## Witnesses

- [With one replica, a muster asked nobody](a-muster-of-nobody.md)
- [`witness abandon` of a whole trio reported success and did nothing](abandoning-a-whole-trio.md)
- [`witness abandon` revived a cluster that a restore had retired](abandoning-revives-a-retired-cluster.md)
- [`witness abandon` timed out beside a silent store and a silent node](abandoning-times-out.md)
- [`witness abandon` trusted a survivor that had last read the archive before the restore](abandoning-trusts-an-old-reading.md)
- [After a power cut, every leader listed every stream](cold-start-lists-every-stream.md)
- [After a power cut, each shard read every stream for itself](cold-start-reads-too-much.md)
- [After the witnesses restarted, a node's shards waited for each other's reads](cold-start-waited-for-itself.md)
- [A shard that had forgotten a roster without a quorum raised no alarm](forgotten-roster-raises-no-alarm.md)
- [One store that hung kept a witness from looking in the other](hung-store-blinds-a-witness.md)
- [A witness that was added to mend an uneven trio formed a new trio](new-trio-beside-an-uneven-one.md)
- [One witness on an old disk and one on an empty disk can hide a payment](old-and-empty-witnesses.md)
- [A leader took one cut link for the whole truth](one-cut-link-is-believed.md)
- [One zone could come to hold a quorum of a shard's witnesses](one-zone-gets-the-quorum.md)
- [A refused `witness abandon` left its note](refused-abandonment-leaves-a-note.md)
- [Running nodes did not notice that a witness was reverted](reverted-witness-goes-unnoticed.md)
- [A slow or failing store was taken for an empty one, and a cluster that had gone back spent a coin twice](silent-store-taken-for-empty.md)
- [A shard that had gone back spent a coin again, although the archive had the first spend in another shard's stream](spent-for-another-shard.md)
- [Two rival marks and a restart of the third witness stop a group for good](tied-marks.md)
- [A witness waited for a copy of its marks that the stores hid, or could not read](unreadable-copy-of-marks.md)
- [A witness that was seated during an outage of the archive blocked the next full start](witness-seated-without-a-copy.md)

## Disks and memory

- [One flipped bit made a node discard all its replicas, so two bits lost the whole ledger](damage-costs-every-replica.md)
- [After a power cut, a last write that was damaged in both places passed for a torn one](damaged-write-passes-for-torn.md)
- [Payments that waited for their parents took a node past its memory limit](early-children-fill-memory.md)
- [One read or `stat` that failed during a start cut or erased a sound log](failed-read-taken-for-damage.md)
- [One flipped bit in the structure of the log cost a node all its replicas](flipped-bit-in-log-structure.md)
- [One flipped bit in the number of the log's last write cost a node all its replicas](flipped-stamp-costs-every-replica.md)
- [A set of frozen owners that had changed in memory was never noticed](frozen-owners-change-in-memory.md)
- [A disk below its reserve filled itself with checkpoints, and every node stopped](full-disk-filled-itself.md)
- [Disks that an outage had filled stayed full, and all payments stayed refused](full-disk-outlasts-an-outage.md)
- [A stalled shard, or a repair, filled the disks of sound nodes until they exited](full-disks.md)
- [Huge pages filled a small node after its hoarder had been stopped](huge-pages-fill-a-node.md)
- [The sound nodes ran out of memory when a follower's disk hung](hung-follower-fills-memory.md)
- [A page that a running leader lost was taken for archived](lost-page-taken-for-archived.md)
- [A small file that was lost whole cost a node all its replicas](lost-small-file-costs-every-replica.md)
- [A shard that needed a replica with a slow disk waited until that had written the pages that it missed](needed-replica-waits-for-its-pages.md)
- [A new leader accepted payments on a full disk](new-leader-on-a-full-disk.md)
- [A new shard added coins for a moment although a follower's memory was full](new-shard-on-full-memory.md)
- [Many quiet groups make the log tens of times larger than its entries](outlines-outpace-copying.md)
- [Spool pages waited for the disk in a queue with no bound](page-backlog.md)
- [A client could make a torn write pass the log's checksum, and every node then panicked at every start](poisoned-torn-write.md)
- [A read that raced with two purges marked a sound disk as damaged](read-during-purges.md)
- [A start writes pages that are long archived, and so needs room on the disk](replay-spills-archived-pages.md)
- [Setting data aside deleted what had been set aside before](set-aside-deleted.md)
- [Damage to the structure of the log cost a node all its replicas](shared-files-cost-every-replica.md)
- [A disk that was only slow refused payments as if it were full, and nothing said so](slow-disk-called-full.md)
- [One slow replica, or a learner, made its shard answer `ledger_full`](slow-replica-stops-its-shard.md)
- [A snapshot could use up the reserve of a full disk](snapshots-use-the-reserve.md)
- [While a store was down, spools filled a small node's memory](spools-fill-memory.md)
- [A start made a new log file although others were free](start-makes-a-new-log-file.md)
- [A stray file stopped a node at every start](stray-file-stops-a-node.md)
- [A power cut in a node's very first write later costs it every replica](torn-first-write.md)
- [A last write that was lost together with its copy cost a node all its replicas](two-damaged-files-cost-every-replica.md)
- [After a power cut, loss in the last 250 ms of a log went unseen, and a vouch in good faith spent a coin twice](unseen-end-of-log.md)
- [A burst of wide sweeps took a node past its memory limit](wide-sweeps-fill-memory.md)

## The archive

- [`archive_unusable` stayed raised after the archive was back](alarm-outlasts-an-unmount.md)
- [The archive's checks ran at the pace of its uploads, however quick or slow](archive-checks-follow-uploads.md)
- [Records are lost if all nodes mount complete copies of every store, and those are thrown away](complete-copies.md)
- [Nodes exited when a lost store was replaced by a copy of the other](copied-store-stops-every-node.md)
- [Nodes that were cut off during a move of the archive dropped payments into the old stores](cut-off-during-a-move.md)
- [A segment that was damaged in the one store that it had reached stopped its shard's uploads](damage-cuts-an-upload-short.md)
- [Drained nodes that were switched off kept a restarted cluster from accepting payments](drained-nodes-on-the-panel.md)
- [A node with an empty disk exits while one store is unmounted](empty-disk-with-a-store-down.md)
- [`archive_unusable` rose when a replica was merely behind](false-archive-alarm.md)
- [A fork in place of one store was believed, and its files were copied into the true store](fork-of-one-store.md)
- [A node on a fork of the archive called acked payments expired](forked-archive.md)
- [Stores that were full or read-only were not read after a restart](full-stores-were-not-read.md)
- [Damage to `archive-checked` went unnoticed if it left the file well formed](known-stores-without-a-checksum.md)
- [Three listings were taken to be sorted](listings-have-no-order.md)
- [A listing passed off a failure as absence](listings-hide-failures.md)
- [Look-ups blamed a sound archive](look-ups-blame-a-sound-archive.md)
- [A segment of an ended epoch that every store had lost raised no alarm](lost-segment-of-an-ended-epoch.md)
- [A damaged `archive.json` was never repaired, and stopped all archiving](manifest-was-never-repaired.md)
- [With many shards and a slow store, no old record could be read](many-streams.md)
- [`move-archive` passed copies whose small files were zeros](move-passes-zeroed-small-files.md)
- [`move-archive` passed a copy that was filled with zeros](move-passes-zeros.md)
- [`move-archive` took a damaged note for another ledger's archive](move-refuses-a-damaged-note.md)
- [`move-archive` passed an incomplete copy, and old stores that it had not told](move-takes-an-incomplete-copy.md)
- [Under load, a sound replacement store was called a fork](new-store-is-called-a-fork.md)
- [A replacement store passed its comparison with segments missing](new-store-passes-with-files-missing.md)
- [A store that had been replaced went unread until the next regular comparison](new-store-waits-for-a-round.md)
- [Nodes dropped payments into clones of every store, although the witnesses had the true ones](nodes-on-clones.md)
- [No node repaired a damaged note, or the idle mark of a busy shard](notes-and-marks-stay-damaged.md)
- [One lost file of the archive lost acked payments](one-store.md)
- [One true store that was away lifted the witnesses' denial of clones](outage-lifts-the-denial-of-clones.md)
- [An archive at `s3://bucket/team~a` was written below `team%7Ea`](prefix-was-escaped.md)
- [Amid a handover, a read-back blamed a sound archive](read-back-amid-a-handover.md)
- [A store that had passed its comparison was not a whole archive](replaced-store-was-not-whole.md)
- [A node that restarted while half of the panel was dead could not use the archive](restart-beside-a-dead-panel.md)
- [After a restore as root, nodes that ran as `tollgate` could not archive](restored-archive-is-not-writable.md)
- [The way back from a copy that was named the archive left out its sealed IDs](seals-in-a-named-copy.md)
- [Requests to an object store could use up a node's threads while no name server answered](silent-name-server.md)
- [One silent zone of witnesses stopped all archiving in a large cluster](silent-witnesses-stop-archiving.md)
- [One slow store stopped all archiving](slow-store-stops-archiving.md)
- [A bit that flipped in a leader's spool was archived, and every sound copy was dropped](spool-changes-in-memory.md)
- [A node called a repaired segment damaged, if it had read the old file's index](stale-index-after-a-repair.md)
- [One damaged `epoch.json` stopped all archiving, and kept a new node from starting](store-that-cannot-be-opened.md)
- [A stray file in a store was taken for a damaged note](stray-file-taken-for-a-note.md)
- [Shards dropped their records into copies of the archive](trimming-into-copies.md)
- [One zone could hold half of the archive's panel](uneven-panel.md)
- [The routine checks took an unmounted store for a damaged file](unmount-taken-for-damage.md)
- [Damaged rows that nobody read stayed damaged for long](unread-damage.md)
- [A file that a store could list but not read was never repaired](unreadable-file.md)
- [One unreadable `watermark` kept a replaced store from passing, with no alarm](unreadable-mark-blocks-a-new-store.md)
- [A node that could not read which stores it had used believed a fork](unreadable-record-of-stores.md)
- [A variable could send both stores to one server](variable-overrides-endpoint.md)
- [A write made a missing store's folder anew](write-remakes-a-missing-store.md)

## Restores and audits

- [A plan took itself for another restore](a-plan-was-its-own-rival.md)
- [Without witnesses, salvage could not use an annex](annex-needs-witnesses.md)
- [The audit called a sound ledger unbalanced while shards split](audit-amid-splits.md)
- [The offline audit passed although a shard's whole stream was lost](audit-missed-a-lost-stream.md)
- [The audit passed with wrong totals while shards were stalled](audit-of-stalled-shards.md)
- [`audit` failed on a sound but starved cluster](audit-on-a-starved-cluster.md)
- [The offline audits passed a lost segment and an outdated store](audits-pass-missing-files.md)
- [A restore took two servers' buckets of one name for one store](buckets-of-one-name.md)
- [`audit` failed on a sound cluster after a long stop](clock-taken-for-ledger-time.md)
- [A damaged annex left no trace, so a plan showed no doubt](damaged-annex-leaves-no-trace.md)
- [A damaged `watermark` of an earlier epoch kept a restored cluster from starting](damaged-mark-of-an-ended-epoch.md)
- [Without witnesses, two disks of three lost acks if one had missed a split](disk-without-a-record-casts-no-vote.md)
- [The exporter never finished if an upload took over 30 s](exporter-on-a-slow-link.md)
- [After a start from a backup, a restore called a sound segment damaged](false-watermarks.md)
- [A restore of 4 billion coins had never been run to its end](full-ledger-was-never-restored.md)
- [`--give-up-plan` also hid the later plan that had founded a cluster](given-up-plan-hides-a-later-one.md)
- [The stores that a restore left behind still counted as originals](left-stores-stay-originals.md)
- [After a restore that lost a freeze or a rotation, a frozen owner could spend, or an old issuer mint](lost-order-thaws-an-owner.md)
- [`audit --offline` missed an absent sealed file, and failed amid a split](offline-audit-misjudges-absence.md)
- [`audit --offline` passed with every sealed file zeroed](offline-audit-skips-sealed-files.md)
- [Salvage in the wrong order lost an annex's acks](order-of-salvage-loses-acks.md)
- [`restore owed` repaid a payee who had been paid anew](owed-repaid-a-payee-who-was-paid-anew.md)
- [After a start from a backup, a restore dropped acks and said that none was missing](plan-believes-a-backup.md)
- [`node rebuild` could not use a survivor that had stored its own removal](rebuild-after-a-stored-removal.md)
- [`node rebuild` could not use a survivor that was being moved away](rebuild-amid-a-move.md)
- [`node rebuild` believed a store that had no notes](rebuild-believes-a-store-without-notes.md)
- [`node rebuild` believed abandoned witnesses against the one that had gone on](rebuild-believes-abandoned-witnesses.md)
- [`node rebuild` amid a move removed one of two survivors](rebuild-removes-a-survivor.md)
- [A successful `node rebuild` said that it had failed, and advised a restore](rebuild-reports-a-false-failure.md)
- [Restarts of the nodes hid a worker that had never read the archive back](restarts-hide-an-absent-worker.md)
- [`restore found` gave every new store a damaged `watermark`, although an old store had it sound](restore-copies-a-damaged-mark.md)
- [A second restore forgot acks, so mints were accepted twice and coins spent twice](restore-forgets-ids.md)
- [After a move of the archive, a restore read the abandoned stores](restore-from-abandoned-stores.md)
- [The stores that a restore had left behind could found a second cluster](restore-leaves-old-stores-open.md)
- [A restore loses acks that surviving disks still have](restore-reads-no-disk.md)
- [A restore refused a sound store that was only behind](restore-refuses-a-store-that-is-behind.md)
- [A restore relied on sealed files that were zeroed in every store](restore-relies-on-zeroed-files.md)
- [`restore found` left out files that it could not read, and said "Restored"](restore-skips-files.md)
- [A restore took a passing error for a gap or for damage, and advised dropping payments](restore-takes-outages-for-loss.md)
- [A restored node ran the old cluster's logs, and stopped the new cluster](restored-node-runs-old-data.md)
- [`plan --retire` stopped a cluster for good, and then refused](retires-and-then-refuses.md)
- [`plan --retire` took abandoned witnesses for a quorum](retiring-the-abandoned-witnesses.md)
- [A salvaged ack was dropped in silence if a backup had reused its serial](reused-serial-hides-a-salvaged-ack.md)
- [Salvage refused a whole disk for one file that it could not read](salvage-stops-at-a-bad-file.md)
- [Salvage without witnesses dropped acks that every disk held](salvage-without-witnesses-drops-acks.md)
- [After a start from a backup, a restore kept payments and called them lost for good](sealed-files-that-forgot.md)
- [A second restore passed once the old witnesses were off](second-restore-on-silence.md)
- [A snapshot of a store allowed a second restore with no flag](snapshot-passes-for-a-store.md)
- [`--old-cluster-is-stopped` was believed while the whole cluster answered](stopped-is-believed-of-a-running-cluster.md)
- [Two stores at one path gave two restored clusters](two-stores-at-one-path.md)
- [In a salvage without witnesses, a disk that had not applied a split cast no vote for the new shard](unapplied-split-casts-no-vote.md)
- [After an outage, `restore plan --until TIME` kept payments that were made after TIME](until-keeps-later-payments.md)
- [Witnesses used stores that a restore had left behind, and then stopped the cluster](witnesses-on-stores-left-behind.md)
- [An old node that woke after a restore broke the ended epoch in every store](woken-node-reopens-an-epoch.md)

## Upgrades

- [deabbc1e took a disk of format 27 for a damaged one, and set it aside](old-build-sets-new-data-aside.md)
- [Nodes of 657d967a acked payments after "The upgrade is finished", and those coins were spent again](old-nodes-pass-the-fence.md)
- [This build joined a cluster that was held in format 26](opening-format-26-broke-a-hold.md)
- [While every store is down, a spare witness stops an upgrade half way](spare-witness-stalls-a-raise.md)
- [The upgrade from 657d967a went wrong beside absent nodes](upgrade-beside-absent-nodes.md)
- [The upgrade from 657d967a needed a right that no page gives](upgrade-needed-a-right-to-delete.md)
- [`upgrade` said "The upgrade is finished", and had raised no format](upgrade-says-finished.md)
- [`witness remove` failed at a node of 1.0.0, although it had removed the witness](witness-remove-at-an-old-node.md)

## Speed

- [Quiet Claims slowed a sweep chain by a third](quiet-claims-slow-a-chain.md)

## Overload and slow machines

- [With five replicas and a zone down, a lossy node kept leading](lossy-leader-beside-a-dead-zone.md)
- [A request that was lost just after its shard had been slow was never sent again](lost-request-taken-for-queued.md)
- [A client with about 31,000 old statuses waiting at one lane was refused more](many-old-statuses-at-one-lane.md)
- [A node with a lossy or narrow link kept leading](node-with-a-bad-link-keeps-leading.md)
- [Behind a backlog of old statuses, every answer came after its client had given up](old-statuses-all-late.md)
- [Statuses of old payments were refused above 2,000 a second](old-statuses-refused.md)
- [Parked payments kept a very wide one out of a small node](parked-payments-keep-out-a-wide-one.md)
- [Thousands of clients kept each other out by reconnecting](reconnect-storm.md)
- [Leaders took slow witnesses for a queue, and refused most payments](slow-witnesses-taken-for-a-queue.md)
- [A flood of small HTTP batches was not recognised as a flood](small-http-batches.md)
- [On a busy core, the public port read only about twenty batches a second](starved-public-port.md)
- [Queries that no follower could answer crowded out those that one could](statuses-crowded-out.md)
- [Status queries for a dead shard held up a stream's other requests](statuses-fill-a-stream.md)
- [The status of an acked payment was refused during an election, or as `overloaded`](statuses-refused.md)
- [With five replicas, two nodes with lossy links kept leading](two-lossy-nodes-keep-leading.md)

## Tokens and security

- [A forged seizure showed who owns a coin](a-forged-seizure-showed-an-owner.md)
- [A few tokens kept every admin out of a node](admin-locked-out.md)
- [One token filled a node's memory by announcing long messages](announced-length.md)
- [Strangers filled a small node's memory](anonymous-memory.md)
- [A benchmark minted into the operator's ledger, to keys that a stranger could find](bench-mints-real-money.md)
- [One owner's token could search the covered coins of others](cover-tells-of-other-owners.md)
- [A burst of strangers could use up a node's files for a moment](evicted-strangers-kept-their-files.md)
- [A token acted after it had expired, if its request's body was held back](held-body.md)
- [Clients used up a node's open files](host-limits.md)
- [After a restore, the last working admin's token could be revoked](last-admin-after-a-restore.md)
- [The last working admin's token could be revoked](last-admin.md)
- [Revoking tokens could stop a cluster for good](lease-outlasted-by-its-renewal.md)
- [A stranger flooded a node's log](log-flood.md)
- [Malformed payments were not charged to a rate limit](malformed-payments-are-free.md)
- [A token that had just been issued got a final 401](new-token-refused.md)
- [A member of the directory on an old disk could confirm a revoked token](old-voter-confirms-revoked-token.md)
- [A node that had missed 8 MiB of credentials never heard from the directory again](oversized-update.md)
- [A paused node showed payments to a revoked token](paused-node-shows-payments.md)
- [A stranger at the peer port stopped the cluster](peer-port-stranger.md)
- [The quota of coins went by the leader's memory alone](quota-ignores-followers.md)
- [A token's quota of coins was miscounted both ways](quota-of-coins-miscounts.md)
- [Behind a firewall that rejects, `node remove` succeeded while a node still trusted the removed certificate](removal-passes-a-rejecting-firewall.md)
- [Without the archive, a process started unaware of a removal](removal-unknown-without-the-archive.md)
- [Witnesses let a removed node in](removed-node-is-let-in.md)
- [Repeating a failed `revoke` revoked the name's new token](repeated-revoke-hits-a-new-token.md)
- [A cluster that is restored while its archive is down takes revoked tokens](restore-in-an-outage-revives-tokens.md)
- [After the directory had gone back, nodes ignored its revocations](reused-view-versions.md)
- [A revocation whose first try failed could miss the archive for good](revocation-never-archived.md)
- [A replaced store was never given the list of revoked tokens](revocations-not-copied.md)
- [A revoked admin was served by directory voters on old disks, while no shard answered](revoked-admin-beside-old-disks.md)
- [A revoked admin can declare nodes lost at a node that has missed the revocation](revoked-admin-may-rebuild.md)
- [A revoked admin came back through a node that had been down](revoked-admin.md)
- [A restore forgot which signing keys were revoked](revoked-key-returns-after-a-restore.md)
- [A revoked token still got some answers](revoked-token-gets-answers.md)
- [A revoked token can pay at a node that reaches nobody who knows of the revocation](revoked-token-pays.md)
- [Clients that share a proxy's connection were evicted together](shared-proxy-connection.md)
- [A voter's word that it had saved a revocation outlived its disk](stale-word-of-a-saved-revocation.md)
- [A token could fill the ledger with small coins](token-fills-ledger.md)
- [A node with a slow clock served expired tokens](tokens-go-by-one-clock.md)
- [A witness that had yet to learn of removals took a removed node's other requests](unaware-witness-takes-other-requests.md)

## Assets, issuers and imports

- [`freeze` and a rotation reported success and did nothing](a-freeze-that-did-nothing.md)
- [A lost registration could leave owners frozen for good](a-lost-registration-froze-owners-for-good.md)
- [A mistyped asset was "not frozen"](a-mistyped-asset-was-not-frozen.md)
- [A repeated `seize --amount` took the amount twice](a-repeated-seizure-took-twice.md)
- [A client could delay the import of an issuer that is a policy](a-stranger-delays-an-import.md)
- [A set that had begun minted again the rows of its name in another case](begun-set-ignores-other-spellings.md)
- [A corrected file, or a respelt name, was minted again](corrected-import.md)
- [After `restore --cover`, an import minted the covered rows again](import-after-a-cover.md)
- [After a restore, two versions of a file could both be minted](import-beside-a-lost-mint.md)
- [`import` guessed at files that can be read in two ways](import-guesses-columns.md)
- [`import` minted rows twice if the file changed or was reordered](import-mints-twice.md)
- [`import` minted two currencies as one asset](import-mixes-currencies.md)
- [`import --set GROSSKUNDEN` minted the rows of `Großkunden` again](import-name-in-capitals.md)
- [`import` refused files as spreadsheets save them](import-refuses-ordinary-files.md)
- [`import` left out a row that another file also had, and reported success](import-skips-a-shared-row.md)
- [`import` takes another file for a repeat if it has every row that has been imported](import-takes-a-file-for-a-repeat.md)
- [Just after a rotation, a command was told the old issuer, and the guide's test failed now and then](issuer-just-after-a-rotation.md)
- [The admin's folder was enough to take a ledger for good](issuer-was-its-own-recovery.md)
- [A list of one asset could be minted as another, and two other faults of assets](lists-that-forgot-their-asset.md)
- [A rotation's file was never restored, so a restore could revive a stolen key](lost-rotation-file.md)
- [`import --coins-out` replaced a copy of the issuer's key](outputs-replace-other-files.md)
- [A restore without the last rotation's file let the replaced issuer mint](restore-misses-the-last-rotation.md)
- [A restore took any key for the founding issuer](restore-takes-any-issuer.md)
- [A restore missed a rotation of which no trace was left](rotation-without-a-trace.md)
- [A mistyped asset had a balance of 0, and a statement named no asset](unknown-asset-had-a-balance.md)

## SDKs and the wallet

- [A payer's backup paid a request again](backup-paid-a-request-again.md)
- [Without `--invoice`, a backup received a coin with which an invoice was taken](backup-receives-an-invoices-coin.md)
- [A backup took a second payment of an invoice](backup-took-a-second-payment.md)
- [A backup with a receipt in doubt took its invoice again](backup-with-a-receipt-in-doubt.md)
- [A wallet that was made after a long outage took refunded money](birth-by-the-wall-clock.md)
- [A second lost payment hid a cover, so a request or a refund was paid again](cover-behind-a-lost-payment.md)
- [After `restore --cover`, a wallet could repeat a covered payment](cover-forgets-a-reference.md)
- [After `restore --cover`, a refund whose coin was covered was made again](covered-refund-is-repeated.md)
- [A distant Python client with many endpoints got no answer](distant-python-client.md)
- [An export that was made while ledger time lagged hid a new wallet's payments](export-while-time-lags.md)
- [`wallet balance` said 0 for a busy key that had a million](false-balance-of-a-busy-key.md)
- [A wallet that was set to have no index could pay a request that a copy had paid](first-mint-without-the-index.md)
- [A forked Python child hung for good](forked-python-child-hung.md)
- [In Go and TypeScript, an invoice that was paid before the index's export looked unpaid](go-and-typescript-ignored-the-export.md)
- [In Go, a refund of zero refunded the whole sale](go-refund-of-zero.md)
- [A shop that followed the guide could not recover its takings from its key](guide-loses-takings.md)
- [An invoice that was paid in two outputs could not be received](invoice-in-two-outputs.md)
- [An invoice's key did not count the refunds of a wallet that the ledger tied it to](invoice-key-ignored-its-wallet.md)
- [Go and TypeScript could not submit 2 MB over a link of 2 Mbit/s](list-on-a-narrow-link.md)
- [Three small faults of the SDKs: the wrong index, an unmarked seizure, and a payee who failed a batch](local-index-for-a-named-cluster.md)
- [After a restore, the wallet went by payments that were lost](lost-invoice-was-called-paid.md)
- [One node of 1.0.0 made the wallet repeat a covered refund](old-node-hides-a-cover.md)
- [Beside 400 open orders, Go's and TypeScript's wait for a paid invoice timed out](open-orders-starved-a-paid-one.md)
- [A wallet took its own change, or its own receipt, for a payment](own-change-settled-an-invoice.md)
- [A wallet took a payment for its own, if the reference was the payer's key](payment-that-looks-like-a-receipt.md)
- [After its machine slept, a client's payments expired](payments-expire-after-a-sleep.md)
- [Python's `expiry()` waited 30 s for a dead shard that the payment did not need](python-expiry-waited-for-a-shard.md)
- [After a fork, the Python client called accepted payments rejected](python-fork.md)
- [Python's `Index.refund` could repeat a refund that a restore had lost](python-repeated-a-lost-refund.md)
- [A till refused a coin that another till's receipt had spent](receipt-spends-an-unreceived-coin.md)
- [`receive` failed, and yet took the invoice](receive-failed-and-took-the-invoice.md)
- [Without a complete search, `receive` took a payment that another program had refunded](receive-missed-a-refund.md)
- [`receive` said `received`, and then took that back](received-was-said-and-taken-back.md)
- [Refunds from an invoice's key and from the wallet did not count each other](refund-from-an-invoice-key.md)
- [A refund that was in doubt across a restore was accepted beside a second one](refund-in-doubt-across-a-restore.md)
- [A wallet repeated a refund that a restore had lost in a new shard](refund-lost-in-a-new-shard.md)
- [Python refunded a payment that a restore had lost](refund-of-a-lost-payment.md)
- [After a restore, `refund` signed a lost refund again](refund-repeated-after-a-restore.md)
- [`wallet refund` paid 1,600 back for a payment of 500](refund-without-end.md)
- [`receive` took a payment that the wallet had refunded](refunded-payment-settled-an-invoice.md)
- [Go and TypeScript left a rejected payment in doubt for ever](rejection-without-an-id.md)
- [After a restore, a request that was in doubt could be paid twice](request-in-doubt-outlives-a-restore.md)
- [After a restore, a copy of a wallet paid a request whose lost payment could still return](request-paid-again-after-a-restore.md)
- [After a restore, a copy of a wallet can take an invoice whose receipt is lost](restore-forgets-a-receipt.md)
- [`wallet resume --asset EUR` sent dollars, and the wallet answered for assets that do not exist](resume-sends-another-asset.md)
- [The Rust client's payments expired after its machine had slept](rust-client-after-a-sleep.md)
- [The Rust client's large batches never passed a narrow link](rust-client-on-a-narrow-link.md)
- [A faulty index made the SDKs pay a part of a payout again, or sign for ever](sdk-pays-a-part-again.md)
- [On a restored or upgraded ledger, a wallet's long search never ended](search-began-again-for-ever.md)
- [In Go and TypeScript, a short wait for an invoice did not say that the index began from an export](short-wait-ignored-the-export.md)
- [After a restore, one slow clock got every payment of an SDK rejected](slow-clock-after-a-restore.md)
- [One slow clock made every payment of a Go or TypeScript client expire](slow-clock-expires-every-payment.md)
- [A sweep with a lost receipt never ended](sweep-of-a-lost-receipt.md)
- [Two tills took one invoice, if its two payments had one timestamp](tied-payments-took-an-invoice-twice.md)
- [Two equal payments had one ID, and the payee was paid once](two-equal-payments-had-one-id.md)
- [Two refunds at once exceeded their payment](two-refunds-at-once.md)
- [Two copies of a wallet took one coin for one invoice](two-tills-took-one-coin.md)
- [After a restore, one slow clock got every payment of a wallet rejected](wallet-follows-a-slow-clock.md)
- [An upgraded wallet missed some of what 1.0.0 had done](wallet-missed-what-the-release-did.md)
- [The wallet's refund did not depend on its receipt](wallet-refunded-without-a-receipt.md)
- [The wallet could no longer refund two kinds of sale at an invoice's key](wallet-refused-refunds-at-an-invoice-key.md)
- [A wallet with only its key, or an old backup, said `balance 0`](wallet-says-balance-zero.md)
- [A wallet paid no request and took no invoice while any shard or the archive was down](wallet-stopped-by-an-outage.md)
- [A wallet with 500,000 coins never got a balance](wallet-with-many-coins.md)

## The index and webhooks

- [The documented backup of `hooks` could not be put back without losing deliveries](backup-of-hooks.md)
- [A backup of 1.0.0's SQLite file was opened under the upgraded file's log](backup-of-the-release-fitted-any-log.md)
- [A merge undid a loaded dump or a removal by 1.0.0, and an old disk of 1.0.0 undid a new secret](copies-undid-edits-of-hooks.md)
- [Behind nginx, a statement that was cut short looked whole](cut-statement-looks-whole.md)
- [If the index's machine died amid a `COPY`, no index could use that database](dead-index-holds-locks.md)
- [A dead receiver with thousands of webhooks delayed other merchants](dead-receiver-with-many-webhooks.md)
- [A webhook that was deleted and put back was not told of a restore](deleted-hook-missed-the-restore.md)
- [One store that was down held webhooks back](down-store-stalls-webhooks.md)
- [A dump of `hooks` deadlocked with the running index, and was dropped whole](dump-deadlocked-with-the-index.md)
- [A database that came back empty took the sound ones back to the ledger's beginning](empty-database-drags-the-others-back.md)
- [An index that began from an export paid keys again, and refunded more than a sale](export-forgot-keys-and-refunds.md)
- [`history` began at the index's export without saying so](history-began-at-an-export.md)
- [After a restore, the index first said that a lost payment settles an invoice](index-answers-from-before-a-restore.md)
- [Through PgBouncer's transaction mode, the index started and answered only 503](index-behind-a-pooler.md)
- [An index that was built beside another missed changes of webhooks for an hour](index-beside-another-missed-changes.md)
- [The index took a database that it could not inspect for a dead one](index-ended-slow-statements.md)
- [The index hung after a failover from a frozen PostgreSQL server, and never tried a second host or address](index-hangs-after-a-failover.md)
- [The index hung at its start, with two schemas or beside one hung database](index-hangs-at-its-start.md)
- [The index's listener lacked the guards of a node's](index-listener-lacks-guards.md)
- [The index did not work on a drill](index-on-a-drill.md)
- [After a restart of the primary, the index went on reading from its standby](index-read-from-a-standby.md)
- [After a failover the index read the old primary, and wrote to the new one](index-read-the-old-primary.md)
- [An index of 1.0.0 with very many webhooks could not be upgraded](index-upgrade-timed-out.md)
- [With many webhooks, a lost database got none back](large-locker-is-never-listed.md)
- [A late copy of a request deleted a confirmed webhook, or gave it a secret that nobody knew](late-copy-undoes-a-webhook.md)
- [A late request without a revision stopped a webhook's deliveries](late-copy-without-a-revision.md)
- [An index whose token had a rate limit confirmed webhooks that it never logged](limited-token-logged-no-webhook.md)
- [A dump that was loaded after the index's start revived a removed webhook](loaded-dump-revives-a-webhook.md)
- [An old database sent webhooks to removed URLs, and signed with replaced secrets](old-database-sent-before-merging.md)
- [A shop that knew nothing of assets took 40 points for an order of 40](old-shop-took-another-asset.md)
- [One database that took no writes stopped the index for every owner](one-database-stops-the-index.md)
- [The pages of `coins` were about different moments](pages-of-coins.md)
- [Pages of payments were about different moments, so following them skipped payments](pages-of-different-moments.md)
- [An invoice that was paid before the call was "not paid"](paid-invoice-called-unpaid.md)
- [`payees_paid` did not say who was paid](payees-paid-was-no-prefix.md)
- [After a restore, a payout said that it had paid nobody, and paid 1,000 payees again](payout-forgot-its-kept-parts.md)
- [The index could send webhooks' secrets to PostgreSQL in the clear](postgres-in-the-clear.md)
- [After a start from a backup and a restore, the index kept lost payments](reader-keeps-what-a-backup-lacked.md)
- [A wallet's receipt passed for a sale, so one sale was refunded twice](receipt-passed-for-a-sale.md)
- [A database that had gone back refused a key whose body could still be accepted](refusal-beside-a-live-body.md)
- [One refused login sent the index back to the old primary](refused-login-led-to-the-old-primary.md)
- [While the archive was down, one database's restart could stop the whole index](rejoining-database-needed-the-archive.md)
- [A removed webhook was sent payments again](removed-webhook-came-back.md)
- [A database that was down when `--readers` changed ended the index when it returned](returning-database-ended-the-index.md)
- [A silent database stalled the owners of the others](slow-database-stalled-the-others.md)
- [Beside a store that hung, a slow listing never brought webhooks back](slow-listing-beside-a-hung-store.md)
- [A slow store never got a webhook's record](slow-store-got-no-webhooks.md)
- [A slow store's log of webhooks was read in part, in vain, or not at all](slow-store-was-read-in-part.md)
- [A SQLite backup that was put back gave old balances as current](sqlite-backup-under-a-stale-log.md)
- [A removed webhook returned if a store failed in the middle of its log](store-fails-amid-its-log.md)
- [A payout began without the money, and four other faults of transfers](transfers-under-test.md)
- [After a long outage of the index, one failed round dropped deliveries that were never tried](untried-deliveries-are-dropped.md)
- [With `synchronous_commit=off`, a confirmed webhook was lost when PostgreSQL was killed](webhook-is-not-synced.md)
- [While one store was down or one node hung, webhooks were confirmed and listed without their copies](webhooks-beside-a-down-store.md)
- [A dump, a listing in no order or a new epoch could lose a webhook or its payments](webhooks-had-three-truths.md)
- [A webhook that was newer than the backup of its database was lost with that database](webhooks-newer-than-their-backup.md)
- [Webhooks stopped after the index's clock was set back](webhooks-stop-after-a-clock-step.md)
- [An owner with very large payments could not read its history](wide-history-was-unreadable.md)

## The feed

- [A cursor that had been cut short was taken for a whole one](cut-cursor.md)
- [After a start from a backup, the feed left out payments, or failed](feed-believes-false-watermarks.md)
- [After a power cut, `feed --cursor` had skipped payments for good](feed-cursor-outruns-its-output.md)
- [`feed --since now --cursor` skipped payments after a stop in its first second](feed-cursor-saved-late.md)
- [On a link of 1 Mbit/s, a reader of the feed that was behind never caught up](feed-on-a-narrow-link.md)
- [`feed --since now` skipped payments that were made after it began](feed-since-now.md)
- [`feed --until now` left out acked payments if its clock was slow](feed-until-now.md)
- [A reader that was up to date waited 30 s for a hung archive](feed-waits-for-a-hung-archive.md)
- [A follower whose directory was unmounted wrote to the mount point, with no alarm](follower-fills-a-mount-point.md)
- [In a restored cluster, a follower needed the archive for its first start](follower-needs-the-archive-to-begin.md)
- [A feed follower whose store had filled never deleted a file again](follower-never-frees-a-full-store.md)
- [New payments waited behind a follower's read-back](follower-reads-back-first.md)
- [A follower began by the clock, and stored nothing after a stop or in an outage](follower-starts-by-the-clock.md)
- [While the archive was down, a follower could not pass a split, or make its first start](follower-stops-at-a-split.md)
- [A silent connection, or a long `--keep`, stopped the follower](follower-waits-for-its-store.md)
- [A hung mount of the archive silently stopped the feed](hung-mount.md)
- [After a restore or an upgrade, one store's outage stopped every new reader of the feed](old-epochs-need-every-store.md)
- [A shop's feed was complete, and lacked the payments of its orders](shop-feed.md)
- [Python's `FeedReader` gave empty batches for ever](silent-feed-reader.md)
- [A reader of the feed that stopped reading stopped the archive, and then all payments](stalled-reader-stops-the-archive.md)
- [Stalled readers of the feed took a node past its memory limit](stalled-readers-kept-their-batches.md)
- [A replica that had stopped for another history went on serving the feed](stopped-replica-serves-the-feed.md)
- [`feed --since 10min` left out payments after an outage](time-ago-by-the-clock.md)
- [`feed` and `restore plan` read a time with a fraction and an offset as UTC](time-offset-is-dropped.md)

## Operations

- [Alarms advised giving up a disk that was still needed](disk-said-to-be-gone.md)
- [A drain called a node empty while it kept a replica in doubt](drain-ignores-a-replica-in-doubt.md)
- [`node drain` gave up when one endpoint died, and could watch another node](drain-watch.md)
- [Empty disks founded the same ledger again from a read-only folder](founder-starts-twice.md)
- [IPv6 hosts gave bad URLs, and a failed `init` could not be repeated](hosts-and-a-failed-init.md)
- [A node that could not write its data directory took a new ID at every start](join-loop.md)
- [`move-disk` run as root left a file that the node could not use](move-disk-as-root.md)
- [A node with a new peer address was shown as up, and nobody could reach it](new-peer-address.md)
- [`tollgate_oldest_claim_seconds` read 0 for a shard without a leader](oldest-claim-without-a-leader.md)
- [One cut-off endpoint kept an operator from freezing, rotating and revoking](one-cut-off-endpoint-stopped-every-command.md)
- [With most nodes down, no critical alert fired](outage-raised-no-critical-alert.md)
- [Probes and an alarm ignored what the shards were doing](probes-and-alarms-ignored-the-shards.md)
- [One token's quota fired a critical alert](quota-fired-a-critical-alert.md)
- [A node that had run was taken for a founder, and did not start without the archive](restart-taken-for-a-founding.md)
- [`status --restartable` allowed restarts that stalled shards](restartable-says-yes.md)
- [A node whose log was not read hung, and said that it was ready](stalled-log.md)
- [The console called an unspent coin spent, and an owner of euros empty](the-console-knew-only-one-asset.md)
- [`issuers`, `feed` and `proposal show` printed something wrong](three-commands-printed-a-wrong-figure.md)
- [`TOLLGATE_TOKEN_FILE` overrode `--token`](token-flag.md)
- [Under the systemd unit, nothing was archived to a shared directory](unit-umask.md)
- [`up` overwrote a plan, disturbed a running cluster, and named only one node](up.md)

## Testing

- [A test's pause of a node took effect late](a-pause-that-came-late.md)
- [A test of salvage took its backup too soon](backup-did-not-know-its-commits.md)
- [Bugs that the fault tests found](before-f27bd9e.md)
- [A load machine called `not_found` wrong for mints that nobody had imported yet](bench-asks-about-mints-not-yet-imported.md)
- [The simulator took a new shard for one that had lost an entry](checker-blames-a-new-shard.md)
- [The scenarios' checker blamed a parent whose answer a destroyed cluster still owed](checker-blames-an-unanswered-parent.md)
- [The simulator found a new shard's lost entry in its source's log](checker-finds-an-entry-in-the-source.md)
- [The scenarios' checker passed five broken histories](checker-gaps.md)
- [The simulator blamed a claim when both holders had lost an entry](checker-misses-a-loss-in-turn.md)
- [Two temporary clusters could get the same addresses](clusters-share-addresses.md)
- [Three cluster tests failed by chance after the rewrite for speed](flakes-after-the-rewrite.md)
- [Five tests could fail by chance](flaky-tests.md)
- [A load that ran out of coins dropped its open requests from the record](lost-requests-in-the-harness.md)
- [One unanswered payment made the load generator forget all the coins that it had made](one-unanswered-payment-lost-all-coins.md)
- [A test of the archive's outage failed on one `overloaded`](overloaded-taken-for-a-refusal.md)
- [The test of a paused object store could fail by chance](paused-server-still-answers.md)
- [Some cluster tests could lose a race](races-in-cluster-tests.md)
- [Fault scenarios failed when several clusters shared one disk](scenarios-share-one-disk.md)
- [A test of refunds assumed an order between two shards' timestamps](test-assumed-an-order-of-shards.md)
- [The simulator's check of twins accused a voter that a rejoin may do without](twin-check-of-five.md)
- [Thirteen guards could be deleted without failing a test](untested-guards.md)

## Recovery before witnesses

- [The accepted loss of whole disks revived a shard that had moved away](accepted-loss-revives-a-moved-shard.md)
- [Every answer waits for the archive, and nine attacks miss their limits beside a slow one](answers-wait-for-the-archive.md)
- [A replay stops at a split that was applied, and that the lost history never had](applied-split-stops-the-replay.md)
- [Claims lasted over 10 s when the nodes' stores became unshared copies](claims-beside-copied-stores.md)
- [Claims outlast 10 s when a voter is down and the archive is slow](claims-on-a-slow-archive.md)
- [The comparison of the stores made a node's marks seem lost](comparison-loses-empty-marks.md)
- [One election under load stopped a shard for the rest of an outage](deposed-leader-in-an-outage.md)
- [Dropping a voter let a shard do without both that voter and a store](drop-with-one-store.md)
- [Two elections in a row stopped a shard while the archive was down](elections-in-an-outage.md)
- [One empty disk and one restart stall a shard, with every node running](empty-disk-and-restart.md)
- [A vouch that failed did not say what it had vouched for](failed-vouch-hides-its-effect.md)
- [A reverted leader could lead an old disk past its fence](fence-without-a-hash.md)
- [The holders of a move that had been given up came back and served](given-up-history-serves.md)
- [A payment that was given up can come back if the archive has no trace of that restore](given-up-payment-leaves-no-trace.md)
- [A payment that one restore had given up came back with a newer disk](given-up-payment-returns.md)
- [A leader without the archive kept choosing a successor whose disk hung](handover-to-a-hung-disk.md)
- [A handover early in a replay undid acked payments](handover-undoes-acked-payments.md)
- [Needless handovers stopped shards during an outage of the archive](handovers-in-an-outage.md)
- [Handovers stopped a shard while the archive could be read but not written](handovers-on-a-full-archive.md)
- [A node whose view had 64 lost leaders took its lost tokens while the directory's voters were down](holder-of-64-lost-leaders.md)
- [Nothing notices if every store loses the last second's marks](last-marks-lost-everywhere.md)
- [Disks that went back by less than a second could spend a coin twice](last-second.md)
- [A very late Commit from a validator whose clock was ahead used a claim that a restore had lost](late-commit-passes-the-fence.md)
- [A Settle that arrived during a replay could get its own payment rejected](late-settle-names-the-wrong-spender.md)
- [A vouch that was carried out late covered a process that nobody had vouched for](late-vouch.md)
- [A leader that could not reach the archive kept its shard](leader-without-archive.md)
- [After a long wait, a rebooted voter could not make up for a store that was down](long-wait-leaves-no-room.md)
- [After a loss had been accepted, a holder that came back late deleted the lost entries](lost-entries-deleted-unseen.md)
- [The holder of a move that was given up stopped the shard](lost-move-stops-the-group.md)
- [A payment that its home had lost was acked again, and did not exist](lost-payment-is-acked-again.md)
- [After the directory had gone back twice, a lost view could bring back a revoked token](lost-view-spreads.md)
- [A store that replaced another was believed without the marks of dead nodes](marks-not-copied.md)
- [Two alarms misled about a wait](misleading-waits.md)
- [After an accepted loss, a node that had stayed up rejected an accepted payment](node-remembers-a-lost-spend.md)
- [Peers that object in turn prolong the wait for a store without limit](objections-in-turn.md)
- [Disks that went back to a moment in an outage of the archive could spend coins twice](old-disks-in-an-outage.md)
- [A majority on old disks spent coins twice](old-majority.md)
- [After one voter's reboot while every store is down, a shard answers nothing](one-reboot-in-an-outage.md)
- [The only store that answered could go back in time together with one voter](only-store-goes-back.md)
- [A node with a view of another history never found a directory on newer nodes](other-history-has-no-address.md)
- [Voters that forget together are not noticed while the archive is out](outage-forgotten.md)
- [An election that overwrites a follower's entry stops a shard while the archive is down](overwritten-in-an-outage.md)
- [An election that overwrites an entry stops a shard while one store is down](overwritten-with-a-store-down.md)
- [Money vanishes when a payment's home loses it and the shards of its inputs do not](partial-loss-destroys-money.md)
- [A provisional replica stopped a first shard that had partly moved](provisional-replica-stops-the-first-shard.md)
- [After a power cut during an outage of the archive, nothing is served](reboot-in-an-outage.md)
- [After a power cut, nothing is served while one store is down](reboot-with-a-store-down.md)
- [A replay missed payments that another shard had yet to archive, and their coins were spent again](replay-misses-spooled-payments.md)
- [A replay made no progress while a few calls to the stores failed](replay-on-a-flaky-store.md)
- [A replay can refuse statuses and payments for more than 10 s](replay-outlasts-the-limits.md)
- [A replay judged by its clock whether other shards had spent its coins, and they were spent again](replay-trusts-clocks.md)
- [A replay undid acked payments that every disk still had](replay-undoes-acked-payments.md)
- [A shard that replayed its own split behind a cut made a second new shard](replayed-split-makes-a-twin.md)
- [A restart in an outage does not stop two machines that have gone back in time](restart-beside-a-reverted-machine.md)
- [After a fork, the true replicas need an accepted loss to serve again](restart-does-not-end-a-fork.md)
- [After a process had restarted while every store was down, its shards answered nothing](restart-in-an-outage.md)
- [With five replicas and one down, restarts stalled a shard](restart-stall-of-five.md)
- [A restart stalls a shard of three replicas while one is down](restart-stall.md)
- [A restart was allowed while a store was down, although it would stop shards](restartable-in-an-outage.md)
- [After two voters have restarted together while every store is down, a shard answers nothing](restarts-together-in-an-outage.md)
- [A restore that keeps newer nodes leaves ranges without a shard, and raised no alarm](restore-beside-newer-nodes.md)
- [A restore can leave more money than was minted](restore-creates-money.md)
- [A cluster that was restored from a backup could not be brought back](restore-has-no-way-out.md)
- [A cluster that was restored beside an archive without its marks spent coins twice](restore-without-marks.md)
- [Machines that are all reverted to a moment in an outage take the shortcut at first](reverted-into-an-outage.md)
- [A machine that was reverted with its memory hid the loss of its marks](reverted-machine-refills-its-marks.md)
- [The route of a revived shard kept the true one from serving again](revived-route-outlasts-its-shard.md)
- [Former members that had revived a shard went on after the network had healed](revived-shard-never-stops.md)
- [A revived shard that had made more moves than the true one went on serving](revived-shard-wins.md)
- [A second restore, of a newer disk, could pass over spends that followed the first](second-restore-skips-spends.md)
- [Two voters that forgot an answer which every voter had could spend a coin twice](shortcut-forgotten.md)
- [A replay waited for clocks, began again at each election, and refused more than it had to](slow-replay.md)
- [A snapshot could replace a released entry unnoticed, in an outage](snapshot-replaces-a-released-entry.md)
- [Voters that restarted together on old disks answered without a round](stale-proof-of-a-run.md)
- [After an accepted loss, a deposed leader accepted payments that had been rejected](stale-tail-outlives-a-loss.md)
- [A working archive counted as out, as it did just after a start](start-counts-as-an-outage.md)
- [A store that lost a dead node's marks did not get them back](store-loses-marks.md)
- [Twins that each reach one store stop their shards for good](twins-with-a-store-each.md)
- [After a loss was accepted at former members by mistake, nodes never returned to the true directory](two-directories-in-one-era.md)
- [A view's version did not say which history of the directory it came from](unnoticed-reuse-of-versions.md)
- [After a false vouch, a replica stops for entries of which no client was told](unreleased-fork-needs-an-operator.md)
- [A view with 64 leaders that the directory had lost unnoticed could spread](view-with-64-lost-leaders.md)
- [A view of an era that the directory has lost unnoticed can spread](view-with-a-lost-era.md)
- [A node that knew of a move which the directory had lost never followed the directory again](view-with-a-lost-move.md)
- [A shard that lacks a voter answers nothing while a store is down](voter-and-store-down.md)
- [A vouch for one loss of marks excused the next](vouch-outlives-its-loss.md)
- [A vouched clone forks the directory, and both sides confirm changes](vouched-clone-forks-the-directory.md)
- [A vouch for a clone forked the shard when the first process woke](vouched-twin.md)
- [Leaders that waited behind another's hung round did not hand over](waiting-behind-a-hung-round.md)
- [One simulated run answered `not_found` wrongly after an accepted loss](wrong-not-found-in-one-seed.md)
