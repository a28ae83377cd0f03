# After a fork, the Python client called accepted payments rejected

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** `test_the_children_of_a_fork_do_not_take_each_others_answers`.
- **Cost:** None.

## How it showed

A client was used, and then inherited by a pool of eight workers. Of 120 valid payments, 19 were accepted and raised `Rejected`. A caller would have paid again.

## The cause

The children shared their parent's open connection, and each read whichever response came next. A rejection does not name its payment, so nothing noticed.

## The fix

Connections, locks and the balancer belong to one process, and are made anew in any other. The client compares process IDs, since a server that forks from C does not run Python's hooks.

## Review

An independent reviewer read the change, and looked for other state that a fork shares. Keys and nonces come from the operating system. They found nothing.
