import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { formatAddress, Index } from "../src/index.js";

test("a history names its beginning", async (t) => {
  const starts: (string | null)[] = [];
  const server = createServer(({ url = "" }, response) => {
    starts.push(new URLSearchParams(url.replace(/.*\?/, "")).get("from"));
    response.end('{"payments": [], "complete_until_us": "9"}');
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const index = new Index({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "" });
  const shop = formatAddress("ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c");
  await index.history(shop).next();
  await index.history(shop, { sinceUs: 7n }).next();
  assert.deepEqual(starts, ["0", "7"]);
});
