# The guarantees of a cluster without witnesses

These are the assumptions and limits of 657d967a. They still describe a cluster that was formed without witnesses.

## What is assumed

- Nodes may crash, pause, lose power or be cut off, in any number and at any moment. They do not lie.
- Messages may be lost, copied, reordered or arrive very late.
- A disk keeps what it has reported as synced. In each shard, a minority of the replicas (one of three, two of
  five) may at any one time break that rule, by coming back old, empty or corrupt.
- A copy of a data directory that is opened on another machine, or at another path, joins as a new node. Two processes
  [can still run as one node](../retired/replication-without-witnesses.md#two-processes-with-one-identity), as when a hung machine wakes after its clone has started. That
  counts as one old disk in each of its shards. Once the stand-in has rejoined a shard, the first process never counts
  towards a majority there again, whoever restarts, and it exits when it hears so.
- A machine may be reverted or cloned together with its memory, as when a snapshot of a running virtual machine is resumed. That too counts as one old disk in each
  of its shards. The process does not rejoin, so a shard may stop until an operator acts, but no answer about a payment or a coin is wrong. If several machines of a shard are reverted together, the marks stop it, [unless the archive is out](../fixed-bugs/outage-forgotten.md). Pausing and live migration are safe, and so is booting from a snapshot of the disk alone.
- Damage to a disk is random, so checksums detect it. Clients cannot steer them: what a client chose is masked in the log, and hashed with a secret key elsewhere.
- The archive is [never restored together with the disks](../limits/everything-goes-back.md), and one of its stores keeps each file.
- Clients may be hostile, with or without a token. But whoever holds a node's key or an admin's token is trusted.
- Clocks may be wrong and may jump. Of the six promises, only the 10 s of promise 3 depends on a clock, or on
  how fast the machines are. Wrong clocks can make payments [expire early or late](#known-limits), but `expired` is true even then.
- An operator who **vouches** for a disk takes over the responsibility for promise 6. If that disk had in fact
  been rolled back, or the node has meanwhile run on another copy of it, or a hung process may yet wake on such a copy, the shard may stop. If a second voter
  has forgotten too, acked payments can be lost. A vouch covers only the process that is running when it is given.

A shard **has a majority** when more than half of its replicas are running, can reach each other and have
rejoined. A replica that restarts rejoins only after it has heard from *every* other voter of its shard (with five replicas, from three that have rejoined), or has
been vouched for, because nothing else can tell a restart from a rollback. So while one of three replicas is
gone, restarting a second stalls the shard. During a move it must hear from the learner too, which may have become a voter.

A shard is **healthy** when it has a majority, and the replicas of that majority:

- need no snapshot to catch up, and have room in memory and on disk;
- can be reached from the client's endpoint;
- complete a write, which is a round trip and a sync, within 150 ms, and have the processor time to do so under their load.

[Each answer also waits for the archive](../retired/replication-without-witnesses.md#holding-answers). The shard's other replicas may be down, slow or cut off, provided that every store of the archive then answers quickly.

## The open bugs, by promise

Each of these breaks a promise above, or one of [the longer list](../../docs/guarantees.md), in the case that it names. [The README](../../docs/known-issues.md) describes them all.

| promise | broken when |
| --- | --- |
| 1, 2, 4 and 6, and final answers | A majority of a shard's disks go back in time, and the archive cannot show it: [it was out or slow](../fixed-bugs/outage-forgotten.md) (even if [one process restarts](../fixed-bugs/restart-beside-a-reverted-machine.md)), the machines are reverted with their memory while the only store with [the mark is down](../limits/mark-in-one-store.md) or [into an outage](../fixed-bugs/reverted-into-an-outage.md), [it goes back too](../limits/everything-goes-back.md), or every store loses [the last marks](../fixed-bugs/last-marks-lost-everywhere.md). Or [every disk with a payment goes back](../limits/all-holders-lose-an-entry.md) before it is archived. Or a second accepted loss, with no marks left and a directory that does not know of the first, [brings back a payment that the first gave up](../fixed-bugs/given-up-payment-leaves-no-trace.md). Or marks are lost twice, the second loss leaves their register as the first did, and a machine is [reverted to the time of the first](../fixed-bugs/vouch-outlives-its-loss.md). |
| 1 and 2, after an accepted loss | A replay [misjudges the last payments of the surviving log](../fixed-bugs/replay-undoes-acked-payments.md). |
| 3, and a valid spend within 10 s | [Machines, links or the archive are slow](#claims-that-outlast-10-s), or a shard waits for a snapshot, for the archive or for a replay. |
| 4: a status is given | A shard [replays the archive](../fixed-bugs/replay-outlasts-the-limits.md), a client has [too many old requests waiting](../fixed-bugs/many-old-statuses-at-one-lane.md), or one store is lost [just after the other was replaced](../open-bugs/store-lost-before-a-copy-is-believed.md). |
| 5: other shards go on | A stalled shard [fills the others' disks](../fixed-bugs/stalled-shard-stops-horizons.md). |
| Payments go on while the archive is down | A shard [lacks a voter](../fixed-bugs/voter-and-store-down.md), [one voter](../fixed-bugs/one-reboot-in-an-outage.md) or [a majority](../fixed-bugs/reboot-in-an-outage.md) has rebooted (a majority needs [every store](../fixed-bugs/reboot-with-a-store-down.md)), two have [restarted together](../fixed-bugs/restarts-together-in-an-outage.md), or an election has [overwritten an entry](../fixed-bugs/overwritten-in-an-outage.md), even if [only one store is down](../fixed-bugs/overwritten-with-a-store-down.md). |
| Every accepted payment is kept | Every store [loses a file between two reads](../limits/damage-between-reads.md), or the whole panel [mounts copies](../fixed-bugs/complete-copies.md) that are then thrown away. |
| The audit balances | An accepted loss [keeps a payment without its parent](../fixed-bugs/restore-creates-money.md). |
| 3: all or nothing, and the audit balances | An accepted loss takes a payment from its home, and [its inputs stay spent on other shards](../fixed-bugs/partial-loss-destroys-money.md). |
| Recovery needs no operator | A replica restarts while a partner [is down](../fixed-bugs/restart-stall.md) or [has lost its disk](../fixed-bugs/empty-disk-and-restart.md). Two histories have met, after [a false vouch](../fixed-bugs/unreleased-fork-needs-an-operator.md), [a revived shard](../fixed-bugs/restart-does-not-end-a-fork.md) or [a vouched clone](../fixed-bugs/twins-with-a-store-each.md). [Both twins exit.](../fixed-bugs/both-twins-exit-after-a-cut.md) The stores are remounted while [a node of the panel is dead](../open-bugs/dead-panel-nodes.md). A replay meets [a split that was lost](../fixed-bugs/applied-split-stops-the-replay.md). A restore [keeps newer nodes](../fixed-bugs/restore-beside-newer-nodes.md). |
| A cluster recovers from overload | Clients [resend on a timer](../open-bugs/stale-copies-pile-up.md), far beyond its capacity. |
| Wrong clocks refuse no valid payment, and expiry is timely | [Most clocks are ahead](../open-bugs/all-clocks-ahead.md), which [can spread](../fixed-bugs/lead-spreads.md) to other shards. Or a clock is slow after an outage, [with every voter up](../fixed-bugs/one-clock-of-three.md) or [with one missing](../fixed-bugs/two-clocks-after-outage.md). |
| Near a limit of memory or disk, payments get `ledger_full` | A shard has split, and its full follower [has not heard of that](../fixed-bugs/new-shard-on-full-memory.md). |
| A status is never wrong | One simulated run with an accepted loss answers `not_found` wrongly, [for a reason that is not known](../fixed-bugs/wrong-not-found-in-one-seed.md). |
| A revoked token stops working | A node [hears from nobody who knows of the revocation](../fixed-bugs/revoked-token-pays.md), or the cluster is [restored while the archive is down](../fixed-bugs/restore-in-an-outage-revives-tokens.md). |
| Exactly the tokens that the directory lists work | The directory and the archive [go back to before an accepted loss](../fixed-bugs/view-with-a-lost-era.md), and a node remembers it. |
| A confirmed change of credentials or settings is kept | A vouched clone [forks the directory](../fixed-bugs/vouched-clone-forks-the-directory.md), which can also stop it. |
| A client harms only itself | It [fills the ledger with coins](../fixed-bugs/token-fills-ledger.md), or [shares a proxy's connection](../fixed-bugs/shared-proxy-connection.md). |
| `this replica is current` is true | A machine was [paused together with its clock](../fixed-bugs/current-with-a-stopped-clock.md). |

## Known limits

- **No command recovers a shard that has lost its majority for good,** short of [a cold restore](../../docs/deployment.md) of the whole cluster. It refuses for ever, and the coins that its
  payments have claimed elsewhere stay held. Losing one disk during a repair, or one zone
  during a move, [does not cause this](../decisions/moves-and-repairs.md). Nor does any command, unless it accepts the loss.
  But a removed node counts as a lost disk until its replicas are rebuilt. The simulator counts a run as one of `lost_majorities` only if a
  majority of a shard's disks are lost or old, and then demands only right answers, and an end to the claims that do not need that shard.
- **Expiry and timestamps go by [ledger time](../../docs/architecture.md#time), which is only as good as the clocks.** While most of the cluster's clocks are ahead,
  a shard that hears no right one gains up to nine seconds a second. Once it is five minutes ahead, payments with the default lifetime expire at once,
  and that ends only when true time has caught up. After an outage its time is behind, for a ninth as long as the outage lasted. Then a payment
  can be accepted after its expiry by your clock, and its timestamp is early. A new ledger takes its first time from the clocks with no limit,
  so if most of any shard's were far ahead at that moment, create the ledger again.
- **A long outage, a silent node and a slow clock in one shard can together refuse payments.** Two clocks cannot show which is wrong. If the shard has been off
  for about two hours or more, and comes back with one voter missing, one clock as slow and no majority of right clocks among the nodes that the directory hears, it answers `expiry_too_far` until either fault is repaired.
- **The archive is about 10 s behind,** and further during an outage. If every replica of a shard is lost, so are the payments that it had not uploaded. [A restore](../../docs/deployment.md) brings back all the others, but needs a backup of the nodes to start from.
- **Old payments are only as available, and as safe, as the archive.** Below the [horizon](../../docs/architecture.md#the-horizon), a status, a resubmission or a look-up is answered from it, 2,000 times a second at each node, and the rest wait their turn.
  If a sealed file is lost or damaged in every store, those answers are `archive_unavailable`, and never `expired`.
- **One stalled shard, or the directory, stops every horizon.** History then grows on all nodes until it is back, and a shard whose disk reaches its reserve refuses payments.
- **One of the archive's stores must keep each file.** Every file is in two stores, and nodes restore one from the other. They find a lost or truncated file by comparing listings, about 5,000 names
  a second at each node. Damaged rows are found only by reading. Every file is read back whole from every store within 30 days, or `archive_behind` says that it was not. A file that every store loses or damages between two such reads is lost.
- **A mistake that every node makes cannot be told from a move of the archive.** Private copies, copies that lack a shard's newest files, and copies of one store lose nothing, at any number of nodes. Nor do complete copies
  of all stores, while one node of the panel (the five oldest, from each zone in turn) has not mounted them. But if the whole panel mounts them, the archive has been moved, and throwing those copies away
  loses what was written to them. A majority is enough for that if the copies are clones of whole file systems, which keep their inodes, or for a node that has never known the true stores.
  If such a copy is a fork, it can deny accepted payments.
- **The public port bounds what a client can take, but cannot keep every other client quick.** Nothing that arrives there shares a
  thread with replication, and the memory that it holds is [limited](../../docs/protocol.md#limits). But a flood from hundreds of addresses, or
  from a client's own address, can delay or drop that client's *new* connections, and health checks too. Floods of raw packets
  must be stopped by a firewall. A token with the `pay` scope can keep the port's threads busy, which slows that node's other
  clients until it is revoked. Its rate limit bounds how fast it adds coins, and not how many.
- **A shard is not moved or repaired in the middle of a split.** Until the new shard has committed an entry, the source shard serves, but keeps its members and does not split again.
- **Zones must be within about 100 ms of each other,** as a round trip. A write can take two of those, and a
  validator takes a shard whose writes last over 150 ms for congested. Further apart, it would throttle healthy shards
  and answer `overloaded`. This follows from constants that cannot be set; the scenarios add no delay.
- **Some repairs wait for an operator.** A replica that restarts while another is gone may need `tollgate vouch`. So may a
  new shard's replica on a node that was down at the split, or has restarted since.
  A dead voter is waited for until its successor is whole, or its node is removed. Nothing is rebuilt while most of a zone or a third of
  the cluster is silent, or if no machine is left to take the replica. See the [runbook](../../docs/runbook.md).
- **A hung process and its stand-in can both exit.** A process that wakes, and [for 2 s reaches only a new shard](../fixed-bugs/both-twins-exit-after-a-cut.md), may
  supersede its stand-in there while it is itself superseded elsewhere. No answer is wrong. Start one of them again.
- **Old disks are noticed only as far as the marks go.** If a majority of a shard's replicas come back on old disks, or former members
  do, or an old disk is vouched for, the archive's [marks](../retired/replication-without-witnesses.md#marks-when-a-majority-may-have-forgotten) make the shard refuse. An answer waits until a mark covers it. While rounds fail in every store, or take over half a second, it is enough that every voter has its entry.
  The mark then follows as soon as it can. Until it has, [two voters that forget the entry](../fixed-bugs/outage-forgotten.md) can lose it unnoticed, if they are vouched for or the third forgets it too. So can disks that go back together with the archive, which
  [no protocol can notice](../limits/everything-goes-back.md).
  While just one store is down, the mark is [only in the other](../limits/mark-in-one-store.md). Machines that are reverted with their memory can then lose the entry unnoticed, if they resume when only the store without the mark answers.
- **A shard that lacks a voter needs every store of the archive, and one whose voter has [rebooted](../fixed-bugs/one-reboot-in-an-outage.md) needs any store,** as does one whose voters have [restarted together](../fixed-bugs/restarts-together-in-an-outage.md). One whose election has [overwritten a follower's entry](../fixed-bugs/overwritten-in-an-outage.md) needs [every store](../fixed-bugs/overwritten-with-a-store-down.md). Until it has them, it [waits](../retired/replication-without-witnesses.md#holding-answers) as if it had no majority, says `archive_unavailable`, and raises an alarm.
  While no store answers, no replica is moved or repaired.
- **After a reboot of a majority, a shard waits for [every store](../fixed-bugs/reboot-with-a-store-down.md) of the archive,** to read those marks.
- **A payment is no quicker than the archive.** Each of its steps [waits for a write and a read there](../fixed-bugs/answers-wait-for-the-archive.md), with every voter up too.

### Claims that outlast 10 s

These are known bugs. No answer is wrong in any of them, and the entries have the measured boundaries.

- A node dies while [disks take about 700 ms to sync, or nodes stand still for a second or more](../open-bugs/claims-on-slow-machines.md). With a load average of 170 to 400 on 32
  cores, claims lasted 12 s in one run and 25 s in another.
- Disks take 400 ms or more to sync, or 300 ms beside a slow archive, and [rivals pass a coin among themselves](../open-bugs/rivals-on-slow-disks.md).
- A node dies or returns while [the links between nodes are overloaded](../open-bugs/claims-queue-on-narrow-links.md).
- A shard's majority includes a replica that is too far behind for the log. It commits nothing until that one has [copied a snapshot](../fixed-bugs/claims-wait-for-a-snapshot.md), which takes long for a large shard or a long spool.
- A shard lacks a voter, and the archive is [slow](../fixed-bugs/claims-on-a-slow-archive.md) or [a store is down](../fixed-bugs/voter-and-store-down.md).
- Every node is up, but disks take 500 ms or more to sync, and [the archive is slow too](../fixed-bugs/claims-on-a-slow-archive.md).
- A shard [replays the archive](../fixed-bugs/replay-outlasts-the-limits.md) after an accepted loss.
- A node cannot confirm a store, because its peers [object to it in turn](../fixed-bugs/objections-in-turn.md).
