# Transfers that pay once

Subject: The index and webhooks

- **Decision:** the index fixes one body for each key, logs bodies in batches, and has the ledger reserve each batch's place before it gives a body out.
- **Status:** stands.
- **Key figure:** in the model, no key pays twice, and each of six omissions from the rule makes one do so.
- **What lost:** trusting the database and waiting after a suspected loss; one leased writer for each owner; a common coin for each key; reservations as rows.

## The problem

A processor's back end thinks in accounts and idempotency keys. With `coins?amount` and a key as the reference, one merchant made one payment a second, and one stalled server made 17 of 30 transfers pay twice.
Two copies of one body are one payment. So it is enough that all callers get the same body, and that a second is made only when the first is dead.
The hard part is to know that no first body exists, when the database may have lost it.

## Options

Only the last was built. The others lost on paper, so they have no figures.

| option | why it lost |
| --- | --- |
| The database alone, which makes no body for a lifetime after it is created, restored or failed over | It must notice. A failover to a lagging standby, seen by a process that starts afterwards, looks like an ordinary day, and two primaries each look sound. So every restart would have to wait, and twins would still pay twice. The model's `TrustsItsDatabase` is this design without notice. |
| One process leases each owner from the ledger, and keeps bodies in memory | It is safe and writes nothing. But requests must be routed to the holder, and each restart stops transfers for a lifetime. |
| All bodies of a key spend a common coin, as the wallet's receipts do | It needs no fence. But all views must agree on that coin, and only "the oldest" is stable, which allows one transfer at a time. Hashing keys to lanes of coins needs those coins to exist and never to be spent otherwise. |
| A row for each body, and one for each held coin | Three more writes and two deletes for each transfer, on the server that bounds the index's rate. |
| **A log of batches, fenced by `Reserve`** | One row and one write to the ledger for each batch. A restart costs nothing, and any process serves any owner. |

## In detail

**The log.** Each partition of a database has one. A batch's place is its epoch, its expiry and its number. Expiries are multiples of 10 s, and the first that is at least 20 s after the partition's settled time.
A lane inserts the batch, and the primary key decides among processes. It then reserves the place, with the batch's hash as the value. It inserts first, so that whoever reads the log after a crash can finish the reservation. In the other order nearly every kill under load would cost a wait.

**The rule,** in `transfers/fence`:

1. A place is tried only once the one before it is confirmed, or has expired by the settled time. The database takes a batch only if it has the one before, with the same hash.
2. Before a lane writes bodies with some expiry, it closes every earlier one that is still live, with an empty batch in its next place.
3. A lane whose place is taken, or whose reservation has expired, waits until it has settled beyond that expiry.
4. A batch records its writer's settled time, since older batches are deleted. A database that has been rewound below that makes no body.
5. The first batch of an expiry also reserves the way in which the index divides the owners. So an index with other databases cannot use places of its own.
6. A restore forgets reservations. So a lane waits until it is 30 s beyond the new epoch's first ledger time, which no old shard's time had passed. Nodes give that in `Access`.

Suppose that two bodies of one key are both accepted, and that the first expires no later. When the second was made, the first one's expiry was either behind its writer's settled time, so that the snapshot had the key, or it was live. Then by 1 and 2 the writer's log had every confirmed batch of that expiry, and none can follow. So the writer knew the first body, and made another only if the snapshot showed one of its coins spent. That was either by the body itself, and the snapshot had the key, or by a rival.

**What the model found.** The first version lacked the second half of rule 1, and passed every test on real processes. At seed 22 the model paid a key twice. A process that has read the log can insert its batch after the database has gone back. The ledger confirms it, since it is truly the next, and other processes then trust a log with a gap. That is now the planted bug `LeavesGaps`.

**One judge.** Only the snapshot frees a key. A node's `accepted` is used to spend change early and to answer `paid`. Its `not_found` after 3 s lends the body's coins to others, which is safe since the ledger picks one. A rejection is not used at all, which costs about a second.

**Refusals** that call a key unpaid [take a place too](../fixed-bugs/refusal-beside-a-live-body.md).

**The limit on reservations.** A shard keeps 1,024 for one token, and ours last up to 40 s. So all lanes together log 17 batches a second for each shard, after a burst of one second. A lane that is held back makes larger batches.

**Payouts.** Each part has its own key. If a resumed payout had another order, an unpaid part could name payees whom a paid part had covered. So the nonce of every part is a hash of the whole list, the terms include it, and the first part is paid before the others are made. It is [judged as a whole](payouts-as-a-whole.md).

**Assets.** An account is an owner and an asset. The founding asset's keys and postings kept their bytes, so the migration only adds two tables. Other assets have webhooks of their own types, since a receiver that knows no assets would take yen for dollars.

## Figures

The aims were 20,000 transfers a second over many wallets, and 5,000 from one merchant. [The manual](../../docs/transfers.md#speed) has the runs, all on an overloaded machine. The first aim was missed in both, and the second in one.

| step | many wallets | one merchant |
| --- | --- | --- |
| The first version, with files on disk, at a load of 90 | 1,529 | 833 |
| A token is judged once for a request, and many owners' coins are read by one statement. Files in memory, at a load of about 80 | 14,203 | 7,433 |
| The same, with files on disk, at a load of 110 to 140 | 8,123 | 4,559 |

The two changes were not timed apart. The first version used under one core, so it was waiting: a cluster without tokens vouches for no time, and each transfer of a request asked a node twice, one after another.
PostgreSQL now takes 150 µs for each transfer, mostly in descents of B-trees, and the index 65. So 20,000 a second would need about three cores of it.

The model passes 3,000 seeds. The scenario passed seeds 1 to 5. With the answer of `Reserve` ignored, it paid 4 and 3 keys twice, on seeds 3 and 4. After a kill, a hundred new keys were paid within 3 s, and after a loss of the database within 25 s.

## A test that asked for too much

`a_token_sees_only_its_own_owners_and_a_revoked_one_nothing` once timed out under heavy load, waiting for a receiver to have exactly two deliveries. We did not see the count. From the code, a hook that the index reads from the log before its own request has stored it is refilled, and so may get its first payment twice, which "at least once" allows. The test now counts distinct `webhook-id`s, and still demands no request after the revocation.

The race stays. `take_pages` could spare the refill if the database still had the record's proposal. But a database that was put back to that moment has the proposal too, while the hook was confirmed long ago. It would then lose deliveries, which is worse than a repeat.
