# A test of the archive's outage failed on one `overloaded`

Subject: Testing

- **Outcome:** Fixed. The test was wrong.
- **Test:** `with_no_archive_and_no_disk_payments_are_refused_and_none_is_lost`.
- **Cost:** None.

It failed once in CI, when the first try of a payment with 2,048 inputs and outputs got `overloaded`. That is the right answer if a write outlasts the request's 3 s.

We ran 24 copies on one core. That did not give this answer, but one copy got no answer in time to the same request, and one met an alarm with another text before "missing". The rest had not ended after 200 s.

The test now asks again after `overloaded` or silence, if that try took 2.5 s, for a client's 30 s, and waits for the alarm's text. Any other refusal still fails it at once, and so does an acceptance on a full disk.
On the full disk it still asks only once, as the second reader demanded.
