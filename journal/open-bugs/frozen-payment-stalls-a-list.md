# A few frozen payments stall the rest of a list in `submit_all`

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/frozen-payment-stalls-a-list.py), which is expected to fail.
- **Still open:** A few frozen payments stall the rest of a list in `submit_all`. That is so in Python, Go, TypeScript and Java.

An independent tester (a model) showed it on real processes.

**Cause.** A batch with one frozen payment keeps its worker for 30 s.

**A possible fix, not tried.** Set those payments aside, and retry them together.
