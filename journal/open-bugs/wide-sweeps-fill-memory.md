# A burst of wide sweeps takes a node past its memory limit

- **Outcome:** Not tried yet.
- **Test:** `test_wide_sweeps_fill_memory` in `scenes/`, which is expected to fail.
- **Still open:** A thousand payments of 2,048 inputs take nodes to nearly twice a limit of 512 MiB, and other clients are refused.

An independent tester of the core (a model) sent them at once, with no fault. Admission counts a payment by its bytes, but each input becomes a call, a queued write and a claim on every replica.
