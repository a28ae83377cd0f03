# Malformed payments were not charged to a rate limit

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `malformed_requests_are_charged_on_every_kind_of_route`
- **Cost:** A call copies its token once. A stream does so only when it opens.

## How it showed

An independent tester of access and limits (a model) sent 60,000 truncated payments with a limit of one a second, and none was `rate_limited`.

## The cause

The node charges what the API passes on. HTTP decodes payments first, and answered the malformed ones by itself. So did every route for a bad ID, bad JSON or a bad gRPC message, `Reserve` included.

## The fix

Each payment that HTTP cannot decode costs 1. So does any other request that is answered as a bad one: a layer around all routes goes by the answer. A client that is over its limit hears that instead.
