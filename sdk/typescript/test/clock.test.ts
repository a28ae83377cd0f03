import assert from "node:assert/strict";
import os from "node:os";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Client } from "tollgate-ledger";

import { clientOf, mintUntil, nowS } from "./node.js";

const YEAR_S = 365 * 86_400;
/** The node is slow or fast, and then this machine is. */
const WRONG_CLOCKS = [
  { clockAheadS: -YEAR_S, ledgerAheadS: 0 },
  { clockAheadS: YEAR_S, ledgerAheadS: 0 },
  { clockAheadS: YEAR_S, ledgerAheadS: YEAR_S },
  { clockAheadS: -YEAR_S, ledgerAheadS: -YEAR_S },
];
const countsFrom = (client: Client, aheadS: number) => Math.abs(client.expiry(0) - nowS() - aheadS) < 60;

test("a wrong clock costs at most one payment", async (t) => {
  for (const node of WRONG_CLOCKS) {
    const client = await clientOf(t, node);
    await client.ledger();
    const [first] = await client.submitAll([mintUntil(client.expiry())]);
    assert.equal(first?.status, Math.min(0, node.clockAheadS) < node.ledgerAheadS ? "rejected" : "accepted");
    assert.ok(countsFrom(client, node.ledgerAheadS));
  }
});

test("the ledger decides between two clocks before the first payment", async (t) => {
  for (const node of WRONG_CLOCKS) {
    const client = await clientOf(t, { ...node, tellsExpiries: true });
    await client.ledger();
    assert.ok(countsFrom(client, node.ledgerAheadS));
  }
});

test("a fast cluster is followed only until it is set right", { timeout: 60_000 }, async (t) => {
  const node = { clockAheadS: YEAR_S, ledgerAheadS: YEAR_S };
  const client = await clientOf(t, node);
  await client.ledger();
  await assert.rejects(client.submit(mintUntil(client.expiry(30))), { code: "expired" });
  node.clockAheadS = 0;
  assert.ok(countsFrom(client, YEAR_S));
  while (!countsFrom(client, 0)) await sleep(1, undefined, { signal: t.signal });
});

test("a sleep of this machine counts, and a step of its clock does not", async (t) => {
  const client = await clientOf(t, {});
  await client.ledger();
  const [laterMs, laterUptimeS] = [Date.now() + 3_600_000, os.uptime() + 3600];
  t.mock.method(Date, "now", () => laterMs);
  assert.ok(countsFrom(client, -3600));
  t.mock.method(os, "uptime", () => laterUptimeS);
  assert.ok(countsFrom(client, 0));
});

test("a restored ledger decides between two clocks", async (t) => {
  const client = await clientOf(t, { clockAheadS: -600, isRestored: true });
  await client.ledger();
  assert.ok(countsFrom(client, 0));
});

test("a lost payment shows the ledger's time, unless it is covered", async (t) => {
  const covered = mintUntil(nowS() + 3600);
  const client = await clientOf(t, { clockAheadS: 600, ledgerAheadS: 600, isRestored: true, covered: covered.id });
  await assert.rejects(client.submit(covered), { code: "maybe_lost" });
  assert.ok(countsFrom(client, 0));
  await assert.rejects(client.submit(mintUntil(client.expiry(590))), { code: "maybe_lost" });
  assert.ok(countsFrom(client, 600));
});
