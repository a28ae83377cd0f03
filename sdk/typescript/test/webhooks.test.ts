import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { formatAddress, Index } from "../src/index.js";

test("each try of a change names the latest revision", async (t) => {
  const changes: string[] = [];
  const answers = [
    [409, '{"code": "webhooks_changed", "retry": true}'],
    [200, '{"secret": "whsec_"}'],
    [204, ""],
  ] as const;
  const server = createServer(({ method = "", url = "" }, response) => {
    if (method === "GET") return void response.end(JSON.stringify({ webhooks: [], revision: changes.length }));
    const [status, body] = answers[changes.push(`${method} ${url.replace(/.*\?/, "")}`) - 1]!;
    response.writeHead(status).end(body);
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const index = new Index({ endpoints: [url], token: "" });
  const shop = formatAddress("ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c");
  await index.setWebhook(shop, url);
  await index.deleteWebhook(shop, "0".repeat(32));
  assert.deepEqual(changes, ["POST revision=0", "POST revision=1", "DELETE revision=2"]);
});
