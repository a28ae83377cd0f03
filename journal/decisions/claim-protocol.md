# The claim protocol

Subject: Claims and rivals

- **Decision:** Two-phase commit in which the payment's home shard records the decision, and each claim names the attempts that rely on it.
- **Status:** In use. [starvation.md](starvation.md) changed who gets a contested coin, and [ledger-time.md](ledger-time.md) added expiry.
- **Key figure:** Two rounds of Raft before the answer, or one if every input is at home. OpenCBDC takes seven.
- **What lost:** A replicated coordinator, marking inputs spent and undoing that, and claims that expire.

## The problem

A payment's inputs can lie on different shards, and it must take all of them or none. Validators may die at any
step, messages may be copied or arrive very late, and no client can be relied on to come back.

We knew from other ledgers what goes wrong. In OpenCBDC (bb46346e) a lock has no owner, so a loser's abort frees
the winner's coins: after 1,000 racing pairs, 273 to 334 spent inputs could be spent again, although no pair had
both sides acknowledged. Sui has frozen a coin for a day for want of a way to abort. CockroachDB's parallel commits
show how a record that is cleaned too early turns a commit into an abort.

## Options

| option | Raft rounds before the answer | why not |
| --- | --- | --- |
| Two-phase commit with a replicated coordinator | 7 in OpenCBDC, at 271–316 µs of CPU a payment | The coordinator is state to replicate and to fail over. |
| Mark inputs spent, and undo on failure | 2 | The undo is the OpenCBDC bug, unless marks have owners and somebody decides. |
| Claims that expire | 2 | Safety would rest on a clock. |
| **Claims with tickets; the payment's home decides** | 2, or 1 if every input is at home | |

Only the last was built. The first was measured as a peer. The second and third are among the shortcuts that we keep
as planted bugs (`no-tickets`, `trust-busy`, `timer`), to show that our checks catch them.

The home's Commit entry is at once the decision, the spending of its own inputs and the creation of the outputs. That
is what removes the coordinator. With `follow` placement half of retail payments need nothing else.

## What changed between our first plan and the code

- **A final refusal needs no Abort.** The plan had a validator abort every ticket whose Commit was refused. In a
  storm of 20,000 rivals with inputs of their own, that is 20,000 writes in the hot shard's log. If the home says
  that another payment spent an input, or that an input is invalid, no Commit of this payment can ever succeed, so
  the validator releases at once.
- **A grace before giving way.** By the plan, a payment with the higher ID let go as soon as it found a coin held.
  That too costs an Abort for half of a storm's rivals, although the holder is usually accepted milliseconds later.
  Now it waits 200 ms first. A real ring pays those 200 ms once or twice.
- **Waiting for a coin while holding no others is just a claim.** The next attempt claims the contested coin first and alone. No message for
  watching a coin was needed. This, and priority for the lower ID, let doomed payments starve valid ones: see
  [starvation.md](starvation.md).
- **One claim for each input.** A claim for several coins would save bytes for payments with two inputs on one remote
  shard, which is rare in a large cluster, and would have to be divided by a split.
- **Settle names only the coin, and Release only coin and ticket.** Tickets are unique, and a coin that an accepted
  payment holds is spent whoever says so. That takes 32 bytes off each in the log.
- **A stale map restarts the attempt.** If a Commit counts on an input that a split has taken away, the validator
  lets go and starts again, and does not add a claim under the old ticket. So a claim is outstanding only while
  Commit has never been sent, and a grant that comes late can always be released.
- **History keeps the number of outputs**, so that a made-up output index is `no_such_output`, not `spent_or_missing`.
- **Most commits skip the history.** An input that is present and not claimed by this payment proves that the payment
  is not accepted. Only mints, payments with no input at home and refusals look the ID up.

## In detail: look-ups

Spent coins are deleted, but every accepted payment is recorded: by its home until the [horizon](../../docs/architecture.md#the-horizon) passes it, and by the archive for good. So a coin that is absent while its parent is recorded has
been spent, or has another owner than was stated. For each coin a shard keeps only a keyed hash (its *tag*) of the ID and the
owner, so one answer, `spent_or_missing`, covers both. Unless the coin's shard remembers another spender, the validator asks the
home before it rejects a payment, since the spender may be that same payment. Only the home's record shows that a payment is accepted.

"Accepted" and "spent" never change, so a leader answers them from its own state. "Not found", "unspent" and "parent unseen" can change, so the
leader first has a majority and its witnesses confirm that it still leads, as in Raft's ReadIndex. Such reads are batched, and use no leases.

A status query that the leader has not answered in 200 ms is [also put to every member](../../crates/core/validator/src/shard_client/recall.rs) of the shard. Any that has caught up since it
started may say "accepted", or that only the archive knows. It says nothing else. So an acked payment is reported during an election too.
