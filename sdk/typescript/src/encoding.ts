// A payment's body, and the rules that it must obey. See docs/protocol.md.

import { ASSET_RULE, isAsset, ofAsset, show, sums } from "./assets.js";
import { RejectedError } from "./errors.js";
import { fromHex, isWeak } from "./owners.js";

export const MAX_INPUTS = 2048;
export const MAX_OUTPUTS = 2048;
export const MAX_REFERENCE_BYTES = 64;
export const MAX_AMOUNT = 2n ** 64n - 1n;

const [KEY_BYTES, ASSET_BYTES] = [16, 8];
const [HEADER_BYTES, INPUT_BYTES, OUTPUT_BYTES] = [20, 74, 40];
const KINDS = ["transfer", "mint", "redeem", "seize"] as const;
const PLACEMENTS = ["scatter", "follow"] as const;

export type Kind = (typeof KINDS)[number];
/** `follow` keeps a payment on the shard of its first input. It is a hint for speed, and never changes an answer. */
export type Placement = (typeof PLACEMENTS)[number];

export interface Output {
  /** You may give an address or a key. The SDK gives keys. */
  readonly owner: string;
  /** In minor units. */
  readonly amount: bigint;
  /** A code such as `EUR`. It is absent for the ledger's founding asset. */
  readonly asset?: string;
}

export interface Coin extends Output {
  /** Its parent's ID, a colon and its index. */
  readonly id: string;
}

export interface Fields {
  readonly kind: Kind;
  readonly placement: Placement;
  readonly nonce: bigint;
  /** The last Unix second in which the payment may be accepted. */
  readonly expiry: number;
  readonly inputs: readonly Coin[];
  readonly outputs: readonly Output[];
  readonly reference: Uint8Array;
  /** The 16 bytes, in hexadecimal, by which the index knows a transfer. The ledger gives them no meaning. */
  readonly key?: string;
}

/** The owners must be keys. */
export function encode(fields: Fields): Buffer {
  const { kind, placement, nonce, expiry, inputs, outputs, reference } = fields;
  const codes = [KINDS.indexOf(kind), PLACEMENTS.indexOf(placement)] as const;
  const { bytes } = checkHeader(...codes, reference.length, inputs.length, outputs.length);
  checkShape(fields);
  checkMoney(fields);
  if (!Number.isInteger(expiry) || expiry < 0 || expiry >= 2 ** 32)
    throw new RangeError("an expiry is in whole Unix seconds");
  const extension = encodeExtension(fields);
  const body = Buffer.alloc(bytes + (extension?.length ?? 0));
  body.set([extension ? 2 : 1, ...codes, reference.length]);
  body.writeUInt16BE(inputs.length, 4);
  body.writeUInt16BE(outputs.length, 6);
  body.writeBigUInt64BE(nonce, 8);
  let at = body.writeUInt32BE(expiry, 16);
  const writeOutput = ({ owner, amount }: Output) => {
    at = body.writeBigUInt64BE(amount, at + body.write(owner, at, "hex"));
  };
  for (const input of inputs) {
    if (!/^[0-9a-f]{64}:(0|[1-9]\d*)$/.test(input.id)) throw new TypeError(`${input.id} is not a coin's ID`);
    at = body.writeUInt16BE(Number(input.id.slice(65)), at + body.write(input.id.slice(0, 64), at, "hex"));
    writeOutput(input);
  }
  outputs.forEach(writeOutput);
  body.set(reference, at);
  extension?.copy(body, bytes);
  return body;
}

/** What version 2 adds. A payment has that version only if it needs it, and so has one encoding. */
function encodeExtension({ kind, key, inputs, outputs }: Fields): Buffer | undefined {
  const assets = [...inputs, ...outputs].map(({ asset = "" }) => asset);
  if (kind !== "seize" && key === undefined && !assets.some(Boolean)) return undefined;
  const bytes = Buffer.alloc(KEY_BYTES + ASSET_BYTES * assets.length);
  if (key !== undefined) fromHex(key, KEY_BYTES, "a payment's key").copy(bytes);
  if (key !== undefined && !bytes.some(Boolean)) throw new RejectedError("malformed", "a payment's key is not zero");
  assets.forEach((asset, position) => bytes.write(asset, KEY_BYTES + ASSET_BYTES * position));
  return bytes;
}

function decodeExtension(bytes: Buffer, fields: Fields): Fields {
  if (fields.kind !== "seize" && !bytes.some(Boolean))
    throw new RejectedError("malformed", "the payment needs no version 2");
  const key = bytes.subarray(0, KEY_BYTES);
  let at = KEY_BYTES;
  const withAsset = <T>(item: T) => ({
    ...item,
    ...ofAsset(bytes.toString("latin1", at, (at += ASSET_BYTES)).replace(/\0+$/, "")),
  });
  const [inputs, outputs] = [fields.inputs.map(withAsset), fields.outputs.map(withAsset)];
  return { ...fields, inputs, outputs, ...(key.some(Boolean) && { key: key.toString("hex") }) };
}

/** Reads the body with which these bytes begin. */
export function decode(encoded: Buffer): Fields {
  if (encoded.length < HEADER_BYTES) throw new RejectedError("malformed", "the header is cut short");
  const version = encoded[0];
  if (version !== 1 && version !== 2)
    throw new RejectedError("unsupported_version", "the payment's version is not 1 or 2");
  if (version === 1 && KINDS[encoded.readUInt8(1)] === "seize")
    throw new RejectedError("malformed", "a seizure is of version 2");
  const [referenceBytes, inputs, outputs] = [encoded.readUInt8(3), encoded.readUInt16BE(4), encoded.readUInt16BE(6)];
  const { kind, placement, bytes } = checkHeader(
    encoded.readUInt8(1),
    encoded.readUInt8(2),
    referenceBytes,
    inputs,
    outputs,
  );
  const extensionBytes = version === 2 ? KEY_BYTES + ASSET_BYTES * (inputs + outputs) : 0;
  if (encoded.length < bytes + extensionBytes) throw new RejectedError("malformed", "the body is cut short");
  let at = 8;
  const take = (length: number) => encoded.subarray(at, (at += length));
  const readOutput = () => ({ owner: take(32).toString("hex"), amount: take(8).readBigUInt64BE() });
  const readInput = () => ({ id: `${take(32).toString("hex")}:${take(2).readUInt16BE()}`, ...readOutput() });
  const fields = {
    kind,
    placement,
    nonce: take(8).readBigUInt64BE(),
    expiry: take(4).readUInt32BE(),
    inputs: Array.from({ length: inputs }, readInput),
    outputs: Array.from({ length: outputs }, readOutput),
    reference: take(referenceBytes),
  };
  return extensionBytes ? decodeExtension(take(extensionBytes), fields) : fields;
}

function checkHeader(kindCode: number, placementCode: number, referenceBytes: number, inputs: number, outputs: number) {
  const [kind, placement] = [KINDS[kindCode], PLACEMENTS[placementCode]];
  if (!kind || !placement) throw new RejectedError("malformed", "the kind or the placement is unknown");
  if (referenceBytes > MAX_REFERENCE_BYTES)
    throw new RejectedError("reference_too_long", "a reference has at most 64 bytes");
  if (inputs > MAX_INPUTS) throw new RejectedError("too_many_inputs", "a payment has at most 2,048 inputs");
  if (outputs > MAX_OUTPUTS) throw new RejectedError("too_many_outputs", "a payment has at most 2,048 outputs");
  return { kind, placement, bytes: HEADER_BYTES + INPUT_BYTES * inputs + OUTPUT_BYTES * outputs + referenceBytes };
}

function checkShape({ kind, placement, inputs, outputs }: Fields) {
  const assets = new Set([...inputs, ...outputs].map(({ asset = "" }) => asset));
  if (![...assets].every(isAsset)) throw new RejectedError("malformed", ASSET_RULE);
  if (kind === "mint" && (inputs.length > 0 || placement !== "scatter")) {
    throw new RejectedError("bad_mint", "a mint has no inputs, and scatters");
  }
  if (kind !== "mint" && inputs.length === 0) throw new RejectedError("no_inputs", "the payment needs an input");
  if (kind !== "redeem" && outputs.length === 0) throw new RejectedError("no_outputs", "the payment needs an output");
  if (kind !== "transfer" && assets.size > 1)
    throw new RejectedError("mixed_assets", "a mint, a redemption or a seizure has one asset");
  const seen = new Set<string>();
  inputs.forEach(({ id }, position) => {
    if (seen.has(id)) throw new RejectedError("repeated_input", "a coin is named twice", position);
    seen.add(id);
  });
}

function checkMoney({ kind, inputs, outputs }: Fields) {
  [...inputs, ...outputs].forEach(({ amount }, position) => {
    if (typeof amount !== "bigint") throw new TypeError("an amount is a bigint, such as 70n");
    if (amount <= 0n)
      throw new RejectedError(
        "zero_amount",
        "an amount must be positive",
        position < inputs.length ? position : undefined,
      );
  });
  const [spent, made] = [sums(inputs), sums(outputs)];
  if ([...spent, ...made].some(([, sum]) => sum > MAX_AMOUNT))
    throw new RejectedError("overflow", "a sum reaches 2^64");
  for (const [asset] of [...spent, ...made]) {
    const [taken, given] = [spent.get(asset) ?? 0n, made.get(asset) ?? 0n];
    if (kind === "redeem" ? taken <= given : kind !== "mint" && taken !== given) {
      const why = `a ${kind} cannot have inputs of ${show(taken, asset)} and outputs of ${show(given, asset)}`;
      throw new RejectedError("unbalanced", why);
    }
  }
  if (outputs.some(({ owner }) => isWeak(owner)))
    throw new RejectedError("weak_owner", "anybody could sign for an output's owner");
}
