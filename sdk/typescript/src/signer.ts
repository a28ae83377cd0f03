// Keys that may stay in an HSM or a KMS, and what follows a payment's body once they have signed.

import type { KeyObject } from "node:crypto";

import type { Fields } from "./encoding.js";
import { RejectedError } from "./errors.js";
import { formatAddress } from "./owners.js";
import { Policy } from "./policy.js";

const SIGNATURE_BYTES = 64;
const MAX_PROOF_BYTES = 16384;

/** A key that signs, wherever it is kept. A `SecretKey` is one. */
export interface Signer {
  /** How a policy names its public key. `keyName` gives that. */
  readonly keyName: string;
  /** With plain Ed25519, or with ECDSA and SHA-256. A P-256 signature may be in DER. */
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** How a policy names an Ed25519 or P-256 public key. `Policy.parse` makes it a policy of that key alone. */
export function keyName(publicKey: KeyObject): string {
  const { crv, x = "", y = "" } = publicKey.export({ format: "jwk" });
  const hex = (text: string) => Buffer.from(text, "base64url").toString("hex");
  if (crv === "Ed25519") return formatAddress(hex(x));
  if (crv === "P-256") return `p256:04${hex(x)}${hex(y)}`;
  throw new TypeError("a signer needs an Ed25519 or a P-256 key");
}

/** Finds each owner among the policies, or among the keys that are at hand. */
export function policiesOf(
  owners: readonly string[],
  policies: readonly Policy[],
  keyNames: Iterable<string>,
): Policy[] {
  const known = new Map(policies.map((policy) => [policy.owner, policy]));
  if (!owners.every((owner) => known.has(owner))) {
    for (const policy of Array.from(keyNames, (name) => Policy.parse(name))) known.set(policy.owner, policy);
  }
  return owners.map((owner) => {
    const policy = known.get(owner);
    if (!policy) throw new TypeError(`the payment needs the key or the policy of ${formatAddress(owner)}`);
    return policy;
  });
}

/** Takes one policy for each signer. It gives bare signatures if it can, and otherwise the proofs of docs/policies.md. */
export function prove(
  { expiry, inputs }: Fields,
  policies: readonly Policy[],
  signatures: ReadonlyMap<string, Uint8Array>,
  laterIssuer: string | undefined,
): Buffer {
  const terms = Buffer.alloc(52);
  terms.write("tollgate/proof/1");
  terms.write(laterIssuer ?? "", 20, "hex");
  const proofs = policies.map((policy) => {
    const second = policy.metFrom(expiry, signatures);
    if (second === undefined) {
      const input = inputs.findIndex(({ owner }) => owner === policy.owner);
      const why = "a policy needs more signatures, or another expiry";
      throw new RejectedError("policy_unmet", why, input < 0 ? undefined : input);
    }
    terms.writeUInt32BE(Math.max(second, terms.readUInt32BE(16)), 16);
    const signed = policy.keys.filter((name) => signatures.has(name));
    const mask = signed.reduce((bits, name) => bits | (1 << policy.keys.indexOf(name)), 0);
    const head = Buffer.concat([policy.encode(), Buffer.of(mask >> 8, mask)]);
    return { head, given: signed.map((name) => plainSignature(name, signatures.get(name)!)) };
  });
  if (!laterIssuer && policies.every((it) => it.isPlainKey)) return Buffer.concat(proofs.flatMap((it) => it.given));
  const bytes = Buffer.concat([terms, ...proofs.flatMap(({ head, given }) => [head, ...given])]);
  if (bytes.length > MAX_PROOF_BYTES)
    throw new RejectedError("bad_proof", `the proofs exceed ${MAX_PROOF_BYTES} bytes`);
  return Buffer.concat([bytes, Buffer.alloc(-bytes.length & (SIGNATURE_BYTES - 1))]);
}

/** Unwraps DER, in which most libraries give an ECDSA signature: a sequence of two integers, each with its length. */
function plainSignature(name: string, signature: Uint8Array): Uint8Array {
  if (signature.length === SIGNATURE_BYTES) return signature;
  const [der, second] = [Buffer.from(signature), 4 + (signature[3] ?? 0)];
  const halves = [der.subarray(4, second), der.subarray(second + 2)].map((it) => it.toString("hex").replace(/^0+/, ""));
  const isPair = der[0] === 0x30 && der[2] === 2 && der[second] === 2 && der[second + 1] === der.length - second - 2;
  if (!isPair || !name.startsWith("p256:") || halves.some((it) => it.length > 64))
    throw new TypeError(`the signature of ${name} is malformed`);
  return Buffer.from(halves.map((it) => it.padStart(64, "0")).join(""), "hex");
}
