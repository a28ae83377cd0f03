# Attacking the security fixes

Subject: Tokens and security

- **Decision:** An independent reviewer, who wrote none of the fixes, ran the first reproductions again, and then variants that the fixes' tests lack.
- **Status:** Done at a5fe1c8a, with real processes on one machine, which had over ten times more work than cores. So it says nothing about latency.
- **Key figure:** Three new bugs, all about tokens. Two are fixed, and one partly.
- **What lost:** Reading alone. Earlier reviews had read the same code, and found none of the three.

Of the 14 reproductions, 13 passed. That of announced lengths broke off, because the node closes its connection, and passed once it allowed for that.
The scripts also took `credential_too_new` to mean that a node knew a new token, so the two that flood with new tokens were run again with a proper wait. Both passed.

| fix | tried | result |
| --- | --- | --- |
| [Load tools](../fixed-bugs/bench-mints-real-money.md) | Nine forms of `bench` and `tollgate-chaos` in an operator's environment, with a wrong or empty ID, `--import-only`, `--skip-import` and `--resume`. | Nothing was minted into the operator's ledger. |
| [The peer port](../fixed-bugs/peer-port-stranger.md) | 3,000 to 5,000 connections from 200 addresses that said nothing, sent noise, or sent most of a ClientHello of 64 KiB. | The node stayed under 180 MiB, logged under 1 KB, and then took a payment and a command. |
| [Revoked admins](../fixed-bugs/revoked-admin.md) | Bodies held back past an expiry or a revocation, over HTTP/1 and HTTP/2. A cold restore to before a revocation, with and without the archive. | [A held body was served.](../fixed-bugs/held-body.md) [Without the archive, the admin returned.](../fixed-bugs/restore-in-an-outage-revives-tokens.md) With it, over 2,000 requests were refused. |
| [Missed revocations](../fixed-bugs/oversized-update.md) | With 2 MiB and with all 32 MiB of credentials, the founding tokens were revoked. They were then tried at a node that returned and at two that joined, one after the archive's list was deleted. | No vouch, read or payment was served. Each node was ready within 3 s. |
| [A directory that has moved](../fixed-bugs/returning-node.md) | Only the reproduction. | It passed. |
| [Announced lengths](../fixed-bugs/announced-length.md), [strangers' memory](../fixed-bugs/anonymous-memory.md) and [the log](../fixed-bugs/log-flood.md) | 15 floods of the public port, of 4 s each: rapid resets, endless headers, settings and pings, broken HTTP/1 and gRPC, a gzip bomb, a prefix after an empty message, and unread responses. | A node with a limit of 1 GiB stayed under 250 MiB and 40 threads, and logged nothing. After each it took a payment and a command. |
| [Tickets](../fixed-bugs/tickets-pile-up.md) | 288,000 copies of one payment, and as many of 50 rivals for one coin. | The longest claim took 2.1 s. Leaders stepped down 44 and 53 times, and 41 times in a run without the flood. |
| [Admins locked out](../fixed-bugs/admin-locked-out.md) | The reproduction with 4,096 connections, and an admin's command beside the connections that each flood above had left open. | All were answered. |
| [The last admin](../fixed-bugs/last-admin.md) | Six rounds in which every lasting admin was revoked at once through three nodes. A revocation after a restore. | One admin always remained, [except after the restore](../fixed-bugs/last-admin-after-a-restore.md). |

The flood of [small HTTP batches](../fixed-bugs/small-http-batches.md) was not attacked, beyond the batches of the two floods of tickets. The scenario `hostile-client` has a phase for the peer port, and none of its limits has changed.

## Whether the tests notice

One build had eleven guards switched off: the check of the ledger's ID, the ban on intermediates, the gap between strangers' handshakes, the directory's check of an admin, the bound on updates, the rule for the last admin,
the charge for announced lengths, the scaling of the memory's bound, the room for an admin's connection, the limit on tickets, and the log's filter. Each of the twelve tests that were run for them failed.
The search for a directory that has moved, the thread for handshakes and the voters' confirmation were not switched off.
