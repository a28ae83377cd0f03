# The index could send webhooks' secrets to PostgreSQL in the clear

Subject: The index and webhooks

- **Found by:** a reviewer of the manual (a model).
- **Outcome:** Fixed.
- **Test:** `a_server_on_another_machine_needs_tls_unless_the_url_says_otherwise`.
- **Cost:** The URL of a remote server that has no TLS needs `sslmode=disable`.

The library's default is `sslmode=prefer`, which goes on in the clear if the server, or anybody on the way, says that it has no TLS.
For each host that is not loopback or a Unix socket, the index now requires TLS. The library does not say whether `prefer` was written or assumed, so both are treated alike.
