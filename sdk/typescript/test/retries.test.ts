import assert from "node:assert/strict";
import { test } from "node:test";

import { RetryBudget } from "../src/retries.js";

await test("retries are paid for by answers and by time", () => {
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
