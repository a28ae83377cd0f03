# Checking the documents against the code

Subject: The code and its documents

- **Decision:** A reader who wrote none of the documents checks them before a release, and each open bug is linked from [the promise that it breaks](../../docs/known-issues.md).
- **Status:** Done once, from 0667ea43 on. It was a reading: no step of the runbook was run for it.
- **Key figure:** 24 of the 36 bugs that were then open had no link from any page in `docs/`.
- **What lost:** Leaving the README's list as the only way to find them.

## What was checked

- **By script:** every relative link and anchor; that each name in backticks occurs in the source; and that each message which the runbook quotes does. All did, but for the names of outside tools and of alerts.
- **Against the code:** the commands and flags against `--help`; the settings and their defaults; the alarms' conditions; the limits of the public port; the timeouts and sizes that are named constants; the OpenAPI and gRPC descriptions;
  and the rules for releasing answers, confirming stores and credentials, restarting, vouching and giving up a disk.
- **Against the journal:** each open bug, and the verdicts in [independent-checks.md](independent-checks.md).

The rules for rejoining, lineages, splits, claims and ledger time were read for consistency and for their numbers, and not traced through the code. Nor were the archive's encodings. Old measurements were not compared with their raw results.

## What was wrong

| where | what it said | what is so |
| --- | --- | --- |
| runbook, `disk_nearly_full` | Stopping the full node lets its shards go on. | Not while a store is down, which is the usual cause of the alarm. It holds all their answers. |
| runbook, the last resort | Run `vouch --here` to learn the names of the shards in doubt. | That command vouches for every other replica, even though it fails. |
| runbook, `node_down` | A removal takes the node's votes away at once. | That takes seconds, and needs every store. A partner that restarted 2.9 s after the command stalled 12 shards in the independent check. |
| runbook, `TollgateClaimsStuck` | With quick disks and leaders, it is a new bug, so restart the node. | Held answers, a replay and four known bugs also cause it, and a restart can make those worse. |
| runbook and horizon.md | Nothing is refused because horizons wait. | Sound shards refuse payments once a disk reaches its reserve. |
| guarantees and replication.md | Voters that forget together go unnoticed only if every store was out. | The same holds if the mark reached one store, and only the other answers when they start again. We found this by reading, and no test shows it. |
| the cold restore | It listed what to repeat afterwards. | It left out removals, whose certificates are valid again. |
| deployment | The stores must be quick for a shard that lacks a voter. | Every answer waits for them. A vouch's five minutes were not stated either. |
| protocol | A POST needs its `Content-Type`, and only three routes need no token. | It is not checked, and `/livez`, `/readyz` and the console's files are open too. |
| performance and capacity | The figures were of "this version". | They are older than every fix since f27bd9e, and `--discard-archive` also leaves out the wait for marks. |

No metric or alarm shows that a slow archive has made shards answer without marks. The deployment guide says so.
