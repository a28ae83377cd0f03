# Only the exporter checks the archive's old files

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/only-the-exporter-checks-old-files.py), which is expected to fail.
- **Still open:** Only the exporter checks the archive's old files. Without `tollgate export`, nothing reads them back or repairs them. Damage in one store then stays until the other store's copy is lost too.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** The scrub moved from the nodes to the exporter, so that a node's cost does not grow with the ledger's age. A node raises `archive_behind` once the scrub is overdue, but does not do the work.

**A possible fix, not tried.** Have the nodes scrub while no exporter does.
