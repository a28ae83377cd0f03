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

## Wrong guesses

- A key that begins with four zero bytes seemed to become client 0, the cluster's own, which its revocation would then shut out. `client_of` never gives 0.
- The index first checked a signature before it knew the key. A stranger could then have had it check tokens of keys of their own, with no pause. It now asks about the key first.
- The refusal of a paused connection was first sent outside the meters, so unread ones were charged to nobody.

## What is left

- A key's owners are not kept apart. One can use up the key's 256 requests at an index, its 512 connections, or its rate limit. More keys are the only remedy.
- Behind a proxy, a flood of over 1,000 forgeries a second keeps out new signed tokens. The proxy must limit that.
- With far more than 32,768 tokens in use at a process, most requests count as new, so a key gets about 2,000 a second there.
- No scenario of faults under load uses signed tokens.
- The SDKs have no call that signs, and a client keeps the token with which it was made.
