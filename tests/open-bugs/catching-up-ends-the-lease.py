# Takes about 65 s.
# May not show: it depends on timing.
"""A shard's majority includes a replica that is copying, and that has an annex. A client sends a payment each second for 28 s.
`control`: the same cluster without tokens."""

from labs.laggard import *

c, _ = needed_laggard(*["--allow-insecure-api"] * CONTROL)
began, answers, last, longest = time.time(), [], time.time(), 0
while time.time() < began + 28:
    answers.append(c.submit(0, c.sign(c.minting([(OWNER, 1)]), c.issuer)))
    longest = max(longest, time.time() - last)
    if answers[-1] == "accepted":
        last = time.time()
    if len(answers) == 10:
        say("/readyz of the leader's node:", c.call(0, "/readyz"))
    time.sleep(1)
need(lambda: "ahead of the log" in c.log("m2"), 0, "annex")
say(count(answers))
verdict(longest > 10, f"no payment was accepted for {longest:.0f} s")
