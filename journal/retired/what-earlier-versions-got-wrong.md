# What earlier versions got wrong

Earlier versions passed all our fault tests, and still did not keep their promises. Outside reviews, and the work that followed them, found these faults, nearly
all in cases that our tests had assumed away. They are fixed, and each now has a test. **Do not run f27bd9e or anything older.**

- **A coin could be spent twice.** A majority of a shard's disks could go back in time unnoticed, and a node took a vouch for an old disk. A hung node could wake after
  a stand-in had started from its backup, and vote on stale state. Synced writes could vanish from the end of a log. A vouched clone, or a machine that was reverted with its memory, could fork a shard.
- **The ledger could be lost although sound copies existed.** Two flipped bits were enough, or a crafted payment and a power cut, or a `node remove` that an alarm advised.
- **Accepted payments went missing from the archive,** when nodes had mounted copies of it, or when its one store lost a file.
- **Clients were given wrong answers.** The Python client called accepted payments rejected after a `fork`, `import` minted rows twice, the feed skipped payments, and the
  wallet let a shop be "paid" with its own change.
- **A coin could be kept from its owner** by payments that could never be accepted, or by a leader whose disk hung.
- **A stranger could stop the cluster,** a client could fill a node's memory, a revoked admin could return, and `bench` could mint into a real ledger.

## What the first version got wrong

The first version (e2d949f) claimed the same promises, and gave no wrong answer under ordinary faults, including real power loss. An
outside checker, a hostile reading of the code and a trial as a new user then found the faults below. Each link leads to the fix, and to
why our own tests had missed the fault.

| what could happen | cause | now |
| --- | --- | --- |
| **A coin was spent twice.** | A hung node woke after a stand-in had started from its backup, and voted without rejoining. We had assumed, without saying so, that a process is dead before its successor starts. | [Each group orders the starts of its members.](../decisions/twins.md) |
| **A coin was spent twice.** | One flipped bit in the newest log file was taken for a torn write. Synced writes vanished silently, and the runbook then said to vouch. | [A node now distinguishes damage from a torn write, and refuses a vouch when it cannot.](../decisions/damaged-logs.md) |
| **A coin was spent twice,** in later versions too. | A hung node could still count again, in six more ways. Four came from a new shard that inherited its source's order of starts. | [A split names who may skip rejoining, and a data directory is bound to its machine.](../decisions/naming-starts.md) |
| Acked payments could be lost. | A vouch also covered later starts within five minutes, on any disk. | [A vouch names the running process.](../decisions/twins.md) |
| A shard was lost for good. | A move passed through four voters, two in one zone. A repair dropped a good copy before its successor existed. | [Moves use joint consensus, and repairs add before they remove.](../decisions/moves-and-repairs.md) |
| A new shard stalled, or a claim outlived its 10 s. | A follower skipped a split by a snapshot, or finished its own checkpoint before fetching one. | [Splits have a simpler design, and a snapshot comes first.](../decisions/splits.md) |
| An owner could not spend a coin. | Payments that could never be accepted held it in turn, or were resent for ever. | [A contested coin goes only to a payment that passes a dry run.](../decisions/starvation.md) |
| Answers were misleading. | `no_majority` was answered on a healthy cluster, and rejection codes did not follow the documented order. | [The first is fixed, and the protocol now states the true order.](../decisions/starvation.md#the-two-untrue-answers) |
| A shop or a payer lost money. | The wallet accepted a shop's own change, or one coin twice, and paid mistyped keys. The Python client took any 2xx for acceptance. | [Invoices have their own keys, addresses have checksums, and weak keys are refused.](../decisions/being-paid.md) |
| A client with no token stopped the cluster. | The public port shared threads with replication, and could be made to hold gigabytes. | [The port has its own threads and quotas.](../decisions/hostile-clients.md) |
| A client with a token froze or filled a node. | A lane's turn had no bound, `ledger_full` could be bypassed, and limits counted requests. | [Turns are bounded](../decisions/bounded-turns.md), and [limits count cost](../decisions/hostile-clients.md#limits-by-cost). |
| Credentials allowed too much. | Any node's key could speak for every node, and a token for metrics could pay. | [Certificates are bound to node IDs](../decisions/node-certificates.md), and [tokens have scopes](../../docs/deployment.md#credentials). |
| A stalled cluster could not say why. | All alarms came from the directory, which could be stalled too. | [Every node reports what it waits for.](../decisions/twins.md#vouching-and-status) |
