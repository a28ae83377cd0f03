# Reading all the fixes together

Subject: Testing

- **Decision:** Before the release, a reader who wrote none of the fixes reads them as one change, and above all the places where two of them meet.
- **Status:** Done once, at 9f590ff3.
- **Key figure:** Two bugs, each made of two rules that had been reviewed alone.
- **What lost:** Reviewing each fix only by itself.

## What was read

The whole of the code that releases answers, rejoins, reads and writes marks, installs snapshots, splits, replays and undoes, and stores rows, pages and the log's last writes.
For views, revocations, the validator and the confirming of stores, it was only the changes since eac46144. Older changes to the public API, admission, the mesh and certificates were [read later](#the-public-api-the-mesh-and-the-clients).

## What was found

- [A replay undid acked payments that every disk still had](../fixed-bugs/replay-undoes-acked-payments.md), in a procedure that the runbook calls free of loss.
- [After a long wait, a rebooted voter could not make up for a store](../fixed-bugs/long-wait-leaves-no-room.md).

## What was not

Two commits had had no second reader. In e23f9a90, a page that two sets share cannot change under either, since every write renames a new file into place, and a deleted file is shortened only once its last link is gone.
The step that 0667ea43 gives the simulator is stricter than the one that it replaces. Neither needed a change.

A search, which was not kept, ran bare Raft groups through 6,000 random series of 22 faults and orders: kills, reboots, power cuts, cuts, splits, moves, handovers, long waits, outages of one or both stores, and one old disk.
Two runs in three ended with one store still down. With the second fix above, every shard served again, no replica stopped, and none of the released entries that it had sampled was lost.

## The public API, the mesh and the clients

A second reader later read the changes since f27bd9e to the public API, admission, the mesh, certificates, the validator and the feed, and the code that confirms credentials.
They also read how both SDKs submit, look up and follow the feed, but not the wallet, the Rust sweep or the bulk tools. They looked for false final answers, gaps and repeats in the feed, wrong credentials, replies from an earlier start, panics and hangs.

They found one bug, in older code that the replay had made wrong: [a node remembered a spend that had been lost](../fixed-bugs/node-remembers-a-lost-spend.md). They wrote a test only for that, so the rest has been read and not attacked.

## Lines that were removed from fault tests

Two independent reviewers read what 25 fault tests and checkers have lost since f27bd9e. Most are as strict or stricter. They listed the exceptions, and a third reviewer compared each with f27bd9e.
None of the stricter tests found a fault in the system. A fourth reviewer has [checked the third one's changes](#the-check-of-those-changes).

### Made strict again

| test | what it had lost | what it demands now |
| --- | --- | --- |
| The simulator's archive | It refused an upload beyond its end, before the checker could call that a trim of unarchived payments. | e0184e40 added `check_front` for every upload to a true store, which catches the planted bug `trim-unwitnessed`. Its second reader found it right, but the same refusal also hid an upload that starts inside a segment or with another hash. That fails too now, although no run has been seen to trip it. |
| The simulator's [check of twins](../fixed-bugs/twin-check-of-five.md) | It excused a silent voter for good. | The excuse ends once an envelope has named the stand-in to that voter. So does the older excuse, which makes that part stricter than at f27bd9e. |
| `dead-validator` | With ordinary rounds, it stopped at its first late answer and made no closing checks. Three more attacks ran with quick rounds alone: `forgotten-swap`, `twin-vouched-across-split` and `revival-in-the-dark`. | All four also run their eight seeds beside any archive, through to the closing checks. Each may make only one listed complaint. In 250 seeds of each, nothing else failed. |
| The sweep of damage in storage | It asked whether other replicas are spared only for history and checkpoints, and passed if the whole directory was shut. | Damage to any one file must leave the directory open, and drop only replicas that need that file. The fuzz target asks the same when it edits one file, and passed 1,500 random inputs of that kind. |
| The size of history | It left the manifest out, and allowed 800 bytes for the rest. | The manifest's two blocks and 300 bytes, of which 252 are used. |
| The cluster's test of a full disk | It retried any refusal and any lost connection, after the restart that it had gained. | Two look-ups wait out the restart. Each payment before the disk has room again is sent once, and must get `accepted` or `ledger_full` as the disk allows. |
| The model of flow | Its flood's backlog of 100,000 could be [delayed refusals](../open-bugs/stale-copies-pile-up.md), where it had to be unread requests. | The fix moves the backlog there on purpose. It must now be 800,000, and the flood may get 20 refusals for each payment served. It gets 16, and 60 without the pace, which fails. |

### Left as they are

- **Ten attacks run with [quick rounds](../fixed-bugs/answers-wait-for-the-archive.md), and `dead-validator` with instant ones.** They also run with ordinary rounds and their old limits, where a late answer is expected under an open bug and any other failure is not.
  Those limits are shorter than the rounds that some seeds draw, and an answer must wait for its round.
- **The storage tests accept [a dropped replica](../fixed-bugs/damage-costs-every-replica.md).** They used to accept the loss of every replica for the same damage, so nothing is lost.
- **A row of history takes [48 bytes](../fixed-bugs/rows-of-a-lost-history.md) and not 40.** The test still demands the exact total, so it still shows that no row is written twice.
- **Two cluster tests [sign an expired mint again](../fixed-bugs/flaky-tests.md).** They test horizons, and need mints that live for 3 s or 5 s. Nothing promises an answer so soon, so a true `expired` is a right answer.
  An early `expired` or any other error still fails them, and their limits on horizons and spools are the same.

### The check of those changes

Each is at least as strict as what it replaced. The fourth reviewer made two more changes, which only add steps, and which nobody else has read.

- **The test of a full disk could have failed by chance.** Its look-up was meant to wait for a leader, but any replica may say that a payment is accepted. It now also looks up a coin, which needs the leader,
  and has the second client connect again before its single request. It then passed 12 runs of 12 on an overloaded machine. Each single request has 4 s, as at f27bd9e.
- **The fuzz target draws nothing at random in CI,** which runs only its fixed seeds. It also passed 4,949 random inputs of one to four edits to one file.
- **The simulator's checks, the sweep of damage and the model of flow** have fixed seeds or none. The four attacks keep their old bounds on rounds in their usual runs. The size of history has no timing in it.
- **`plant-bugs.sh` failed at 6363370b,** since `read-behind-follower` was no longer caught. Its test moves the reverted leader's clock on by 60 s, which had become a sign of the revert and closed the shortcut, so the read came too late to be wrong.
  The test now also runs with 0.9 s. It passes, and fails with the planted bug.
