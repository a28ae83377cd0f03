import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { Client, InDoubtError, Payment, SecretKey, type SignedPayment } from "tollgate-ledger";

const issuer = SecretKey.generate();
const ledger = { id: "00".repeat(16), issuer: issuer.owner };
const mint = () => Payment.mint([{ owner: issuer.owner, amount: 1n }], { expiry: 1 }).sign(ledger, issuer);
const outcome = ({ id }: SignedPayment, status: string) => ({
  id,
  status,
  error: { code: "why", retry: status === "retry", retry_after_ms: 50 },
});

/** A client of a server that sends these responses, and then repeats the last. */
async function scripted(t: TestContext, ...responses: [number, unknown][]) {
  const bodies: string[] = [];
  const server = createServer((request, response) => {
    const answer = (body: string) => {
      const [status, reply] = responses[Math.min(bodies.push(body), responses.length) - 1]!;
      response.writeHead(status).end(JSON.stringify(reply));
    };
    text(request).then(answer, () => response.destroy());
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return {
    client: new Client({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], token: "" }),
    bodies,
  };
}

test("only open payments are sent again, and unchanged", async (t) => {
  const [a, b, c] = [mint(), mint(), mint()];
  const { client, bodies } = await scripted(
    t,
    [502, "a proxy's page"],
    [200, { outcomes: [outcome(a, "accepted"), outcome(b, "retry"), outcome(c, "rejected")] }],
    [200, { outcomes: [outcome(b, "accepted")] }],
  );
  const began = performance.now();
  assert.deepEqual(
    (await client.submitAll([a, b, c])).map(({ status }) => status),
    ["accepted", "accepted", "rejected"],
  );
  assert.deepEqual(bodies.slice(1), [bodies[0], JSON.stringify({ payments: [{ encoded: b.encoded }] })]);
  assert.ok(performance.now() - began >= 50);
});

test("any other answer leaves a payment in doubt", async (t) => {
  const payment = mint();
  const responses: [number, unknown][] = [
    [200, {}],
    [200, "<html>"],
    [200, { outcomes: [outcome(mint(), "accepted")] }],
    [200, { outcomes: [outcome(mint(), "rejected")] }],
    [202, { outcomes: [outcome(payment, "accepted")] }],
    [401, { code: "credential_revoked", retry: false }],
  ];
  for (const response of responses) {
    const { client } = await scripted(t, response);
    await assert.rejects(client.submit(payment, { signal: AbortSignal.timeout(100) }), InDoubtError);
  }
});

test("a status must be of the payment that was asked for", async (t) => {
  const { id } = mint();
  const { client } = await scripted(
    t,
    [200, outcome(mint(), "accepted")],
    [200, { id, status: "maybe_lost", for_good: true }],
  );
  assert.equal(await client.status(id), "lost_for_good");
});

test("a record must be of the payment that was asked for", async (t) => {
  const { id } = mint();
  const { client } = await scripted(t, [200, { id, status: "accepted", encoded: mint().encoded, timestamp_us: "1" }]);
  await assert.rejects(client.record(id), /does not fit/);
});

test("calls that are aborted give their places back", async (t) => {
  const [{ id }, aborter] = [mint(), new AbortController()];
  const { client } = await scripted(t, [200, { id, status: "accepted" }]);
  const many = (signal?: AbortSignal) => Array.from({ length: 200 }, () => client.status(id, { signal }));
  const aborted = Promise.any(many(aborter.signal));
  aborter.abort();
  await assert.rejects(aborted);
  assert.deepEqual(new Set(await Promise.all(many())), new Set(["accepted"]));
});

test("only a rejection may lack the ID", async (t) => {
  const { client } = await scripted(
    t,
    [200, { outcomes: [{ status: "accepted" }] }],
    [200, { outcomes: [{ status: "rejected", error: { code: "policy_unmet", retry: false } }] }],
    [401, { code: "asked_again", retry: false }],
  );
  await assert.rejects(client.submit(mint()), { code: "policy_unmet" });
});
