# Decisions

- [A node at the full ledger's size](a-full-node.md)
- [What a payment costs in a team leader's lane](a-leaders-lane.md)
- [What a commit waits for on a small machine](a-quicker-commit.md)
- [Losing a zone at 500,000 a second](a-zone-at-full-load.md)
- [Admission](admission.md)
- [A replica that is far behind acknowledges new entries in an annex](annexes.md)
- [Screening and applying in batches](applying-in-batches.md)
- [What the archive's routine requests cost](archive-bill.md)
- [What a shard must know before it drops a record](archive-evidence.md)
- [The archive's format](archive-format.md)
- [Several assets in one ledger](assets.md)
- [What a node writes besides its log](background-writes.md)
- [Floods and the slowest node](backpressure.md)
- [Clients that do not make trouble worse](balancing-clients.md)
- [Baseline](baseline.md)
- [One record and one timer for a batch of requests](batched-calls.md)
- [Batches on the payment path](batches.md)
- [Being paid safely](being-paid.md)
- [What one client can make a lane do](bounded-turns.md)
- [Trying to break freezes and the Java SDK](breaking-freezes.md)
- [Trying to break the stamped log, the rebuild, the upgrade and salvage](breaking-the-log-and-rebuild.md)
- [Breaking the restore](breaking-the-restore.md)
- [Trying to break the witnessed commit](breaking-witnesses.md)
- [Cache misses in a replica](cache-misses.md)
- [Catching up on what is left over, or first if the majority waits](catching-up.md)
- [On a very slow log, the dry run comes first](cautious-attempts.md)
- [An independent check of team leaders and the new payment path](check-of-team-leaders.md)
- [Judging what clients saw](checker.md)
- [Every promise, and what checks it](checking-every-promise.md)
- [Checking the batched paths from outside](checking-the-batched-paths.md)
- [The outside check of the fixes since 1.0.0](checking-the-fixes-after-the-release.md)
- [Checking witnesses and the restore from outside](checking-witnesses.md)
- [Checkpoints, history, splits and snapshots](checkpoints-and-snapshots.md)
- [A payment has a checksum from before its signatures' check until it is archived](checksums-in-memory.md)
- [Where CI's time goes](ci-time.md)
- [The claim protocol](claim-protocol.md)
- [A coin in 24 bytes](coin-tags.md)
- [A lane does not wait for a cold row of history](cold-look-ups.md)
- [What a node's return costs](coming-back.md)
- [A replica compares its payments before it gives up its state](comparing-before-a-snapshot.md)
- [The console's charts](console-charts.md)
- [Starting from a secret and an empty volume](containers.md)
- [What the fixes since f27bd9e cost](cost-of-correctness.md)
- [What the fixes since 1.0.0 cost the main job](cost-of-the-fixes-after-the-release.md)
- [What keeping every payment costs](costs.md)
- [Credit from busy leaders](credit.md)
- [Crowded lanes set the tail, and waiting for rounds does not](crowded-lanes.md)
- [A cursor names the epoch that issued it](cursors-name-their-epoch.md)
- [Damaged logs and torn writes](damaged-logs.md)
- [Waiting for a claim whose validator is dead](dead-validators.md)
- [The log and checkpoints on one disk](disk-io.md)
- [Stalls of several seconds on one machine](disk-stalls.md)
- [Checking the documents against the code](documents-audit.md)
- [A node that knows better than its operator](doubts.md)
- [Limits that no route can escape](every-route.md)
- [Expiry in the clients](expiry-in-clients.md)
- [Exports, and audits by watermark](exports.md)
- [What really limits Fabric-X, and why it does not limit us](fabric-x.md)
- [The slowest payment when a machine fails](failover.md)
- [Signatures without IFMA](fallback-verifier.md)
- [On a slow log, rivals meet in the leader's memory](favourites.md)
- [The feed](feed.md)
- [Fewer turns, and replication that does not wait](fewer-turns.md)
- [The fixed costs: threads, wake-ups and rounds](fixed-costs.md)
- [Why a node's memory kept growing](flat-memory.md)
- [One policy on overload: a first attempt](flow.md)
- [When to flush, and when to relay](flush-policy.md)
- [Follow or scatter](follow-or-scatter.md)
- [Freezing and seizing](freezes.md)
- [Fuzzing](fuzzing.md)
- [SDKs for Go and TypeScript](go-and-typescript.md)
- [Workloads for the hard cases](hard-workloads.md)
- [Six nodes on one machine: haste, and what limits capacity](haste.md)
- [A review of held answers, and a cure for the stall after one restart](held-answers-review.md)
- [A review of the tests that held answers changed](held-answers-tests.md)
- [Holding answers until every voter or the archive knows](held-answers.md)
- [The history store](history-store.md)
- [The horizon](horizon.md)
- [The parts that a host's replicas share, and those of a lane](host-parts.md)
- [Clients that mean harm](hostile-clients.md)
- [Hot coins, chains and overload](hot-coins.md)
- [Independent checks of the second version](independent-checks.md)
- [The index](index.md)
- [An invoice is a reference](invoices.md)
- [Replacing the issuer](issuer-rotation.md)
- [The Java SDK](java-sdk.md)
- [Calls keep their connections](kept-connections.md)
- [What a payment costs in a lane](lane-cost.md)
- [Reading all the fixes together](last-review.md)
- [The last runs of the simulator, the reproductions and the scenarios](last-runs.md)
- [A zone for the leaders](leader-zone.md)
- [Leadership transfers that failed on a healthy cluster](leadership-transfers.md)
- [A node serves tokens under a lease from any one shard](lease-from-any-shard.md)
- [Ledger time, expiry and timestamps](ledger-time.md)
- [Libraries](libraries.md)
- [A backlog should cost only its own length](lines.md)
- [Links between nodes](links.md)
- [The load generator](load-generator.md)
- [Bytes in the log](log-entries.md)
- [Webhooks' settings are a log of immutable records](log-of-webhooks.md)
- [Routes heal beside the election, and a handover must be short](losing-a-zone-of-teams.md)
- [Many small machines: packets, hops and the slowest percent](many-small-machines.md)
- [One bound on the memory of all clients](many-tokens.md)
- [What a validator and its messages cost](message-costs.md)
- [A message must not miss its stop](missed-stops.md)
- [Moves and repairs that do not weaken a shard](moves-and-repairs.md)
- [Three more twin bugs, and the end of inheritance](naming-starts.md)
- [Why the disk has slow spells, and needing fewer new blocks](new-blocks.md)
- [A restore makes no money](no-cover.md)
- [Whose certificate is it?](node-certificates.md)
- [Splitting the node into parts](node-parts.md)
- [Notes in the stores keep a ledger to one history](notes-in-the-stores.md)
- [Offers: three hops in place of four](offers.md)
- [Why `old-ledger` fails on a starved machine](old-ledger-when-starved.md)
- [Copies of a wallet do a thing once, by spending one coin](once-in-the-wallet.md)
- [A team's shards follow the leader of its first](one-leader-for-a-team.md)
- [Six nodes on one machine](one-machine.md)
- [One way to commit: with witnesses](one-way.md)
- [Data of format 25 is opened as format 26](opening-format-25.md)
- [Forming, watching and changing witnesses](operating-witnesses.md)
- [The console, and following our own deployment guide](operations.md)
- [CPU outside the lanes](outside-the-lanes.md)
- [Marks overlap under one number](overlapping-marks.md)
- [A log that overwrites](overwritten-log.md)
- [Placement and balancing](placement.md)
- [Owners that are policies](policies.md)
- [Polls, resends and forgeries](polls-and-forgeries.md)
- [What the public API costs](public-api.md)
- [Batching Python's submissions](python-batches.md)
- [A steady leader is missed sooner, and a slightly slow one stays longer](quicker-failover.md)
- [Reading clients once a beat](reading-on-the-beat.md)
- [Reading one payment back](reading-one-record.md)
- [A survivor answers for its lost partners](rebuilding-a-shard.md)
- [Rejoining, and the holes in it](rejoining.md)
- [Testing that a release's data opens](released-data.md)
- [Reorganising the code without changing what it does](reorganisation.md)
- [Replacing the certificate authority](replacing-the-authority.md)
- [Saying when a restart is safe](restartable.md)
- [The restore: one way back from a disaster](restore.md)
- [A node that recovers from retries by itself](retry-storms.md)
- [A map that remembers a term from before a restore](reused-terms.md)
- [A second reading of the changed tests, and of two safety rules](review-of-changed-tests.md)
- [An independent review of the fault tests that were removed or changed](review-of-successors.md)
- [A revocation is an entry in every shard's log](revocations-in-shards.md)
- [Explaining an incident without the directory](roll-call.md)
- [Raising the format while payments flow](rolling-upgrades.md)
- [Room, and moves that stall](room.md)
- [One turn of a lane for each round of packets](rounds.md)
- [Routing requests to their homes](routing.md)
- [Salvage and the follower](salvage.md)
- [Looking elsewhere for three mistakes of the backups](same-mistakes-in-backups.md)
- [When a replica may say that it is current](saying-current.md)
- [Scattered expiries](scattered-expiries.md)
- [A new leader seals from what it read as a candidate](sealing-from-a-reading.md)
- [Attacking the security fixes](security-review.md)
- [The follower and the index have shares of the feed](shares-of-the-feed.md)
- [One key signs the tokens of many owners](signed-tokens.md)
- [The simulator](simulator.md)
- [Witnesses, routing and batches on 63 small machines](sixty-three-machines.md)
- [A contested coin on a slow log](slow-contests.md)
- [Elections on slow disks](slow-elections.md)
- [Rivals that were slow in a healthy cluster](slow-rivals.md)
- [One measure of slowness, taken by the node itself](slowness.md)
- [Small clients: shares, prices and fewer packets](small-clients.md)
- [Small files and power cuts](small-files.md)
- [A split that waits only for the local disk](splits.md)
- [Holding payments until they are archived](spool.md)
- [Two stalls of eight seconds had one cause](stalls-at-the-peak.md)
- [Writing the log once](stamped-log.md)
- [Keeping doomed payments from starving a valid one](starvation.md)
- [A retry that was refused for a minute](starved-retries.md)
- [One starved survivor, and a backlog that doubled everybody's packets](starved-survivors.md)
- [Spreading uploads over time](steady-uploads.md)
- [Our use of object stores, against their limits](store-limits.md)
- [The archive of a large cluster](stores-at-scale.md)
- [After its witnesses restart, a shard compares itself with the streams](stream-as-second-line.md)
- [What succeeds the removed tests of the simulator and the core](successors-in-the-simulator.md)
- [The faults of the removed tests of real processes stay as tests](successors-on-real-processes.md)
- [The syncs between a leader's death and a claim's end](syncs-after-a-death.md)
- [Requests go through teams' leaders, on one beat](team-routing.md)
- [Tests that changed when witnesses came](tests-changed-for-witnesses.md)
- [A thousand nodes on one machine, and growing under load](thousand-nodes.md)
- [A node's threads](threads.md)
- [One timetable for a large, busy grid](timetable.md)
- [Making a slow payment explain itself](traces.md)
- [The clients' transfers keep no state, and the wallet keeps its anchors](transfers-in-the-clients.md)
- [Transfers that pay once](transfers.md)
- [Two starts of one node](twins.md)
- [Raising the format with no command](unattended-raise.md)
- [The upgrade from 657d967a, and one format number](upgrade.md)
- [A shard that waits for a snapshot gets it at full speed](urgent-snapshots.md)
- [Signature arithmetic of our own](vector-signatures.md)
- [A wallet asks the index, and never reads the feed](wallet-asks-the-index.md)
- [Watching the index](watching-the-index.md)
- [Where the time goes on separate machines](where-the-time-goes.md)
- [A turn's requests as one batch, and quiet Claims](whole-batches.md)
- [Rivals that never finished on slow disks](withdrawn-claims.md)
- [Checking witnesses: four models, and the simulator](witness-model.md)
- [The witness process, and the nodes' client of it](witness-process.md)
- [Ledger time goes by the clocks of a shard's voters and witnesses](witnesses-as-clocks.md)
- [Witnesses read each upload back, and each zone has one vote](witnesses-read-uploads-back.md)
- [Witnesses: holding the commit](witnesses.md)
