# A restart was allowed while a store was down, although it would stop shards

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `no_restart_is_allowed_while_the_archive_is_down`.
- **Cost:** A rolling restart waits while any node raises `archive_unusable`.

## How it showed

An independent reviewer compared the documents with [held answers](../decisions/held-answers.md). They promise that no payment fails if nodes are restarted only when `status --restartable` succeeds.
But a shard now [stops](voter-and-store-down.md) when it lacks both a voter and a store, and [stays so](one-reboot-in-an-outage.md) after a reboot if every store is down. An orchestrator would have stopped every shard.

## The cause

The check looked only at replicas.

## The fix

It also says no while the directory shows `archive_unusable` for any node. That alarm takes a few seconds to rise, so a restart that begins in the first seconds of an outage is still allowed, as is one just before it.

## Review

An independent reviewer read the fix. It can only refuse more. It also refuses while a node raises the same alarm because it cannot read one old payment, and while the only node in trouble is the one that a restart would mend.
An orchestrator then waits for an operator.
