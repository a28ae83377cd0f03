# The test of a paused object store could fail by chance

Subject: Testing

- **Outcome:** Fixed.
- **Test:** `a_paused_server_is_slow_and_a_dead_one_is_unreadable` itself.
- **Cost:** None.

## How it showed

The test failed once at a load of about 300, at its first assertion, which expects a look-up to time out.

## The cause

The test sent `SIGSTOP` and asked at once. Linux wakes one thread to take that signal, and the others run on until it has. On a busy machine they can answer a request in that time.
We found this by reading, and have not reproduced the failure.

## Changed test

It now waits until the kernel reports that the server has stopped. No limit or assertion changed.

## Review

An independent reviewer read the change and found the test as strict. The kernel reports a stop only once every thread has stopped, and that wait does not reap the server. The look-ups' time limit begins after it.
