# Replacing the issuer

Subject: Assets, issuers and imports

- **Decision:** A mint states its issuer, and its home compares that with the issuer in its own log. A rotation stops the old issuer on every shard, is archived with one time, and then starts the new one. Only the recovery owner signs it.
- **Status:** In use.
- **Key figure:** A rotation took 1.0 to 2.6 s, and up to 8.0 s with a fault of 3 s in its course.
- **What lost:** Telling the signature threads, a rotation as a payment, a single pass over the shards, and rejecting the old issuer.

## The problem

A stolen issuer key could mint for ever. Once a rotation returns, the old key must mint nothing, whichever node is cut off or comes back on an old disk, and after a restore. Its accepted mints must stay accepted.

## Where the issuer is known

These lost by argument.

| option | why not |
| --- | --- |
| The signature threads take it from the directory | A node that is cut off goes on minting for the thief. One that has heard rejects an accepted mint that is sent again. |
| Each mint claims a coin of authority | Mints would change their bytes, and all depend on one shard. |
| A rotation is a payment | The archive would have it for free. But it has one home, and must bind every shard. |
| The old key ends at an expiry | The thief keeps up to an hour. |

Since a mint names its issuer, checking its signatures needs no state that changes. The rest is in the shard's log, so witnesses, checkpoints and splits protect it as they do coins.

## The model

`ledger/tests/rotation_model.rs` has two drivers that crash, writes that come again, shards' times that drift, a split and a restore. It has 30,539 states. It was written with the shard's rule, and before the steps were built.

| without this rule | this happens |
| --- | --- |
| The archive has the rotation before any shard starts the new issuer. | A restore keeps a new issuer's mint, and the audit calls it forged. |
| The new issuer waits until its shard's watermark reaches the rotation's time. | A shard that is behind dates a new mint within the old issuer's term. |
| A shard ignores an earlier step. | A late copy stops the new issuer. |
| A split inherits the issuer. | The founding key mints on the new shard. |
| The wrong issuer gets a retry. | The new issuer signs the same body, and bytes that were rejected are then `accepted`. |

The first idea was a final rejection, with the rotation's number in each mint. The last row ended it, and the retry needs no number.

## Who may rotate

Letting the issuer replace itself would spare the cold key a routine change. But a thief could then use up each number while the cold key's holders were still signing for it. So only the recovery owner signs.
The founding issuer is its own, which leaves every stored ledger as it is. The price is that a ledger is exposed until its first rotation, so the route also needs an admin's token.

## Costs

Nobody mints between the two passes, and an outage of one store prolongs that. Stopping the thief comes first, and does not wait for the archive. Each of the three steps waits for the directory's next view. Passing that on directly might save most of the two seconds, which is not worth a second path.

An import takes its turn under a key that only a single issuer can work out. Holders of different keys of a policy share no secret, so theirs follows from the policy. A client that has seen the policy and guesses the set's name could thus delay an import, [until reservations were kept for tokens without a rate limit](../fixed-bugs/a-stranger-delays-an-import.md).

## Checking the scenario

With a split made to forget the issuer, `issuer-rotation` failed, but only three rotations after it had asked for splits. The first splits fell within a rotation, whose second pass repaired them. It now waits for a split, and checks the issuers, before it rotates again.

One of its next three runs found a fault that has nothing to do with issuers: a transfer of 19 inputs was told `input_held`, with no rival. A payment's own earlier ticket can make a coin contested, and on a slow log its Claim then pauses for rivals. That pause was reported as a wait for one, and no longer is.
`tests/shard/copies.rs` reproduces the false report. The run's record cannot show that it took this path, but reading found no other.
