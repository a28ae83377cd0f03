# The journal

This is the record of why Tollgate is built as it is. Each entry opens with its decision, whether that still stands, its key figure, and
the options that lost. The rest gives the problem, the measurements and our wrong guesses. For how things work now, read
[the architecture](../docs/architecture.md), which also defines the terms.

It has five folders, each with a full index: [decisions](decisions/README.md), [open bugs](open-bugs/README.md), [faults outside the fault model](limits/README.md), [fixed bugs](fixed-bugs/README.md), and
[what was retired](retired/README.md). [Suspected faults without a test](untested.md) have a list. This page sorts the decisions by subject.

If you are new, start with [fabric-x.md](decisions/fabric-x.md), [claim-protocol.md](decisions/claim-protocol.md) and [witnesses.md](decisions/witnesses.md). Then read
[twins.md](decisions/twins.md) and [damaged-logs.md](decisions/damaged-logs.md), on the two double spends that our tests missed.

Sections headed "In detail" give the exact rules of a mechanism that the manual only outlines.

A figure holds only for the commit and the machine that are named beside it. Entries use today's names, so an old commit may call a thing
something else. Raw results that have left the tree are in commit 4451aa9. A few words recur:

| word | meaning |
| --- | --- |
| `retail` | The benchmark's default [workload](../workloads/retail.toml). |
| seed, attack | One random run of the simulator, and one scripted run. |
| storm | In the simulator, the part of a run in which faults are injected. In the scenarios, thousands of rivals for one coin. |
| mix | The sizes, timings and kinds of fault that one seed of the simulator draws. |
| scenario | A fault test on real processes, run by `tollgate-chaos`. |
| planted bug | A deliberate bug that a test build can switch on, to show that the tests catch it. |
| background clients | Well-behaved clients whose latency a scenario measures while others attack. |
| rival | A payment that wants a coin which another payment wants too. |
| early child | A payment that arrives before its parent. |
| orphan | A payment whose parent never arrives. |
| resolver | The part of a validator that asks a payment's home about an old claim. |
| tail | The uncommitted end of a replica's log. |
| tombstone | The record that a removed replica leaves on its node. |
| turn | One pass of a lane's loop, in which it handles its input and produces its output. |
| grid | The routing in which a request between two nodes may pass through one other node, so that each node needs few links. |
| view | A node's own copy of the directory's state. |
| IFMA | An AVX-512 extension that makes signatures several times faster to verify. |
| reference check | The CPU time of one unbatched signature verification, used to compare machines. |

## Witnesses and disasters

- [witnesses.md](decisions/witnesses.md): holding the commit until a quorum of witnesses has its mark.
- [witness-model.md](decisions/witness-model.md): four models and the simulator, and what no protocol can do.
- [witness-process.md](decisions/witness-process.md): the witness as a process, and the nodes' client of it.
- [operating-witnesses.md](decisions/operating-witnesses.md): forming, watching and changing witnesses.
- [sealing-from-a-reading.md](decisions/sealing-from-a-reading.md): a new leader seals from what it read as a candidate.
- [stream-as-second-line.md](decisions/stream-as-second-line.md): comparing a shard with its archive after its witnesses restart.
- [breaking-witnesses.md](decisions/breaking-witnesses.md): attempts to break the witnessed commit.
- [one-way.md](decisions/one-way.md): deleting rounds, vouches, eras and replay. Entries below that describe those are history.
- [revocations-in-shards.md](decisions/revocations-in-shards.md): a revocation as an entry in every shard's log.
- [lease-from-any-shard.md](decisions/lease-from-any-shard.md): serving tokens only while some shard answers.
- [exports.md](decisions/exports.md): a list of the unspent coins, and audits under load.
- [restore.md](decisions/restore.md): founding a new cluster from the archive.
- [salvage.md](decisions/salvage.md): surviving disks and the follower.
- [rebuilding-a-shard.md](decisions/rebuilding-a-shard.md): a survivor answers for its lost partners.
- [checking-witnesses.md](decisions/checking-witnesses.md): the outside checker's verdicts.
- [breaking-the-log-and-rebuild.md](decisions/breaking-the-log-and-rebuild.md): attempts to break the stamped log and the rebuild.
- [review-of-successors.md](decisions/review-of-successors.md): which removed tests have a weaker successor.
- [breaking-the-restore.md](decisions/breaking-the-restore.md): attempts to break the restore.
- [breaking-the-log-and-rebuild.md](decisions/breaking-the-log-and-rebuild.md): attempts to break the stamped log, the rebuild, the upgrade and salvage.
- [released-data.md](decisions/released-data.md): testing that a release's data opens.

## Correctness

- [outcomes.md](retired/outcomes.md): every bug that was found at or after f27bd9e, with one entry each, and whether it is fixed.
- [cost-of-correctness.md](decisions/cost-of-correctness.md): what those fixes cost in CPU and latency.
- [last-runs.md](decisions/last-runs.md): what unused seeds, the reproductions and every scenario showed after those fixes.
- [fabric-x.md](decisions/fabric-x.md): what limits the fastest well-known ledger, and why we have no global order.
- [claim-protocol.md](decisions/claim-protocol.md): taking all of a payment's inputs or none, with no coordinator.
- [offers.md](decisions/offers.md): three hops in place of four, a fallback that needs no timeout, and the shortcuts that would spend a coin twice.
- [starvation.md](decisions/starvation.md): keeping payments that can never win from holding up one that can.
- [slow-contests.md](decisions/slow-contests.md): why one doomed rival kept a coin from its owner for as long as a log was slow.
- [slow-rivals.md](decisions/slow-rivals.md): why two rivals could take seconds in a healthy cluster, and usually took half a second.
- [dead-validators.md](decisions/dead-validators.md): which payments waited 3 s for the claim of a dead validator, and the renewals that ended it.
- [ledger-time.md](decisions/ledger-time.md): a time that wrong clocks cannot push ahead, who may say `expired`, and timestamps without a
  global order.
- [rejoining.md](decisions/rejoining.md): coming back on a disk that may be old, and the holes that we found in that.
- [naming-starts.md](decisions/naming-starts.md): three more twin bugs, a model of rejoining, splits that name who may skip it, and data bound to its machine.
- [saying-current.md](decisions/saying-current.md): a stand-in that said it was current after it had been outranked, and how much such a line can promise.
- [held-answers.md](decisions/held-answers.md): a model of holding each answer until every voter or the archive knows, what that would close, and how to build it.
- [held-answers-review.md](decisions/held-answers-review.md): a review of held answers.
- [held-answers-tests.md](decisions/held-answers-tests.md): a verdict on each test that held answers changed.
- [twins.md](decisions/twins.md): a hung node that wakes after its stand-in, a vouch that outlived its start, and status without a directory.
- [damaged-logs.md](decisions/damaged-logs.md): telling a damaged log from a torn write, and why our tests had accepted the bug.
- [checkpoints-and-snapshots.md](decisions/checkpoints-and-snapshots.md): copying, splitting and moving a shard that does not stop.
- [moves-and-repairs.md](decisions/moves-and-repairs.md): changing a shard's members without weakening it, and why runs lost their majority.
- [leadership-transfers.md](decisions/leadership-transfers.md): why a transfer could leave a healthy shard without a leader for a second.
- [doubts.md](decisions/doubts.md): a node that was told that its disk was old and still took a vouch, and how often an honest operator must wait.
- [urgent-snapshots.md](decisions/urgent-snapshots.md): why a shard that waited for a snapshot missed the 10 s limit on claims, and what now speeds the copy.
- [splits.md](decisions/splits.md): one design for splits in place of four stacked rules, and two seeds that had been left failing.
- [overdue-children.md](retired/overdue-children.md): how those four rules came about. Superseded.
- [expiry-in-clients.md](decisions/expiry-in-clients.md): never paying or minting twice once a payment has an expiry: imports, sweeps and wrong clocks.
- [being-paid.md](decisions/being-paid.md): what proves a payment to a shop, addresses, weak keys, and clients that must not mislead.
- [invoices.md](decisions/invoices.md): an invoice as a reference, so that a key alone recovers the takings.
- [index.md](decisions/index.md): balances, statements and webhooks from the feed.

## Testing

- [tests-changed-for-witnesses.md](decisions/tests-changed-for-witnesses.md): a verdict on each test that witnesses changed.
- [successors-in-the-simulator.md](decisions/successors-in-the-simulator.md): what succeeds each removed test of the core.
- [successors-on-real-processes.md](decisions/successors-on-real-processes.md): the same for real processes.
- [review-of-successors.md](decisions/review-of-successors.md): which of those are weaker.
- [simulator.md](decisions/simulator.md): the shipping code under repeatable faults, and what that can and cannot catch.
- [checker.md](decisions/checker.md): judging what the clients of real processes saw.
- [checking-witnesses.md](decisions/checking-witnesses.md): its verdicts on witnesses and the restore.
- [checking-the-batched-paths.md](decisions/checking-the-batched-paths.md): its verdicts after the rewrite for speed.
- [fuzzing.md](decisions/fuzzing.md): four coverage-guided targets, what they reach and what they found.
- [bugs.md](fixed-bugs/before-f27bd9e.md): every bug that the fault tests found, and the tests that were themselves wrong.
- [documents-audit.md](decisions/documents-audit.md): checking the documents against the code before a release.
- [security-review.md](decisions/security-review.md): attacking the security fixes, and three bugs that reading had missed.
- [last-review.md](decisions/last-review.md): reading all the fixes as one change, and two bugs where they met.
- [ci-time.md](decisions/ci-time.md): where the time of the full tests goes, and what may run beside what.
- [reused-terms.md](decisions/reused-terms.md): why seven validators of 63 could not reach one shard for a minute.

## Speed and overload

- [baseline.md](decisions/baseline.md): the first version that worked, to measure the others against.
- [load-generator.md](decisions/load-generator.md): making 500,000 payments a second without flattering the servers.
- [one-machine.md](decisions/one-machine.md): where a payment's microseconds go, and which settings matter.
- [many-small-machines.md](decisions/many-small-machines.md): packets, hops and the slowest percent on separate machines.
- [slow-machines.md](retired/slow-machines.md): why one starved machine sets the p99 of 64, and how to avoid it.
- [slowness.md](decisions/slowness.md): one measure of a slow node for endpoints, relays and leaders, and what a handover costs.
- [traces.md](decisions/traces.md): tracing a payment across nodes whose clocks differ, and where its time goes.
- [validation-at-the-home.md](retired/validation-at-the-home.md): sending a payment to the leader of its home, and a generator that routes as the clients do. Superseded.
- [balancing-clients.md](decisions/balancing-clients.md): clients that avoid slow nodes and hold their backlog, and how we came to ship ones that did not.
- [failover.md](decisions/failover.md): what the slowest payment waits for when a machine fails.
- [slow-elections.md](decisions/slow-elections.md): why a shard on slow disks could never elect a leader.
- [withdrawn-claims.md](decisions/withdrawn-claims.md): why valid rivals on slow disks never finished, and why a leader is not more patient with a slow follower.
- [a-zone-at-full-load.md](decisions/a-zone-at-full-load.md): five power cuts and the loss of a zone on 63 machines, and the congestion collapse that followed.
- [coming-back.md](decisions/coming-back.md): where a restart's time goes, and why a zone's return cost more than its absence.
- [thousand-nodes.md](decisions/thousand-nodes.md): growing under load, and a thousand nodes on one machine and on 63.
- [rounds.md](decisions/rounds.md): one pacing rule in place of six timers, how little that gained, and why leaders change in a healthy cluster.
- [fewer-turns.md](decisions/fewer-turns.md): replication that does not wait for the round, each change taken out of the whole, and what limits 63 small machines now.
- [batched-calls.md](decisions/batched-calls.md): one record and timer for a batch of requests, and which lane validates a payment.
- [batches.md](decisions/batches.md): a model of batches, the first savings, and what remains.
- [threads.md](decisions/threads.md): a node's threads, the size of a batch of signatures, and the cost of waking.
- [fallback-verifier.md](decisions/fallback-verifier.md): checking signatures on a processor without IFMA.
- [vector-signatures.md](decisions/vector-signatures.md): a verifier of our own that is twice as fast, and lost on risk.
- [public-api.md](decisions/public-api.md): what a batch and a payment cost in the API server.
- [hostile-clients.md](decisions/hostile-clients.md): what a client, with or without a token, could take through the public port, and the limits now.
- [every-route.md](decisions/every-route.md): one meter for all routes, fair reads of the archive and the feed, and tokens for some owners.
- [many-tokens.md](decisions/many-tokens.md): why HTTP/2's windows do not bound memory, and one limit for all clients together.
- [follow-or-scatter.md](decisions/follow-or-scatter.md): where a payment should live, for speed and for even shards.
- [hot-coins.md](decisions/hot-coins.md): storms of rivals, long chains and early children.
- [admission.md](decisions/admission.md): what paces a node, and where it refuses work.
- [flow.md](decisions/flow.md): everything that limits flow, and a simpler policy on overload that lost.
- [retry-storms.md](decisions/retry-storms.md): when a node refuses, and how it recovers from clients that send everything again.
- [backpressure.md](decisions/backpressure.md): keeping the floods of quick nodes from using up a slow one.
- [bounded-turns.md](decisions/bounded-turns.md): early children, crowded slots and full shards, when a client is hostile.

## Memory, disk and network

- [coin-tags.md](decisions/coin-tags.md): a coin in 24 bytes, against whole coins in memory or on disk.
- [costs.md](decisions/costs.md): what keeping every payment costs in CPU, and what bounds a restart.
- [a-full-node.md](decisions/a-full-node.md): one team at the full ledger's size: how to load it, where its memory goes, and how long a restart and a repair take.
- [flat-memory.md](decisions/flat-memory.md): why a node's memory kept growing without a leak, and what huge pages cost and save.
- [message-costs.md](decisions/message-costs.md): what a validator and its small messages cost, and why a cache in front of the allocator gained nothing.
- [outside-the-lanes.md](decisions/outside-the-lanes.md): batches of signatures, threads and the build profile, and how to measure a gain of 1 µs.
- [coin-memory.md](retired/coin-memory.md): the bytes and cache misses of a whole coin, before that.
- [log-entries.md](decisions/log-entries.md): packing the log, against compressing it.
- [disk-io.md](decisions/disk-io.md): keeping the log's syncs quick beside large files.
- [overwritten-log.md](decisions/overwritten-log.md): syncs that skip the file system's journal, without reusing old files.
- [stamped-log.md](decisions/stamped-log.md): writing the log once, in place of raft-engine.
- [steady-uploads.md](decisions/steady-uploads.md): spreading uploads over time.
- [background-writes.md](decisions/background-writes.md): segments and checkpoints that leave the disk to the log.
- [store-limits.md](decisions/store-limits.md): our use of object stores, against their limits.
- [history-store.md](decisions/history-store.md): why sorted runs of our own replaced a library.
- [independent-checks.md](decisions/independent-checks.md): what an outside client, hostile readers and long simulator runs found in the second version.
- [archive-format.md](decisions/archive-format.md): the format of the archive of accepted payments.
- [archive-bill.md](decisions/archive-bill.md): what routine requests to a bucket cost, and the main job on MinIO.
- [reading-one-record.md](decisions/reading-one-record.md): reading one payment back cheaply.
- [spool.md](decisions/spool.md): holding accepted payments until they are archived, through checkpoints and outages.
- [archive-evidence.md](decisions/archive-evidence.md): never trimming into a copy of the archive, racing uploads, and reading the archive back.
- [starved-retries.md](decisions/starved-retries.md): why a sharp limit on queries of the archive refused one retry for a minute.
- [small-files.md](decisions/small-files.md): which small files a power cut could take, and the one way to write them.
- [feed.md](decisions/feed.md): streaming accepted payments from any past point, with no state in the nodes.
- [horizon.md](decisions/horizon.md): forgetting expired payments safely, so that nodes do not grow with the ledger's age.
- [scattered-expiries.md](decisions/scattered-expiries.md): why clients could choose how many files a node opens, and how large a sealed file is.
- [cache-misses.md](decisions/cache-misses.md): what a replica waits for when its caches are cold, and what prefetching can hide.
- [lane-cost.md](decisions/lane-cost.md): measuring 63 lanes on one core, and what that took off their work.
- [flush-policy.md](decisions/flush-policy.md): a budget of packets, and when to send through relays.
- [node-certificates.md](decisions/node-certificates.md): binding a certificate to a node ID, and a separate key for the public API.
- [links.md](decisions/links.md): dialling, noticing death, and certificates between nodes.

## Running and building it

- [placement.md](decisions/placement.md): teams of nodes, what a shard weighs, and when not to repair.
- [operations.md](decisions/operations.md): the console's figures, and what following our own deployment guide found.
- [restartable.md](decisions/restartable.md): why the lack of an alarm does not make a restart safe, and what does.
- [console-charts.md](decisions/console-charts.md): why the node draws the console's charts.
- [reorganisation.md](decisions/reorganisation.md): moving and renaming code, and the evidence that behaviour and speed did not change.
- [node-parts.md](decisions/node-parts.md): splitting the node into crates.
- [libraries.md](decisions/libraries.md): what we took from others, and how we chose it.
