# One refused login sent the index back to the old primary

Subject: The index and webhooks

- **Found by:** an independent tester (a model), who attacked [the fix for failovers](index-read-the-old-primary.md). It is also in 1.2.0.
- **Outcome:** Fixed.
- **Test:** `the_index_stays_with_a_server_that_refuses_a_login`.
- **Cost:** Refusing logins at a running primary no longer moves the index to the next host. Stopping it does.

After a failover the old primary woke. Later the new one was at its limit of connections for a moment. A process went back to the old one for good, gave a balance of 250 as 100, and said that it was ready.

Any failed login passed over a host, and the last host is followed by the first. Now a refusal by the server in use fails only that login, since it shows that the server is alive.

We also thought of never returning to a server that was left. But a process that had strayed to the old primary could then never come back. So if the new primary goes down while the old one still takes writes, the index takes the old one, and the manual says to stop that.
