# Snapshots of every store allow a second restore, if they are newer than the first plan

- **Outcome:** [Fixed for older snapshots, and for any of only some stores.](../fixed-bugs/snapshot-passes-for-a-store.md) The rest is not reached.
- **Test:** `late_snapshots_of_every_store_give_no_second_restore`, which is expected to fail.
- **Cost:** None.
- **Still open:** Somebody takes snapshots of all stores' volumes between `restore plan --retire` and `restore found`, and later restores from those too. No flag is needed, two clusters run, and a coin can be spent twice. Older snapshots pass as well if no old witness answers.

## The cause

Such snapshots have the stores' IDs and the plan's notes. Only `found` writes anything later, and only to the true stores.

## A fix to try

`found` could leave its claim with the old witnesses, through the call by which a plan announces itself, so that a later plan or `found` is shown it. It would need the old `admin` folder, and operators may stop the witnesses before it runs.
Once no old witness answers, no fix is possible: the snapshots are then just like the stores of a restore that was never finished.
