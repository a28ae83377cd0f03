import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import { Client, Payment, SecretKey, SignedPayment } from "tollgate-ledger";

const issuer = SecretKey.generate();
const ledger = { id: "00".repeat(16), issuer: issuer.owner };
export const nowS = () => Math.floor(Date.now() / 1000);
export const mintUntil = (expiry: number) =>
  Payment.mint([{ owner: issuer.owner, amount: 1n }], { expiry }).sign(ledger, issuer);

/** It accepts every payment that has not expired. Its times count from this machine's clock. */
interface FakeNode {
  clockAheadS?: number;
  ledgerAheadS?: number;
  /** How long each byte of a request takes to arrive. */
  perByteMs?: number;
  /** Whether a look-up can say that a payment has expired. */
  tellsExpiries?: boolean;
  /** Whether it says `maybe_lost` in place of `expired`. */
  isRestored?: boolean;
  /** The ID of a payment that is lost for good, whatever its expiry. */
  covered?: string;
}

function reply(node: FakeNode, path: string, body: string) {
  const { clockAheadS = 0, ledgerAheadS = 0, tellsExpiries, isRestored, covered } = node;
  const isExpired = (id: string) => parseInt(id.slice(56), 16) < nowS() + ledgerAheadS;
  const [, asked] = path.split("/v1/payments/");
  if (asked && isRestored) return { id: asked, status: "maybe_lost", for_good: isExpired(asked) };
  if (asked) return { id: asked, status: tellsExpiries && isExpired(asked) ? "expired" : "not_found" };
  if (!body) return { ...ledger, time: nowS() + clockAheadS };
  const outcomes = (JSON.parse(body) as { payments: { encoded: string }[] }).payments.map(({ encoded }) => {
    const { id } = SignedPayment.decode(encoded);
    if (id === covered || (isRestored && isExpired(id)))
      return { id, status: "rejected", error: { code: "maybe_lost" } };
    return isExpired(id) ? { id, status: "rejected", error: { code: "expired" } } : { id, status: "accepted" };
  });
  return { outcomes };
}

export async function clientOf(t: TestContext, ...nodes: FakeNode[]) {
  const endpoints = nodes.map(async (node) => {
    const server = createServer((request, response) => {
      text(request).then(
        (body) =>
          setTimeout(
            () => response.end(JSON.stringify(reply(node, request.url!, body))),
            body.length * (node.perByteMs ?? 0),
          ),
        () => response.destroy(),
      );
    }).listen(0, "127.0.0.1");
    t.after(() => server.close().closeAllConnections());
    await once(server, "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  });
  return new Client({ endpoints: await Promise.all(endpoints), token: "" });
}
