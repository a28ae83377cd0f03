# Takes about 120 s.
# May not show: it depends on timing.
"""A ledger has 983,040 frozen owners. Sixty orders of 600 owners each are then given at once, within every limit.
Payments of owners that no order names get no answer for over 10 s. With `control`, the same owners are sorted before they are divided."""

from types import SimpleNamespace

from labs.money import *
from labs.wallets import *

authority, payer = Key(), Key()
authority.save("authority.key")
c = Cluster(cluster="replicas_per_node=24").init("--freeze-authority", authority.address).start()
ledger = c.ledger()
issuer = Key.read(c.admin + "/issuer.key")
mint = Payment(ledger, MINT, [], [(payer, 100, "")], issuer, founder=issuer, life=600)
need(lambda: submit(c, mint) == "accepted", 30, "mint")
open("list", "w").write("".join(os.urandom(32).hex() + "\n" for _ in range(60 * 16384)))
tg("freeze", "--from-file", "list", "--key", "authority.key")
time.sleep(5)

waits, statuses, is_over = [], [], threading.Event()


def pay(coin):
    while not is_over.is_set():
        payment, began = Payment(ledger, TRANSFER, [coin], [(payer, 100, "")]), time.time()
        while submit(c, payment, random.randrange(3)) != "accepted":
            time.sleep(0.1)
        waits.append(time.time() - began)
        coin = payment.coins[0]
        time.sleep(0.05)


def ask():
    while not is_over.wait(0.2):
        answer = call(c, random.randrange(3), "/v1/payments/" + mint.id)[1]
        statuses.append(answer.get("status") or answer.get("code"))


threads = [
    threading.Thread(target=pay, args=mint.coins, daemon=True),
    threading.Thread(target=ask, daemon=True),
]
[it.start() for it in threads]
owners = [SimpleNamespace(owner=os.urandom(32)) for _ in range(60 * 600)]
if CONTROL:
    owners.sort(key=lambda it: it.owner)
serial = c.call(0, "/v1/admin/freezes")[1]["next_serials"][""]
orders = [order(ledger, authority, "", serial + n, "freeze", owners[600 * n :][:600]) for n in range(60)]
time.sleep(5)
say(f"before: {len(waits)} payments, the slowest in {max(waits):.2f} s")
if max(waits) > 2:
    need(int, 0, "quiet machine")
if "outage" in sys.argv:
    os.rename(M, M + "-away")
for it in orders:
    need(lambda it=it: call(c, 0, "/v1/admin/freezes?wait=false", it)[0] == 202, 90, "order")
say("the orders are given")
if "outage" in sys.argv:
    time.sleep(4)
    os.rename(M + "-away", M)
    say("the store is back")
until(lambda: c.call(0, "/v1/admin/freezes")[1].get("finished") == serial + 59, 100)
say("the orders have finished")
time.sleep(5)
is_over.set()
[it.join(60) for it in threads]
refused = {it: statuses.count(it) for it in set(statuses) - {"accepted"}}
say(
    f"{len(waits)} payments, the slowest in {max(waits):.1f} s; refused statuses of an acked payment: {refused}; processes that ended:",
    [k for k, p in c.procs.items() if p.poll() is not None],
)
verdict(
    max(waits) > 10 or threads[0].is_alive() or refused,
    "orders within the limits hold up others' payments for over 10 s, or have statuses refused",
)
