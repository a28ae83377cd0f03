# Empty disks founded the same ledger again from a read-only folder

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_founder_does_not_run_while_an_empty_disk_could_get_its_identity_again`, in the cluster's tests.
- **Cost:** A founder whose folder is read-only, and whose data is elsewhere, does not start until the operator has deleted `data/identity` from the folder.

## How it showed

The nodes' folders were read-only, and their data was on other disks. They later started while those were not mounted, served an empty ledger under the same ID, and its audit passed.

## The cause

The first start copied the founder's identity to the data directory, and only warned if it could not delete the original.

## The fix

Every start now deletes an original that is left, and fails if it cannot. If unused copies of the folders are installed again, no file can
show that they have run. The marks in the archive do, and those nodes wait as any old disks would.

## Review

An independent reviewer added `founders_that_are_installed_again_do_not_found_the_ledger_twice`, which puts unused founders' folders in place of all three disks.
The nodes refuse to serve and the audit fails, and the ledger is whole once the true disks are back.

A second independent reviewer read that test. It waits for the alarm that names the archive's marks, so it cannot pass on nodes that merely failed to start.
