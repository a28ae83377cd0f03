# Go and TypeScript could not submit 2 MB over a link of 2 Mbit/s

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** `TestABatchThatTheLinkCannotCarryInTimeGoesInPieces`, and its twin in TypeScript.
- **Cost:** After a silent node, a list takes a few more round trips. On a narrow link, its first 4 s are wasted.

## How it showed

An independent tester of the clients (a model) found it. Of 2,048 payouts that the link carries in 9 s, Go left 1,536 in doubt after 30 s, and TypeScript all. Python needed 14 s.

## The cause

Eight batches shared the link, and the 4 s limit for a silent node also covered the upload. Each was cut off and sent again whole.

## The fix

When a request runs out of time, the list goes on in requests of a quarter of its size, down to 16 kB. An answer within a second doubles the size. In one run of the same case, Go took 15 s and TypeScript 18 s.

Two other ways were considered, and not built. A longer limit would keep a client at a silent node. A limit that counts from the last byte written is misled by the kernel's buffers.

The eight open batches must still pass within the call's deadline, and a request cannot be smaller than one payment.
