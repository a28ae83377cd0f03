# Requests to an object store could use up a node's threads while no name server answered

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `requests_that_wait_for_a_silent_name_server_leave_threads_for_a_directory`. Without the bound, its read of the directory fails after 30 s.
- **Cost:** While 48 resolutions of a store's name hang, a new connection to that store waits until one has ended. The store option `randomize_addresses` is ignored, and addresses are always shuffled. No format has changed.

## How it showed

An independent reviewer found it by reading, before any release had it. The test has the real HTTP client and a resolver that hangs. No cluster was run beside a silent name server.

## The cause

A [second request](reverted-into-an-outage.md#a-second-request-beside-a-hung-one) is replaced every 200 ms. Each opens a connection, and so resolves the store's name on a blocking thread. Giving the request up does not stop that thread,
which the system's resolver keeps for 10 s with each silent name server. So one hung request kept 50 to 150 threads, and a few took all 512 of the archive's runtime.
A directory that served as the other store needs those threads too. It would then have been late, and the lanes would have answered without marks beside a store that worked.

## The fix

Each object store has [a resolver](../../crates/server/archive/src/host_names.rs) that keeps at most 48 threads, as a directory does. A resolution counts until it has really ended.

## Review

A second reviewer read the resolver and found no defect. A thread's permit is held until the resolution has ended, and a request that is given up while it waits for one takes no thread.
The bound is per opened store, and a node opens a store anew for each attempt until one succeeds. Those attempts make no second requests, so they keep only a few threads.
The clients that [replace broken connections](reverted-into-an-outage.md#when-all-connections-have-broken) share their store's bound, and their third requests reach it twice as soon.
