# In Go, TypeScript and Java, a frozen payer's transfers stall other payers'

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/frozen-payer-stalls-other-transfers.py), which is expected to fail.
- **Still open:** In Go, TypeScript and Java, a frozen payer's transfers stall other payers'. With 500 open, another took over 30 s.

An independent tester (a model) showed it on real processes.

**Cause.** The index holds each waiting request for 5 s, and each keeps one of the transport's 64 places.

**A possible fix, not tried.** Gather orders into one request, as Rust does.
