# A node with a new peer address was shown as up, and nobody could reach it

Subject: Operations

- **Outcome:** Fixed.
- **Tests:** `new_addresses`, in the cluster tests.
- **Cost:** Each node makes one more handshake every 2 s, and one for each partner that it cannot reach.

## The cause

The directory kept the address with which a node had joined. A node that had moved dialled the directory itself, so its reports arrived. But every
call to it failed, and so did each link that a partner had to dial. Its own log had the only warning.

## The fix

- A node sends `SetAddresses` whenever its view disagrees with its settings. That makes an ordinary fact about the node, so nothing stored has a new format.
- If most of the directory's voters move at once, nothing can commit that. So the search for the directory now exchanges addresses with the seeds, and
  a node uses them until the directory answers.
- Each node calls its fellow voters in turn, and raises `peer_unreachable` after three failures. The directory shows that only for a node that is up.

## What was rejected

**Raising the alarm from the mesh's failed dials** costs nothing. But two followers dial each other only when their leader is gone, which is too late.

**Listing it among a node's own alarms** broke a test of a stalled rejoin, rightly: a node cannot tell a partner that is cut off from one that is down.

**Refusing an address that another node has** would leave two nodes that have swapped theirs, as containers do, waiting for each other.

## What is left

Without witnesses, a node confirms the archive's stores at the view's addresses. So such a cluster should move one node at a time.
