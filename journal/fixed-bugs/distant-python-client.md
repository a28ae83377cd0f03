# A distant Python client with many endpoints got no answer

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model), with a round trip of 200 ms and 30 endpoints.
- **Outcome:** Fixed. 1.2.0 has it.
- **Test:** `test_a_distant_cluster_is_not_taken_for_a_row_of_dead_endpoints`.

A new client's first payment took 6 to 26 s, or ended in doubt with "no sign of life".

**Cause.** A silent endpoint was left unless a probe answered within 250 ms, and a probe on a new connection takes several round trips. An endpoint rests for only 5 s, so with 15 or more there was always another to go to.

**Fix.** The limit doubles each time that it passes, up to the patience for one request. Each answer cuts it to four times what that answer took.

**Cost.** Leaving a second silent endpoint straight after the first takes 0.25 s longer, and a third 0.75 s.
