# Replacing the certificate authority

Subject: Tokens and security

- **Decision:** Four commands rewrite the folders, and the operator copies the files. Each command first asks every process which authorities it uses.
- **Status:** In force.
- **Key figure:** No payment failed in `new_authority`, where a node and a witness are down and the command is killed.
- **What lost:** Sending the files over the cluster's links; one command that takes the next step; tying the key's power to a token.

A reviewer (a model) revoked an admin, and then retired the cluster with the `ca.key` that this admin had kept. The manual said to replace the authority, and no command did.

| option | verdict |
| --- | --- |
| Witnesses also demand a token before they retire. | They know no tokens, and a restore must work with no node up. The key could still join as a node. |
| Nodes fetch new files over their links. | The old key would authorize that, so its thief could do it first. Kubernetes mounts the files read-only too. |
| One command that takes whichever step is next. | A repeat after a kill could issue new certificates before the clients trust them, and nothing can ask the clients. |
| Ask through the roll call. | Its answers are frozen in format 26, and a leaked key should not wait for a raise. |
| Try handshakes on the peer ports. | The manual closes those to all but nodes and witnesses. |
| A route on each process's public port | Chosen. It changes no format. |

## In detail

- The stage is read from the admin's folder: whether `ca.next` exists, whose key `ca.key` is, and how many authorities `ca.pem` has. Each stage begins with one atomic write, and the folders follow from it.
- Replacing the files was not enough. A connection is verified only at its handshake, so one that the old key had opened would have lasted. Each certificate now names its authority, which is checked wherever a revocation is. Honest links from before the switch close too, once.
- A process that was down cannot learn safely that its authority is dropped, since the thief may be able to write to the stores. So the last step demands an answer from every member.
- The peer port's pass follows from the authority's key. While certificates are mixed, some dials wait among the strangers.
