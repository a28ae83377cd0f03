import assert from "node:assert/strict";
import { test } from "node:test";

import { clientOf, mintUntil, nowS } from "./node.js";

test("a batch that the link cannot carry in time goes in pieces", async (t) => {
  const client = await clientOf(t, { perByteMs: 0.07 });
  const outcomes = await client.submitAll(Array.from({ length: 600 }, () => mintUntil(nowS() + 3600)));
  assert.equal(outcomes.filter(({ status }) => status === "accepted").length, 600);
});
