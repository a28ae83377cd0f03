"""Times transfers from 64 threads, each with its own payer. Run it through sdk/with-cluster."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

from tollgate import Output, Payment, SecretKey, Transfers

CALLERS, EACH = 64, 50
transfers, payers = Transfers(), [SecretKey.generate() for _ in range(CALLERS)]
mint = Payment.mint(Output(payer.public, EACH + 1) for payer in payers)
transfers.client.submit(mint.sign(transfers.client.ledger, SecretKey.load(os.environ["ISSUER_KEY"])))
shop = SecretKey.generate().address


def pay(payer: SecretKey, key: int) -> float:
    began = time.monotonic()
    transfers.transfer(payer, shop, 1, key=str(key))
    return time.monotonic() - began


with ThreadPoolExecutor(CALLERS) as pool:
    list(pool.map(lambda payer: pay(payer, EACH), payers))
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    waits = sorted(chain(*pool.map(lambda payer: [pay(payer, key) for key in range(EACH)], payers)))
rate, cpu_us = (
    len(waits) / (time.monotonic() - start_s),
    1e6 * (time.process_time() - start_cpu_s) / len(waits),
)
median_ms, slow_ms = (1000 * waits[len(waits) * percent // 100] for percent in (50, 99))
print(f"{rate:.0f} transfers/s, p50 {median_ms:.1f} ms, p99 {slow_ms:.1f} ms, {cpu_us:.0f} µs of CPU each")
