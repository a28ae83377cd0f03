# A store that had passed its comparison was not a whole archive

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_store_that_passes_its_comparison_has_every_file_but_those_that_are_anothers_own`
- **Cost:** The first shard's nodes make a few listings for each epoch: at most every 10 s in directories, and every 25 minutes in buckets.

## How it showed

Three independent testers (models), of the restore, of storage and of the operator's tools, replaced stores as the manual says. A restore from the new store then failed, `first_data` reached a second disk, and a node that had missed the upgrade could not start.

## The cause

The comparison copied only four kinds of name. It left out the watermarks that close an ended epoch, the founders' claims and `upgrade/`.

## The fix

Everything in an epoch's folder is now kept in every store, unless it is named as kept up by its writers. So are `upgrade/`, `losses/`, `drill` and the claims of epochs that have begun. Nodes mend these files before they believe a new store, at each start and as a routine, so a store that 1.0.0 filled heals. The offline audit checks those that have checksums.

The top of a store goes by a list instead, since it may hold `lost+found` or other people's files, which must not be copied.

If 1.0.0 has replaced every store in turn, no store has those files, and only a backup brings them back.
