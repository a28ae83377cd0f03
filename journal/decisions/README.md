# Decisions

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
- [Packets and links](#packets-and-links)
- [Tokens and security](#tokens-and-security)
- [Assets, issuers and imports](#assets-issuers-and-imports)
- [SDKs and the wallet](#sdks-and-the-wallet)
- [The index and webhooks](#the-index-and-webhooks)
- [The feed](#the-feed)
- [Operations](#operations)
- [Testing](#testing)
- [The code and its documents](#the-code-and-its-documents)
- [Recovery before witnesses](#recovery-before-witnesses)

## Claims and rivals

- [On a very slow log, the dry run comes first](cautious-attempts.md)
- [The claim protocol](claim-protocol.md)
- [Waiting for a claim whose validator is dead](dead-validators.md)
- [What really limits Fabric-X, and why it does not limit us](fabric-x.md)
- [On a slow log, rivals meet in the leader's memory](favourites.md)
- [Follow or scatter](follow-or-scatter.md)
- [Hot coins, chains and overload](hot-coins.md)
- [Offers: three hops in place of four](offers.md)
- [A contested coin on a slow log](slow-contests.md)
- [Rivals that were slow in a healthy cluster](slow-rivals.md)
- [Keeping doomed payments from starving a valid one](starvation.md)
- [Rivals that never finished on slow disks](withdrawn-claims.md)

## Time and expiry

- [The horizon](horizon.md)
- [Ledger time, expiry and timestamps](ledger-time.md)
- [Scattered expiries](scattered-expiries.md)
- [Ledger time goes by the clocks of a shard's voters and witnesses](witnesses-as-clocks.md)

## Replication, splits and moves

- [A replica that is far behind acknowledges new entries in an annex](annexes.md)
- [Catching up on what is left over, or first if the majority waits](catching-up.md)
- [Checkpoints, history, splits and snapshots](checkpoints-and-snapshots.md)
- [What a node's return costs](coming-back.md)
- [A replica compares its payments before it gives up its state](comparing-before-a-snapshot.md)
- [The slowest payment when a machine fails](failover.md)
- [A zone for the leaders](leader-zone.md)
- [Leadership transfers that failed on a healthy cluster](leadership-transfers.md)
- [Routes heal beside the election, and a handover must be short](losing-a-zone-of-teams.md)
- [Moves and repairs that do not weaken a shard](moves-and-repairs.md)
- [A team's shards follow the leader of its first](one-leader-for-a-team.md)
- [Placement and balancing](placement.md)
- [A steady leader is missed sooner, and a slightly slow one stays longer](quicker-failover.md)
- [A map that remembers a term from before a restore](reused-terms.md)
- [Room, and moves that stall](room.md)
- [Elections on slow disks](slow-elections.md)
- [A split that waits only for the local disk](splits.md)
- [Two starts of one node](twins.md)
- [A shard that waits for a snapshot gets it at full speed](urgent-snapshots.md)

## Witnesses

- [After a power cut, one node reads each store for all](one-reader-after-a-power-cut.md)
- [One way to commit: with witnesses](one-way.md)
- [Forming, watching and changing witnesses](operating-witnesses.md)
- [Marks overlap under one number](overlapping-marks.md)
- [A new leader seals from what it read as a candidate](sealing-from-a-reading.md)
- [After its witnesses restart, a shard compares itself with the streams](stream-as-second-line.md)
- [Checking witnesses: four models, and the simulator](witness-model.md)
- [The witness process, and the nodes' client of it](witness-process.md)
- [Witnesses: holding the commit](witnesses.md)

## Disks and memory

- [A node at the full ledger's size](a-full-node.md)
- [What a node writes besides its log](background-writes.md)
- [A payment has a checksum from before its signatures' check until it is archived](checksums-in-memory.md)
- [A coin in 24 bytes](coin-tags.md)
- [A lane does not wait for a cold row of history](cold-look-ups.md)
- [What keeping every payment costs](costs.md)
- [Damaged logs and torn writes](damaged-logs.md)
- [The log and checkpoints on one disk](disk-io.md)
- [Stalls of several seconds on one machine](disk-stalls.md)
- [Why a node's memory kept growing](flat-memory.md)
- [The history store](history-store.md)
- [Bytes in the log](log-entries.md)
- [Why the disk has slow spells, and needing fewer new blocks](new-blocks.md)
- [A log that overwrites](overwritten-log.md)
- [A start reads its log once, on every core, and a large node keeps half as much log](quicker-starts.md)
- [A disk that is too slow for its pages holds up only its own node](slow-disks-and-pages.md)
- [Small files and power cuts](small-files.md)
- [Writing the log once](stamped-log.md)
- [The syncs between a leader's death and a claim's end](syncs-after-a-death.md)

## The archive

- [What the archive's routine requests cost](archive-bill.md)
- [What a shard must know before it drops a record](archive-evidence.md)
- [The archive's format](archive-format.md)
- [Reading one payment back](reading-one-record.md)
- [Holding payments until they are archived](spool.md)
- [A retry that was refused for a minute](starved-retries.md)
- [Spreading uploads over time](steady-uploads.md)
- [Our use of object stores, against their limits](store-limits.md)
- [The archive of a large cluster](stores-at-scale.md)
- [Witnesses read each upload back, and each zone has one vote](witnesses-read-uploads-back.md)

## Restores and audits

- [A restore doubts what it may have lost, and nodes leave it reminders](doubts-and-reminders.md)
- [Exports, and audits by watermark](exports.md)
- [A restore makes no money](no-cover.md)
- [Notes in the stores keep a ledger to one history](notes-in-the-stores.md)
- [A survivor answers for its lost partners](rebuilding-a-shard.md)
- [A restore whose stores answer slowly](restore-at-scale.md)
- [A restore that counts once, and does not swamp its stores](restore-counts-once.md)
- [The restore: one way back from a disaster](restore.md)
- [Salvage and the follower](salvage.md)
- [Looking elsewhere for three mistakes of the backups](same-mistakes-in-backups.md)

## Upgrades

- [Data of format 25 is opened as format 26](opening-format-25.md)
- [Testing that a release's data opens](released-data.md)
- [Raising the format while payments flow](rolling-upgrades.md)
- [Raising the format with no command](unattended-raise.md)
- [The upgrade from 657d967a, and one format number](upgrade.md)

## Speed

- [What a payment costs in a team leader's lane](a-leaders-lane.md)
- [What a commit waits for on a small machine](a-quicker-commit.md)
- [Screening and applying in batches](applying-in-batches.md)
- [Baseline](baseline.md)
- [One record and one timer for a batch of requests](batched-calls.md)
- [Batches on the payment path](batches.md)
- [Cache misses in a replica](cache-misses.md)
- [What the fixes since f27bd9e cost](cost-of-correctness.md)
- [What the first fixes after 1.2.0 cost the main job](cost-of-the-first-fixes.md)
- [What the fixes since 1.0.0 cost the main job](cost-of-the-fixes-after-the-release.md)
- [Crowded lanes set the tail, and waiting for rounds does not](crowded-lanes.md)
- [Signatures without IFMA](fallback-verifier.md)
- [Fewer turns, and replication that does not wait](fewer-turns.md)
- [Four small changes and a shorter beat](five-small-changes.md)
- [The fixed costs: threads, wake-ups and rounds](fixed-costs.md)
- [The tail and the hard cases on a quiet machine](hard-cases-on-one-machine.md)
- [Six nodes on one machine: haste, and what limits capacity](haste.md)
- [What a payment costs in a lane](lane-cost.md)
- [Many small machines: packets, hops and the slowest percent](many-small-machines.md)
- [What a validator and its messages cost](message-costs.md)
- [Six nodes on one machine](one-machine.md)
- [CPU outside the lanes](outside-the-lanes.md)
- [What the public API costs](public-api.md)
- [Witnesses, routing and batches on 63 small machines](sixty-three-machines.md)
- [A thousand nodes on one machine, and growing under load](thousand-nodes.md)
- [A node's threads](threads.md)
- [Making a slow payment explain itself](traces.md)
- [Signature arithmetic of our own](vector-signatures.md)
- [Where the time goes on separate machines](where-the-time-goes.md)
- [A turn's requests as one batch, and quiet Claims](whole-batches.md)

## Overload and slow machines

- [A third, temporary voter would help the typical payment, and not a starved team](a-third-voter.md)
- [Losing a zone at 500,000 a second](a-zone-at-full-load.md)
- [Admission](admission.md)
- [Floods and the slowest node](backpressure.md)
- [Clients that do not make trouble worse](balancing-clients.md)
- [What one client can make a lane do](bounded-turns.md)
- [Credit from busy leaders](credit.md)
- [One policy on overload: a first attempt](flow.md)
- [Busy clients use a leader that has room, and leave a team that has none](leaders-with-room.md)
- [A backlog should cost only its own length](lines.md)
- [Polls, resends and forgeries](polls-and-forgeries.md)
- [A node that recovers from retries by itself](retry-storms.md)
- [One measure of slowness, taken by the node itself](slowness.md)
- [Small clients: shares, prices and fewer packets](small-clients.md)
- [Two stalls of eight seconds had one cause](stalls-at-the-peak.md)
- [One starved survivor, and a backlog that doubled everybody's packets](starved-survivors.md)
- [Who takes clients when a node is starved or behind](stolen-time.md)

## Packets and links

- [When to flush, and when to relay](flush-policy.md)
- [Links between nodes](links.md)
- [A message must not miss its stop](missed-stops.md)
- [Reading clients once a beat](reading-on-the-beat.md)
- [One turn of a lane for each round of packets](rounds.md)
- [Routing requests to their homes](routing.md)
- [Requests go through teams' leaders, on one beat](team-routing.md)
- [One timetable for a large, busy grid](timetable.md)

## Tokens and security

- [Limits that no route can escape](every-route.md)
- [Clients that mean harm](hostile-clients.md)
- [A node serves tokens under a lease from any one shard](lease-from-any-shard.md)
- [One bound on the memory of all clients](many-tokens.md)
- [Whose certificate is it?](node-certificates.md)
- [Replacing the certificate authority](replacing-the-authority.md)
- [A revocation is an entry in every shard's log](revocations-in-shards.md)
- [Attacking the security fixes](security-review.md)
- [One key signs the tokens of many owners](signed-tokens.md)

## Assets, issuers and imports

- [Several assets in one ledger](assets.md)
- [Freezing and seizing](freezes.md)
- [Replacing the issuer](issuer-rotation.md)
- [Owners that are policies](policies.md)

## SDKs and the wallet

- [Being paid safely](being-paid.md)
- [Expiry in the clients](expiry-in-clients.md)
- [SDKs for Go and TypeScript](go-and-typescript.md)
- [An invoice is a reference](invoices.md)
- [The Java SDK](java-sdk.md)
- [Calls keep their connections](kept-connections.md)
- [Copies of a wallet do a thing once, by spending one coin](once-in-the-wallet.md)
- [Batching Python's submissions](python-batches.md)
- [The clients' transfers keep no state, and the wallet keeps its anchors](transfers-in-the-clients.md)
- [A wallet asks the index, and never reads the feed](wallet-asks-the-index.md)

## The index and webhooks

- [The index](index.md)
- [The keys from before an export](keys-from-before-an-export.md)
- [Webhooks' settings are a log of immutable records](log-of-webhooks.md)
- [A payout is judged as a whole](payouts-as-a-whole.md)
- [Transfers that pay once](transfers.md)
- [Watching the index](watching-the-index.md)

## The feed

- [A cursor names the epoch that issued it](cursors-name-their-epoch.md)
- [The feed](feed.md)
- [The follower and the index have shares of the feed](shares-of-the-feed.md)

## Operations

- [An operator's request goes by the directory](commands-go-by-the-directory.md)
- [The console's charts](console-charts.md)
- [Starting from a secret and an empty volume](containers.md)
- [The console, and following our own deployment guide](operations.md)
- [Saying when a restart is safe](restartable.md)
- [Explaining an incident without the directory](roll-call.md)

## Testing

- [Trying to break freezes and the Java SDK](breaking-freezes.md)
- [Trying to break the stamped log, the rebuild, the upgrade and salvage](breaking-the-log-and-rebuild.md)
- [Breaking the restore](breaking-the-restore.md)
- [Trying to break the witnessed commit](breaking-witnesses.md)
- [An independent check of team leaders and the new payment path](check-of-team-leaders.md)
- [Judging what clients saw](checker.md)
- [Checking annexes from outside](checking-annexes.md)
- [Every promise, and what checks it](checking-every-promise.md)
- [Checking the batched paths from outside](checking-the-batched-paths.md)
- [The outside check of the fixes since 1.0.0](checking-the-fixes-after-the-release.md)
- [Checking the upgrade from deabbc1e, and the earlier bugs](checking-the-release.md)
- [Checking witnesses and the restore from outside](checking-witnesses.md)
- [Checks that can fail, and a second reading of changed tests](checks-that-can-fail.md)
- [Where CI's time goes](ci-time.md)
- [Fuzzing](fuzzing.md)
- [Workloads for the hard cases](hard-workloads.md)
- [Independent checks of the second version](independent-checks.md)
- [Reading all the fixes together](last-review.md)
- [The last runs of the simulator, the reproductions and the scenarios](last-runs.md)
- [The load generator](load-generator.md)
- [Why `old-ledger` fails on a starved machine](old-ledger-when-starved.md)
- [A second reading of the changed tests, and of two safety rules](review-of-changed-tests.md)
- [An independent review of the fault tests that were removed or changed](review-of-successors.md)
- [A second reading of the tests that were changed for speed](review-of-tests-changed-for-speed.md)
- [Keeping the testers' scripts as the tests of open bugs](scripts-of-open-bugs.md)
- [The simulator](simulator.md)
- [What succeeds the removed tests of the simulator and the core](successors-in-the-simulator.md)
- [The faults of the removed tests of real processes stay as tests](successors-on-real-processes.md)
- [Tests that changed when witnesses came](tests-changed-for-witnesses.md)
- [The last check of the round](the-last-check.md)

## The code and its documents

- [Checking the documents against the code](documents-audit.md)
- [The parts that a host's replicas share, and those of a lane](host-parts.md)
- [Libraries](libraries.md)
- [Splitting the node into parts](node-parts.md)
- [Reorganising the code without changing what it does](reorganisation.md)

## Recovery before witnesses

- [A node that knows better than its operator](doubts.md)
- [A review of held answers, and a cure for the stall after one restart](held-answers-review.md)
- [A review of the tests that held answers changed](held-answers-tests.md)
- [Holding answers until every voter or the archive knows](held-answers.md)
- [Three more twin bugs, and the end of inheritance](naming-starts.md)
- [Rejoining, and the holes in it](rejoining.md)
- [When a replica may say that it is current](saying-current.md)
