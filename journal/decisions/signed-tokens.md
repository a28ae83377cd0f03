# One key signs the tokens of many owners

Subject: Tokens and security

- **Decision:** An admin registers an Ed25519 key as a credential. Its holder signs JWTs that name up to 16 owners and last up to an hour. All tokens of a key are one client.
- **Status:** In use, since format 27.
- **Key figure:** A node stores one credential however many tokens there are. A request takes 76 to 89 µs with a new token, 17 to 22 with a remembered one, and 12 with a stored one.
- **What lost:** A client for each token, sending tokens from the index to the nodes, one ration for all signatures, and shared secrets, all on paper. Pausing a connection at its first forgery (b7c9df73) lost in a review.

## The problem

A merchant that calls the index needs a token that names its address. A stored one takes 101 bytes of the 32 MiB that every node holds, so they end at 330,000. The cluster issued about 200 a second. The target is 30 million merchants.

## The design

**A signer is a `Credential`** with the scope `sign`, and its public key where a token has its hash. So the view, the revocations in the shards, the lease, the rate limit and the quota of coins needed no change. The core crates gained one variant of an enum, and the refusal of a key that is in use.
The keyring takes such a credential only for a JWT, and any other only for a stored token.

**The `kid` is the public key.** The index therefore checks signatures itself, and asks a node only about the key, by the `GetAccess` that it had. It keeps that answer for up to 5 s, for all merchants of a key that has no list of owners. It then narrows the answer to the token's owners, scopes and expiry.

**A webhook stores the key.** One that ended with its token would have to be set again every hour. The price is that it goes on until it is deleted, or the key ends.

**A signer always has a rate limit.** The quota of coins goes with that, and reservations need its absence.

**A signature is checked last,** after the key, the algorithm and the claims. Then two rules bound the work:

| who | rule | at most, by arithmetic |
| --- | --- | --- |
| the key's holder | 2,000 new good tokens a second, at each process | a tenth of a core for each key |
| a forger | Beyond 1,000 wrong signatures a second at a process, a connection that carries one may show no new signed token for a second. | 0.5 of a core, with all 3,583 connections and two checks for each request |

A forger that reconnects pays for a handshake within the quarter of a core that anonymous connections share.

## Options

| option | why not |
| --- | --- |
| A client ID for each token or owner | A signer would multiply its limits by signing, and shards would keep a quota for each. |
| The index sends each token to a node | Each merchant would cost a call and a shard's confirmation every 5 s. |
| One ration for all checks, good or forged | Anybody who has seen a token could lock out all new ones. |
| HMAC | Every node and index could make tokens, and the view would hold a secret. |
| A new list in the view | Revocation, leases and quotas would each need a second path. |
| `jwt-compact` | Its newest release is a beta. `jsonwebtoken` uses `aws-lc-rs`, which we had, and adds one crate. |

## Figures

The CPU time of one thread in `its_memory_is_bounded_however_many_tokens_it_sees`, in three runs of b7c9df73 on a busy machine. It times the verifier alone, and not a whole request. Each token has one owner.

| tokens seen | remembered | a new one, µs | a remembered one, µs |
| --- | --- | --- | --- |
| 10,000 | 10,000 | 54.7, 34.7, 40.7 | 1.7, 0.9, 0.9 |
| 100,000 | 32,768 | 43.6, 43.0, 42.3 | 1.4, 1.8, 1.7 |

A whole node's CPU time for `GET /v1/ledger`, on one connection with TLS, on a very busy machine. These figures are hints. They are of b7c9df73's code, in three runs each.

| tokens | first request, µs | later ones, µs |
| --- | --- | --- |
| one stored | | 12, 12, 12 |
| 1,000 signed | 89, 80, 76 | 18, 18, 18 |
| 10,000 signed | 6,000 to 7,400 were told 429, by the ration | 17, 22, 18 |

A stream's token is judged twice a second, and not for each payment. In `bench --secure --nodes 3 --coins 200000 --rate 8000 --seconds 6`, with stored tokens,
the servers took 148, 159 and 145 µs for a payment without this feature, and 145, 142 and 123 with it. So any cost is below that machine's noise.

## The review

The first version, b7c9df73, was kept out of the tree until it had been read line by line and tried on real processes. That took 43 good and bad tokens at a node and at the index, expiry amid streams and waits,
revocation under requests beside a paused or cut-off node, and a cluster of deabbc1e through its upgrade. No token saw an owner or had a scope beyond its key's. These were wrong:

| what happened | now |
| --- | --- |
| One forgery a second, which anybody can make, had every signed token on its connection refused. Behind a proxy that is everybody's. | The rule above. Of 29,700 forgeries in 1.2 s, 1,331 were checked, and all 300 remembered tokens among them were served. |
| A key could be registered with no rate limit. Each holder of a token then had no quota of coins, and was let into `Reserve`, which fences others' transfers. | It is refused. |
| Three nodes at once registered one key under three names, with different scopes. | The directory judges that. |
| An `aud` that is a list was refused, though RFC 7519 allows it. A `sub` that is an object passed for a forgery. | Both are taken. The library checks only the signature. |

## The second reading

Those four fixes (3e39a97d) and the index's readiness (6ccb8eb0) were read again, and tried on three real nodes. No way was found for a token to get more than it should. Two things were short:

| what | now |
| --- | --- |
| The test that one forgery pauses a connection rightly went with that rule, but its successor was less strict. It floods a stub, so no test needed `is_newly_signed` in the node or the index, and its default checks every forgery. | A test floods a real node and a real index. During a pause, a remembered token and another connection must be served. |
| The directory refused a key that is in use, but left a revoked one to the asking node's view. This was found by reading: 83 tries at nodes that had been paused through the key's life were all refused. The key would have stayed banned. | Only the directory judges both. |

In four floods of 9,600 forgeries on one connection, 1,975 to 3,954 were checked, in 1.7 to 3.3 s, and all 200 remembered tokens in each were served.
With each node paused in turn, the index passed all 36 probes, the slowest in 1.1 s.

Thirteen threads then paid and read with old and new tokens, at the nodes and at the index. In each run nine keys were revoked while a node was paused, killed or restarted, or the index was paused. Once, two nodes were killed and the third paused just afterwards.

| code | requests | sent after `revoke` had returned | of those, served | payments accepted, and found later |
| --- | --- | --- | --- | --- |
| with the four fixes | 39,403 | 21,672 | 0 | 2,133 |
| with these two as well | 56,253 | 26,188 | 0 | 4,987 |

Both audits balanced. `revoke` took 5.0 to 9.8 s. In the second run, a new key was `credential_unknown` for up to 0.96 s, and no key was called revoked too early.
An earlier run was given up, since its script killed all of `up`'s own nodes, which ends the witnesses.

## Wrong guesses

- A key that begins with four zero bytes seemed to become client 0, the cluster's own, which its revocation would then shut out. `client_of` never gives 0.
- The index first checked a signature before it knew the key. A stranger could then have had it check tokens of keys of their own, with no pause. It now asks about the key first.
- The refusal of a paused connection was first sent outside the meters, so unread ones were charged to nobody.

## What is left

- A key's owners are not kept apart. One can use up the key's 256 requests at an index, its 512 connections, or its rate limit. More keys are the only remedy.
- Behind a proxy, a flood of over 1,000 forgeries a second keeps out new signed tokens. The proxy must limit that.
- With far more than 32,768 tokens in use at a process, most requests count as new, so a key gets about 2,000 a second there.
- No scenario of `tollgate-chaos` uses signed tokens. The runs above were of a script that is not kept.
- The SDKs have no call that signs, and a client keeps the token with which it was made.
