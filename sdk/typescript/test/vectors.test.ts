import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { inspect } from "node:util";

import {
  formatRequest,
  type Kind,
  type Ledger,
  parseAddress,
  parseRequest,
  Payment,
  type Placement,
  Policy,
  SecretKey,
  SignedPayment,
} from "tollgate-ledger";

type Texts<Name extends string> = Record<Name, string>;
const file = JSON.parse(await readFile(new URL("../../../../docs/vectors.json", import.meta.url), "utf8")) as Record<
  string,
  unknown[]
>;
for (const name of ["valid", "invalid", "requests", "invalid_requests"]) file[name]!.push(...file[`${name}_v2`]!);
file.valid!.push(...file.seizures!);
file.invalid!.push(...file.invalid_seizures!);
const vectors = file as unknown as {
  ledger: Ledger;
  keys: Texts<"seed" | "public" | "address">[];
  invoice_keys: Texts<"seed" | "public" | "invoice">[];
  invalid_addresses: Texts<"address" | "name">[];
  weak_keys: string[];
  policies: Texts<"text" | "encoded" | "owner">[];
  invalid_policies: Texts<"name" | "text">[];
  proofs: (Texts<"name" | "encoded" | "issuer"> & { policies: string[]; signatures: Texts<string> })[];
  requests: (Texts<"address" | "ledger" | "reference" | "request"> & { amount: string | null })[];
  invalid_requests: Texts<"request" | "name">[];
  invalid: (Texts<"name" | "encoded" | "code"> & { input: number | null })[];
  valid: (Texts<"name" | "id" | "encoded" | "signed_message"> & {
    signers: string[];
    fields: Texts<"nonce" | "reference"> & {
      kind: Kind;
      placement: Placement;
      expiry: number;
      inputs: Texts<"coin" | "owner" | "amount">[];
      outputs: Texts<"owner" | "amount">[];
    };
  })[];
};
const founder = vectors.ledger.issuer;
const offices = { issuer: founder, redeemer: founder, authority: founder, maySeize: true };
const assets = ["", "EUR", "USD"].map((code) => ({ code, decimals: 2, ...offices }));
const ledger = { ...vectors.ledger, assets };
const keyOf = ({ seed }: { seed: string }) => new SecretKey(Buffer.from(seed, "hex"));

for (const { name, id, fields, signers, signed_message, encoded } of vectors.valid) {
  test(name, () => {
    const payment = new Payment({
      ...fields,
      nonce: BigInt(fields.nonce),
      inputs: fields.inputs.map((it) => ({ ...it, id: it.coin, amount: BigInt(it.amount) })),
      outputs: fields.outputs.map((it) => ({ ...it, amount: BigInt(it.amount) })),
      reference: Buffer.from(fields.reference, "hex"),
    });
    assert.equal(payment.id, id);
    assert.deepEqual(payment.signers(ledger), signers);
    assert.deepEqual(payment.message(ledger), Buffer.from(signed_message, "hex"));
    assert.equal(payment.sign(ledger, ...vectors.keys.map(keyOf)).encoded, encoded);
    assert.equal(SignedPayment.decode(encoded).id, id);
  });
}

for (const { name, encoded, code, input } of vectors.invalid) {
  test(`${name} is rejected`, () => {
    const check = () => {
      const { payment } = SignedPayment.decode(encoded);
      const signatures = encoded.slice(2 * payment.body.length).match(/.{1,128}/g) ?? [];
      payment.withSignatures(
        ledger,
        signatures.map((it) => Buffer.from(it, "hex")),
      );
    };
    assert.throws(check, { code, input: input ?? undefined });
  });
}

test("proofs pass through, and a later issuer can mint", () => {
  for (const { encoded } of vectors.proofs) assert.equal(SignedPayment.decode(encoded).encoded, encoded);
  const { encoded, issuer } = vectors.proofs.find(({ name }) => name === "a mint by a later issuer")!;
  const { payment } = SignedPayment.decode(encoded);
  assert.equal(payment.sign({ ...ledger, currentIssuer: issuer }, ...vectors.keys.map(keyOf)).encoded, encoded);
});

test("policies", () => {
  for (const vector of vectors.policies) {
    const policy = Policy.parse(vector.text);
    const encoded = Buffer.from(policy.encode()).toString("hex");
    assert.deepEqual({ text: String(policy), encoded, owner: policy.owner }, vector);
  }
  for (const { name, text } of vectors.invalid_policies) assert.throws(() => Policy.parse(text), Error, name);
});

test("proofs are assembled", () => {
  for (const { encoded, issuer, policies, signatures } of vectors.proofs) {
    const made = new Map(Object.entries(signatures).map(([name, it]) => [name, Buffer.from(it, "hex")]));
    const [{ payment }, parsed] = [SignedPayment.decode(encoded), policies.map((it) => Policy.parse(it))];
    assert.equal(payment.withProofs({ ...ledger, currentIssuer: issuer }, made, parsed).encoded, encoded);
  }
});

test("a policy that is not met is refused", async () => {
  const [shop, buyer] = [SecretKey.generate(), SecretKey.generate()];
  const hold = Policy.parse(`any(all(${shop.address}, before(100)), all(${buyer.address}, after(100)))`);
  const { coins } = Payment.mint([{ owner: hold.owner, amount: 1n }], { expiry: 1 });
  const sign = (expiry: number, key: SecretKey) =>
    Payment.transfer(coins, coins, { expiry }).signWith(ledger, [key], [hold]);
  await Promise.all([sign(99, shop), sign(100, buyer)]);
  await assert.rejects(sign(100, shop), { code: "policy_unmet", input: 0 });
  await assert.rejects(sign(99, buyer), { code: "policy_unmet", input: 0 });
});

test("keys and addresses", () => {
  for (const key of vectors.keys) {
    assert.equal(keyOf(key).address, key.address);
    assert.equal(parseAddress(key.address.toUpperCase()), key.public);
  }
  for (const key of vectors.invoice_keys) assert.equal(keyOf(key).forInvoice(key.invoice).owner, key.public);
  for (const { address, name } of vectors.invalid_addresses)
    assert.throws(() => parseAddress(address), TypeError, name);
  for (const owner of vectors.weak_keys)
    assert.throws(() => Payment.mint([{ owner, amount: 1n }], { expiry: 1 }), { code: "weak_owner" });
});

test("payment requests", () => {
  for (const { request, amount, ...rest } of vectors.requests) {
    const fields = { ...rest, amount: amount ? BigInt(amount) : undefined };
    assert.deepEqual(parseRequest(request), fields);
    assert.equal(formatRequest(fields), request);
  }
  for (const { request, name } of vectors.invalid_requests) assert.throws(() => parseRequest(request), Error, name);
});

test("JavaScript's usual slips are refused", () => {
  const { owner } = SecretKey.generate();
  assert.throws(() => Payment.mint([{ owner, amount: 1n }], { expiry: Date.now() }), /Unix seconds/);
  assert.throws(() => Payment.mint([{ owner, amount: 1.5 as unknown as bigint }], { expiry: 1 }), /bigint/);
  assert.throws(() => Payment.mint([{ owner, amount: -1n }], { expiry: 1 }), /positive/);
  assert.throws(() => Payment.mint([{ owner: `${owner.slice(1)}g`, amount: 1n }], { expiry: 1 }), /hexadecimal/);
});

test("a key is neither overwritten nor printed", async (t) => {
  const [key, folder] = [new SecretKey(Buffer.alloc(32, 0xab)), await mkdtemp(`${tmpdir()}/tollgate-`)];
  t.after(() => rm(folder, { recursive: true }));
  const path = `${folder}/key`;
  await key.save(path);
  await assert.rejects(SecretKey.generate().save(path), { code: "EEXIST" });
  await writeFile(path, `\ufeff${await readFile(path, "utf8")}\r\n`);
  assert.equal((await SecretKey.load(path)).owner, key.owner);
  assert.doesNotMatch(inspect(key, { showHidden: true }) + JSON.stringify(key), /ab ?ab ?ab|171,171/);
});

test("two payments that are alike are two, unless they are given one nonce", () => {
  const { owner } = SecretKey.generate();
  const { coins } = Payment.mint([{ owner, amount: 2n }], { expiry: 1 });
  for (const build of [
    (nonce?: bigint) => Payment.transfer(coins, coins, { expiry: 1, nonce }),
    (nonce?: bigint) => Payment.redeem(coins, [], { expiry: 1, nonce }),
    (nonce?: bigint) => Payment.pay(coins, coins, { expiry: 1, nonce, changeTo: owner }),
  ]) {
    assert.notEqual(build().id, build().id);
    assert.equal(build(0n).id, build(0n).id);
  }
});

test("transfers leave their slot now and then, unless they are given a nonce", () => {
  const { owner } = SecretKey.generate();
  const mint = Payment.mint([{ owner, amount: 2n }], { expiry: 1 });
  const leaves = (nonce?: bigint) =>
    Payment.transfer(mint.coins, mint.coins, { expiry: 1, nonce }).id.slice(0, 4) !== mint.id.slice(0, 4);
  const tries = Array.from({ length: 3200 }, (_, number) => BigInt(number));
  const scattered = tries.filter(() => leaves()).length;
  assert.ok(100 < scattered && scattered < 320);
  assert.ok(!tries.some(leaves));
});

test("assets are never added", () => {
  const [{ owner }, bob] = [SecretKey.generate(), SecretKey.generate().owner];
  const coins = ["", "EUR", "USD"].flatMap(
    (asset) => Payment.mint([{ owner, amount: 100n, asset }], { expiry: 1 }).coins,
  );
  const pay = (amount: bigint) =>
    Payment.pay(coins, [{ owner: bob, amount, asset: "EUR" }], { expiry: 1, changeTo: owner });
  const { inputs, outputs } = pay(70n).fields;
  assert.deepEqual([inputs, outputs[1]], [[coins[1]], { owner, amount: 30n, asset: "EUR" }]);
  assert.throws(() => pay(101n), /short by 1 EUR/);
});

test("each asset has its issuer and its redeemer", () => {
  const [one, two] = [SecretKey.generate().owner, SecretKey.generate().owner];
  const assets = [
    { code: "", decimals: 0, issuer: founder, redeemer: one },
    { code: "EUR", decimals: 2, issuer: one, redeemer: two },
  ];
  const authorities = (asset: string) => {
    const mint = Payment.mint([{ owner: two, amount: 1n, asset }], { expiry: 1 });
    return [mint, Payment.redeem(mint.coins, [], { expiry: 1 })].map((it) => it.signers({ ...ledger, assets }).at(-1));
  };
  assert.deepEqual([...authorities(""), ...authorities("EUR")], [founder, one, one, two]);
  assert.throws(() => authorities("USD"), /no asset USD/);
});
