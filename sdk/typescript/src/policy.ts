// Policies: who may spend a coin, and when. docs/policies.md describes them.

import { createHash, ECDH } from "node:crypto";

import { formatAddress, fromHex, parseAddress } from "./owners.js";

const [MAX_KEYS, MAX_PARTS, MAX_DEPTH] = [16, 32, 4];
const [ED25519, P256, BEFORE, AFTER, AT_LEAST] = [1, 2, 3, 4, 5];

const syntax = () =>
  new TypeError("a policy is an address, p256:KEY, before(TIME), after(TIME), all(...), any(...) or at_least(N, ...)");
const tooLarge = () => new RangeError(`a policy has at most ${MAX_KEYS} keys and ${MAX_PARTS} parts`);

interface Part {
  /** It begins with the tag, and includes the parts. */
  encoded: Buffer;
  text: string;
  parts?: Part[];
}

/** Keep its text: without it, the policy's coins cannot be spent. */
export class Policy {
  readonly #root: Part;
  /** The names of its distinct keys, in the order in which each first appears. */
  readonly keys: readonly string[];
  /** What outputs name. A lone Ed25519 key is its own owner. */
  readonly owner: string;

  private constructor(root: Part) {
    this.#root = root;
    this.keys = [...new Set(keysOf(root))];
    if (this.keys.length > MAX_KEYS) throw tooLarge();
    if (needsNoKey(root)) throw new TypeError("anybody could meet that policy, since it has a way that needs no key");
    this.owner = this.isPlainKey
      ? root.encoded.toString("hex", 1)
      : createHash("sha256").update("tollgate/policy/v1").update(root.encoded).digest("hex");
  }

  /** Such as `at_least(2, ADDRESS, ADDRESS, p256:KEY)`. Times are Unix seconds. */
  static parse(text: string): Policy {
    const words = (text.match(/[(),]|[^\s(),]+/g) ?? []).reverse();
    const root = parsePart(words, { parts: 0 }, 0);
    if (words.length) throw syntax();
    return new Policy(root);
  }

  /** What others pay to. */
  get address(): string {
    return formatAddress(this.owner);
  }

  /** Whether it is one Ed25519 key, which needs no proof. */
  get isPlainKey(): boolean {
    return this.#root.encoded[0] === ED25519;
  }

  encode(): Uint8Array {
    return Uint8Array.from(this.#root.encoded);
  }

  /** The first second in which a payment with this expiry, signed by these keys, meets it, if there is one. */
  metFrom(expiry: number, signed: { has(keyName: string): boolean }): number | undefined {
    const metFrom = ({ encoded, text, parts }: Part): number | undefined => {
      if (encoded[0] === BEFORE) return expiry < encoded.readUInt32BE(1) ? 0 : undefined;
      if (encoded[0] === AFTER) return encoded.readUInt32BE(1) <= expiry ? encoded.readUInt32BE(1) : undefined;
      if (!parts) return signed.has(text) ? 0 : undefined;
      return parts.flatMap((part) => metFrom(part) ?? []).sort((a, b) => a - b)[encoded.readUInt8(1) - 1];
    };
    return metFrom(this.#root);
  }

  toString(): string {
    return this.#root.text;
  }
}

const isKey = ({ encoded }: Part) => encoded[0] === ED25519 || encoded[0] === P256;
const keysOf = (part: Part): string[] => (isKey(part) ? [part.text] : (part.parts ?? []).flatMap(keysOf));
const needsNoKey = (part: Part): boolean =>
  part.parts ? part.parts.filter(needsNoKey).length >= part.encoded.readUInt8(1) : !isKey(part);

/** The words are in reverse order. */
function parsePart(words: string[], seen: { parts: number }, depth: number): Part {
  if (++seen.parts > MAX_PARTS) throw tooLarge();
  const word = words.pop() ?? "";
  if (words.at(-1) !== "(") return parseKey(word);
  words.pop();
  if (word === "before" || word === "after") {
    const [second, encoded] = [parseNumber(words, ")"), Buffer.alloc(5, word === "before" ? BEFORE : AFTER)];
    encoded.writeUInt32BE(second, 1);
    return { encoded, text: `${word}(${second})` };
  }
  if (!["all", "any", "at_least"].includes(word)) throw syntax();
  if (depth === MAX_DEPTH) throw new RangeError(`a policy's thresholds are at most ${MAX_DEPTH} deep`);
  const [stated, parts] = [word === "at_least" ? parseNumber(words, ",") : 1, [] as Part[]];
  for (let mark: string | undefined = ","; mark !== ")"; mark = words.pop()) {
    if (mark !== ",") throw syntax();
    parts.push(parsePart(words, seen, depth + 1));
  }
  return threshold(word === "all" ? parts.length : stated, parts);
}

function threshold(needed: number, parts: Part[]): Part {
  const texts = parts.map(({ text }) => text);
  if (needed < 1 || needed > parts.length) throw new RangeError("a threshold is from 1 to the number of its parts");
  if (new Set(texts).size < parts.length)
    throw new TypeError("a threshold names a part twice, which would count twice");
  const opening = needed === 1 ? "any(" : needed === parts.length ? "all(" : `at_least(${needed}, `;
  const encoded = Buffer.concat([Buffer.of(AT_LEAST, needed, parts.length), ...parts.map((it) => it.encoded)]);
  return { encoded, text: `${opening}${texts.join(", ")})`, parts };
}

function parseKey(word: string): Part {
  if (!word.startsWith("p256:04")) {
    const owner = parseAddress(word);
    return { encoded: Buffer.concat([Buffer.of(ED25519), Buffer.from(owner, "hex")]), text: formatAddress(owner) };
  }
  const point = fromHex(word.slice("p256:".length), 65, "a P-256 key");
  // This throws if the point is off the curve.
  ECDH.convertKey(point, "prime256v1");
  return { encoded: Buffer.concat([Buffer.of(P256), point.subarray(1)]), text: `p256:${point.toString("hex")}` };
}

function parseNumber(words: string[], end: string): number {
  const digits = words.pop() ?? "";
  if (!/^\d+$/.test(digits) || Number(digits) >= 2 ** 32 || words.pop() !== end) throw syntax();
  return Number(digits);
}
