# The upgrade from 657d967a, and one format number

Subject: Upgrades

## The problem

657d967a has no witnesses, and its commit indexes cover entries that none has marked, so its logs cannot be used once every answer needs a mark. The way left was a restore, which lost much.
A node of that release uploads nothing when it stops, so the last 10 s of acks were only on its disks. Every range became a hole, and the tokens, the authority and every live cursor of the feed ended.

That build cannot be changed. So whatever stops it, and whatever proves its archive complete, must be something that it already does.

## What stops the old cluster

These were argued from its code. Only the last was built.

| option | why not |
| --- | --- |
| Trust that the clients have stopped, and watch the counters until the nodes are gone | A payment between the last look and the stop is acked and lost. Nothing stops a restart. |
| Revoke every token | An insecure cluster has none, an admin can pay, and the revocations would have to be undone for the new cluster. |
| `max_lifetime_s = 1` | A client that retries until its expiry gets through in its last second. |
| Stop the nodes, and read their logs | It keeps that release's log, checkpoints and state machine in this build for good, and needs a command on each machine. |
| Compare the archive's marks with the last state seen | An idle shard logs its time every 5 s, and SIGTERM hands over leaderships. So the marks move without a payment. |
| **Write a mark that no log has** | Chosen. A leader reads the marks before each answer, and a start reads them too. It needs no restart, and the nodes stay up to be questioned. |

Since the fence comes first, the proof is about a state that no longer changes, and not about the operator's word. An idle shard meets the fence only with its next entry, so that takes up to 5 s.

Nodes copy the fence into their own files of marks. So it cannot be lifted while they run, and `--cancel` rewrites those files without it. The fence has no released position, or it would displace the true marks.

**What it does not stop:** that release answers without marks while every store is out, and `vouch --accept-loss` overrides them. So the command watches the spools until each node has gone, and a node of this build makes the old data unusable.

## The rest

| question | chosen | rejected, and why |
| --- | --- | --- |
| The cut | The second after the highest watermark or ledger time in any node's metrics. The streams are closed there, so the plan is an ordinary one with nothing carried. | The archive's lowest watermark: live readers are beyond it, and carried payments get new serials. This machine's clock: ledger time may be ahead of it. |
| The hashes of tokens | One node's `view` file, checked against the listed credentials and the archive's revocations. | The API leaves them out. Asking as a peer would keep that release's wire here. |
| How nodes get their genesis | From the archive, without the tag key, which each has in its old identity. Only a disk with old data becomes a founder. | New folders to copy to each machine, which lose edits of `node.toml` and certificates from other authorities. |
| Repeats | Nothing in the genesis is random, and each step leaves a note in every store. | State in the operator's folder, which a cancel from another machine leaves stale. |

A stopped cluster must be started once more with its own build. That is the price of keeping none of its replication here.

## Figures

All from a machine at three times its cores' load, with unoptimised code, so they are upper bounds.

| run | result |
| --- | --- |
| `up` with 12 shards, after a crash | 14 s from the command to its end: 8 s for the last upload and the idle time, and 5 s for the fence. |
| Two buckets of MinIO, 300,001 coins | 6.9 s from the fence to the proof, and 4.8 s more to the new epoch. |
| The scenario `upgrade`, at 500 payments a second | 26,909 payments, each fed once to one reader across the upgrade, and no violation. |
| The same at 1,000 a second, at ten times the cores' load | 63,386 payments, and no violation. One payment that spanned a stop took 30 s. |
| `rolling-upgrade`, between two builds that differ in their commit | No payment failed. The slowest took 1.8 s, which misses the aim of 1 s. |

## What was wrong at first

- Revoked tokens were left to the archive's list, which nodes then ceased to read. They were still refused, but as unknown. The genesis now has their hashes.
- A test took a wallet's balance for fixed, although a payment in doubt at the crash may be accepted at the next start, or not.

**Not built:** the upgrade of a ledger that an accepted loss has left with more than was minted. Its audit fails, so the command refuses it before the fence.

## One format

The wire, the storage, the data directory and a witness's disk had a version each, and only a comment asked that they be raised. They are now one number, above all four.

- **A connection or a file names the format, and not each message or entry in it.** Nothing reaches a node by another way, so a check of each could never fail. The next format can mark its place in a log with an entry of a new kind.
- **At first the directory named no format, and a handshake gave no range.** [Now they do](rolling-upgrades.md). With one format, that code could be tested only against an invented second one. Nor does this release need it: a later build speaks this format until
  every process runs that build, and can add both with its own. What must be fixed now is what this build sends and stores, and golden bytes do that.
- **The golden bytes are recorded, and not written by hand:** one message from the simulator for each variant, and the folders of a crashed cluster. A schema derived from the types would also cover rare variants, but not the bytes inside entries and files.
  Calls between nodes outside their links have no golden bytes.
- **The commit is known only to the program.** In a library it would rebuild every crate at each commit.

## In detail: the fence

A shard of that release answers only after reading its members' marks in the archive, and stops if it lacks an entry that one names. The fence is a mark that no log has. It holds across restarts.
The proof follows it: no shard serves, most voters of each have applied their whole log, no spool has a record, and the archive has the coins that the audit counts. So a client that was not stopped can make the upgrade refuse, but cannot lose a payment by it.

Until a node has started with this build, two things still let that release pass the fence: an outage of every store, and `vouch --accept-loss`. So the new epoch begins only once [the nodes have read their own logs](../fixed-bugs/old-nodes-pass-the-fence.md).
