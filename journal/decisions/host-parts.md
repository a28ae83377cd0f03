# The parts that a host's replicas share, and those of a lane

Subject: The code and its documents

- **Decision:** What the replicas of a host share is divided into parts with private fields, in `multiraft/src/io`. A lane's spools,
  clocks and quotas each own their state.
- **Status:** In use. It changed no behaviour.
- **Key figure:** 24 functions take all that a host shares, where 111 did. The circle of 16 files is gone.
- **What we missed:** The code was to get no longer. It grew by about 320 lines, without its tests.

## The problem

`HostContext` had 33 public fields, and any of 20 files could change any of them. A signature did not tell whether a function sent a
message, wrote to the log or only read the time. `Lane` had the same fault on a smaller scale. The payment path was about to be rewritten on top of both.

## What we did

- The outbox, the log writer, the process's standing, the node's condition, the disk's room, the pace of checkpoints and the random draws
  are structs of their own. The standing had been spread over three files.
- A replica's parts, such as `Election` and `Fetcher`, keep their own handles to the tuning and the disk, which never change. That alone left
  most functions needing only the time, or nothing.
- `SavedReplica`, `AppliedState` and `GroupEntry` moved below the replica, since Raft's wrapper and the witnessing need them. A leader's `Serving`
  left the file that joins it to the replica. These moves broke the circle, at a cost of 18 lines.
- `Lane::poll` takes the wall clock and gives the spans. The five facts that a lane only passes on to the directory are kept in one `LaneReport`.

| | before | after |
| --- | --- | --- |
| Fields of `HostContext`, now `HostParts` | 33 | 12, of which 8 are parts |
| Functions that take it whole | 111, in 20 files | 24, in 8 files, all of them the replica's own |
| Files of `multiraft` that import each other in a circle | 16 | 0 |
| Fields of `Lane` | 38 | 30 |
| Public methods of `Lane` | 24 | 21 |
| Lines of `lane.rs` | 865 | 785 |
| Lines of `multiraft`, without tests | 9,698 | 9,981 |
| Lines of `lane`, without tests | 2,547 | 2,562 |
| `fingerprint` of `tollgate-sim --seeds 0..100 --json` | 4091791022 | the same after each step |
| µs for a payment in `lane_cost`, on each of three cores | 19.26, 18.05, 18.73 | 19.29, 18.28, 18.68 |

The two builds of `lane_cost` ran [at once on one core](lane-cost.md#how-we-measured), whose ratios repeat to within about 2%. The second column
also has the removal of the branches on format 26, which saved 18 lines.

## What stays, and why

- **`HostParts` is still passed whole to whatever sends.** An envelope needs the outbox, the standing, the node's condition, the time and the random
  draws. A tick or a poll needs nearly every part, and would have ten parameters.
- **The outbox has no random numbers of its own.** That would spare its callers a parameter, but give every seed another course, and so cost us the proof that nothing changed.
- **A lane's queues of requests, replies and messages** are left to the rewrite of the payment path.
- **The new lines** are the parts' constructors, accessors and imports, and signatures that name what they need.

## What went wrong

`lane_cost` accepted no payment, and printed an infinite cost. Its witnesses' clocks read zero, which has held ledger time back since
[witnesses count as clocks](witnesses-as-clocks.md). Nothing runs the example, so nobody saw that. Its witnesses now have a clock, and it fails if it accepts nothing.
Both builds above have that fix.

We could not count instructions. The machine has no such counter, and the example crashes under Valgrind where `rustix` looks for the vDSO.
