import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { Client, Transfers } from "tollgate-ledger";

interface Case {
  name: string;
  is_right: boolean;
  offer: { body: string; count: number };
  item: {
    from: string;
    key: string;
    asset?: string;
    reference_hex?: string;
    to?: { address: string; amount: string }[];
    refund?: { payment: string; address?: string; amount?: string };
  };
}

const cases = JSON.parse(await readFile(new URL("../../../transfer-vectors.json", import.meta.url), "utf8")) as Case[];

const answers = cases.flatMap(({ name, item, offer, is_right }) => [
  { name, item, bodies: [offer], is_right },
  { name: `${name}, given twice,`, item, bodies: [offer, offer], is_right: is_right && offer.count === 0 },
  { name: `${name}, cut short,`, item, bodies: [{ ...offer, body: offer.body.slice(0, -2) }], is_right: false },
]);

for (const { name, item, bodies, is_right } of answers) {
  test(`${name} is ${is_right ? "" : "not "}signed`, async (t) => {
    // It is both the node and the index.
    const [ledger, asked] = ["00".repeat(16), [] as unknown[]];
    const server = createServer((request, response) => {
      const about = { id: ledger, ledger, issuer: "11".repeat(32), time: Math.floor(Date.now() / 1000) };
      if (request.method === "GET") return void response.end(JSON.stringify(about));
      void json(request).then((body) => {
        asked.push(body);
        response.end(JSON.stringify({ results: [{ state: "sign", bodies }] }));
      });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const settings = { endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] };
    const transfers = new Transfers(new Client(settings), settings);

    const signer = { keyName: item.from, sign: () => Promise.reject(new Error("it was about to be signed")) };
    const { key, asset, refund, to = [] } = item;
    const payees = to.map((it) => ({ owner: it.address, amount: BigInt(it.amount) }));
    const amount = refund?.amount ? BigInt(refund.amount) : undefined;
    const call = refund
      ? transfers.refund(signer, refund.payment, { key, asset, amount, to: refund.address })
      : transfers.payout(signer, payees, { key, asset, reference: Buffer.from(item.reference_hex ?? "", "hex") });
    await assert.rejects(call, is_right ? /about to be signed/ : /was not signed/);
    assert.deepEqual(asked[0], { transfers: [item] });
  });
}
