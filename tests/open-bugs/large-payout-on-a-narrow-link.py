# Takes about 75 s.
# May not show: it depends on timing.
"""A payout has up to 100,000 payees, and a repeat finishes it. The program reaches the index at 4 Mbit/s, through a proxy.
In the control the proxy carries 100 Mbit/s."""

from labs.sdks import *
from labs.wallets import *

CHOSEN = ["typescript"]
import socket

from tollgate import Index

RATE = (100 if CONTROL else 4) * 125_000


def proxy():
    """A link of its own. Its buffers are small, as a real link's are."""
    server = socket.socket()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    server.bind(("127.0.0.1", 0))
    server.listen(64)

    def carry(source, sink):
        due = time.time()
        try:
            while data := source.recv(65536):
                due = max(due, time.time() - 0.1) + len(data) / RATE
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        for it in source, sink:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def serve():
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", 11400))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


c = Cluster().init().start()
c.index()
payees, programs = [(new_key().address, 1)] * 100_000, {}
for name in CHOSEN:
    payer = new_key()
    mint([(payer.address, 200_000)])
    sdk = Sdk(name, TOLLGATE_INDEX=proxy())
    if "ids" not in sdk.payout(payer, [(payees[0][0], 100_000)], "first").result(70):
        sys.exit(2)
    programs[name] = payer, sdk
calls = {name: sdk.payout(payer, payees, "wages") for name, (payer, sdk) in programs.items()}


def paid(name):
    return 100_000 - Index().balance(programs[name][0].address)


until(lambda: all(call.done() or paid(name) for name, call in calls.items()), 150)
for name, call in calls.items():
    say(
        f"{name}: {paid(name)} payees are paid, and the call",
        f"ended after {call.result()['s']} s: {call.result().get('code', 'done')}"
        if call.done()
        else "goes on",
    )
stuck = [name for name in calls if not paid(name)]
verdict(stuck, "a large payout never starts " + ", ".join(stuck))
