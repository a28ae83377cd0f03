# With most nodes down, no critical alert fired

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `sdk/python/tests/test_alerts.py`, in which Prometheus evaluates the rules.
- **Cost:** An expired token of Prometheus's now pages too.

An independent tester of access and limits (a model) paused two of three nodes beside a real Prometheus, and got only a warning for 170 s. Every critical rule needed a node's metrics, and the survivor refuses those while it cannot check the token.

`TollgateManyNodesDown` goes by Prometheus's own `up`. If the survivors do give metrics, the other rules see the shards that have stopped.
