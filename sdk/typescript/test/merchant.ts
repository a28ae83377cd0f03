// The merchant that sdk/amid_faults.py runs.

import assert from "node:assert/strict";

import { Client, Index, Payment, SecretKey } from "tollgate-ledger";

const [client, index, patient] = [new Client(), new Index(), { signal: AbortSignal.timeout(300_000) }];
const [ledger, issuer] = [await client.ledger(), await SecretKey.load(process.env.ISSUER_KEY!)];
process.stdin.resume();

async function sell() {
  const [{ address }, sales] = [SecretKey.generate(), [] as string[]];
  await index.setWebhook(address, process.env.WEBHOOK_URL!, patient);
  while (!process.stdin.readableEnded) {
    const order = { ledger: ledger.id, address, amount: 5n, reference: String(sales.length) };
    const sale = Payment.mint([{ owner: address, amount: 5n }], {
      expiry: client.expiry(),
      reference: order.reference,
    });
    await client.submit(sale.sign(ledger, issuer), patient);
    sales.push(sale.id);
    assert.equal((await index.waitForInvoice(order, patient)).id, sale.id);
    const listed = [];
    for await (const { id } of index.history(address, patient)) listed.push(id);
    assert.deepEqual(listed.sort(), sales.sort());
    assert.equal(await index.balance(address, patient), 5n * BigInt(sales.length));
    console.log(sale.id);
  }
}

await Promise.all(Array.from({ length: 8 }, sell));
