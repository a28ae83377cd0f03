// Calls to `tollgate index`. docs/balances.md describes its API.

import { setTimeout as sleep } from "node:timers/promises";

import { ofAsset, show } from "./assets.js";
import type { Coin, Kind } from "./encoding.js";
import { ApiError, InsufficientFundsError, MaybePaidEarlierError, UnavailableError } from "./errors.js";
import { formatAddress, fromHex, toOwner } from "./owners.js";
import type { PaymentRequest } from "./request.js";
import { type CallOptions, INDEX, resolve, type Settings } from "./settings.js";
import { ANSWER_WITHIN_MS, MAX_OPEN_CALLS, misfit, Transport } from "./transport.js";

/** The index holds a request for up to this long. */
const INDEX_WAITS_MS = 10_000;
const ASK_AGAIN_MS = 2000;

/** What an accepted payment means to one owner. At most one of `received` and `sent` is above zero. */
export interface Entry {
  id: string;
  kind: Kind;
  timestampUs: bigint;
  received: bigint;
  sent: bigint;
  /** The owner's own money that came back. */
  change: bigint;
  reference: Uint8Array;
  /** The addresses of the first four payers or payees. */
  counterparties: string[];
  /** Absent for the founding asset. An exchange is one entry in each asset. */
  asset?: string;
  /** Set if the owner also paid in another asset. */
  isExchange?: true;
}

/** A URL that is told of an owner's payments. Its calls need a token that was issued for the owner, or an admin's. */
export interface Webhook {
  id: string;
  url: string;
  /** Why the latest deliveries have failed, if they have. */
  trouble: string | null;
}

/** An answer is about one asset, by default the founding one. */
type AssetOptions = CallOptions & { asset?: string };
type Query = Record<string, string>;
type EntryJson = Pick<Entry, "id" | "kind" | "counterparties" | "asset"> & { is_exchange?: boolean } & Record<
    "timestamp_us" | "received" | "sent" | "change" | "reference_hex",
    string
  >;

/** Knows owners' money. Each answer counts every payment that was accepted before the call. The token needs the scope `feed`. */
export class Index {
  readonly #questions: Transport;
  /** Waits for invoices never hold up questions. */
  readonly #waits: Transport;
  /** How many calls want to wait at the index. Those for which there is no place ask now and then instead. */
  #waiting = 0;

  constructor(settings: Settings = {}) {
    const resolved = resolve(settings, INDEX);
    this.#questions = new Transport(resolved, INDEX_WAITS_MS + ANSWER_WITHIN_MS);
    this.#waits = new Transport(resolved, INDEX_WAITS_MS + ANSWER_WITHIN_MS);
  }

  async balance(address: string, options: AssetOptions = {}): Promise<bigint> {
    return BigInt(
      (await ask<{ balance: string }>(this.#questions, address, "balance", { wait_for: "now" }, options)).balance,
    );
  }

  /** The balance in each asset that the owner has ever held. The founding asset's code is empty. */
  async balances(address: string, options: CallOptions = {}): Promise<Map<string, bigint>> {
    type Reply = { balances: { asset?: string; balance: string }[] };
    const path = pathOf(address, "balances?wait_for=now");
    const { balances } = (await this.#questions.persist(options, (send) => send(path))) as Reply;
    return new Map(balances.map(({ asset = "", balance }) => [asset, BigInt(balance)]));
  }

  /** Gives few unspent coins that cover the amount, or throws `InsufficientFundsError`. Asking reserves nothing. */
  async coinsFor(address: string, amount: bigint, options: AssetOptions = {}): Promise<Coin[]> {
    type Reply = { coins: { coin: string; amount: string }[]; total: string; is_enough: boolean };
    const reply = await ask<Reply>(
      this.#questions,
      address,
      "coins",
      { amount: String(amount), wait_for: "now" },
      options,
    );
    if (!reply.is_enough)
      throw new InsufficientFundsError(
        `${show(amount, options.asset)} is needed, and the largest coins give ${reply.total}`,
      );
    const owner = toOwner(address);
    return reply.coins.map(({ coin, amount }) => ({
      id: coin,
      owner,
      amount: BigInt(amount),
      ...ofAsset(options.asset),
    }));
  }

  /**
   * The owner's payments, oldest first. It fetches them as they are needed. An index that began from an export refuses
   * with `before_start`, unless `sinceUs`, in Unix microseconds, is later than that.
   */
  async *history(address: string, options: AssetOptions & { sinceUs?: bigint } = {}): AsyncGenerator<Entry> {
    const query = { wait_for: "now", from: String(options.sinceUs ?? 0) };
    for await (const page of pages(this.#questions, address, query, options)) yield* page.payments.map(readEntry);
  }

  /**
   * Waits for the first payment that settles the request. It gives the same one every time, so record that you have
   * delivered. If the wait ends first, and the index began from an export, it throws `MaybePaidEarlierError`.
   */
  async waitForInvoice(
    { ledger, address, amount = 1n, asset, reference }: PaymentRequest,
    options: CallOptions = {},
  ): Promise<Entry> {
    const about = (await this.#questions.persist(options, (send) => send("/v1/index?any_database=true"))) as {
      ledger: string;
    };
    if (about.ledger !== ledger) throw new TypeError(`the request is for another ledger, ${ledger}`);
    const settles = (it: Entry) =>
      Buffer.from(reference).equals(it.reference) &&
      it.change === 0n &&
      !it.isExchange &&
      it.received >= (amount || 1n);
    const query: Query = { reference };
    let startUs = 0n;
    for (;;) {
      const hasPlace = ++this.#waiting <= MAX_OPEN_CALLS;
      // The first answer comes at once, so that even a short wait learns where the index began.
      query.wait_for_match = String(hasPlace && "from" in query);
      try {
        for await (const page of pages(hasPlace ? this.#waits : this.#questions, address, query, {
          ...options,
          asset,
        })) {
          const paid = page.payments.map(readEntry).find(settles);
          if (paid) return paid;
          startUs = BigInt(page.start_us ?? 0);
          // A payment that falls short would match again at once.
          query.from = String(BigInt(page.complete_until_us) + 1n);
        }
      } catch (error) {
        if (startUs && error instanceof UnavailableError) throw new MaybePaidEarlierError(startUs, { cause: error });
        throw error;
      } finally {
        this.#waiting -= 1;
      }
      if (!hasPlace) await sleep(ASK_AGAIN_MS, undefined, { signal: options.signal }).catch(() => undefined);
    }
  }

  /** Has the owner's later payments sent to `url`. The secret that signs them is new, unless you give it. */
  setWebhook(
    address: string,
    url: string,
    options: CallOptions & { secret?: string } = {},
  ): Promise<Webhook & { secret: string }> {
    const path = pathOf(address, "webhooks");
    return this.#questions.persist(options, async (send) => {
      const query = revisionOf(await send(path));
      const hook = (await send(path + query, { url, secret: options.secret })) as Webhook & { secret: string };
      if (!hook.secret) throw misfit();
      return hook;
    });
  }

  webhooks(address: string, options: CallOptions = {}): Promise<Webhook[]> {
    const path = pathOf(address, "webhooks");
    return this.#questions.persist(options, async (send) => {
      const { webhooks } = (await send(path)) as { webhooks?: Webhook[] };
      if (!webhooks) throw misfit();
      return webhooks;
    });
  }

  /** Removes a webhook, with all that it has yet to be sent. It succeeds if the webhook is gone already. */
  async deleteWebhook(address: string, id: string, options: CallOptions = {}): Promise<void> {
    const path = pathOf(address, `webhooks/${fromHex(id, 16, "a webhook's ID").toString("hex")}`);
    try {
      await this.#questions.persist(options, async (send) => {
        const query = revisionOf(await send(pathOf(address, "webhooks")));
        if (await send(path + query, undefined, "DELETE")) throw misfit();
      });
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "no_such_webhook")) throw error;
    }
  }
}

function pathOf(address: string, route: string) {
  return `/v1/owners/${formatAddress(toOwner(address))}/${route}`;
}

/** A change names the revision of the list that it follows, so a copy of it that comes late undoes nothing. */
function revisionOf(list: unknown): string {
  return `?revision=${(list as { revision?: number }).revision ?? 0}`;
}

async function* pages(transport: Transport, address: string, first: Query, options: AssetOptions) {
  const query: Query = { ...first, order: "oldest", limit: "1000" };
  for (;;) {
    const page = await ask<{ payments: EntryJson[]; next_cursor: string | null; start_us?: string }>(
      transport,
      address,
      "payments",
      query,
      options,
    );
    yield page;
    if (!page.next_cursor) return;
    query.cursor = page.next_cursor;
    delete query.wait_for;
    delete query.wait_for_match;
  }
}

function ask<Reply>(transport: Transport, address: string, route: string, query: Query, options: AssetOptions) {
  const path = `${pathOf(address, route)}?${new URLSearchParams({ ...query, ...ofAsset(options.asset) }).toString()}`;
  return transport.persist(options, async (send) => {
    const reply = (await send(path)) as Reply & { complete_until_us: string; asset?: string };
    if (!reply.complete_until_us || (reply.asset ?? "") !== (options.asset ?? "")) throw misfit();
    return reply;
  });
}

function readEntry({
  id,
  kind,
  counterparties,
  timestamp_us,
  received,
  sent,
  change,
  reference_hex,
  asset,
  is_exchange,
}: EntryJson): Entry {
  const amounts = { received: BigInt(received), sent: BigInt(sent), change: BigInt(change) };
  return {
    id,
    kind,
    timestampUs: BigInt(timestamp_us),
    ...amounts,
    reference: Buffer.from(reference_hex, "hex"),
    counterparties,
    ...ofAsset(asset),
    ...(is_exchange && { isExchange: true }),
  };
}
