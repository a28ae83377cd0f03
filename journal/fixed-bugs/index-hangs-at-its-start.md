# The index hung at its start, with two schemas or beside one hung database

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `two_schemas_of_one_database_are_made_at_once` and `the_index_starts_beside_a_database_whose_tables_are_locked`.
- **Cost:** None.

## How it showed

An independent tester of the index (a model) found it. No owner was answered for 90 s, and nothing was logged.

## The cause

Advisory locks ignore schemas, so loading an export into two of them waited for itself. The first look at each database had no time limit, and each start took the exclusive lock.

## The fix

Making tables has a lock for each schema. The other locks keep their keys, so that processes of 1.0.0 still exclude these. The first look gets 10 s, and the exclusive lock is taken only if `--readers` has changed.
