# The keys from before an export

Subject: The index and webhooks

- **Decision:** an index that began from an export reads the earlier keys and refunds from the feed, in the background, and its transfers wait for that.
- **Status:** stands.
- **Key figure:** 1.2.0 refused transfers for 30 days after such a start, and still paid twice. They now wait for one reading of the feed.
- **What lost:** keys in exports; reading the archive's files at the start; a narrower guess.

## The problem

[An export has no keys](../fixed-bugs/export-forgot-keys-and-refunds.md), and a key must pay once for the life of the ledger. Databases and exports that 1.2.0 has made must serve too.

## Options

Only the last was built, so the others have no figures.

| option | why it lost |
| --- | --- |
| Refuse a sale that a restore may have let return | It mends one of three cases, and keeps the 30 days. |
| Keys and refunded sums in exports | It would start soonest. But keys are never spent, so each export would rewrite all that the ledger has ever had. And every stored export and database lacks them, so it needs one of the next two as well. |
| Read the archive's files before the index starts | Balances would wait too. An existing database would need the archive's credentials, which the index has only for its first start. |
| **Read the feed, beside the readers** | One mechanism serves new and old databases, and needs no setting. |

## In detail

The reading has a cursor of its own in each database. A write takes effect only if the database still has the cursor that the writer last gave it, so one that is put back from a backup gets no gap.
Databases with the same cursor share one reading. Rows may come twice, since the feed refuses a cursor that some shard has taken beyond a restore's cut, and the reading then goes on from its complete time.
A restore below the export empties the database, as before.

One process reads all shards, whatever `--readers` says. It stores only keys and what bears on refunds. On a ledger of about 130,000 payments without keys, it took 2.2 s and 0.5 s of the index's processor time, where a new index took 13.3 s and 7.5 s. That is one run each, on an overloaded machine. No large ledger was measured.
If the archive has lost an old file, the feed stops there and transfers wait. The index then cannot know which keys that file had.
