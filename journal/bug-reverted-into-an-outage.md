# Machines that are all reverted to a moment in an outage take the shortcut at first

- **Outcome:** Partly fixed.
- **Test:** `machines_that_are_reverted_to_an_outage_release_no_rival_at_once`, which is expected to fail. `machines_that_are_reverted_to_an_outage_try_the_archive_afresh` passes.
- **Cost:** None.
- **Still open:** If all machines of a shard are reverted with their memory to a moment at which the archive was out, they answer without it until their next exchange has ended, or for 300 ms if they begin none. A coin that was spent after the snapshot can be spent again in that time.

## The cause

A lane remembers that the archive is [out](../docs/replication.md#when-the-archive-is-out), so that only the first answers of an outage wait. A snapshot has that verdict too.

## The fix so far

Before [marks came first](bug-shortcut-forgotten.md), such machines never read the marks. Now the verdict lapses unless exchanges go on failing. An exchange that hung at the snapshot may hang on for its 10 s.

## A fix to try

Let each answer give the archive a chance of its own: it takes the shortcut only once an exchange that began after it has failed, or has been late. Beside a store that fails at once, that costs little.
Beside one that hangs, each step of each payment would take half a second, and a lane would need several exchanges under way.
