// What a caller asks of the index's `POST /v1/transfers`, and the check of the bodies that come back.

import { createHash } from "node:crypto";

import { decode } from "./encoding.js";
import { TollgateError } from "./errors.js";
import { Payment } from "./payment.js";

export interface Order {
  payer: string;
  key: string;
  asset: string;
  /** A refund may leave either field to the index. */
  payees: readonly { owner?: string; amount?: bigint }[];
  reference: Buffer;
  /** The fields of the request that say whom to pay. */
  terms: object;
}

/** A body that pays `count` payees, or that only merges the payer's coins. */
export interface Offer {
  body: string;
  first: number;
  count: number;
}

const WRONG = "the index gave a payment that is not the one asked for, so it was not signed";

/** Takes the bodies of one answer, no two of which may pay the same payee. */
export function checkAll(order: Order, offers: readonly Offer[]): Payment[] {
  const payments = offers.map((offer) => check(order, offer));
  const paid = offers.flatMap(({ first, count }) => Array.from({ length: count }, (_, at) => first + at));
  if (new Set(paid).size !== paid.length) throw new TollgateError(WRONG);
  return payments;
}

function read(body: string): Payment {
  try {
    return new Payment(decode(Buffer.from(body, "hex")));
  } catch (cause) {
    throw new TollgateError(WRONG, { cause });
  }
}

/** This is what keeps the money safe from the index, which holds no key. */
function check(order: Order, { body, first, count }: Offer): Payment {
  const payment = read(body);
  const { kind, inputs, outputs, key, reference } = payment.fields;
  const [wanted, position] = [order.payees.slice(first, first + count), Buffer.alloc(4)];
  position.writeUInt32BE(first);
  const hash = createHash("sha256").update("tollgate/transfer/v1").update(position).update(order.key).digest("hex");
  const isPaid = ({ owner, amount }: Order["payees"][number], at: number) => {
    const output = outputs[at];
    return output && (owner ?? output.owner) === output.owner && (amount ?? output.amount) === output.amount;
  };
  const isRight =
    kind === "transfer" &&
    Number.isInteger(first) &&
    wanted.length === count &&
    wanted.every(isPaid) &&
    [...inputs, ...outputs.slice(count)].every(
      ({ owner, asset = "" }) => owner === order.payer && asset === order.asset,
    ) &&
    (count === 0 ? outputs.length < inputs.length : key === hash.slice(0, 32) && order.reference.equals(reference));
  if (!isRight) throw new TollgateError(WRONG);
  return payment;
}
