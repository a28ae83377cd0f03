# Java's SDK fails beside Jackson 2.18

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/java-needs-a-recent-jackson.py), which is expected to fail.
- **Still open:** Java's SDK fails beside Jackson 2.18. It throws `NoSuchMethodError`, possibly after it has sent a payment.

An independent tester (a model) showed it on real processes.

**Cause.** `Json.list` calls `JsonNode.valueStream`, which is newer.

**A possible fix, not tried.** Iterate over the node.
