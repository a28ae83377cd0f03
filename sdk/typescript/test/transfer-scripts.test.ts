import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { suite, test, type TestContext } from "node:test";

import {
  Client,
  InDoubtError,
  RefusedError,
  RejectedError,
  SecretKey,
  SignedPayment,
  Transfers,
} from "tollgate-ledger";

interface Script {
  name: string;
  index: unknown[];
  nodes: Record<string, string[]>;
  sent: string[];
  outcome: string[];
  says?: string;
  after?: string;
}

const file = JSON.parse(await readFile(new URL("../../../transfer-scripts.json", import.meta.url), "utf8")) as {
  payees: { address: string; amount: string }[];
  scripts: unknown;
  names: Record<string, unknown>;
};
const scripts = JSON.parse(
  JSON.stringify(file.scripts).replace(/"(\$[\w.]+)"/g, (_, name: string) => JSON.stringify(file.names[name])),
) as Script[];
const payees = file.payees.map((it) => ({ owner: it.address, amount: BigInt(it.amount) }));
const payer = new SecretKey(Buffer.alloc(32, 1));

/** It is both the index and the nodes. */
async function mock(t: TestContext, script: Script) {
  const [ledger, asked, sent] = ["00".repeat(16), [] as { after?: string }[], new Map<string, number>()];
  const outcome = ({ encoded }: { encoded: string }) => {
    const { id } = SignedPayment.decode(encoded);
    sent.set(id, (sent.get(id) ?? 0) + 1);
    const [status, code] = (script.nodes[id]?.slice(0, sent.get(id)).at(-1) ?? "accepted").split(" ");
    return { id, status, error: { code, message: code, retry: status === "retry" } };
  };
  const reply = (body: string) => {
    if (!body) return { id: ledger, ledger, issuer: "11".repeat(32), time: Math.floor(Date.now() / 1000) };
    const { transfers = [], payments } = JSON.parse(body) as { transfers?: object[]; payments?: { encoded: string }[] };
    asked.push(...transfers);
    return payments ? { outcomes: payments.map(outcome) } : { results: script.index.slice(0, asked.length).slice(-1) };
  };
  const server = createServer((request, response) => {
    text(request).then(
      (body) => response.end(JSON.stringify(reply(body))),
      () => response.destroy(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const settings = { endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] };
  return { transfers: new Transfers(new Client(settings), settings), asked, sent };
}

function outcomeOf(result: unknown): unknown[] {
  if (Array.isArray(result)) return ["paid", ...(result as string[])];
  if (result instanceof RefusedError) return ["refused", result.code, String(result.payeesPaid)];
  if (result instanceof RejectedError) return ["rejected"];
  if (result instanceof InDoubtError) return ["in_doubt"];
  return [String(result).includes("not signed") ? "wrong_body" : result];
}

void suite("a call ends as its script says", { concurrency: true }, () => {
  for (const script of scripts) {
    test(script.name, async (t) => {
      const { transfers, asked, sent } = await mock(t, script);
      const signal = AbortSignal.timeout(script.outcome[0] === "in_doubt" ? 6000 : 60_000);
      const result = await transfers.payout(payer, payees, { key: "june", signal }).catch((error: unknown) => error);
      assert.deepEqual([outcomeOf(result), [...sent.keys()].sort()], [script.outcome, script.sent.toSorted()]);
      assert.ok(String(result).includes(script.says ?? ""), String(result));
      assert.equal(asked.at(-1)?.after, script.after);
    });
  }
});

test("a silent signer does not outlast the signal", { timeout: 60_000 }, async (t) => {
  const [{ transfers }, late] = [await mock(t, scripts[0]!), new AbortController()];
  const signer = { keyName: payer.keyName, sign: () => new Promise<never>(() => setImmediate(() => late.abort())) };
  await assert.rejects(transfers.payout(signer, payees, { key: "june", signal: late.signal }), /the signer is silent/);
});
