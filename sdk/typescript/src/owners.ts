// An owner is an Ed25519 public key or the hash of a policy, in lowercase hexadecimal.

import { bech32m } from "@scure/base";

const PREFIX = "toll";
const VERSION = 1;
/** The points of small order, without their top bit. */
const WEAK_KEYS = new Set([
  "0000000000000000000000000000000000000000000000000000000000000000",
  "0100000000000000000000000000000000000000000000000000000000000000",
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
  "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
]);

/** Node would stop at the first wrong digit, and say nothing. The error never quotes the text, which may be a secret. */
export function fromHex(text: string, bytes: number, what: string): Buffer {
  if (text.length !== 2 * bytes || /[^0-9a-f]/i.test(text))
    throw new TypeError(`${what} has ${2 * bytes} hexadecimal digits`);
  return Buffer.from(text, "hex");
}

/** Whether anybody can sign for this key. */
export function isWeak(owner: string): boolean {
  const key = fromHex(owner, 32, "an owner");
  key.writeUInt8(key.readUInt8(31) & 0x7f, 31);
  return WEAK_KEYS.has(key.toString("hex"));
}

/** The form in which people should exchange an owner. */
export function formatAddress(owner: string): string {
  return bech32m.encode(PREFIX, [VERSION, ...bech32m.toWords(fromHex(owner, 32, "an owner"))]);
}

/** Gives an address's owner. It checks the checksum, and refuses a key for which anybody could sign. */
export function parseAddress(address: string): string {
  const decoded = bech32m.decodeUnsafe(address);
  if (!decoded) throw new TypeError("the address is mistyped or cut short");
  const [version, ...words] = decoded.words;
  if (decoded.prefix !== PREFIX || version !== VERSION) throw new TypeError("an address begins with toll1p");
  const owner = Buffer.from(bech32m.fromWordsUnsafe(words) || []).toString("hex");
  if (owner.length !== 64 || isWeak(owner)) throw new TypeError("the address holds no usable key");
  return owner;
}

export function toOwner(addressOrKey: string): string {
  return /^toll/i.test(addressOrKey)
    ? parseAddress(addressOrKey)
    : fromHex(addressOrKey, 32, "an owner").toString("hex");
}
