// Mints a coin for Alice, pays a shop's invoice with it, and has the shop wait for the money.

import { Client, Index, Payment, SecretKey, Transfers } from "tollgate-ledger";

const [client, index] = [new Client(), new Index()];
const issuer = await SecretKey.load(process.argv[2] ?? "tollgate-data/admin/issuer.key");
const [ledger, alice, shop] = [await client.ledger(), SecretKey.generate(), SecretKey.generate()];

const mint = Payment.mint([{ owner: alice.address, amount: 100n }], { expiry: client.expiry() });
await client.submit(mint.sign(ledger, issuer));

const invoice = { ledger: ledger.id, address: shop.address, amount: 70n, reference: "order-42" };
// After an error or a crash, a real payer repeats this call with the same key.
await new Transfers(client).transfer(alice, invoice.address, invoice.amount, {
  key: "shop order-42",
  reference: invoice.reference,
});

const paid = await index.waitForInvoice(invoice);
console.log(`The shop got ${paid.received} and Alice has ${await index.balance(alice.address)}`);
