# A node whose log was not read hung, and said that it was ready

Subject: Operations

- **Outcome:** Fixed.
- **Tests:** `a_node_whose_log_is_not_read_starts_votes_and_stops` and `every_probe_fails_while_a_lane_is_stuck`, in the cluster tests.
- **Cost:** Lines beyond 1 MiB are dropped and counted. `kill -9` loses those that have yet to be written.

## How it showed

One node's standard error was a full pipe. A restart of another node, which `status --restartable` had allowed, stopped all payments. `/livez`
and `/readyz` of the first went on passing.

## The cause

Each thread wrote its own lines, so a lane hung at the first line of an election. `/livez` was a constant, and `/readyz` a flag that was set once.

## The fix

One thread writes the log from a bounded queue, in nodes and witnesses. Every exit waits half a second at most for that queue, and the last
error goes through it too.

`tracing-appender` has such a queue. But its guard prints to standard output when it cannot stop its thread, and that is often the same full pipe.

The probes now look at how long each lane has left its input waiting, which catches any cause, such as a read that hangs. All three fail
after 5 s. After 120 s the node exits, since systemd has no probes. No test waits for that exit.

The wait is counted in turns of the thread that measures slowness. A clock would count a pause of the whole process, and fail the probes of a
healthy node as it woke. Sending each probe to the lanes would let anybody add to a stuck lane's input.
