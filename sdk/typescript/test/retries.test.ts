import assert from "node:assert/strict";
import { test } from "node:test";

import { RetryBudget } from "../src/retries.js";
import { NODES, resolve } from "../src/settings.js";
import { ANSWER_WITHIN_MS, apiError, MAX_OPEN_CALLS, Transport } from "../src/transport.js";

void test("retries are paid for by answers and by time", () => {
  const budget = new RetryBudget();
  const allowedAt = (nowMs: number) => {
    let taken = 0;
    while (budget.take(nowMs)) taken += 1;
    return taken;
  };
  assert.equal(allowedAt(0), 64);
  for (let answers = 0; answers < 11; answers += 1) budget.noteAnswer(false);
  assert.equal(allowedAt(0), 2);
  budget.noteAnswer(true);
  assert.deepEqual([allowedAt(0), allowedAt(1000)], [2, 20]);
});

void test("frozen calls hold up no other", async () => {
  // No attempt sends anything.
  const transport = new Transport(resolve({ endpoints: ["http://127.0.0.1:1"], token: "" }, NODES), ANSWER_WITHIN_MS);
  const ended = new AbortController();
  const options = { signal: ended.signal };
  setTimeout(() => ended.abort(), 60_000).unref();
  const refuse = () => Promise.reject(apiError({ code: "frozen", message: "", retry: true }));
  const frozen = Promise.allSettled(Array.from({ length: MAX_OPEN_CALLS }, () => transport.persist(options, refuse)));
  assert.equal(await transport.persist(options, () => Promise.resolve(options.signal.aborted)), false);
  ended.abort();
  await frozen;
});
