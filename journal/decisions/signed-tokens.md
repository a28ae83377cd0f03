# One key signs the tokens of many owners

- **Decision:** An admin registers an Ed25519 key as a credential. Its holder signs JWTs that name up to 16 owners and last up to an hour. All tokens of a key are one client.
- **Status:** In use, since format 27.
- **Key figure:** A node stores one credential however many tokens there are. A new token costs it 35 to 55 µs once, and under 2 µs at each later check.
- **What lost:** A client for each token, sending tokens from the index to the nodes, one ration for all signatures, and shared secrets. All lost on paper.

## The problem

A merchant that calls the index needs a token that names its address. A stored one takes 101 bytes of the 32 MiB that every node holds, so they end at 330,000. The cluster issued about 200 a second. The target is 30 million merchants.

## The design

**A signer is a `Credential`** with the scope `sign`, and its public key where a token has its hash. So the view, the revocations in the shards, the lease, the rate limit and the quota of coins needed no change. The core crates gained one variant of an enum.
The keyring takes such a credential only for a JWT, and any other only for a stored token.

**The `kid` is the public key.** The index therefore checks signatures itself, and asks a node only about the key, by the `GetAccess` that it had. It keeps that answer for up to 5 s, for all merchants of a key that has no list of owners. It then narrows the answer to the token's owners, scopes and expiry.

**A webhook stores the key.** One that ended with its token would have to be set again every hour. The price is that it goes on until it is deleted, or the key ends.

**A signature is checked last,** after the key, the algorithm and the claims. Then two rules bound the work:

| who | rule | at most, by arithmetic |
| --- | --- | --- |
| the key's holder | 2,000 new good tokens a second, at each process | a tenth of a core for each key |
| a forger | After a wrong signature, its connection may show no signed token for a second. | 0.4 of a core, with all 3,583 connections and two checks for each request |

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

The CPU time of one thread in `its_memory_is_bounded_however_many_tokens_it_sees`, in three runs on a busy machine. It times the verifier alone, and not a whole request. Each token has one owner.

| tokens seen | remembered | a new one, µs | a remembered one, µs |
| --- | --- | --- | --- |
| 10,000 | 10,000 | 54.7, 34.7, 40.7 | 1.7, 0.9, 0.9 |
| 100,000 | 32,768 | 43.6, 43.0, 42.3 | 1.4, 1.8, 1.7 |

## Wrong guesses

- The index first checked a signature before it knew the key. A stranger could then have had it check tokens of keys of their own, with no pause. It now asks about the key first.
- The refusal of a paused connection was first sent outside the meters, so unread ones were charged to nobody.

## What is left

- A key's owners are not kept apart. One can use up the key's 256 requests at an index, its 512 connections, or its rate limit. More keys are the only remedy.
- A forger behind a proxy pauses the signed tokens of all who share its connection.
- No flood of forgeries has been measured on a cluster, and no fault test uses signed tokens.
- The SDKs have no call that signs.
