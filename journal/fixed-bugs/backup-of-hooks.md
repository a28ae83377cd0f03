# The documented backup of `hooks` could not be put back without losing deliveries

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_backup_of_hooks_misses_no_payment_whenever_it_is_put_back_into_sqlite`, and `_into_postgres`. `a_file_of_the_release_keeps_its_webhook_its_secret_and_just_its_queue` covers the upgrade.
- **Cost:** Three more tables, and a look at 2,000 hooks a second. A hook that is put back is sent its whole history again.

## How it showed

An independent tester of the index (a model) found it. Loaded first, the dump stopped the index with "hooks already exists". Loaded later, none of the 20 payments of the outage was delivered. A second tester found the same with SQLite.

## The cause

The index made every table unless `state` existed. Readers queued deliveries only for the hooks that were there as a payment passed, and nothing could tell that a hook had come late.

## The fix

A new table, `queues`, lists the hooks for which this database's readers queue. A hook that is not in it has been put back. The index adds it while no reader writes, and then queues what the readers had passed from the owner's entries, a thousand at a time.
An index that began from a later export lacks those entries, so it reads the whole feed.

A column in `hooks` for how far each was served would have spared the repeats, but the dumps of 1.0.0 would no longer load. A trigger would have spared the search, but it goes into the dump, or is dropped with the table.

A webhook that is newer than the backup [has a copy in the archive](webhooks-newer-than-their-backup.md).

## Review

A tester of the fixes (a model) found two gaps. If one shop had set its webhook again, the duplicate key made PostgreSQL drop the whole dump, and that shop missed the outage's payments. So a trigger now merges such a row after all, at the price of one more complaint when a dump is loaded first.
And a hook that was put back after the index had met a restore was never told of it. `a_hook_that_is_put_back_after_a_restore_is_told_of_it` covers both.
The manual's command for SQLite also gave up on a row after 10 s beside an index that was catching up. It now waits.
