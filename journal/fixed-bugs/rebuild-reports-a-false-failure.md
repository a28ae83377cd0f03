# A successful `node rebuild` said that it had failed, and advised a restore

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_rebuild_reports_its_success_although_no_shard_can_confirm_a_token`.
- **Cost:** None.

An independent tester of the operator's tools (a model) restarted the one surviving node of a secure cluster, and rebuilt from it. Every group came back, but the command said that the directory had not.

A shard with one replica confirms no token, so the node refused each request for the status. Every other request falls back on a signature by `ca.key`, but the loop that watches progress made clients of its own without it.
It now takes the same clients, also for a drain and for a witness's removal.
