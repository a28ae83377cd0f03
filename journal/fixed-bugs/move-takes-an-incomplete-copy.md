# `move-archive` passed an incomplete copy, and old stores that it had not told

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_move_is_refused_while_a_copy_is_cut_short_or_the_old_stores_are_not_mounted`
- **Cost:** A move that keeps one store now lists every file too. No node archives while the whole panel is silent.

## How it showed

An independent tester of the operator's tools (a model) interrupted `cp`, which left one segment cut short, and `cp -au` then skipped it. The command passed, and closed the only stores that had those payments. It also passed an empty copy beside a store that had just replaced a lost one.

A reviewer (a model) saw by reading that cut-off nodes could archive on into old stores that the command had not reached.

## The cause

The command compared only names, and nothing at all if an original stayed. It took a path with no archive for a lost store, though that may only be unmounted. And most of the directory could stand in for the whole panel, so two parts of a cluster could each confirm other stores.

## The fix

It always compares, by name and size, and reads a copy whose size differs. Unless an original stays, it needs a store that the nodes last used, or `--give-up-old-stores`. We first asked for every old path, which a tester (a model) showed to refuse a sound move if the nodes mount the stores elsewhere.

New stores are used only once the whole panel has them, and a node now writes only while one of the panel sees its store. So old and new stores are in use together for one lease of 25 s at most. That rule has no test of its own.
If the operator gives up stores that cut-off nodes still use, the new ones stay unused or show a gap, and the files must be copied over.
