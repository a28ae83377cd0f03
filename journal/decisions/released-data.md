# Testing that a release's data opens

Subject: Upgrades

What users stored with 657d967a must open in every later build. Golden bytes of single types cannot show that, since nobody can be sure of having listed
every type.

| option | why not |
| --- | --- |
| Build the release in the test. | It needs the git history, and minutes. |
| Write old formats with today's code. | A mistake would change the writer and the reader alike. |
| Keep what the release wrote. | Chosen. It is 139 kB. |

`crates/tollgate/tests/releases/make` drives a release through its command line. It leaves payments in each place where one can be: below the horizon,
in history and checkpoints, only in the log, and in doubt in a wallet. It then kills the nodes. The release's own answers are kept, and
`tests/cluster/released.rs` compares them with today's.

Three things would rot.

- **Time.** Renewing the certificates is not enough. Ledger time catches up at only ten times real speed, so after an hour every new payment
  would be `expiry_too_far`. The test sets each process's clock back instead.
- **The place.** A data directory knows its machine and path. The test checks that the node can read the old place, and then runs `move-disk`.
- **Addresses.** The nodes keep theirs, in a range that no other test draws from. A port serves as a lock between two runs.

The data has no split, no node that joined later, and no spool on disk.
