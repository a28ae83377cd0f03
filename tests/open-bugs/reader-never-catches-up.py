# Takes about 90 s.
# May not show: it depends on timing.
"""Each call to the buckets takes 100 ms. One shard takes a steady load, far below `feed_rate`. A reader of
the feed keeps up with it. It is paused for a few seconds, and must then return to the present.

`control` does not pause it."""

from labs.bucket import store
from labs.stress import *

LATENCY, RATE, WIDE, SETS, WATCH = 100 / 1000, 280, 256, 20, 60
c = Cluster(3, secure=True)
store.interfere = lambda verb, key: time.sleep(LATENCY)
token = issue(c, "auditor", "--scope", "feed")
first = c.accept([make([], [(ME, 1000 * WIDE)] * SETS)])
sets = [it.outs for it in [make([it], [(ME, 1000)] * WIDE, follow=True) for it in first] if c.accept([it])]
paid = []


def pay(sets):
    s, began = Stream(c, 0), now()
    for turn in range(200 * RATE // SETS):
        time.sleep(max(0, began + turn * SETS / RATE - now()))
        payments = [make(it, [(ME, 1000)] * WIDE, follow=True, life=60) for it in sets]
        need(lambda payments=payments: set(s.codes(payments)) == {"accepted"}, 30, "payments")
        sets = [it.outs for it in payments]
        paid.append((now(), sum(len(it.raw) for it in payments)))


reader = spawn(c, "reader", "feed", "--since", "now", "--count", token=token)
last = lambda: Path("reader.log").read_text().splitlines()[-1]
time.sleep(2)
thread(pay, sets)
time.sleep(12)
need(lambda: re.search(r"aged \d{1,3} ms", last()), 20, "the reader to keep up")
say("before:", last())
if not CONTROL:
    reader.send_signal(signal.SIGSTOP)
    time.sleep(5)
    reader.send_signal(signal.SIGCONT)
for _ in range(WATCH // 10):
    time.sleep(10)
    say(f"load {sum(size for at, size in paid if at > now() - 10) / 1e7:.1f} MB/s;", last())
age = re.search(r"aged (\d+) ms", last())
say("alarms:", shown_alarms(c))
verdict(not age or int(age[1]) > 5000, f"the reader is over 5 s behind, {WATCH} s after its pause")
