# The Java SDK

Subject: SDKs and the wallet

- **Decision:** It follows the Go SDK's rules, over JSON, with blocking calls and the JDK's HTTP client.
- **Status:** Built. It passes the shared vectors, a merchant amid faults of the index, and transfers from a key in SoftHSM.
- **Key figure:** Its rates are in [the page on SDKs](../../sdk/README.md#speed).
- **What lost:** Nothing was built twice. The choices below were made by reasoning.

Most processors run on the JVM, and had to sign payments by hand.

- **Amounts are `BigInteger`.** The ledger's are unsigned, and Java's `long` is not. Read as unsigned, a mint of -5 would have made nearly 2^64. Constructors take a `long` too, and refuse a negative one.
- **No zero means "all".** Go's refund of zero refunds everything. Here that takes an empty `OptionalLong`, and zero is refused.
- **Text is checked before it is hashed.** `String.getBytes` turns half a surrogate pair into `?`, so two keys of transfers could have become one.
- **No feed.** It would bring gRPC, Netty and protobuf into each back end. The index and its webhooks cover what a merchant needs.
- **Bech32m comes from bitcoinj,** without its dependencies. It has no smaller artifact.
- **A wait for an invoice returns nothing only after a question that was asked once the time was up.** A timeout of the last question would otherwise look like an unpaid invoice.
- A request's own timeout in the JDK ends with the reply's headers, so we wait on the whole exchange and cancel it.

The clock that dates expiries runs on `System.nanoTime`, which stops while a machine sleeps. After a sleep, one payment may be rejected as expired, unless `ledger()` is called again.
