# Takes about 90 s.
# May not show: it depends on timing.
"""The stores are buckets that, like S3, take no request that is signed 15 minutes off. After a power cut, one witness's clock is
20 minutes fast. The cluster must start. In the control it is 10 minutes fast."""

import calendar
import glob

from labs.bucket import StoreRequest
from labs.load import *


def serve_if_timely(request):
    if abs(calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ")) - now()) <= 900:
        return request.serve()
    request.rfile.read(int(request.headers.get("Content-Length", 0)))
    reply = b"<Error><Code>RequestTimeTooSkewed</Code></Error>"
    request.send_response(403)
    request.send_header("Content-Length", len(reply))
    request.end_headers()
    request.wfile.write(b"" if request.command == "HEAD" else reply)


for verb in "GET", "HEAD", "PUT", "POST", "DELETE":
    setattr(StoreRequest, "do_" + verb, serve_if_timely)
c = Cluster(top="archive_interval_s = 2")
c.accept([make([], [(ME, 1)])])
need(lambda: all(c.call(n, "/v1/node")[1].get("spool_records") == 0 for n in range(3)), 60, "the upload")
c.kill(*c.witnesses, *c.nodes)
fast = {
    "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
    "FAKETIME": "+600" if CONTROL else "+1200",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
c.env = lambda it: fast if it == "w0" else {}
c.start(*c.witnesses, *c.nodes)
has_started = until(lambda: any(c.call(n, "/readyz")[0] == 200 for n in range(3)), 75)
need(
    lambda: has_started or "RequestTimeTooSkewed" in Path("w0.log").read_text(),
    0,
    "the witness to be refused",
)
verdict(not has_started, "one witness's clock keeps the whole cluster from starting")
