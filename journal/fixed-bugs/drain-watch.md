# `node drain` gave up when one endpoint died, and could watch another node

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_drain_watches_the_node_that_it_names_even_if_an_endpoint_dies`, in the cluster's tests.
- **Cost:** None.

## How it showed

The command failed when its first endpoint was killed, although the drain went on. For a node named like another's ID, it said that the drain was called off.

## The cause

It kept one connection, and took the last node whose name or ID matched.

## The fix

It tries its endpoints in turn, for up to two minutes without an answer. A name comes before an ID, and it then follows that one ID.

## Review

An independent reviewer read the fix, and ran no attack of their own. They found no fault. It waits without limit while nodes answer that the directory is unavailable, which is right, since the drain goes on.
