import { createHash, randomBytes } from "node:crypto";

import { type Asset, ofAsset, show, sums } from "./assets.js";
import { type Coin, decode, encode, type Fields, MAX_INPUTS, type Output } from "./encoding.js";
import { InsufficientFundsError, RejectedError } from "./errors.js";
import { hasSigned, type SecretKey } from "./keys.js";
import { formatAddress, fromHex, toOwner } from "./owners.js";
import type { Policy } from "./policy.js";
import { policiesOf, prove, type Signer } from "./signer.js";

/** A payment with more outputs than this is scattered, so that a payout does not crowd one shard. */
const MAX_OUTPUTS_THAT_FOLLOW = 8;
/** So is one transfer in this many, unless it is given a nonce, so that money spreads over the shards. */
const SCATTER_ONE_IN = 16n;
const DOMAIN = Buffer.from("\x23tollgate/payment/v1");

/** What one must know of a ledger to sign for it. */
export interface Ledger {
  readonly id: string;
  /** The founding one. */
  readonly issuer: string;
  /** It signs mints and redemptions. If it is absent, `issuer` does. */
  readonly currentIssuer?: string;
  readonly assets?: readonly Asset[];
}

export interface PaymentOptions {
  /** In Unix seconds. `Client.expiry` gives a good one. */
  expiry: number;
  /** What the payment is for. It is no secret. */
  reference?: string | Uint8Array;
  /** It tells apart payments that are otherwise alike. By default it is random. */
  nonce?: bigint;
}

/** A payment that obeys the rules. Making one that breaks a rule throws `RejectedError`. */
export class Payment {
  readonly fields: Fields;
  /** It does not depend on the signatures. */
  readonly id: string;
  readonly #body: Buffer;
  readonly #digest: Buffer;

  constructor(fields: Fields) {
    const inputs = fields.inputs.map(({ id, owner, amount, asset }) => ({
      id: id.toLowerCase(),
      owner: toOwner(owner),
      amount,
      ...ofAsset(asset),
    }));
    const outputs = fields.outputs.map(({ owner, amount, asset }) => ({
      owner: toOwner(owner),
      amount,
      ...ofAsset(asset),
    }));
    this.fields = { ...fields, inputs, outputs, reference: Uint8Array.from(fields.reference) };
    this.#body = encode(this.fields);
    this.#digest = createHash("sha256").update(this.#body).digest();
    const digest = this.#digest.toString("hex");
    const home = (fields.placement === "follow" && inputs[0]?.id) || digest;
    this.id = home.slice(0, 4) + digest.slice(4, 56) + fields.expiry.toString(16).padStart(8, "0");
  }

  /** Spends the inputs whole. The two sums must be equal in each asset. */
  static transfer(inputs: readonly Coin[], outputs: readonly Output[], options: PaymentOptions): Payment {
    return build("transfer", inputs, outputs, options);
  }

  /** Makes new money. Each call gives another mint, unless you give the nonce. */
  static mint(outputs: readonly Output[], options: PaymentOptions): Payment {
    return build("mint", [], outputs, options);
  }

  /** Takes the inputs out of the ledger, less the change. */
  static redeem(inputs: readonly Coin[], change: readonly Output[], options: PaymentOptions): Payment {
    return build("redeem", inputs, change, options);
  }

  /** Moves frozen owners' coins of one asset. Only that asset's freeze authority signs. */
  static seize(inputs: readonly Coin[], outputs: readonly Output[], options: PaymentOptions): Payment {
    return build("seize", inputs, outputs, options);
  }

  /** Takes the largest coins of each asset until they cover the outputs, and gives the rest to `changeTo`. */
  static pay(
    coins: readonly Coin[],
    outputs: readonly Output[],
    options: PaymentOptions & { changeTo: string },
  ): Payment {
    const largest = coins.toSorted((a, b) => Number(b.amount - a.amount));
    const [inputs, change] = [[] as Coin[], [] as Output[]];
    for (const [asset, sum] of sums(outputs)) {
      const usable = largest.filter((it) => (it.asset ?? "") === asset).slice(0, MAX_INPUTS - inputs.length);
      let due = sum;
      const last = usable.findIndex(({ amount }) => (due -= amount) <= 0n);
      if (last < 0) throw new InsufficientFundsError(`the coins fall short by ${show(due, asset)}`);
      inputs.push(...usable.slice(0, last + 1));
      if (due < 0n) change.push({ owner: options.changeTo, amount: -due, asset });
    }
    return Payment.transfer(inputs, [...outputs, ...change], options);
  }

  /** Its outputs. A payment that spends them may be sent right behind this one. */
  get coins(): Coin[] {
    return this.fields.outputs.map((output, index) => ({ id: `${this.id}:${index}`, ...output }));
  }

  get body(): Uint8Array {
    return Uint8Array.from(this.#body);
  }

  /**
   * The inputs' distinct owners, and then the asset's issuer for a mint, or its redeemer for a redemption.
   * A seizure has only the freeze authority.
   */
  signers(ledger: Ledger): string[] {
    const owners = this.fields.kind === "seize" ? [] : [...new Set(this.fields.inputs.map(({ owner }) => owner))];
    return this.fields.kind === "transfer" ? owners : [...owners, toOwner(authority(ledger, this.fields))];
  }

  /** What each signer signs, with plain Ed25519, or with ECDSA and SHA-256. */
  message(ledger: Ledger): Uint8Array {
    return Buffer.concat([DOMAIN, fromHex(ledger.id, 16, "a ledger's ID"), this.#digest]);
  }

  /** Uses those of the keys that the payment needs. They may be in any order. */
  sign(ledger: Ledger, ...keys: SecretKey[]): SignedPayment {
    const message = this.message(ledger);
    const signatures = this.signers(ledger).map((signer) => {
      const key = keys.find(({ owner }) => owner === signer);
      if (!key) throw new TypeError(`the payment needs the key of ${formatAddress(signer)}`);
      return key.sign(message);
    });
    return this.#attach(ledger, signatures);
  }

  /** Checks and attaches signatures that were made elsewhere, in the order of `signers`. */
  withSignatures(ledger: Ledger, signatures: readonly Uint8Array[]): SignedPayment {
    const [signers, message] = [this.signers(ledger), this.message(ledger)];
    if (signatures.length !== signers.length)
      throw new RejectedError("signature_count", `the payment needs ${signers.length} signatures`);
    const forged = signers.find((signer, position) => !hasSigned(signer, message, signatures[position]!));
    if (forged) {
      const input = this.fields.inputs.findIndex(({ owner }) => owner === forged && this.fields.kind !== "seize");
      throw new RejectedError(
        "bad_signature",
        `the signature of ${formatAddress(forged)} is wrong`,
        input < 0 ? undefined : input,
      );
    }
    return this.#attach(ledger, signatures);
  }

  /**
   * Has those of the signers sign that the payment can use. Their keys may stay in an HSM or a KMS.
   * Give the policy of each owner that is more than one key.
   */
  async signWith(ledger: Ledger, signers: readonly Signer[], policies: readonly Policy[] = []): Promise<SignedPayment> {
    const byName = new Map(signers.map((signer) => [signer.keyName, signer]));
    const [needed, message] = [policiesOf(this.signers(ledger), policies, byName.keys()), this.message(ledger)];
    const useful = [...byName].filter(([name]) => needed.some(({ keys }) => keys.includes(name)));
    const signatures = await Promise.all(useful.map(async ([name, it]) => [name, await it.sign(message)] as const));
    return this.withProofs(ledger, new Map(signatures), needed);
  }

  /** Like `signWith`, for signatures of `message` that were made elsewhere, by their keys' names. Only the ledger verifies them. */
  withProofs(
    ledger: Ledger,
    signatures: ReadonlyMap<string, Uint8Array>,
    policies: readonly Policy[] = [],
  ): SignedPayment {
    const needed = policiesOf(this.signers(ledger), policies, signatures.keys());
    return this.#followedBy([prove(this.fields, needed, signatures, this.#laterIssuer(ledger))]);
  }

  #attach(ledger: Ledger, signatures: readonly Uint8Array[]) {
    if (!this.#laterIssuer(ledger)) return this.#followedBy(signatures);
    return this.withProofs(ledger, new Map(this.signers(ledger).map((it, at) => [formatAddress(it), signatures[at]!])));
  }

  #laterIssuer(ledger: Ledger) {
    const issuer = this.fields.kind === "transfer" ? undefined : this.signers(ledger).at(-1);
    return issuer && issuer !== toOwner(ledger.issuer) ? issuer : undefined;
  }

  #followedBy(rest: readonly Uint8Array[]) {
    return new SignedPayment(this, Buffer.concat([this.#body, ...rest]).toString("hex"));
  }
}

/** Get one from `Payment.sign` or `SignedPayment.decode`. */
export class SignedPayment {
  constructor(
    readonly payment: Payment,
    /** The whole submission, in hexadecimal. Save it before the payment is first sent. */
    readonly encoded: string,
  ) {}

  /** It keeps the signatures, or the proofs of policies, and does not check them. */
  static decode(encoded: string | Uint8Array): SignedPayment {
    const bytes =
      typeof encoded === "string" ? fromHex(encoded, encoded.length >> 1, "this payment") : Buffer.from(encoded);
    return new SignedPayment(new Payment(decode(bytes)), bytes.toString("hex"));
  }

  get id(): string {
    return this.payment.id;
  }
}

function authority(ledger: Ledger, { kind, inputs, outputs }: Fields): string {
  const asset = (inputs[0] ?? outputs[0])?.asset ?? "";
  const listed = ledger.assets?.find(({ code }) => code === asset);
  if (kind === "seize") {
    if (listed?.authority && listed.maySeize) return listed.authority;
    throw new TypeError("the ledger had no such asset that allows seizure when it was asked");
  }
  if (listed && kind === "redeem" && listed.redeemer !== listed.issuer) return listed.redeemer;
  if (!asset) return ledger.currentIssuer ?? ledger.issuer;
  if (!listed) throw new TypeError(`the ledger had no asset ${asset} when it was asked`);
  return listed.issuer;
}

function build(kind: Fields["kind"], inputs: readonly Coin[], outputs: readonly Output[], options: PaymentOptions) {
  const { expiry, reference = "" } = options;
  // A transfer's nonce has 40 bits, since a larger one marks a wallet's receipt.
  const bits = kind === "transfer" || kind === "seize" ? 40 : 64;
  const nonce = options.nonce ?? BigInt.asUintN(bits, randomBytes(8).readBigUInt64BE());
  const mixes = kind === "transfer" && options.nonce === undefined && nonce % SCATTER_ONE_IN === 0n;
  const placement = kind === "mint" || mixes || outputs.length > MAX_OUTPUTS_THAT_FOLLOW ? "scatter" : "follow";
  return new Payment({ kind, placement, nonce, expiry, inputs, outputs, reference: Buffer.from(reference) });
}
