// The index fixes one body for each key, and two copies of a body are one payment. So a transfer only asks, checks,
// signs and submits. It keeps no state between calls, and may be stopped at any point.

import { setTimeout as sleep } from "node:timers/promises";

import { ASSET_RULE, isAsset, ofAsset } from "./assets.js";
import { Call, type Step } from "./call.js";
import { Client } from "./client.js";
import { InDoubtError, TollgateError, UnavailableError } from "./errors.js";
import type { Order } from "./order.js";
import { formatAddress, fromHex, toOwner } from "./owners.js";
import type { Ledger, Payment } from "./payment.js";
import { Policy } from "./policy.js";
import { type CallOptions, INDEX, resolve, type Settings } from "./settings.js";
import type { Signer } from "./signer.js";
import { ANSWER_WITHIN_MS, misfit, Transport } from "./transport.js";

/** It outlasts the wait of an index that has lost its database. */
const PATIENCE_MS = 60_000;
const AFTER_A_RACE_MS = 250;
const INDEX_WAITS_MS = 10_000;

/** An owner that is a policy, with keys that meet it. */
export interface Account {
  readonly policy: Policy;
  readonly signers: readonly Signer[];
}

export interface TransferOptions extends CallOptions {
  /** Text of up to 255 bytes. It belongs to the payer. */
  key: string;
  /** By default the founding one. */
  asset?: string;
  reference?: string | Uint8Array;
}

export interface RefundOptions extends Omit<TransferOptions, "reference"> {
  /** By default all that is left. */
  amount?: bigint;
  /** By default the sale's payer, which must then be one plain key. */
  to?: string;
}

/**
 * Moves money between owners. Any number of tasks and servers may repeat a call with its key, and it pays once.
 *
 * A call resolves once the payment is final. `RefusedError` says who was paid, if anybody. After any other error, or a crash,
 * repeat the call with the same key. It throws `InDoubtError` when its signal ends, or after a minute without progress.
 */
export class Transfers {
  readonly #client: Client;
  readonly #index: Transport;
  #ledger?: Ledger;

  /** The index's settings are as for `Index`. Its token needs the scopes `pay` and `feed`. */
  constructor(client = new Client(), index: Settings = {}) {
    this.#client = client;
    this.#index = new Transport(resolve(index, INDEX), INDEX_WAITS_MS + ANSWER_WITHIN_MS);
  }

  /** Pays an address, and gives the payment's ID. */
  async transfer(from: Signer | Account, to: string, amount: bigint, options: TransferOptions): Promise<string> {
    return (await this.payout(from, [{ owner: to, amount }], options))[0]!;
  }

  /** Pays up to 100,000 payees. It gives one ID for each 1,000, in order. */
  async payout(
    from: Signer | Account,
    to: readonly { owner: string; amount: bigint }[],
    options: TransferOptions,
  ): Promise<string[]> {
    if (to.some((it) => "asset" in it && (it.asset ?? "") !== (options.asset ?? "")))
      throw new TypeError("a payout has one asset, which its options name");
    const payees = to.map(({ owner, amount }) => ({ owner: toOwner(owner), amount: positive(amount) }));
    const reference = Buffer.from(options.reference ?? "");
    const terms = { to: payees.map(describe), reference_hex: reference.toString("hex") };
    return this.#carryOut(from, { payees, reference, terms }, options);
  }

  /** Pays back all or part of the payment `sale`, and gives the refund's ID. A sale's refunds never exceed it. */
  async refund(from: Signer | Account, sale: string, options: RefundOptions): Promise<string> {
    const [payment, { to, amount }] = [fromHex(sale, 32, "a payment's ID").toString("hex"), options];
    const payee = {
      owner: to === undefined ? to : toOwner(to),
      amount: amount === undefined ? amount : positive(amount),
    };
    // A whole ID would not fit.
    const [reference, terms] = [
      Buffer.from(`refund:${payment.slice(0, 56)}`),
      { refund: { payment, ...describe(payee) } },
    ];
    return (await this.#carryOut(from, { payees: [payee], reference, terms }, options))[0]!;
  }

  async #carryOut(
    from: Signer | Account,
    what: Pick<Order, "payees" | "reference" | "terms">,
    { key, asset = "", signal }: RefundOptions,
  ): Promise<string[]> {
    const bytes = Buffer.from(key);
    if (bytes.length === 0 || bytes.length > 255 || bytes.toString() !== key)
      throw new TypeError("a transfer's key is 1 to 255 bytes of UTF-8");
    if (!isAsset(asset)) throw new TypeError(ASSET_RULE);
    const account = "keyName" in from ? { policy: Policy.parse(from.keyName), signers: [from] } : from;
    const call = new Call({ ...what, payer: account.policy.owner, key, asset });
    for (;;) {
      const late = new AbortController();
      const timer = setTimeout(() => late.abort(), PATIENCE_MS);
      try {
        const ids = await this.#advance(account, call, signal ? AbortSignal.any([signal, late.signal]) : late.signal);
        if (ids) return ids;
      } catch (cause) {
        throw cause instanceof UnavailableError || cause instanceof InDoubtError ? call.inDoubt(cause) : cause;
      } finally {
        clearTimeout(timer);
      }
    }
  }

  /** Resolves once the order is paid, or else with no IDs once a part of it is. */
  async #advance({ policy, signers }: Account, call: Call, signal: AbortSignal): Promise<string[] | undefined> {
    const [ledger, { order }] = [(this.#ledger ??= await this.#checkedLedger(signal)), call];
    const item = { from: formatAddress(order.payer), key: order.key, ...ofAsset(order.asset), ...order.terms };
    const sign = (payment: Payment) => payment.signWith(ledger, signers, [policy]);
    for (;;) {
      const step = await this.#ask({ ...item, after: call.after }, signal);
      if (step.state === "paid") return step.payments;
      if (step.state === "wait") [call.reason, call.after] = [step.reason, step.after ?? call.after];
      else {
        const bodies = await unlessAborted(call.toSubmit(step, sign), signal);
        const payments = bodies.map((it) => it.signed);
        let hasAdvanced = false;
        for (const [at, outcome] of (await this.#client.submitAll(payments, { signal })).entries()) {
          const body = bodies[at]!;
          if (outcome.status === "accepted" && body.count === order.payees.length) return [body.signed.id];
          if (call.note(body, outcome)) hasAdvanced = true;
        }
        if (hasAdvanced) return undefined;
      }
      await sleep(step.state === "wait" ? step.retry_after_ms : AFTER_A_RACE_MS, undefined, { signal }).catch(() =>
        Promise.reject(new InDoubtError("time ran out")),
      );
    }
  }

  #ask(item: object, signal: AbortSignal): Promise<Step> {
    return this.#index.persist({ signal }, async (send) => {
      const step = ((await send("/v1/transfers", { transfers: [item] })) as { results?: Step[] }).results?.[0];
      if (!step || !["paid", "sign", "wait", "refused"].includes(step.state)) throw misfit();
      if ((step.state === "paid" && !step.payments.length) || (step.state === "sign" && !step.bodies.length))
        throw misfit();
      return step;
    });
  }

  async #checkedLedger(signal: AbortSignal): Promise<Ledger> {
    const ledger = await this.#client.ledger({ signal });
    const about = (await this.#index.persist({ signal }, (send) => send("/v1/index?any_database=true"))) as {
      ledger: string;
    };
    if (about.ledger !== ledger.id) throw new TollgateError(`the index is of another ledger, ${about.ledger}`);
    return ledger;
  }
}

function unlessAborted<T>(signing: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(new InDoubtError("the signer is silent"));
    if (signal.aborted) giveUp();
    signal.addEventListener("abort", giveUp);
    void signing.then(resolve, reject).finally(() => signal.removeEventListener("abort", giveUp));
  });
}

function positive(amount: bigint): bigint {
  if (typeof amount !== "bigint" || amount <= 0n) throw new TypeError("an amount is a positive bigint, such as 70n");
  return amount;
}

function describe({ owner, amount }: Order["payees"][number]) {
  return { address: owner && formatAddress(owner), amount: amount?.toString() };
}
