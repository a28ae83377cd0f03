// The cluster that sdk/with-cluster starts.

import assert from "node:assert/strict";

import { Client, type Coin, Payment, SecretKey, type SignedPayment } from "tollgate-ledger";

assert.ok(process.env.ISSUER_KEY, "run this through sdk/with-cluster");
const issuer = await SecretKey.load(process.env.ISSUER_KEY);
export const client = new Client();
const ledger = await client.ledger();

export async function mint({ owner }: SecretKey, count: number, amount: bigint): Promise<Coin[]> {
  const payment = Payment.mint(
    Array.from({ length: count }, () => ({ owner, amount })),
    { expiry: client.expiry() },
  );
  await client.submit(payment.sign(ledger, issuer));
  return payment.coins;
}

export function transfer(coin: Coin, from: SecretKey, { owner }: SecretKey): SignedPayment {
  return Payment.transfer([coin], [{ owner, amount: coin.amount }], { expiry: client.expiry() }).sign(ledger, from);
}

export async function acceptAll(payments: SignedPayment[]) {
  const outcomes = await client.submitAll(payments);
  assert.equal(
    outcomes.find(({ status }) => status !== "accepted"),
    undefined,
  );
}
