# Some tests demand less than the promises

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** Some tests demand less than the promises. Some fail only on busy machines or with other seeds, and no outside check has had separate machines, a high rate or signed tokens.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** [The list of weaker tests](../untested.md#tests-that-a-second-reader-a-model-found-weaker) says what would restore each. CI leaves out the longest searches of the witnesses' model, and the chart has never run on a kubelet.

**A possible fix, not tried.** Restore each, and have a second reader check it.
