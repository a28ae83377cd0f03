# Behind nginx, a statement that was cut short looked whole

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_long_statement_states_its_length_to_a_proxy`.
- **Cost:** Over HTTP/1.0 a statement is read twice, and the first reading must end within the 75 s of a request.

## How it showed

An independent tester of faults that other systems have reported (a model) found it. The index was stopped amid a download. The client got 200, no error, and 1,000 of 30,000 rows.

## The cause

The index signalled an error by breaking the connection. nginx speaks HTTP/1.0 by default, which has no chunks, so that was a normal end.

## The fix

Over HTTP/1.0 the answer has a `Content-Length`. The cursor fixes the statement's moment, so the index can count the bytes and then send them, with no temporary file.
