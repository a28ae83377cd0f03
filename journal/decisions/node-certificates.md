# Whose certificate is it?

Subject: Tokens and security

- **Decision:** The directory's record of each node's name binds a certificate to a node ID, and both ends of a link check it. The public
  API has a key of its own, which the peer port refuses.
- **Status:** Stands. It narrows what a stolen or misplaced key can do. It does not make the cluster tolerate a node that lies.
- **Key figure:** One node's key could speak for every node, and so for any majority. It now casts the votes of one name.
- **What lost:** Writing the ID into the certificate; refusing IDs that the view lacks; signing relayed messages.

## The problem

A hostile reading of the code found that a peer proved *a* certificate of the cluster's, and then simply said which node it was. The same
key also served the public API, where anybody can reach it. While fixing that we found two more ways to use another's identity, which a
check of the hello alone would have left open:

- A request to join carried a name that nobody compared with the certificate's. Its holder could take further IDs under other names.
- Every frame names its sender, for the sake of relays. So any peer could send a vote "relayed" from any node.

## The options

These were judged by argument. None has a cost worth measuring: the check is one look-up for each handshake.

| option | verdict |
| --- | --- |
| Write the ID into the certificate | The directory gives out IDs, and a node whose disk is empty or damaged takes a new one by itself. It would have to wait for an operator with the authority's key, or that key would have to live in the cluster. |
| Look the ID's name up in the view, and refuse IDs that it lacks | A node that was long away may find only newer nodes left to ask. It could never get the view that would admit them. |
| Look it up, and take an unknown ID on trust until the view has it | Chosen. The link closes as soon as the view shows another name. Retired IDs stay in the view, so they stay bound. |

A seed now refuses a join under another name than the certificate's, and a running node refuses a new certificate with another name. The mesh
marks each message that did not come directly from its sender, and a lane drops it unless its kind may be relayed. Signing relayed requests
would cost a signature for each batch, to stop a peer that can send the same requests under its own name.

The API's certificate lacks the usage "client authentication", so it cannot dial a peer. It also lacks the name that nodes ask of each other,
so it cannot answer one. A second authority would do the same, with one more secret to keep. Since no node checks `api.pem` against ours, an
operator can now use one from a public authority.

## What is still trusted

A node's key is still worth the cluster. Its holder can lie as that node, forge relayed requests and replies, send the directory commands, and
use a new ID towards a node whose view lacks it. Clients do not learn of a revoked `api.pem`.

## Why our own tests missed it

We tested who gets *in*: no certificate, a foreign, an expired and a revoked one. We never asked what a peer that has been
admitted may claim to be. Our tests even relied on the hole: one gave a running node a certificate with another name and expected
its links to work, and the API's test asserted that clients are shown the name of the peer certificate, without asking whether the
key should differ. The simulator has no TLS and hands each message over with its true sender, so it cannot see any of this. And
[links.md](links.md) had argued that the authority's signature was enough, which is true only while no key is ever misplaced.
