# A stranger flooded a node's log

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `acknowledgements_of_pings_that_were_never_sent_are_not_logged`, in the cluster tests.
- **Cost:** The libraries for HTTP and TLS log nothing unless `log_level` names them, as in `info,h2=debug`.

## How it showed

A client with no token acknowledged HTTP/2 pings that were never sent. In five seconds the log grew by 67 MiB.

## The cause

The HTTP/2 library logs a warning for each, and the node passed on every library's warnings.

## The fix

The node's filter leaves out `h2`, `hyper` and `rustls`, since what they log is up to the other end. The node's own warning that it has closed a connection, which a stranger can also cause, is written once a second at most.

## Review

An independent reviewer read the filter, and ran no attack of their own. A general `log_level` such as `debug` does not turn those libraries on again. They did not search for other lines that a stranger can cause.
