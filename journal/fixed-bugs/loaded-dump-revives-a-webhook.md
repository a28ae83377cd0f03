# A dump that was loaded after the index's start revived a removed webhook

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_dump_that_is_loaded_after_the_start_revives_no_removed_webhook` and `a_dump_of_deabbc1e_is_imported_unless_its_webhook_was_removed_after_its_start`.
- **Cost:** Each lease reads one more row. While no store answers, a row from a dump is sent nothing.

The removed URL was sent every payment since it was first set, although the archive had the removal.

## The cause

The owner already counted as merged, so nothing compared the new row with its copy for up to an hour.
After a change of the index's token even a merge kept the row. The new copies were taken from the database, and [such a copy yields to a dump](copies-undid-edits-of-hooks.md).

## The fix

A lease says whether the row differs from the database's record of it. If so, the sender merges that owner first, whichever process it is.

The database also records whether a request made a change. Such a removal stays first-hand through every copy. It yields only to a row that was set after it, by the row's `since`.
That time trails the clock by a few seconds. So a dump loses a webhook that was removed and set again within those, if the copies are lost and the database's backup is from just between the two requests.

[The log of webhooks](../decisions/log-of-webhooks.md) has since replaced the copies and their merge.
