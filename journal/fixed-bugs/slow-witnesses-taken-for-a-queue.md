# Leaders took slow witnesses for a queue, and refused most payments

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `slow_witnesses_are_not_taken_for_a_queue`, in the simulator.
- **Cost:** Where writes take seconds, a leader may queue up to 256 KiB where it was 16. If the links are narrow as well, claims wait behind that.

## How it showed

In the outside checker's `slow-250`, nodes answered `overloaded` 138,000 times at 150 ordinary payments a second. Those took 17.8 s at the 99th percentile. With syncs of 400 ms on the nodes alone, it was 4,700 times and 4.4 s.

## The cause

A leader refuses new payments while its queue holds more than it has applied in a second plus three of its own delays. That left out the witnesses. Once a write takes longer than that window, a log without any backlog holds more than the limit.
Refusing lowers the limit further, down to 16 KiB. Each payment that is refused at one shard then costs an Abort and a Release at the others.

## The fix

The window grows by four of the witnesses' delays, and the least room grows with the time of a write.

`rings::margins` imitates that schedule, with syncs as slow on nodes and witnesses. These are its times in seconds when no node dies, as median / most, over three seeds, or six in the first row. 2dff6c2c has a switch for each row.

| | no rival, 250 ms | no rival, 400 ms | rings, 250 ms | rings, 400 ms | kept |
| --- | --- | --- | --- | --- | --- |
| before | 2.5 / 18.9 | 6.6 / 47.5 | 6.0 / 12.4 | 10.9 / 46.7 | |
| the window | 2.3 / 9.9 | 3.8 / 29.6 | 6.1 / 12.1 | 11.0 / 33.6 | yes |
| the window, and a least room of 256 KiB | 2.3 / 2.7 | 3.6 / 5.1 | 6.2 / 10.9 | 10.5 / 41.2 | yes, scaled |
| the window, and twice the time to finish | 2.3 / 9.9 | 3.8 / 24.5 | 6.1 / 10.6 | 10.0 / 34.1 | no: it overruns the budget for claims |
| the window, and contested Claims pass the limit | 2.3 / 10.4 | 3.8 / 29.4 | 6.1 / 11.4 | 11.1 / 34.5 | no |

We had hoped that this would cure [the rings](../open-bugs/rivals-on-slow-disks.md) too, and it does not. Their median is the five writes of a collision, which is 10 s at 400 ms.
