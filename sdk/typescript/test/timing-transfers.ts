// Times transfers from 64 callers, each with its own payer. Run it through sdk/with-cluster.

import { SecretKey, Transfers } from "tollgate-ledger";

import { client, mint } from "./cluster.js";

const [CALLERS, EACH] = [64, 200];
const [transfers, shop] = [new Transfers(client), SecretKey.generate().address];
const payers = Array.from({ length: CALLERS }, () => SecretKey.generate());
await Promise.all(payers.map((payer) => mint(payer, 1, BigInt(EACH + 1))));
await Promise.all(payers.map((payer) => transfers.transfer(payer, shop, 1n, { key: "warm-up" })));

const [waits, start, cpuAtStart] = [[] as number[], performance.now(), process.cpuUsage()];
const pay = async (payer: SecretKey) => {
  for (let key = 0; key < EACH; key++) {
    const began = performance.now();
    await transfers.transfer(payer, shop, 1n, { key: String(key) });
    waits.push(performance.now() - began);
  }
};
await Promise.all(payers.map(pay));
const [rate, { user, system }] = [(1000 * waits.length) / (performance.now() - start), process.cpuUsage(cpuAtStart)];
const [median, slow] = [0.5, 0.99].map((share) =>
  waits.sort((a, b) => a - b)[Math.floor(share * waits.length)]!.toFixed(1),
);
const cpuUs = Math.round((user + system) / waits.length);
console.log(`${Math.round(rate)} transfers/s, p50 ${median} ms, p99 ${slow} ms, ${cpuUs} µs of CPU each`);
