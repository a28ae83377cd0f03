# Python's `FeedReader` gave empty batches for ever

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `test_a_reader_takes_the_settings_that_a_client_takes`, `test_settings_that_cannot_work_are_an_error`, `test_an_outage_is_logged_once_and_waited_out`, and in Rust `a_reader_fails_if_no_endpoints_settings_can_work_and_goes_on_if_one_can`.
- **Cost:** One more TLS handshake after a call that fails.

## The cause

The reader had its own copy of the client's handling of settings, and took every error but four for an outage. So it retried for ever on a token with a line end, a zone in a URL, an authority in `TOLLGATE_CA`, a wrong authority, or a wrong scheme.

## The fix

Both now share one class of settings. After a failure, the reader makes a TLS handshake of its own, since gRPC reports every such fault as `UNAVAILABLE` with free text. It fails once every endpoint's settings have proved wrong. One bad certificate among several nodes stops nothing.

We considered failing after 30 s without an answer. That needs no diagnosis, but it would end a reader that starts during an outage. A wrong host or port looks just like an outage, so it is logged as a warning.

## In Rust

The reader retried for ever on a wrong authority or scheme too, and has the same fix. A token with a line end was refused, unless it came from a file; it is now trimmed. `import` waited two minutes on a token that was
revoked while it minted, and then blamed the endpoints; it now stops at once. The plain calls of both SDKs already end at their deadline, with the cause.
