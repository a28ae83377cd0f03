# A removed webhook returned if a store failed in the middle of its log

Subject: The index and webhooks

- **Found by:** the developer (a model) of [a fix for slow stores](slow-store-was-read-in-part.md), by reading. A script then showed it on real processes.
- **Outcome:** Fixed.
- **Test:** `a_store_that_fails_amid_its_log_revives_no_webhook_and_stops_no_other_store`.
- **Cost:** A database that is over 32 entries behind reads them twice, and each of two stores gives three times the pages. One that keeps up makes no further call. With 1,500 entries, a new index first listed its webhooks after 3.0 to 3.2 s, against 1.2.0's 1.1 to 1.3. With 20, both took 0.08 to 0.09 s. Those are three probes in turns on a shared machine, with our build less optimized.

**How it showed.** The index's database was lost, one store had lost the log, and the other could not read an entry of its second page. A webhook whose removal had been confirmed was listed again.

**The cause.** The database took each page as it came. The first set the webhook. The next read reached only the emptied store, whose end passed for the log's.

**The fix.** A database takes a page only once it has every removal that follows it in that store. So when a page says that there is more, the index first reads on to that store's end, and takes only the removals.
If the store fails on the way, its page is dropped, and it counts as down. Whatever fails later, the process included, no part of a log can revive a webhook.

Stores have no names, but a read that gives a single mark is continued only by the store that holds it. So nodes and the stored cursor are unchanged.

| what we did not build | why |
| --- | --- |
| Send nothing until the failed store is back | It would stop all webhooks beside a store that is whole. |
| Go on if another store's log is as long | An emptied store grows again. |
| Read each log into memory, and write it in one transaction | A long log would never fit into the database's time limit. |

Our first version began again at each read, so one bad entry far into a log would have delayed every request by the whole way there. The index now tries the place of the last failure first.
The read that waits for slow stores does still go that way in the background, again and again, until the entry can be read.
