// Makes one call of the SDK for each line of JSON, all at the same time, and prints how each ends.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Client,
  InDoubtError,
  RefusedError,
  SecretKey,
  SignedPayment,
  Transfers,
} from "../../../sdk/typescript/dist/src/index.js";

const client = new Client();
const transfers = new Transfers(client);

async function call(c) {
  const signal = c.limit_ms ? AbortSignal.timeout(c.limit_ms) : undefined;
  if (c.submit)
    return (
      await client.submitAll(
        c.submit.map((it) => SignedPayment.decode(it)),
        { signal },
      )
    ).map((it) => it.error?.message ?? "");
  const key = new SecretKey(Buffer.from(c.seed, "hex"));
  // Like a hardware token, it signs one message at a time.
  let turn = Promise.resolve();
  const sign = (message) => (turn = turn.then(() => c.sign_ms && sleep(c.sign_ms))).then(() => key.sign(message));
  const payer = { keyName: key.keyName, sign };
  const options = { key: c.key, asset: c.asset, signal };
  return transfers.payout(
    payer,
    c.to.map(([owner, amount]) => ({ owner, amount: BigInt(amount) })),
    options,
  );
}

function failure(e) {
  if (e instanceof RefusedError) return { error: "refused", code: e.code, payees_paid: e.payeesPaid };
  return { error: e instanceof InDoubtError ? "in_doubt" : "other", code: String(e) };
}

for await (const line of createInterface({ input: process.stdin })) {
  const c = JSON.parse(line);
  call(c)
    .then((ids) => ({ ids }), failure)
    .then((out) => console.log(JSON.stringify({ n: c.n, ...out })));
}
