import { createHmac, createPrivateKey, createPublicKey, type KeyObject, randomBytes, sign, verify } from "node:crypto";
import { open, readFile, writeFile } from "node:fs/promises";
import { dirname } from "node:path";

import { formatAddress, fromHex } from "./owners.js";
import type { Signer } from "./signer.js";

/** What comes before a raw Ed25519 key in DER, by RFC 8410. */
const SECRET_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const PUBLIC_PREFIX = "302a300506032b6570032100";

/** An Ed25519 key. It never prints its secret. */
export class SecretKey implements Signer {
  readonly #seed: Buffer;
  readonly #key: KeyObject;
  /** The public key. */
  readonly owner: string;

  /** Takes the 32 secret bytes of RFC 8032. */
  constructor(seed: Uint8Array) {
    if (!(seed instanceof Uint8Array) || seed.length !== 32) throw new TypeError("a secret key has 32 bytes");
    this.#seed = Buffer.alloc(32, seed);
    this.#key = createPrivateKey({ key: Buffer.concat([SECRET_PREFIX, seed]), format: "der", type: "pkcs8" });
    this.owner = createPublicKey(this.#key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
  }

  static generate(): SecretKey {
    return new SecretKey(randomBytes(32));
  }

  /** Reads a key file, such as a wallet's or the issuer's. */
  static async load(path: string): Promise<SecretKey> {
    return new SecretKey(fromHex((await readFile(path, "utf8")).trim(), 32, "a secret key"));
  }

  /** Writes a file that only its owner can read, and syncs it. It never replaces one. */
  async save(path: string): Promise<void> {
    await writeFile(path, `${this.#seed.toString("hex")}\n`, { flag: "wx", mode: 0o600, flush: true });
    // Windows cannot sync a folder.
    if (process.platform === "win32") return;
    const folder = await open(dirname(path));
    await folder.sync().finally(() => folder.close());
  }

  /** What others pay to. */
  get address(): string {
    return formatAddress(this.owner);
  }

  get keyName(): string {
    return this.address;
  }

  /** Derives a key that nobody else can link to this one. If the name is lost, so are that key's coins. */
  forInvoice(name: string): SecretKey {
    return new SecretKey(createHmac("sha256", this.#seed).update(`tollgate/invoice/v1${name}`).digest());
  }

  sign(message: Uint8Array): Uint8Array {
    return sign(null, message, this.#key);
  }
}

export function hasSigned(owner: string, message: Uint8Array, signature: Uint8Array): boolean {
  return verify(
    null,
    message,
    { key: Buffer.from(PUBLIC_PREFIX + owner, "hex"), format: "der", type: "spki" },
    signature,
  );
}
