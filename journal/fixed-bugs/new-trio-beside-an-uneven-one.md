# A witness that was added to mend an uneven trio formed a new trio

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `a_new_witness_evens_out_a_trio_before_it_forms_another`, in the directory's tests.
- **Cost:** None.

A reviewer (a model) found it. With spares in two zones, a witness of the third completed another trio at once, and the planner then had no spare for the trio of which one zone had a quorum.

`witness add` now evens out the trios first, and forms new ones from the spares that are left.
