# Calls keep their connections

Subject: SDKs and the wallet

- **Decision:** A node has one pool of connections for its calls to other nodes and its questions to witnesses. Both ends check the certificate again at each call.
- **Status:** In use. Measured only on a crowded machine.
- **Key figure:** Nine nodes and three witnesses spend 20 to 23 ms a second on handshakes, where they spent 79 to 94.
- **What lost:** Calls on the mesh's links, a keepalive for idle connections, and keeping the connection of the partners' check.

## The problem

Every 10 s, for each store, a node dialled the panel's five nodes and three witnesses. Each upload dialled three witnesses more. On nine nodes that was about 1 µs a payment,
and among 1,000 nodes each member of the panel would have taken 200 handshakes a second. The feed and the questions to the directory's voters already kept connections, each by code of its own.

## Options

| option | verdict |
| --- | --- |
| Calls on the mesh's links | A call needs no node ID, which lets it reach a node with a new disk. The feed's answers would also queue ahead of payments. Not built. |
| Questions on the channel of the marks | The reply `Sees` names no question, so it would need a new format. Not built. |
| A keepalive on idle connections | It costs packets at the very nodes that we want to spare. Not built. |
| **One call at a time on each connection, and a second try on a new one** | Chosen. No message changes, and a node of deabbc1e, which closes after 5 s, only costs the handshake again. |

## What it gains

`bench --nodes 9 --set cores=2 --secure --rate 500`, and the time of all `handshakes` threads over 20 s. The builds took turns, at opt-level 1, on a machine with a load above 150, so only the ratio means anything.

| | ms a second |
| --- | --- |
| before | 79, 94 |
| after | 23, 20 |

We take the rest for the partners' check, which dials every 2 s, but did not separate it. That check exists to learn whether an address can be dialled, so a kept connection would blind it.
The panel still answers every node's question. Only its handshakes are gone.

## In detail

- A connection returns to the pool only after a whole answer, so an abandoned call cannot leave its answer to the next.
- The caller checks the other end's certificate before it asks, and again before it believes. The port and the witness check the caller's at each request.
- If a kept connection fails, or is silent for 1 s, all that lead to that address are dropped, and the request also goes on a new one. So a dead machine is noticed a second later than by a dial,
  and a store that takes over a second is asked twice. Only requests that are safe to repeat use the pool.
- The caller drops a connection that has been idle for 25 s, and any after 5 minutes, since a host name may move. It keeps 1,024 at most, or a sixteenth of its limit on files.
  The port closes one after 30 s, and lets 4,096 wait, or an eighth of its limit. A witness closes one after a minute, and has no limit of its own.
- A node drew its order of witnesses anew for each question. With many witnesses it would then rarely ask one twice, so it now keeps an order for a minute.
