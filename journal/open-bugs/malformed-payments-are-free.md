# Malformed payments are not charged to a rate limit

- **Outcome:** Not tried yet.
- **Test:** `test_malformed_payments_are_free` in `scenes/`, which is expected to fail.
- **Still open:** A token may send any number of malformed payments.

An independent tester of access and limits (a model) sent 60,000 truncated payments with a limit of one a second, and none was `rate_limited`. The cause is not traced.
