// Mints a coin for Alice, pays a shop's invoice with it, and has the shop wait for the money.

import { Client, Index, Payment, payRequest, SecretKey } from "tollgate-ledger";

const [client, index] = [new Client(), new Index()];
const issuer = await SecretKey.load(process.argv[2] ?? "tollgate-data/admin/issuer.key");
const [ledger, alice, shop] = [await client.ledger(), SecretKey.generate(), SecretKey.generate()];

const mint = Payment.mint([{ owner: alice.address, amount: 100n }], { expiry: client.expiry() });
await client.submit(mint.sign(ledger, issuer));

const invoice = { ledger: ledger.id, address: shop.address, amount: 70n, reference: "order-42" };
const coins = await index.coinsFor(alice.address, invoice.amount);
const payment = payRequest(invoice, ledger, coins, { changeTo: alice.address, expiry: client.expiry() });
const signed = payment.sign(ledger, alice);
// A real payer saves signed.encoded here, and submits it again after an InDoubtError or a crash.
await client.submit(signed);

const paid = await index.waitForInvoice(invoice);
console.log(`The shop got ${paid.received} and Alice has ${await index.balance(alice.address)}`);
