# Takes about 45 s.
# May not show: it depends on timing.
"""The stores take 50 ms a call. Another token with no rate limit keeps 64 appends to its own locker under way at each node.
A shop lists its webhooks at the index. `control`: the other token is silent."""

from labs.lockers import *

c = Cluster(top="archive_delay_ms = 50").init().start()
c.index()
shop = new_key()
own = token("batch", "--scope", "pay,feed", "--no-rate-limit")
time.sleep(1.5)
need(lambda: of(shop, "webhooks", body={"url": "http://127.0.0.1:9100/paid"})[0] < 300, 30, "webhook")
appends = []


def append(link):
    while True:
        appends.append(outcome(link(APPEND, b"note")))
        time.sleep(0.05)


for link in [] if CONTROL else [locker(c, n, own) for n in range(3)]:
    for _ in range(64):
        background(append, link)
time.sleep(10)
answers = []
for _ in range(3):
    began = time.time()
    code = of(shop, "webhooks", timeout=40)[1].get("code", "answered")
    answers.append((code, round(time.time() - began, 1)))
say("the other token's appends:", count(appends))
verdict(
    sum(code != "answered" or took > 5 for code, took in answers) >= 2,
    f"the shop's requests fail or take over 5 s: {answers}",
)
