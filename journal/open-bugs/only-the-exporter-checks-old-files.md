# Without the exporter, old archived files are not checked within 30 days

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** Without the exporter, old archived files are not checked within 30 days. Nodes read them only slowly, with no deadline. So damage in one store may stay until the other store's copy is lost too.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** The scrub moved from the nodes to the exporter, so that a node's cost does not grow with the ledger's age. A node raises `archive_behind` once it is overdue. We tried a script with one damaged file, but the nodes' own slow walk repaired that at once, so a test needs a large archive.

**A possible fix, not tried.** Have the nodes scrub while no exporter does.
