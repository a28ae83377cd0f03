# Marks overlap under one number

Subject: Witnesses

- **Decision:** A leader whose entries wait for the mark before theirs leaves its marks open, and extends them under the same number without waiting for answers.
- **Status:** In use from format 27.
- **Key figure:** In a script with an entry in each step and witnesses two steps away, every entry commits as quickly as a lone one. With closed marks some take longer. It has not been timed with delays between zones.
- **What lost:** A higher number on condition that the witness holds the last, and extensions that nobody closes. Both spend a coin twice.

## The problem

A leader could take the next number only once a quorum had answered for the present one. So an entry waited for the mark before its own: half a round trip to the witnesses on average,
once they are further away than the time between entries. A payment with a claim pays that twice. With zones 25 ms apart that is about 25 of the median's 197 ms, by arithmetic.

## The options

| rule | what happens |
| --- | --- |
| A witness takes number n + 1 early, if it holds this leader's mark n. | One witness takes both, while a rival's n is chosen at the other two. A third leader adopts n + 1 from the first witness, and never reads the rival's. |
| A witness takes any extension under the same number. | A successor reads mark n at a quorum, and goes on to n + 1. The old leader then extends n there, and commits what the successor lacks. |
| The same, until another leader has asked. | A leader that is reverted with its memory is its own successor. |
| **The same, until any slot that is not open has come. Answers to open slots never end a number.** | This is Paxos's division: closing is the promise, and extending is the accept. |

We believed the second and then the third for a while, and found their flaws by argument. The model then found the same flaw when the last rule was left out.

Marks are open only for a second after an entry has gained from that. So a quiet cluster sends what it did, and the closed path stays in daily use.

**We first let marks overlap at any witness, and that was wrong.** One whose syncs take 500 ms was then always in a sync, so each mark waited for two. In the simulator's slow rings, a lone payment's median rose to 3.6 s, and a test failed.
Marks now stay closed while witnesses take 80 ms or more, from where [they gather marks](../../crates/core/witness-rules/src/gathering.rs) instead. A leader cannot tell a slow disk from a long way, so zones 80 ms apart gain nothing.

## Checks

`numbers` has open marks, extensions and closings, against leaders that hold any log and use any reply however late. It holds with a change of roster (0.35 and 0.43 million states), with a witness's twin (1 million),
and with a restart and an old disk (11 million). It finds two histories without either new rule. Only two numbers were searched, and extensions by one or two entries.

`ranks` is unchanged. It assumes that whoever leaves a number has read the mark that is chosen under it. A closed mark extends every chosen one, and has their leader and rank. That step is argued, and not searched.

The simulator excuses a stalled run if two marks of one number and rank differ, and no voter could seal. Two marks of one series now fit that too, so the excuse is slightly wider than it was.

The scripts in `witnessed/overlap.rs` catch three planted bugs: `extend-closed-mark`, `extend-without-hash` and `move-on-from-open-mark`.

## In detail

1. A witness that takes an open mark notes that in memory. A restart closes every mark.
2. It takes a longer mark of the same number, leader and rank only while its own is open, and only if the slot names its own mark's hash.
3. Every slot that is not open closes the mark, a mere reading too.
4. An open mark is chosen when a quorum returns exactly it. At any other answer the leader offers it again, closed, and the [usual rules](witness-model.md#in-detail-the-leaders-rules) apply to those answers.
5. Seals, and marks that end a roster, are closed. At most 16 marks are under way.
6. A witness that has missed a mark can take no further extension. So a series ends after 64 marks or a quiet second, and a mark with the next number follows it.
7. Of the stored marks of one number and leader, the longest counts.
