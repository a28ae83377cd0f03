# One record and one timer for a batch of requests

Subject: Speed

- **Decision:** A validator writes each request once, into the bytes of its shard's batch. The batch has the record and the timer, and each payment keeps its `Attempt`. A payment is validated on its home's lane.
- **Status:** In use since 48531c28, 916e71e9 and 2c7c1d8a. A batch now holds [a turn's requests for all shards](whole-batches.md).
- **Key figure:** The lanes save about 0.6 µs a payment, of 14. The choice of lane takes 3.5 to 4.8 ms off the median.
- **What lost:** A batch that replaces the attempts too, on its estimate. Larger batches of signatures. [A verifier of our own](vector-signatures.md).

## The problem

A `retail` payment becomes 5.1 requests, and 2.4 of them await replies. Each was cloned into a record of some 300 bytes, moved into a list, and encoded with borsh. Every tick then read every record and every task.
On six overloaded nodes those two scans took 3.7% of the lanes' time, and they grow with the backlog.

## The options

| design | what remains for each payment | what is written twice |
| --- | --- | --- |
| [The modelled batch](batches.md), which hears only `accepted` | a place in the batch | the start and end of an attempt, a shard's health, the order of a chain, traces |
| **A batch under the attempts** | a task, and a small entry for each call | nothing |

We estimated that the first would save 0.5 µs more than the second, which is a hundredth of a payment. It needs four new rules, and each is a double spend if it is wrong. So we built the second. It changes no ticket, grant or call number,
and so no rule of safety. The model of the first stays in the tests.

A call is **singled out** of its batch when it is parked or turned away, when a route changes, or after 200 ms. Its record is then decoded from the batch's bytes, with the timers that it would have had.
`a_call_fares_the_same_in_a_batch_as_singled_out` plays random replies, delays and splits twice, once with every call singled out at once. Both runs must send the same messages and set the same limits.

A Commit's payment is now a slice of its message, so one parked write could keep a megabyte. The leader therefore copies what it parks, queues in its backlog or keeps as an Offer. A Commit that is singled out is also a copy, so a slow payment takes twice its bytes at its validator.

## What each change gained

The machine was an EPYC with IFMA, at a load average of 45 to 100. For `lane_cost 6 50`, the builds ran at once on one core. That was done on three cores, twice.

| lanes, µs a payment | first time | second time |
| --- | --- | --- |
| before | 13.70, 16.05, 18.38 | 12.35, 13.72, 17.51 |
| batches as bytes, with no scans (48531c28) | 13.08, 15.20, 18.05 | 12.12, 13.61, 14.66 |
| and reused buffers, fetched ahead of the writing (2c7c1d8a) | 12.90, 14.95, 18.00 | 11.88, 13.35, 16.29 |

**We had expected 2 to 3 µs.** Borsh and the moves were little of the cost. Most is probably the first touch of each cache line, and a batch's bytes are as cold as the records were. `lane_cost` has no backlog, so it shows little of the scans.

The next rows are pairs of clusters side by side: `bench --nodes 3 --set cores=5 --coins 1000000 --rate 120000 --seconds 6 --discard-archive`, with files in memory and clients that send to the home's leader.

| without → with | median, ms | p99, ms | µs a payment |
| --- | --- | --- | --- |
| the home's own lane, in place of the next (916e71e9) | 29.6 → 24.8; 26.5 → 23.0 | 62.7 → 59.9; 58.1 → 50.7 | 48.8 → 48.6; 46.2 → 45.1 |
| letting 100 payments gather for 3 ms, in place of 50 for 1.5 (not kept) | 26.6 → 28.2 | 68.1 → 68.6 | 46.7 → 46.5 |

The next lane had been chosen so that two threads share a chain's work. A chain stays in one slot, so a slot that gets 16 payments in a row still goes there.

## Storms and overload

These compare 8dd51726 with ee159a9a, which has many other changes too. Each is one run on the busy machine, with `--capacity 60000`, and none had a violation. We did not run `overload`.

| scenario | figure | before | after |
| --- | --- | --- | --- |
| `storm` | all rivals answered, without and with claims | 83 and 168 ms | 64 and 140 ms |
| | p99 before the storm | 37 ms | 51 ms |
| | writes that rivals with claims put into the hot shard's log (the aim is 99) | 2 | **401** |
| `sweep-chain` | links a second, of 50,000 | 49,454 | 49,827 |
| | bystanders' p99 | 47 ms | 59 ms |
| `retry-storm` | accepted, as a multiple of the stated capacity | 1.79 | 1.65 |

Both builds missed `retry-storm`'s aim for recovery in these short runs.

The 401 seems to follow the machine's load. In shorter storms, several at once, the old build logged 2, 2, 81, 536 and 6,297 writes. The newer builds logged 2 to 5,540 in eleven runs, and over 99 in five of them. Seven more runs, two of them of the old build, did not end in our time limit.

Three starved runs of ee159a9a, which ran together, told 3 to 6 payments `input_held` although they had no rival. That is the symptom that b22efaaa [has since fixed](issuer-rotation.md). Three runs with that fix had none, but neither had five other runs without it.

## A single payment over HTTP

`api_cost` now posts single payments on a hundred connections, with no TLS. They took 26.8, 26.7 and 29.0 µs, and with 82e9eff7 they take 22.9, 22.2 and 24.4, in turns.
That commit has two changes, which we did not time apart. The count of a connection's requests woke the connection at each start and end, and hexadecimal was decoded a byte at a time.
The profile gave each 5 to 6%. Two fifths were in the kernel, and no other function had 4%.

## Fair sharing

The leader's backlog had its own scheduler, and now uses admission's `FairQueue` (fff890c3). A client's turn is 64 inputs, where a newcomer used to go first. The archiver's `PartyQueues` stays, since it schedules nothing: it is one
of tokio's locks for each party, and `flow` has no runtime.

## What is left

Three nodes at 120,000 a second took 50 µs a payment with IFMA, and 67 with the fallback verifier, side by side.

| threads | µs |
| --- | --- |
| lanes, of which a fifth is in the kernel | 22 |
| signatures | 14, or 33 with the fallback |
| network, witnesses and log | 8 |
| API, of which two fifths are in the kernel | 2.7 |

Admission is about a twentieth of the signature threads, so we left its queues as they are. The validator, its messages and the Offers are about 4 µs of the lanes, and none of their functions takes 0.4. Replies still use borsh, for about 0.1 µs.
