import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { formatAddress, Index } from "../src/index.js";

const shop = formatAddress("ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c");

async function indexAt(t: TestContext, answer: RequestListener): Promise<Index> {
  const server = createServer(answer).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return new Index({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "" });
}

test("a history names its beginning", async (t) => {
  const starts: (string | null)[] = [];
  const index = await indexAt(t, ({ url = "" }, response) => {
    starts.push(new URLSearchParams(url.replace(/.*\?/, "")).get("from"));
    response.end('{"payments": [], "complete_until_us": "9"}');
  });
  await index.history(shop).next();
  await index.history(shop, { sinceUs: 7n }).next();
  assert.deepEqual(starts, ["0", "7"]);
});

for (const [start_us, expected] of [
  ["0", { name: "UnavailableError" }],
  ["7", { name: "MaybePaidEarlierError", startUs: 7n }],
] as const) {
  test(`a wait on an index that began at ${start_us} ends in ${expected.name}`, async (t) => {
    const [ledger, wait] = ["00".repeat(16), new AbortController()];
    let asked = 0;
    const index = await indexAt(t, (_, response) => {
      // By then the client has read the ledger's ID and one page.
      if (++asked > 2) wait.abort();
      response.end(JSON.stringify({ ledger, payments: [], complete_until_us: "9", start_us }));
    });
    const request = { ledger, address: shop, reference: "a" };
    await assert.rejects(index.waitForInvoice(request, { signal: wait.signal }), expected);
  });
}

test("a wait that ends during its first poll knows where the index began", async (t) => {
  const [ledger, wait] = ["00".repeat(16), new AbortController()];
  const index = await indexAt(t, ({ url = "" }, response) => {
    if (url.includes("wait_for_match=true")) wait.abort();
    else response.end(JSON.stringify({ ledger, payments: [], complete_until_us: "9", start_us: "7" }));
  });
  const ended = index.waitForInvoice({ ledger, address: shop, reference: "a" }, { signal: wait.signal });
  await assert.rejects(ended, { name: "MaybePaidEarlierError" });
});

test("a named cluster is not paired with the local index", (t) => {
  const before = process.env;
  t.after(() => (process.env = before));
  process.env = { TOLLGATE_ENDPOINTS: "https://pay.example.com:7400" };
  assert.throws(() => new Index(), /TOLLGATE_INDEX/);
});
