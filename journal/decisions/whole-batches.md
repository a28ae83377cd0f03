# A turn's requests as one batch, and quiet Claims

Subject: Speed

- **Decision:** A validator writes a turn's requests for all shards into one batch, and a call's number says where its record is.
- **Status:** In use. Quiet Claims, by which a shard tells the validator of a grant only when that is needed, gained nothing at first. They came into use [with team leaders](a-leaders-lane.md).
  The two are the first of [six stages](#the-stages-that-remain) toward a batch that stays whole from the socket to apply.
- **Key figure:** With 63 lanes on one core, a payment takes 12% less after the first change, and 3% less again after the second. On nine real nodes, the two together gained nothing beyond the noise.
- **What lost:** On paper: a timer for `CommitOffer` in the validator, and a validator that asks again for a grant. In the simulator: withholding replies by a timer alone.

## The problem

A review put a lane's validator, leader and apply at 22 µs a payment, against a floor of 3.9. [Three](batches.md) [earlier](batched-calls.md) [attempts](applying-in-batches.md) had found a flat profile.
So we took call stacks (`perf record --call-graph dwarf`) of [`lane_cost`](lane-cost.md#how-we-measured), and added them up by stage. Each column is one profile, of 3,600 to 6,000 samples.

| % of a lane | `9 60`, before | `63 16`, before | `63 16`, after both changes |
| --- | --- | --- | --- |
| validator: starting payments and look-ups | 9 | 10 | 7 |
| validator: taking replies | 15 | 17 | 10 |
| validator: sending | 2 | 5 | 5 |
| leader: decoding requests, Offers and reads | 12 | 11 | 12 |
| leader: screening | 11 | 9 | 12 |
| three applies | 25 | 20 | 27 |
| the rest: Raft, entries, encoding, witnesses | 26 | 28 | 27 |

The validator was the largest part, and most of it was the first touch of memory that belonged to one message. On 63 nodes a payment is 4.4 messages, and each had a buffer, a reference count and a record.

## What each change gained

The machine was shared, with a load average of 70 to 190. The builds ran at once on one core, on three cores, so a row compares only with itself.

| µs a payment in `lane_cost` | before | after | messages | bytes |
| --- | --- | --- | --- | --- |
| One batch a turn, 63 nodes | 17.3, 17.9, 18.3 | 15.4, 15.3, 16.1 | 4.38, as before | 1,796, as before |
| the same, 6 nodes | 13.8, 14.2, 12.5 | 12.5, 13.1, 11.5 | 0.97, as before | 1,551, as before |
| Quiet Claims, 63 nodes | 16.4, 18.0, 15.9 | 15.7, 17.4, 15.6 | 4.38 → 3.97 | 1,796 → 1,731 |
| the same, 6 nodes | 14.1, 12.9, 13.0 | 13.7, **13.0**, 12.2 | 0.97, as before | 1,551 → 1,506 |

The last two rows are from before leaders noted who sends them grants. That program's clients do not route, so a validator hears from every shard anyway. When clients send to the home's team,
replies to Claims are nearly all that a validator hears from other teams, and should be worth more. We have not measured that.

On a quiet 32-core EPYC without IFMA, nine nodes with `cores=2` took `retail` at 72,000 a second for 10 s, with files in memory, in three turns. **Nothing differs beyond the noise.** A saving of 2 µs could not show there.

| | µs a payment | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 3b03aba3 | 124.0, 118.6, 120.0 | 15.9, 14.9, 15.5 | 35.3, 33.0, 34.3 |
| with both changes | 121.7, 117.4, 123.4 | 15.0, 14.4, 15.6 | 33.0, 31.7, 34.0 |

So measure quiet Claims again with team leaders and many teams, before anything is built on them.

## Why so

**One batch.** Requests are appended to one buffer, which the processor can foresee, and are copied into messages when the turn ends. That is one copy more, of bytes that are in the cache.
The high bits of a call's number were already a counter, so they now index a ring, and a hash table is left only for calls that are singled out. Batches end in order, and need no count of their calls.

**Quiet Claims.** One rule removes both messages that only a failure needs. A validator sends `CommitOffer` when it has heard every grant, so if it hears none, it sends none.

| question | options | why |
| --- | --- | --- |
| Who waits? | The validator, which then asks again; or **the input's shard**. | A second Claim would be logged, just when the shard is slow. The leader has a row for the coin anyway, and sees the Settle. |
| How does the home know that a late `CommitOffer` needs no copy? | Keep each Offer for a second; or **look in its queue and history**. | Nothing removes a quiet Offer's entry, and a second of them would fill the table. |
| Does the home's answer show that the input's shard is well? | Wholly; not at all; or **for its speed, and not for its silence**. | Otherwise a shard whose replies are cut off would never get a detour, or one would be judged by its slowest Claims alone. |

## Wrong guesses

- **That a timer is enough.** The attack `slow-leader` failed in four seeds of eight: a payment took 110 ms, where 41 are allowed. When a home hands over, the validator sends its Offer again, but the grants
  are gone with the old leader. That leader now redirects those who sent it grants, and they tell their validators at once.
- **That the replies were most of the validator's cost.** They were 1.2 for each payment, and removing them gained a quarter of what the buffers did.

## What quiet Claims cost

- After a lost grant, a lost Offer or a split of the home, a payment waits up to 110 ms, where it took only hops. The validator's word also no longer overtakes a grant on a slow route.
- A child that follows an offered parent through one validator is held until that parent is accepted, and not only until it is granted.
- A validator that is sending only Claims to a dead shard suspects it about 60 ms later.

## Checks

[The model](../../crates/testing/sim/tests/claims/model/mod.rs) already let any grant be late or lost, so no rule of safety changed. With that commit, and after its code, we added a case in which no grant is heard and no shard resolves a claim (3,049 states),
and the one trap for batches that it lacked: a bit that flips in a validator. [The other three](batches.md#the-rules-that-a-batch-would-need) were there.

With both changes, the simulator passed 3,400 seeds in format 27 and 2,000 in format 26, and eight seeds of every attack in each. The new attack `quiet-offers` fails in format 26, as it must.
It still catches the 16 planted bugs that concern claims and calls. Seventeen scenarios passed under their light loads, `rolling-upgrade` from deabbc1e among them. We did not run `overload` or `retry-storm`
at full size, which is what would show a wrong judgement of a shard's health.

A new test with over a million open calls found that the oldest and the newest could get one number. The oldest now leaves the ring before the next is numbered. That fix came after most of the runs above.
The first change alone then passed 1,500 seeds in format 27, 500 in format 26, and eight of every attack in format 27.

`slow-leader` fails in 42 of the seeds below 200 without these changes, and in 41 with them. None is among the eight that the tests run. In the one that we traced, the election itself took 58 ms.

## In detail: quiet writes

1. A validator marks an Offer and its Claims quiet if the cluster uses format 27 and it has no limit on any shard. A copy is never quiet.
2. The input's leader sends the grant to the home, and keeps its reply in the coin's row. The Settle drops it.
3. It does not keep the reply if the Claim took 60 ms, if the payment is traced, or if the coin has a reply waiting already.
4. It sends the reply at its first tick 60 ms after the Claim came, or when another payment asks for the coin, or at a Release.
5. It sends all such replies when it splits or steps down, when it knows no leader for a grant, and when its lane gets a route. A leader that steps down sends a route to each lane that sent it a grant in the last two ticks.
6. Any answer of the home but `Busy` ends the validator's quiet calls. Each counts as a write of the input's shard, and is owed a reply only from 60 ms on.
7. The home forgets a quiet Offer when it takes it up. It ignores a `CommitOffer` for a payment in its queue, answers `accepted` from its history, and otherwise asks for the Commit.
8. When a tick sends such a reply, the lane probes the payment's home, unless that shard's leader has itself sent grants to this lane in the last two ticks. Nothing else would show it that the leader has died.

## The stages that remain

[Stages 3 and 4 are now built](a-leaders-lane.md), in a simpler form, and 6 proved not worth it. The gains are estimates from the last column above, for 63 nodes. Even all four would leave about 10 µs, of which the three applies are 4.

| stage | design | deletes | gain |
| --- | --- | --- | --- |
| 3. One message for a lane | `Batches::take` sorts by leader and lane, and writes a short header before each shard's run. The leader's replies go into one flat list a turn, sorted by requester. The receiver slices the packet, and allocates nothing. | The leader's map of replies, a `LaneMessage` for each shard, the look-ups of health for each message | 10%, and the mesh's cost for each message |
| 4. The leader reads views | Claims, Commits and Settles are screened as `RequestView`s, from which a `Step` borrows. An Offer keeps a place in its message, and the tags of its claimed inputs. Only a write that meets an obstacle becomes a `PendingWrite`, and goes to `Contests`. | `ShardRequest` and `Write` on the common path, `Arrivals`, the copy of each Offer | 10% |
| 5. One batch from the signatures | The signature thread writes IDs, checksums and payments into one buffer, and an attempt keeps a range of it. The responses go back as one list. | A reference count and a move for each payment, `Lane::prefetch` | 3%, and some of admission |
| 6. No attempt until an obstacle | A quiet payment is a row with its ticket and its range. `accepted` settles it from the bytes. Anything else makes an `Attempt` that has offered, as [modelled](batches.md#the-rules-that-a-batch-would-need). | Tasks and calls on the common path, `Validator::warm` | 8% |

- Stage 3 changes what is sent. A sender must know how many lanes the receiver has, or the receiver must divide the message. A congested link must still put claims' endings first.
- In stage 4, `judge_step` stays the only judge, and the checksum is tested before it. A kept Offer must not pin a large message for long.
- Stage 6 needs stage 2, since a row cannot hear a grant. Keep tickets, grants and call numbers as they are: naming a payment by its place saves only bytes, and needs two more rules of safety.
- Give `lane_cost` team leaders and clients that route first. Their messages are fuller, so stage 3 may gain less than it does here.
