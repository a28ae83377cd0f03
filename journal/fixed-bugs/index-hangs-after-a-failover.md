# The index hung after a failover from a frozen PostgreSQL server, and never tried a second host or address

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `the_index_leaves_a_frozen_server_for_the_second_host_of_its_url`, `a_url_with_several_hosts_is_one_database` and `a_silent_address_leaves_time_for_the_next`.
- **Cost:** A statement that waits opens one more connection every 5 s.

## How it showed

An independent tester of faults that other systems have reported (a model) found it. For 150 s after the replica was promoted, the index gave 503 and logged nothing. A URL with two hosts was taken for two databases. A webhook never came if its name's first address was silent.

## The cause

Settling and sending had no time limit, and a frozen server's kernel answers TCP. Connecting had one limit for all addresses together.

## The fix

A fixed limit would end a long rewind, or any batch on a slow disk, for ever. So while a statement waits, a new connection asks whether its backend is still at work. These are all of the index's waits:

| wait | limit | then |
| --- | --- | --- |
| connecting to PostgreSQL | 2 s for an address, 6 s for a host | the next one |
| a statement | two failed checks, 5 s apart | a warning, and a new connection |
| a lock in PostgreSQL | 15 s; none for making tables, a rewind or taking in hooks | a warning |
| a silent client's locks | 10 s, or 10 min while it makes tables; 20 s for TCP | the server ends the session |
| a lock in SQLite | 10 s | a warning |
| opening a database, a reader's write | 10 s | it is set apart |
| a question to the cluster | 8 s, or 3 s for a webhook's token | 503, or `trouble` |
| a receiver | 10 s among its addresses, 15 s in all | `trouble` |
| a request | 75 s | 503 |

A call into SQLite on a disk that hangs has no limit.
