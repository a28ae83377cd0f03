# Hundreds of different receivers that hang delay a sound one's webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Not tried yet.
- **Test:** `a_retry_finds_room_beside_thousands_of_receivers_that_hang`, which is expected to fail.
- **Still open:** If over 512 receivers of one database hang, each at its own address, the retries of the others wait. Over 2,048 that begin to hang at once delay first tries too. Nothing is lost.

With 3,000 such receivers, a sound one waited 10 s, and its first retry over 40 s. `webhooks/share.rs` limits each receiver, but that many fill a whole share. Hooks that failed quickly could have a share apart from those that timed out.
