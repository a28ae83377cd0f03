# A reader of the feed that stopped reading stopped the archive, and then all payments

Subject: The feed

- **Found by:** an independent tester of limits (a model), in three forms.
- **Outcome:** Fixed.
- **Test:** `stalled_readers::the_archive_goes_on` and `stalled_readers::another_reader_of_their_client_goes_on`. Without the fix, each gives up after 90 s.
- **Cost:** A stalled call now keeps up to eight finished batches, where it kept one and seven unfinished reads. The batch that is being sent counts as one of the eight. [They are now dropped after 2 s.](stalled-readers-kept-their-batches.md) Its effect on the feed's speed was not measured.

## How it showed

One ordinary token ran `tollgate feed` into pipes that nobody read. There was no fault.

| stalled readers at each node | what stopped until they ended |
| --- | --- |
| 24 to 31, with directories as stores | All archiving. The alarm blamed a sound store. On small disks, every payment then got `ledger_full`. |
| One or more, just after a bucket had throttled | Every request of that node to the bucket. |
| Two, at `feed_rate` | Every other reader of that token, with no error. |

## The cause

A call polled its eight reads in the task that sent its batches. While that task waited for the reader, nothing polled them. So they kept what they held or were next in line for: one of a directory's 48 threads,
the lock of a bucket's pace, or their client's turn. Their time limits did not fire either.

## The fix

The call goes on polling its reads while it sends. A read that has ended keeps only one of the call's own eight permits until its batch is sent, which bounds the memory.
A task for each read would do the same, but the reads borrow from their call, and would each need a copy of it.

We left the permits and locks as they are. They are sound as long as whoever waits for them is polled, and making each safe alone would leave the next one to be found.

## The same mistake elsewhere

A client decides when a response's body is polled. It does not decide that for a handler, which runs to its end before the response begins. So we read every body that is a stream, and every loop that sends while it has other futures.

| future | what it holds that others need | outcome |
| --- | --- | --- |
| The feed's reads | See above. | Fixed. |
| The feed's body, when it confirms its token again | The node's one turn to renew its lease. `tonic` may begin that step and then wait for the reader's window. | It now runs in a task of its own. |
| The index's `statement.csv`, for each later page | One of the database's connections. Only an HTTP/2 client that shrinks its window could suspend it. | It now runs in a task of its own. |
| The body of `Ask` | Its client's quotas, and its open look-ups' share of the node's room. | Left. It waits for no lock, a client gets at most half of the room that others leave, and one with no look-up may always begin. |
| A peer's read of a spool for the feed | The client's turn. | Sound: it has a task of its own, and one reply. |
| An anonymous connection | The pool's turn. | Sound: it holds that for one poll. |
| The index's webhooks | A round's deliveries. | No polling is at fault, since each has a time limit that runs. |

The second and third rows come from reading alone, and have no test.
