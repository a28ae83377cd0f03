# A slow store's log of webhooks was read in part, in vain, or not at all

Subject: The index and webhooks

- **Found by:** an independent tester (a model), who attacked [the fix for slow stores](slow-store-got-no-webhooks.md). That fix caused the first two faults, and the third is also in 1.2.0.
- **Outcome:** Fixed. [A store that fails in the middle of its log](store-fails-amid-its-log.md) was another bug.
- **Test:** `a_part_of_a_slow_stores_log_revives_no_webhook`, `a_slow_store_confirms_a_removal_while_other_owners_set_webhooks` and `a_slow_store_beside_an_emptied_one_is_read`.
- **Cost:** While a store is slow or down, each database reads up to a page more of the log each second. What it lacks of a slow store is held in memory and written in one transaction. We have not timed either.

| how it showed | the cause |
| --- | --- |
| One store was emptied and the database lost. A webhook whose removal had been confirmed was sent payments. | A read that waits for the slow store gave the database one page, which set the webhook. The next quick read reached only the emptied store, and took its end for the log's. |
| While other shops set webhooks, no `DELETE` was confirmed in 80 s. | The database dropped a page if its cursor had moved, and the quick reads always moved it first. |
| One store was emptied and the database lost. The webhooks never came back. | The index waited for a slow store only while it had a record to give it. |

One rule now covers all three. Whenever the quick reads miss a store, another read waits for every store and goes on to the end of each log. The database takes all of that or nothing. The read starts where the last read of every store ended, which the quick reads do not move while they miss one.

Taking a page whatever the cursor says would have been shorter. But a database that was put back during the read would then skip records.
