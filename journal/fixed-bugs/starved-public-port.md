# On a busy core, the public port read only about twenty batches a second

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `an_offer_does_not_leave_the_lock_with_a_thread_that_has_yet_to_run`. Without the fix, the lock is held after 39 or 40 of its 40 offers. With it, after none.
- **Cost:** None that we saw. No format has changed.

## How it showed

In the independent checker's schedule `starved`, six nodes share one core with twelve busy programs for 46 s, and one node is killed. On 62cd11d9, 3,304 of the closing audit's requests were not decided in time,
although the busy programs had long ended. It happened again on e0184e40. The schedule `overload` [failed in the same way](../open-bugs/stale-copies-pile-up.md). No answer was wrong.

## The cause

The public port's thread was always runnable, and yet ran for about 7 ms in every 5 s. A trace of the scheduler showed that it called `sched_yield` after about 40 µs of each turn, and then waited 50 ms for the next.
The calls came from waiting for the lock in `Admission::offer`.

1. An offer notified a sleeping signature thread while it held that lock. `parking_lot` then does not wake the thread, but moves it to the lock's queue.
2. To be fair, `parking_lot` hands a lock straight to a queued thread about once a millisecond. Offers were further apart than that, so each one left the lock with a thread that had yet to run.
3. The port's next offer found the lock held, and yielded. On our kernel a thread that yields gives up the rest of its time slice, so it went behind every other runnable thread.
4. The signature thread took the one batch and fell asleep, and the same happened again.

So a node read one batch in each turn, whatever waited in its sockets. Clients resent what was not answered, and the rest of the node kept the core busy, so this outlasted the fault.

f27bd9e has the same code, and passed this schedule with a median of 16 s for a payment. We take it that the threads which have been added since, for marks and for the log's copies, made each wait a little longer. We did not measure that.

## The fix

[Admission](../../crates/server/admission/src/lib.rs) releases its lock before it wakes a thread. We ran each schedule twice with the fix, on cores that nothing else used. The figures are from the first runs.

| | e0184e40 | with the fix |
| --- | --- | --- |
| `starved` | broke P13 | kept every promise in both runs |
| requests open after 50 s | 457,024 | 725 |
| the port's thread, in each 5 s of the fault | about 4 ms | about 70 ms |
| `overload` | not run; b0e33be2 broke P10 and P13 | kept P13 in both runs, and P10 in one |

In the second run of `overload`, one of 218,000 payments was still undecided 12.2 s after a try that was told `no_majority`, while the killed node was coming back and the core was still full. Its next two tries were told `overloaded`,
which the schedule allows. The third was let in, waited 3.2 s beside a valid rival, and was told `input_held`. The rival had won 0.1 s later. That was [a contest on slow machines](../open-bugs/rivals-on-slow-disks.md#on-a-full-core), which lasted for only the last 3.3 s, and we changed nothing for it.

## Wrong guesses

We had blamed the port's lower priority, but that takes only a third of a thread's share. We had also blamed the archive's threads, which are started and ended all the time. With idle ones kept for 10 s, the port's thread was starved
as before, and the run kept P13 with only 7 s to spare. Both are unchanged.

Our first test counted the batches that a signature thread took beside four busy threads. It passed without the fix, since the pattern broke after 9 to 23 batches there. The test now looks at the lock itself.

The log's two threads also yield while they wait for each other, about once for each write. That lengthens a write on a busy core, but each write takes all that has gathered, so no backlog grows. We left it.
