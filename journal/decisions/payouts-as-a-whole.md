# A payout is judged as a whole

Subject: The index and webhooks

- **Decision:** a lane decides all parts of a payout from one snapshot, and refuses it only when the paid parts are the first ones. With a gap that it cannot fill, it waits and names the paid payees.
- **Status:** stands.
- **Key figure:** no SDK had to change for `payees_paid` to say exactly who is paid.
- **What lost:** a list of paid parts in the refusal; one part at a time; chained parts.

## The problem

A refused payout gave a count of payees, and callers take that for the first ones. [With no fault](../fixed-bugs/payees-paid-was-no-prefix.md) and [after a restore](../fixed-bugs/payout-forgot-its-kept-parts.md), they were not.

## Options

Only the last was built.

| option | why it lost |
| --- | --- |
| Refuse with a list of the paid parts | Released SDKs pass on only the count, so their callers would still pay twice. |
| Give one part a body at a time | It takes 100 round trips in place of 8, and a restore still leaves gaps. |
| Each part spends the change of the one before | A restore would then drop the later parts too. But released SDKs submit an answer's bodies in any order, and a part may have no change. |
| **In order, sixteen at a time, and no refusal while there is a gap** | A payer who cannot fill a gap is in doubt, and not refused. It reads who is paid in the text. |

## A shorter list with the same key

A part's key is a hash of its number and the caller's key, so the index cannot get from a kept part to the first. It must try all 100 numbers. Only a restore can leave a later part without the first, so it tries them only after one, and only for owners that have paid a part.
A posting has a bit for that. Format 4 had none, so a database that is upgraded after a restore counts every owner who has used a key.

We could narrow it to the payments between a restore's cut and its end. A database keeps only the last cut, and shards' clocks differ, so we did not.

## What it costs

These are from the Python SDK, three nodes and SQLite, in the `quick` profile, on a machine whose load average was 200 to 340. The old and new index ran in turn, three times each. So only processor time says much.

| | before | after |
| --- | --- | --- |
| A payout to 100,000 payees: the index's processor time, s | 9.5, 9.7, 5.5 | 10.3, 7.0, 6.9 |
| and its duration, s | 94, 78, 30 | 109, 45, 41 |
| One transfer, ms | 92, 209, 266 | 218, 49, 58 |

Our first version hashed all payees each time that a waiting call asked its lane, and took 5.8 to 6.4 s of processor time where the old one took 4.3 to 4.9. A call now hashes each part once.

On a restored ledger, 1,000 bodies took 50 to 60 ms for an owner who had paid no payout, and 150 to 220 ms for one who had. PostgreSQL was not measured.
