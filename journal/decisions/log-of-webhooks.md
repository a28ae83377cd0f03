# Webhooks' settings are a log of immutable records

Subject: The index and webhooks

- **Decision:** Each change of a webhook is one immutable record in a log in every store. A webhook is a function of the set of its records, and a database caches them.
- **Status:** Built. It replaces the two-way merge of a database with one sealed copy for each owner.
- **Key figure:** An idle database costs each store three reads a second, and up to one more for each other store, whatever the number of owners. The copies cost a listing of all owners, and a merge of each one every hour.
- **What lost:** Copies for each owner, one log with a shared numbering, a log in folders by time, and a bucket or key file of the index's own.

## The problem

The database and the copies could each be the newer, and a dump was a third source without times. Telling them apart took flags for first-hand copies, triggers, and a guess from a hook's start.
Eight fixes had gone into that, and three wrong answers were left, which a reviewer (a model) showed with scripts:

- A dump lost a webhook that had been removed and set again within seconds.
- On a store that lists in no order, an empty database got back only some of 1,500 webhooks.
- After a start from a backup and a restore with slow clocks, a webhook missed the new epoch's payments.

## The rule

1. A change takes effect once some store has its record. The database takes it only after that. A setting is confirmed then, and [a removal once all stores have it](../fixed-bugs/removed-webhook-came-back.md).
2. Of a hook's records the one with the highest version stands. Its start is the earliest since the last removal. A request without a revision keeps the secret before it as a rival. Only the latest ten records count.
3. So the order of arrival does not matter, nor do repeats. Stores, databases and dumps can only lack records, and all copying is a union.
4. A start is an epoch and a time. The time holds only within that epoch.

A version is the index's clock, raised above every known record of the owner. The database gives it out together with the revision, before the write. So a request that is paused on its way to the log loses to its own retry, whenever it arrives.

## Options

| option | why it lost |
| --- | --- |
| Immutable records in a folder for each owner | Finding what has changed needs a listing of all owners. |
| One numbering for all stores | With stores down in turn, one number gets two records, and a store has gaps at which a new reader stops. |
| Folders by time | A paused writer lands in a folder that every reader has left. |
| Write to the database first, and copy from there | A full store would refuse a change that had already replaced a secret. |
| Wait for every store | It gives one order, but a store's outage would stop all changes. The manual promises that one store is enough. |
| The index's own bucket, without `UseLocker` | It would save the nodes about 300 lines. But every index would need a bucket and its keys, and one that was set up by the manual would lose its protection without a word. The old copies need the locker to be read anyway. |
| A key file in place of the token | It would outlast a token. But a restore does not copy lockers, so the dump would still be needed, and the file is one more thing to lose. |

We chose a log for each store, with entries at the positions 1, 2 and so on, made by create-only writes. Each entry begins with random bytes, so a position with a hash, a *mark*, stands for one store's whole log.
A reader sends its marks, and each store goes on from the furthest that it holds. Nobody needs to name stores, or to list the log. A store that holds no mark is new, has gone back, or belongs to a new token. All three have one remedy: the database appends its records again.

## The model

Before building, we ran a model of two stores and two databases for 3,000 seeds of 120 steps. Stores were down, refused writes, lost their tails, or were both replaced. Databases were put back, and records came late.
It checked that a read misses no record of an answering store, and that each store ends with every confirmed record.

| variant | seeds that fail |
| --- | --- |
| The rule | 0 |
| Marks are positions without hashes | 1,968 |
| A store that holds no mark is not mended | 2,957 |
| Only the latest marks are kept | 0 |

We had guessed that the last would fail. It only costs time: a store that returns is read and written anew. So the cursor keeps the marks of the last whole read too.
`index-rig/tests/hook_log.rs` now runs that model against the real tables, and `hook_faults.rs` does the same with processes.

## In detail

- **Sending.** Each read of the log to its end raises a stamp in the database. A process leases only from a database that has the stamp of its own last read. After a turn that fails or takes 5 s, it waits for a new read. So a paused process sends nothing from a database that was put back. A pause between the lease and the request still looks like a slow network.
- **While stores are down in turn,** a change that only the missing store has is unknown to a database that was lost. It takes effect when that store returns. It is never a confirmed removal.
- **A store whose creates can race** tells several writers that they have won. The model missed that, and s3s-fs showed it: 7 of 70 appends were lost. Reading an append back was not enough, since a slower racer could still replace it. So a writer first leaves its entry as a *bid*, under a name of its own in a folder for that position, and a reader lists that folder once the position exists. A create succeeds only if it found the position empty, so every confirmed bid is there before any reader looks. That costs a write for each append and a small listing for each entry read, and nothing while idle. Reading the bids only to fill a new database would have left out the databases that run. Entries were chained by hashes at first, but two stores with the same winners can have different bids, so one's mark must not pass in the other.
- **A dump** has each hook's summed record in the column `hook`, so importing it is a union too. A row of an earlier release has no version. It yields to any record, except a removal from before its start.
- **The old copies** are imported once into each database. That needs the only listing, which a node makes whole, sorts, and keeps for the following pages.
- **Only the last cut is stored.** A database that learns of a hook two restores after it was set sends it the owner's whole history.

## What is left

- We had expected the index to shrink. It grew by 142 lines. About 170 of its lines only read the tables, dumps and copies of earlier releases.
- Nothing shortens the log. A new database reads all of it, 32 entries a call, and each database reads every owner's records.
- A process appends one entry at a time, of up to 16 records.
- Rows from a dump are still found by a walk over the table `hooks`, at 2,000 rows a second.
- Without the trigger, PostgreSQL refuses a whole dump if the table has one of its rows. So the manual has the table emptied first, which now loses nothing.
