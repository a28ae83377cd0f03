# SDKs for Go and TypeScript

Subject: SDKs and the wallet

- **Decision:** both submit through `POST /v1/batches` at one endpoint at a time, and use gRPC only for the feed.
- **Status:** built. They cannot sign for policies.
- **Key figure:** one process submits 96,000 to 108,000 payments a second in Go, and 82,000 to 90,000 in TypeScript.
- **What lost:** the `Ask` stream with the Rust client's balancer, and bindings to the Rust crate. Neither was built.

We expected hexadecimal in JSON to be the limit. Signing is, by a factor of six in TypeScript, so a stream would gain a signing client at most 14%. Bindings would need cgo and native modules.

| one input, one output | building and signing, µs | submitting, µs of CPU | submitted a second |
| --- | --- | --- | --- |
| Go | 29, 28 | not measured | 96,000, 108,000 |
| TypeScript | 63, 66 | 9.4, 10.1 | 90,000, 82,000 |
| Python at 8dd51726, for comparison | 72 | not measured | 26,000 |

The cluster was three nodes of 8dd51726, on the same 20 cores of a machine at a load of 60.

A single payment is a batch of one, so only one function judges answers. It believes "accepted" or "rejected" only with status 200 and the payment's own ID.

## What was wrong at first

- One payment that stayed open for 30 s made a list give up its other batches. Now only a batch with no answer at all does that.
- The TypeScript tests passed on Node.js 20, and hung on 26, which a trial of the set-up had installed. The feed could not connect to an IP address until we stopped gRPC from announcing it as the server's name.
  The reader had retried for ever, so both readers now fail on an untrusted certificate, and the tests have a time limit.
