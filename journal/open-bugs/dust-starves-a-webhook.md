# Payments that a receiver rejects delay the webhooks that it wants

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/dust-starves-a-webhook.py), which is expected to fail.
- **Still open:** Payments that a receiver rejects delay the webhooks that it wants. After 3,000 tiny payments that it answers with 404, an invoice waits for minutes.

An independent tester (a model) showed it on real processes.

**Cause.** A round in which every delivery fails slows the webhook to eight tries a second, and `lease` in `crates/tools/index-store/src/rounds.rs` takes the overdue ones first.

**A possible fix, not tried.** Give half of each round to the newest untried deliveries.
