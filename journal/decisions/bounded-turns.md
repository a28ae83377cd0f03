# What one client can make a lane do

Subject: Overload and slow machines

- **Decision:** A leader screens about 8,000 inputs for a shard in one turn, and an early child resumes where it waited. A slot is
  divided into parts of at most 32,768 coins. A full shard has a ceiling on its coins. Only the range map says which shards a payment needs.
- **Status:** In use, except for the parts of a slot. [The new coin table](coin-tags.md#the-table) replaced those with parts of at
  most 60,000 coins, which ignore slots, and it still passes `crates/core/ledger/tests/crowded_slot.rs`.
- **Key figure:** 14 MiB of early children froze a node for 15 s. Now the slowest payment of another client takes 67 ms.
- **What lost:** A deadline for each turn, a cap on the coins of a slot, and refusing every payment that adds a coin to a full shard.

A hostile reading of e2d949f found four ways in which a client with an ordinary token could hurt everybody else. A lane is one thread, and
it also sends its replicas' heartbeats, so a long step there stalls all of its shards.

The counts below come from the tests, run on the ledger of 5a0bd6e and of c662ca6. The times after the fixes come from one run of each
attack with all four fixes, on a shared machine with far more work than cores, beside a client that paid ten times a second. They show that the stalls are gone, and no more.
The options that lost were judged on paper and not built.

## Early children (cd347a3)

A parked Commit was judged whole each time one more of its parents arrived, and all that a request woke was judged before the lane
did anything else. The attack parks 100 children with 2,048 parents each, and then sends the first parent of the chain.

| look-ups in the history | before | the test allows |
| --- | --- | --- |
| one child whose 500 parents arrive one by one | 126,252 | under 2,500 |
| one turn, when 50 orphans of 2,048 inputs arrive | 102,450 | 12,288 |
| two payments of 100 spent inputs | 202 | 4 |

Two things were wrong, and fixing either alone leaves an attack. So a child goes on from the input that it waited for, which makes the work
linear, and a turn has an allowance, which spreads it out. What exceeds the allowance waits in a backlog that is fair between clients.

| option | why not |
| --- | --- |
| A deadline for each turn | The ledger reads no clock, and the simulator could not repeat a run that depended on one. |
| Wait for all of a child's parents at once | It takes an entry for each input, and the last parent still wakes all children in one step. |
| Fewer inputs in a payment | It changes the protocol, and the work would still be quadratic. |
| One backlog in order of arrival | The node lives, but everybody on the shard waits behind the pile. |

## A crowded slot (879b0ea)

A payment that follows keeps its input's slot, so a client can put every coin in one. A checkpoint copied a slot at once, and then copied what was
left of it for every piece: 36 s for 9 million coins, against 69 ms when they were spread out. Three more steps had the same assumption.

| one step, with 2 million coins in a slot | allocated before | the test allows |
| --- | --- | --- |
| a piece of a checkpoint | 459 MiB | 12 MiB |
| a split inside the slot | 282 MiB | 12 MiB |
| packing it while it empties | 254 MiB | 12 MiB |
| growing its index | just over 12 MiB, at the first step that failed | 12 MiB |

Fixing only the second copy would have made the checkpoint linear, and left all four stalls. A cap on the coins of a slot would let one client lock
others out of theirs. Dividing by a fixed number of further bits fails too, since a client can choose those bits by trying nonces.
So a part that grows too large is halved at the median of its whole IDs. While 9 million coins went under one 32-bit prefix, and
each node wrote a checkpoint of 375 MB, the slowest payment of the other client took 87 ms.

## `ledger_full` (5d340f3)

A full shard refused payments with more outputs than inputs. But inputs on other shards free nothing here, so a client made coins elsewhere
and moved them in, until nodes with a limit of 150 MiB held 353. The same attack is now stopped by `ledger_full`, with the largest node at 150 MiB.

The simplest rule counts only the inputs at home. It would refuse a sweep that frees two thousand coins elsewhere and makes one here, and sweeps
are how a full cluster makes room. An exception for payments with one output would be the same hole, only slower. So a full shard may hold 4,096 more
coins than the fewest that it has held since it became full. Outputs count from when they are queued, and inputs only once they are spent.

At first only the leader kept this ceiling, and only the leader was told of a full follower. So every new leader allowed 4,096 more coins (20 changes of
leader took a shard from 1,000 coins to 21,000 in a test), and accepted anything at all until its first tick. Now every member is told, and keeps a ceiling.
It is still not replicated: a replica that restarts or is added measures from the coins that it then holds, which gives too low a ceiling if it is far behind.

## The other half of a slot (c662ca6)

To find the shards that a payment needs, we skipped inputs in the home's slot. That is wrong once a split lies inside a slot, and a hot slot is just
where one does. A flood could reach the other half although it was under backpressure, slow or silent. The payment's crate cannot know where
shards end, so the range map now answers.

## Why our own tests missed these

- **Our loads were heavy, but never wide and early at once.** The children of `early-children` have two inputs, and a simulated payment has a dozen at most.
  Quadratic work does not show with so few. The scenario for sweeps has wide payments, but never a pile of them that waits for many parents.
- **The simulator cannot see a long step.** Its clock stands still while a lane works, so a turn of 15 s takes no time there. The new tests count
  look-ups and bytes allocated, which are the same on any machine.
- **The table's tests checked what a checkpoint held, and not what it cost.** They used at most 256 coins. The benchmarks spread their
  coins evenly, as random IDs do, although following lets a client choose.
- **The tests of `ledger_full` restated the rule.** They sent a mint and a sweep. None asked whether a full shard can grow, and the simulator's
  full node only reports a number, which no check compares with its coins.
- **The test of backpressure split at the edge of a slot,** and asked only for a status, which has no inputs.

## What is still open

- The allowance is for each shard, so a turn's bound grows with the shards that a lane leads. Applying is bounded apart from it, at 2 MiB of log for a group at a time.
- Reads are not counted. At most 32,768 wait at a shard, and they are answered in one step.
- Parts never merged, so an emptied one kept a few pages until the replica was next loaded from a checkpoint. Those of the new
  coin table do merge.
- The ceiling is not replicated, so a replica that restarts or is added may allow 4,096 coins more. A client can also use up that
  room, and others are then left with payments that make no more coins than they spend at home.
- None of this stops a client from filling the ledger with dust. That takes limits on what each client may add.
