"""Makes one call of the SDK for each line of JSON, all at the same time, and prints how each ends."""

import json
import sys
import threading
import time

from tollgate import InDoubt, Refused, SecretKey, SignedPayment, TollgateError, Transfers

transfers, lock = Transfers(), threading.Lock()


class Slow:
    def __init__(self, key, ms):
        self.key, self.ms, self.key_name = key, ms, key.address

    def sign_message(self, message):
        time.sleep(self.ms / 1000)
        return self.key.sign_message(message)


def call(c):
    if "submit" in c:
        return [
            str(it) if it else ""
            for it in transfers.client.submit_all(
                [SignedPayment.decode(bytes.fromhex(it)) for it in c["submit"]]
            )
        ]
    payer = Slow(SecretKey(bytes.fromhex(c["seed"])), c["sign_ms"])
    return transfers.payout(
        payer, [(to, int(amount)) for to, amount in c["to"]], key=c["key"], asset=c["asset"]
    )


def run(c):
    try:
        out = {"ids": call(c)}
    except Refused as e:
        out = {"error": "refused", "code": e.code, "payees_paid": e.payees_paid}
    except TollgateError as e:
        out = {"error": "in_doubt" if isinstance(e, InDoubt) else "other", "code": repr(e)}
    with lock:
        print(json.dumps({"n": c["n"], **out}), flush=True)


for line in sys.stdin:
    threading.Thread(target=run, args=(json.loads(line),), daemon=True).start()
