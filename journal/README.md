# The journal

This is the record of why Tollgate is built as it is. Each entry opens with its decision, whether that still stands, its key figure, and
the options that lost. The rest gives the problem, the measurements and our wrong guesses. For how things work now, read
[the architecture](../docs/architecture.md). [The glossary](../docs/glossary.md) defines the terms.

| folder | what it holds |
| --- | --- |
| [Decisions](decisions/README.md) | Each key design decision, by subject. |
| [Open bugs](open-bugs/README.md) | The causes of [the known issues](../docs/known-issues.md). [Suspected faults without a test](untested.md) have a list of their own. |
| [Limits](limits/README.md) | The faults that no fix can cover. |
| [Fixed bugs](fixed-bugs/README.md) | Each fixed bug, by subject. |
| [Retired](retired/README.md) | Designs, figures and lists that were replaced. |

Entries under the subject "Recovery before witnesses" describe mechanisms that [have been deleted](decisions/one-way.md), such as vouches, eras and replays.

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
| early child | A payment that arrives before its parent. |
| orphan | A payment whose parent never arrives. |
| resolver | The part of a validator that asks a payment's home about an old claim. |
| tail | The uncommitted end of a replica's log. |
| tombstone | The record that a removed replica leaves on its node. |
| turn | One pass of a lane's loop, in which it handles its input and produces its output. |
| grid | The routing in which a request between two nodes may pass through one other node, so that each node needs few links. |
| panel | The nodes, up to five, that confirm that all see the same store of the archive. |
| muster | After witnesses are abandoned, a new leader's poll of all voters. |
| beat, haste, hub | See [the rules for packets](../crates/server/mesh/README.md). |
| roster, seal, anchor | See [the rules of replication](../crates/core/multiraft/README.md). |
| IFMA | An AVX-512 extension that makes signatures several times faster to verify. |
| reference check | The CPU time of one unbatched signature verification, used to compare machines. |
