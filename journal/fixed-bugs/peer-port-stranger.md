# A stranger at the peer port stopped the cluster

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_long_chain_of_forged_certificates_is_refused_without_a_search` in `pki`; `handshakes_cost_the_thread_that_carries_messages_nothing` and
  `strangers_get_few_handshakes_and_a_node_at_the_same_address_goes_ahead_of_them` in `mesh`; the scenario `hostile-client`.
- **Cost:** One more thread, and a pass in `node.key`. A node whose key lacks the pass, or comes from a second authority, shares 50 handshakes a second with strangers.
  Somebody who overhears the pass on the network between nodes can keep the thread of the handshakes busy, and so delay new links.

## How it showed

Five connections to each of two nodes showed a useless certificate with 64 KB of others after it. Each blocked the node's network thread for 3 to 4 s, and 97 of 103
payments got `no_majority`. Replaying one ClientHello 3,000 times a second did the same, and kept a restarted node from getting any link.

## The cause

Handshakes ran on the thread that carries Raft, with no bound on their rate. The verifier searched for a path to the authority through every certificate
that the peer sent. And a real node's handshake waited in the same queue of 256 as a stranger's, where newer ones pushed it out.

## The fix

- The authority signs no intermediates, so both ends now verify only the peer's own certificate.
- Accepting, dialling and TLS run on a thread of their own. A socket moves to the network thread once its certificate is admitted.
- The authority derives a pass from its key, and gives it to every node. A dialler shows it in its ClientHello, where the port finds it before doing any
  cryptography. Connections without it take turns, 20 ms apart, and wait apart from those with it.

Rationing by address was the other choice. It cannot tell a node from a stranger at the same address, and many addresses can still crowd out a first link or a join.

## Changed tests

`hostile-client` has one more phase, which attacks the peer port, and is held to the same limits as the others.

## Review

An independent reviewer read the fix, and ran no attack of their own. The verifiers still check the authority, the dates, the key's purpose, the name and the handshake's signature, and a client's certificate is still mandatory.
The pass only changes the order of handshakes, and a renewed certificate has the same one. `hostile-client` gained a phase, and none of its limits changed.
