// Times the SDK: sdk/with-cluster node sdk/typescript/dist/test/timing.js

import { SecretKey } from "tollgate-ledger";

import { acceptAll, mint, transfer } from "./cluster.js";

const alice = SecretKey.generate();
const coins = (await Promise.all(Array.from({ length: 200 }, () => mint(alice, 500, 1n)))).flat();
const began = performance.now();
const payments = coins.map((coin) => transfer(coin, alice, alice));
const [signed, cpu] = [performance.now(), process.cpuUsage()];
await acceptAll(payments);
const [seconds, { user, system }] = [(performance.now() - signed) / 1000, process.cpuUsage(cpu)];
console.log(`building and signing: ${((1000 * (signed - began)) / coins.length).toFixed(1)} µs each`);
console.log(
  `submitting: ${(coins.length / seconds).toFixed(0)} a second, ${((user + system) / coins.length).toFixed(1)} µs of CPU each`,
);
