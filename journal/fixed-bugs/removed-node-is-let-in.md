# Witnesses let a removed node in

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `removed_machines` in the cluster tests.
- **Cost:** Format 26. A removal takes two or three seconds longer, and fails after eight while another process is silent. Every start reads the witnesses' copies, and waits up to 2 s for a store that hangs.

## How it showed

An independent tester of access and limits (a model) removed a node and restarted it. All three witnesses answered it, so its key could send marks, by which shards commit or refuse.

## The cause

Only a node's view listed the revoked names. So a node that had been down or cut off took the certificate too, and `remove` returned before anybody but the directory knew.

## The fix

- Every channel from a node to a witness begins with the revoked names. The witness stores them among its marks, and checks each request against them.
- So the names are in the witnesses' copies in the archive. Every process reads those before it serves its peer port, and a node on an empty disk does so before it asks a seed. So does `restore plan`, before it asks the witnesses. A node that finds its own name stops.
- A removal succeeds once each process has saved it, or refuses connections after the archive has shown it.

## Options that we rejected without building them

- A lease, as for tokens. A process needs its peers to get one, so it cannot refuse them while it has none.
- Waiting for a store at every start. No process could then restart during an outage of the archive, through which payments must go on. That [left a gap](removal-unknown-without-the-archive.md).

## A false lead

In some of the tester's runs, the removed node did not answer a status with 503, as if a peer still served it. In 5 of our 12 runs of the release, the connection was refused instead, and in none was there an answer. A node stops when it hears of its own removal, and that news races with the closing of its links.
