# When a replica may say that it is current

Subject: Recovery before witnesses

- **Decision:** A replica that has caught up asks the voters once more. It logs `this replica is current`, and clears its doubts, only when a majority has answered, within one tick and under one settled membership.
- **Status:** In use.
- **Key figure:** With the old behaviour planted, the attack `twin-while-rejoining` fails in 48 seeds of 100, and seed 21267350 fails as before. With the rule, none does.
- **What lost:** Repeating the recovery round before joining, waiting for every voter, a Raft read, and a lease. These were argued, not built.

## The problem

In [seed 21267350](../fixed-bugs/before-f27bd9e.md#an-outranked-stand-in-said-that-it-was-current), a stand-in had every voter's answer, and waited a second for a non-member. Meanwhile its hung original woke,
outranked it, acknowledged five entries and ended. The stand-in then said that it was current. An operator may base a vouch on that line.

A round's answers tell only of *lower* starts. Everything else that a replica does after its round is a message, which a voter refuses if it knows of a higher start. This line was the one
thing that it did unchecked, and any time could pass before it: the wait for non-members, a snapshot, or a slow sync. A start that skips rejoining had never asked at all.

## The options

| option | verdict |
| --- | --- |
| Repeat the round after the wait for non-members | It covers one of the three waits, and delays every start. Joining on old answers does no harm. |
| **Ask again just before the line, and wait for a majority** | Chosen. It uses the recovery request, which a voter already refuses to an outranked start. Serving does not wait for it. |
| The same, but wait for every voter | A replica whose partner died while it caught up would stay in doubt. That is just when the operator needs the line. |
| Ask through Raft's read index | The network may copy a follower's request. Old replies to the first copy could then confirm a client's read that was queued before the second. |
| A lease: a later start waits until the earlier one's answers have expired | It rests on clocks, and slows every restart. |

## What the line cannot promise

It holds as of the answers. Suppose that they are delayed, and that in that time the original wakes, rejoins, acknowledges an entry and ends. No protocol without clocks can prevent that.
To the voters, the original looks like a new start after the stand-in's death, which they must admit. The stand-in receives exactly what it would have received anyway. The original may equally wake
just after the line is logged. So the runbook now repeats the guarantees' condition, that no other process with the node's identity has run.

The simulator's check still demands the line to be true when it is logged, so in principle it can fail again. The original's whole life must now fit into the flight of the answers, where before it had a second or more.

## The model

The model of rejoining had missed this, because it only asked whether a replaced start *counts*. It now also lets a process say that it is current at any time after its round, and finds the old behaviour in six steps.

With the new rule it found two more cases, both of which we accepted at first. The answer may come from a voter that has left the group and does not know it. Or it may come from a partner that is rolled back and has not
yet rejoined, which makes two old disks of three. No later start has registered with either, so the model left those answers out.

## Which answers count

Seed 51 fails on 4e371b5: `n7 says that it is current in 40000000, but has lost entry 31`. We guessed that it had counted a former member that had just been rolled back. The trace shows otherwise.
The stand-in asked as a learner, and at 4,529 ms had one answer of the two that it needed. Its twin then outranked it, and got all its messages for eleven seconds. At 15,429 ms a tombstone told it of a membership
in which it was a voter. Its own answer now counted, and made a majority with the one that was eleven seconds old. We had thought about the time before the question, and not about the time between the answers.

| option | verdict |
| --- | --- |
| Ask again when the membership changes | It fixes the seed, but neither of the model's two cases. |
| Count only the leader's answer | A deposed leader may not know of its removal either, and a group without a leader could clear no doubt. |
| Wait for every voter | It has the price above. |
| **Count only fresh answers from settled replicas** | Chosen. It costs one flag in the answer, and the line waits while a change of membership commits. |

Answers are dropped at every tick, and count only under the membership that they name. A replica is *settled* if it has rejoined, has reached its fence, and holds no uncommitted change of membership.
The asker must be settled too. A change needs a majority, so a settled majority shows that its membership is still in force. The model no longer excuses any answer.
The attack `twin-of-learner` follows the seed, and catches the old rule, which is planted as `current-on-old-answers`, in 87 seeds of 100. With the new rule none fails.
