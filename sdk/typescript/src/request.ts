import { ASSET_RULE, isAsset, ofAsset } from "./assets.js";
import { type Coin, MAX_AMOUNT, MAX_REFERENCE_BYTES } from "./encoding.js";
import { formatAddress, fromHex, parseAddress } from "./owners.js";
import { type Ledger, Payment } from "./payment.js";

/** What a payee hands out for an invoice. */
export interface PaymentRequest {
  readonly ledger: string;
  readonly address: string;
  /** Absent if the payer chooses it. */
  readonly amount?: bigint;
  /** Absent for the ledger's founding asset. */
  readonly asset?: string;
  readonly reference: string;
}

export function formatRequest(request: PaymentRequest): string {
  const { ledger, address, amount, asset, reference } = checked(request);
  const query = new URLSearchParams({
    ...(amount ? { amount: String(amount) } : {}),
    ...ofAsset(asset),
    reference,
    ledger,
  });
  return `tollgate:${address}?${query.toString()}`;
}

export function parseRequest(uri: string): PaymentRequest {
  const [, address, query] = /^tollgate:(\w+)\?(.*)$/s.exec(uri) ?? [];
  if (!address) throw new TypeError("this is not a payment request");
  const fields = new URLSearchParams(query);
  for (const name of fields.keys()) {
    if (!["amount", "asset", "reference", "ledger"].includes(name) || fields.getAll(name).length > 1) {
      throw new TypeError(`the request's field ${name} is unknown or repeated`);
    }
  }
  const { amount, asset, reference = "", ledger = "" } = Object.fromEntries(fields);
  if (amount !== undefined && !/^\d+$/.test(amount)) throw new TypeError("a request's amount has only digits");
  if (asset === "") throw new TypeError(ASSET_RULE);
  return checked({ ledger, address, asset, amount: amount === undefined ? undefined : BigInt(amount), reference });
}

/** Builds the payment that settles a request. If the payer chooses the amount, add it to the request first. */
export function payRequest(
  request: PaymentRequest,
  ledger: Ledger,
  coins: readonly Coin[],
  options: { changeTo: string; expiry: number },
): Payment {
  const { ledger: wanted, address, amount, asset, reference } = checked(request);
  if (wanted !== ledger.id) throw new TypeError(`the request is for another ledger, ${wanted}`);
  if (amount === undefined) throw new TypeError("the request leaves the amount to the payer");
  return Payment.pay(coins, [{ owner: address, amount, asset }], { ...options, reference });
}

function checked({ ledger, address, amount, asset, reference }: PaymentRequest): PaymentRequest {
  if (!isAsset(asset)) throw new TypeError(ASSET_RULE);
  if (amount !== undefined && (amount < 1n || amount > MAX_AMOUNT))
    throw new RangeError("a request's amount is from 1 to 2^64 - 1");
  const bytes = Buffer.from(reference);
  if (bytes.length === 0 || bytes.length > MAX_REFERENCE_BYTES || bytes.includes("\ufffd")) {
    throw new RangeError("a request's reference is 1 to 64 bytes of UTF-8");
  }
  return {
    ledger: fromHex(ledger, 16, "a ledger's ID").toString("hex"),
    address: formatAddress(parseAddress(address)),
    amount,
    ...ofAsset(asset),
    reference,
  };
}
