# One token filled a node's memory by announcing long messages

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `the_length_that_a_grpc_message_announces_counts_at_once` and `a_message_counts_from_its_prefix_on_and_stays_with_its_own_batch`, in `api`.
- **Cost:** None.

## How it showed

One token began thousands of gRPC calls, and sent each only a length prefix and one byte. With 1.4 MB, it made a node grow by 2.5 GiB, and every client was then told `ledger_full`.

## The cause

The gRPC decoder reserves a message's whole length when it reads the prefix, and with huge pages that memory is resident. The meter counted only the bytes that had arrived.

## The fix

The meter follows the prefixes, and counts each length when it is announced. That charge stays with its own message when a stream hands on the batch before it, or a client could hold large batches at the price of small ones.
A gRPC call's `content-length` no longer counts, and an HTTP body's counts for 4 MiB at most, since neither makes the node keep more.

## Review

An independent reviewer found that the fix could stop all of a client's streams for good. Streams are not read while half of the client's quota is held, and announced lengths now count
towards that, though only reading frees them. On a small node, four batches of 4 MiB were enough. A stream that has begun a batch, and has nothing unanswered, is now read regardless.
`a_stream_is_read_although_what_it_has_announced_is_half_of_the_clients_quota` failed before that change, and passes with it.

A second independent reviewer read that change, and found no fault. The stream's own limits still apply, and it pauses again as soon as the batch is whole and unanswered.
