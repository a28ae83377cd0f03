// What one call of `Transfers` has done and heard.
//
// It does not take the index's word that a body has failed. If the index offers another for the same payee, or calls that
// payee unpaid, the call submits its own body again, until the nodes reject it.

import { ApiError, InDoubtError, RefusedError } from "./errors.js";
import { checkAll, type Offer, type Order } from "./order.js";
import type { Payment, SignedPayment } from "./payment.js";
import type { Outcome } from "./submit.js";

/** After these, the index makes another body once it has heard so too. */
const LOST_A_RACE = ["spent_or_missing", "expired", "maybe_lost"];

export type Step =
  | { state: "paid"; payments: string[] }
  | { state: "sign"; bodies: Offer[] }
  | { state: "wait"; reason: string; retry_after_ms: number; after?: string }
  | { state: "refused"; error: { code: string; message: string }; payees_paid: number };

interface Body {
  signed: SignedPayment;
  first: number;
  count: number;
}

export class Call {
  after?: string;
  /** Why it is not done. */
  reason = "no body was accepted";
  /** Why a node last put off a body that was then rejected. */
  #deferral?: ApiError;
  /** The bodies that it has signed, and that no node has rejected. */
  readonly #live = new Set<Body>();
  readonly #accepted = new Set<string>();

  constructor(readonly order: Order) {}

  async toSubmit(
    step: Step & { state: "sign" | "refused" },
    sign: (payment: Payment) => Promise<SignedPayment>,
  ): Promise<Body[]> {
    if (step.state === "refused") {
      const denied = this.#paying(step.payees_paid, this.order.payees.length);
      if (denied.length === 0) throw new RefusedError(step.error.code, step.error.message, step.payees_paid);
      return denied;
    }
    const payments = checkAll(this.order, step.bodies);
    const chosen = step.bodies.map(async ({ first, count }, at) => {
      const earlier = this.#paying(first, first + count);
      if (earlier.length > 0) return earlier;
      const body = { signed: await sign(payments[at]!), first, count };
      if (count > 0) this.#live.add(body);
      return [body];
    });
    return (await Promise.all(chosen)).flat();
  }

  #paying(first: number, end: number): Body[] {
    return [...this.#live].filter((it) => Math.max(it.first, first) < Math.min(it.first + it.count, end));
  }

  /** Says whether that is progress. It throws a failure that ends the call. */
  note(body: Body, outcome: Outcome): boolean {
    if (outcome.status === "accepted") {
      if (this.#accepted.has(body.signed.id)) return false;
      this.#accepted.add(body.signed.id);
      [this.reason, this.#deferral] = ["the index has yet to hear of an accepted payment", undefined];
      return true;
    }
    if (outcome.status === "in_doubt" || !LOST_A_RACE.includes(outcome.error.code)) throw outcome.error;
    this.#live.delete(body);
    this.reason = outcome.error.message;
    if (outcome.error.cause instanceof ApiError) this.#deferral = outcome.error.cause;
    return false;
  }

  inDoubt(cause: Error): InDoubtError {
    const said = this.#deferral ? `; a node last said: ${this.#deferral.code}` : "";
    const why = `${cause.message}; before that: ${this.reason}${said}`;
    return new InDoubtError(`repeat the transfer with the same key: ${why}`, { cause });
  }
}
