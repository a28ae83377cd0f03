"""A token with --rate-limit 1 sends 60,000 truncated payments over HTTP and is never limited. Control: the same payment, whole."""

import json
import sys
import time
from pathlib import Path

from access_lab import CONTROL, SRC, N, call, tg

whole = min(
    (v["encoded"] for v in json.loads(Path(SRC + "/docs/vectors.json").read_text())["valid"]), key=len
)
token = tg("credential", "issue", "slow", "--rate-limit", "1")
while call(N + "/v1/ledger", token)[0] != 200:
    time.sleep(0.2)
limited, began = 0, time.time()
for _ in range(12):
    code, text = call(
        N + "/v1/batches",
        token,
        body={"payments": [{"encoded": whole if CONTROL else whole[:40]}] * 5000},
        timeout=25,
    )
    assert code == 200, text
    limited += text.count('"rate_limited"')
print(limited, "of 60000 were rate_limited, in %.1f s" % (time.time() - began))
if not limited:
    print("BUG: they are not charged")
    sys.exit(1)
