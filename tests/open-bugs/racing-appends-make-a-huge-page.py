# Takes about 20 s.
# May not show: it depends on timing.
"""A token with no rate limit makes 24 racing appends of 350 KiB to its locker, and then reads the first page.
`control`: the values have 1 kB."""

from labs.lockers import *

c = Cluster(top="archive_delay_ms = 50").init().start()
own = token("batch", "--scope", "pay,feed", "--no-rate-limit")
time.sleep(1.5)
peak = lambda: int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{c.procs['m0'].pid}/status").read())[1]) >> 10
links, value = [locker(c, n % 3, own) for n in range(24)], os.urandom(1000 if CONTROL else 350 << 10)
say("first reads:", count(outcome(it(READ)) for it in links), "; m0's peak is", peak(), "MiB")
say("appends:", count(map(outcome, [it(APPEND, value) for it in links])), "; m0's peak is", peak(), "MiB")
page = links[0](READ)
need(lambda: not page.exception(), 0, "page")
say("m0's peak is", peak(), "MiB")
verdict(
    page.result() > 4 << 20,
    f"the first page has {page.result() >> 10} KiB, and a gRPC client takes 4,096 unless it is told otherwise",
)
