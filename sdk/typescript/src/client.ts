import { type Asset, ofAsset } from "./assets.js";
import { ExpiryClock } from "./clock.js";
import type { Coin } from "./encoding.js";
import { toOwner } from "./owners.js";
import { type Ledger, SignedPayment } from "./payment.js";
import { type CallOptions, NODES, resolve, type Settings } from "./settings.js";
import { type Outcome, submitAll } from "./submit.js";
import { ANSWER_WITHIN_MS, misfit, Transport } from "./transport.js";

/**
 * `not_found` never means that a payment has failed. `maybe_lost` means that a restore may have lost it, so submit the same
 * bytes again. `lost_for_good` is the same for a payment that can no longer be accepted.
 */
type Absent = "not_found" | "maybe_lost" | "lost_for_good";
export type PaymentStatus = "accepted" | "expired" | Absent;
export type CoinStatus = "unspent" | "spent_or_missing" | Absent;
export type PaymentRecord =
  { status: "accepted"; signed: SignedPayment; timestampUs: bigint } | { status: "expired" | Absent };

/** Talks to the nodes. Keep one for your whole program. Its idle connections do not keep Node running. */
export class Client {
  readonly #payments: Transport;
  /** Look-ups never wait behind payments. */
  readonly #lookUps: Transport;
  readonly #clock = new ExpiryClock(() => void this.ledger().catch(() => undefined));

  constructor(settings: Settings = {}) {
    const resolved = resolve(settings, NODES);
    this.#payments = new Transport(resolved, ANSWER_WITHIN_MS);
    this.#lookUps = new Transport(resolved, ANSWER_WITHIN_MS);
  }

  /** Asks which ledger the cluster keeps, and notes the node's clock for `expiry`. */
  async ledger(options: CallOptions = {}): Promise<Ledger> {
    const { time, ...ledger } = await this.#lookUps.persist(options, async (send) => {
      const { id, issuer, current_issuer, assets, time } = (await send("/v1/ledger")) as Partial<
        Omit<Ledger, "assets"> & { current_issuer: string; time: number; assets: (Asset & { may_seize?: boolean })[] }
      >;
      if (!id || !issuer || !time) throw misfit();
      const listed = assets?.map(({ may_seize, ...asset }) => ({ ...asset, ...(may_seize && { maySeize: true }) }));
      return { id, issuer, currentIssuer: current_issuer, assets: listed, time };
    });
    const midpoint = this.#clock.heardNode(time);
    if (midpoint !== undefined && (await this.#hasPassed(midpoint, options))) this.#clock.heardExpired(midpoint);
    return ledger;
  }

  /** Asks about a made-up ID with this expiry. Without an answer, the first payment will show it. */
  async #hasPassed(expiry: number, { signal }: CallOptions): Promise<boolean> {
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(), 2 * ANSWER_WITHIN_MS);
    const options = { signal: signal ? AbortSignal.any([signal, late.signal]) : late.signal };
    const status = await this.status(expiry.toString(16).padStart(64, "0"), options).catch(() => undefined);
    clearTimeout(timer);
    return status === "expired" || status === "lost_for_good";
  }

  /**
   * Adds a lifetime to this machine's clock or the node's, whichever is earlier.
   * A clock that the ledger has shown to be slow is ignored.
   */
  expiry(lifetimeS = 300): number {
    return Math.floor(this.#clock.nowS() + lifetimeS);
  }

  /** Resolves once the payment is accepted. It throws `RejectedError` if it never will be, and otherwise `InDoubtError`. */
  async submit(payment: SignedPayment, options: CallOptions = {}): Promise<void> {
    const outcome = (await this.submitAll([payment], options))[0]!;
    if (outcome.status !== "accepted") throw outcome.error;
  }

  /** Sends the payments in batches, and gives their outcomes in their order. Put parents before their children. */
  async submitAll(payments: readonly SignedPayment[], options: CallOptions = {}): Promise<Outcome[]> {
    if (!payments.every((it) => it instanceof SignedPayment)) throw new TypeError("sign every payment first");
    const expiries = payments.map(({ payment }) => payment.fields.expiry);
    const outcomes = await submitAll(this.#payments, payments, options);
    let lost = 0;
    for (const [position, outcome] of outcomes.entries()) {
      if (outcome.status !== "rejected") continue;
      if (outcome.error.code === "expired") this.#clock.heardExpired(expiries[position]!);
      if (outcome.error.code === "maybe_lost") lost = Math.max(lost, expiries[position]!);
    }
    // A covered parent is lost for good before its expiry, so the rejection alone does not show the time.
    if (lost && lost > this.expiry(0) && (await this.#hasPassed(lost, options))) this.#clock.heardExpired(lost);
    return outcomes;
  }

  async status(id: string, options: CallOptions = {}): Promise<PaymentStatus> {
    return (await this.#lookUp("payments", id, "", ["accepted", "expired"], options)).status;
  }

  /** Whether there is an unspent coin with this ID, owner, amount and asset. */
  async coinStatus({ id, owner, amount, asset }: Coin, options: CallOptions = {}): Promise<CoinStatus> {
    const query = `?${new URLSearchParams({ owner: toOwner(owner), amount: String(amount), ...ofAsset(asset) }).toString()}`;
    return (await this.#lookUp("coins", id, query, ["unspent", "spent_or_missing"], options)).status;
  }

  /** Reads a payment back, however old it is. That costs a node far more than `status`. */
  async record(id: string, options: CallOptions = {}): Promise<PaymentRecord> {
    const { status, encoded, timestamp_us } = await this.#lookUp(
      "payments",
      id,
      "/record",
      ["accepted", "expired"],
      options,
    );
    if (status !== "accepted") return { status };
    const signed = SignedPayment.decode(encoded);
    if (signed.id !== id.toLowerCase()) throw misfit();
    return { status, signed, timestampUs: BigInt(timestamp_us) };
  }

  #lookUp<Status extends string>(route: string, id: string, suffix: string, expected: Status[], options: CallOptions) {
    const [path, wanted] = [`/v1/${route}/${encodeURIComponent(id)}${suffix}`, id.toLowerCase()];
    return this.#lookUps.persist(options, async (send) => {
      const found = (await send(path)) as {
        id: string;
        status: Status | Absent;
        for_good?: boolean;
        encoded: string;
        timestamp_us: string;
      };
      if (found.id !== wanted || ![...expected, "not_found", "maybe_lost"].includes(found.status)) throw misfit();
      if (found.status === "maybe_lost" && found.for_good) found.status = "lost_for_good";
      return found;
    });
  }
}
