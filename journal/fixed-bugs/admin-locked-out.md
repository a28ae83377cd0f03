# A few tokens kept every admin out of a node

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `clients_that_take_every_connection_cannot_keep_an_admin_out` and `a_client_that_holds_little_is_not_refused_for_what_others_have_left_behind`, in `api`.
- **Cost:** Clients may own 3,583 of a node's 4,096 connections. Beyond that, or beyond 1,023 at one address, the client with the most loses its oldest.

## How it showed

Eight tokens kept 512 connections each, and an admin's revocation timed out, as did `/livez`. Twelve tokens that announced long bodies got other clients' requests refused.

## The cause

A node stopped accepting at 4,096 connections, and refused an address's 1,025th, whoever held the others. And once closed connections had left too many bytes behind, it refused the bodies and responses of all clients alike.

## The fix

Clients may own only so many connections that the anonymous ones, as which every connection begins, always have room. That holds for each address too, since an admin may share one with the clients of a proxy.
While the pool of memory is full, each client may still hold 1 MiB of requests and as much of responses.

## Review

An independent reviewer read the fix. No room is set aside that another token could take: an admin's connection enters as any other, and the client with the most connections gives way.
