# Explaining an incident without the directory

Subject: Operations

- **Decision:** any node can call every node and witness, and report who is silent and what the others wait for. The scope `view` may ask for that.
- **Status:** built. A viewer learns nothing from a node that cannot judge tokens.
- **Key figure:** with the directory's leader and two witnesses dead, one endpoint names all three.
- **What lost:** having the command line ask every node, and showing the roll call to unconfirmed tokens.

The status came from the directory, which the worst faults stop. `status` then showed only its endpoints' own alarms, and the console those of one node. Neither said which nodes were down.

The command line could have asked every node's API. But a browser cannot, and an operator may not reach them all. Nodes already reach each other, and raising the format needs the same survey.
Each call is a TLS handshake, so 128 run at once, each gets 2 s, and concurrent requests share one roll call. Beyond about 250 silent nodes, that is longer than `status` waits. We have not tried it at that size.

Our first test killed two witnesses and any node, and expected the directory to fall silent. It may not: a leader gives the status from memory while it waits for its witnesses. The test now kills the leader.

With most nodes down, the last one cannot tell whether a token was revoked. Showing it the roll call would break the promise that a revoked token gets nothing, so `status` says what to start, and that `ca.key` shows more.
It used to report such a node as giving no answer.

The log names a command's credential before the command is sent, and again with the outcome. Keeping that in the directory would outlast a node's log, but would need its own retention and a way to read it.
