import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { formatAddress, Index } from "../src/index.js";
import { MAX_OPEN_CALLS } from "../src/transport.js";

test("a paid invoice is found beside many open ones", async (t) => {
  let ended = 0;
  const paid = { timestamp_us: "1", received: "1", sent: "0", change: "0", reference_hex: "61" };
  const server = createServer(({ url = "" }, response) => {
    if (url.includes("reference=open"))
      server.emit(
        "held",
        response.on("close", () => (ended += 1)),
      );
    else response.end(JSON.stringify({ ledger: "", payments: [paid], complete_until_us: "9" }));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const index = new Index({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "" });
  const [address, end] = [
    formatAddress("ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c"),
    new AbortController(),
  ];
  t.after(() => end.abort());
  t.after(() => server.close().closeAllConnections());
  const wait = (reference: string) => index.waitForInvoice({ ledger: "", address, reference }, { signal: end.signal });
  for (let count = 0; count < MAX_OPEN_CALLS; count += 1) {
    wait("open").catch(() => undefined);
    await once(server, "held");
  }
  await wait("a");
  assert.equal(ended, 0, "it waited for another order's place");
});
