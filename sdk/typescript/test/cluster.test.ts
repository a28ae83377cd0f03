import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  Client,
  Index,
  InsufficientFundsError,
  keyName,
  Payment,
  Policy,
  SecretKey,
  type Settings,
  SignedPayment,
  Transfers,
} from "tollgate-ledger";
import { FeedReader } from "tollgate-ledger/feed";

import { acceptAll, client, mint, transfer } from "./cluster.js";

const PATIENT = { timeout: 120_000 };

test("a coin is spent once", PATIENT, async () => {
  const alice = SecretKey.generate();
  const coin = (await mint(alice, 1, 10n))[0]!;
  const rivals = [transfer(coin, alice, alice), transfer(coin, alice, SecretKey.generate())];
  const statuses = (await client.submitAll(rivals)).map(({ status }) => status);
  const [winner, loser] = [rivals[statuses.indexOf("accepted")], rivals[statuses.indexOf("rejected")]];
  assert.ok(winner && loser, statuses.join());
  await client.submit(SignedPayment.decode(winner.encoded));
  await assert.rejects(client.submit(loser), { name: "RejectedError", code: "spent_or_missing", input: 0 });
  const asked = [
    client.status(winner.id),
    client.status(loser.id),
    client.coinStatus(coin),
    client.coinStatus(winner.payment.coins[0]!),
  ];
  assert.deepEqual(await Promise.all(asked), ["accepted", "not_found", "spent_or_missing", "unspent"]);
  const record = await client.record(winner.id);
  assert.equal(record.status === "accepted" && record.signed.encoded, winner.encoded);
});

test("a P-256 key signs alone and in a policy", PATIENT, async () => {
  const [alice, { publicKey, privateKey }] = [SecretKey.generate(), generateKeyPairSync("ec", { namedCurve: "P-256" })];
  const card = {
    keyName: keyName(publicKey),
    sign: (it: Uint8Array) => Promise.resolve(sign("sha256", it, privateKey)),
  };
  const [both, ledger] = [Policy.parse(`all(${alice.address}, ${card.keyName})`), await client.ledger()];
  let coins = await mint(alice, 1, 5n);
  for (const { owner } of [Policy.parse(card.keyName), both, alice]) {
    const payment = Payment.transfer(coins, [{ owner, amount: 5n }], { expiry: client.expiry() });
    await client.submit(await payment.signWith(ledger, [alice, card], [both]));
    coins = payment.coins;
  }
});

test("each key pays once, and refunds stop at the sale", PATIENT, async () => {
  const [alice, shop, transfers, index] = [
    SecretKey.generate(),
    SecretKey.generate(),
    new Transfers(client),
    new Index(),
  ];
  await mint(alice, 1, 2000n);
  const pay = (key: number, amount = 10n) => transfers.transfer(alice, shop.address, amount, { key: String(key) });
  const sales = await Promise.all(Array.from({ length: 40 }, (_, number) => pay(number % 20)));
  assert.deepEqual(sales.slice(0, 20), sales.slice(20));
  await assert.rejects(pay(0, 11n), { name: "RefusedError", code: "key_reused" });

  const payees = Array.from({ length: 1001 }, () => ({ owner: shop.address, amount: 1n }));
  assert.equal((await transfers.payout(alice, payees, { key: "wages" })).length, 2);
  await transfers.refund(shop, sales[0]!, { key: "a", amount: 4n });
  await assert.rejects(transfers.refund(shop, sales[0]!, { key: "b", amount: 7n }), { code: "refund_exceeds_sale" });
  await transfers.refund(shop, sales[0]!, { key: "b" });
  assert.deepEqual(await index.balances(shop.address), new Map([["", 1191n]]));
  await assert.rejects(index.balance(shop.address, { asset: "EURO" }), { code: "unknown_asset" });
});

test("an asset is minted, transferred, fed and redeemed", PATIENT, async (t) => {
  const [bank, till, alice, bob] = [
    SecretKey.generate(),
    SecretKey.generate(),
    SecretKey.generate(),
    SecretKey.generate(),
  ];
  const [asset, index, cwd] = ["EUR", new Index(), await mkdtemp(`${tmpdir()}/tollgate-`)];
  t.after(() => rm(cwd, { recursive: true }));
  const propose = (...words: string[]) => execFileSync(process.env.TOLLGATE_BINARY!, ["proposal", ...words], { cwd });
  const roles = ["--issuer", bank.address, "--redeemer", till.address, "--recovery", bank.address];
  propose("register", asset, "--decimals", "2", "--out", "euros.json", ...roles);
  propose("sign", "euros.json", "--key", process.env.ISSUER_KEY!);
  propose("submit", "euros.json");
  let ledger = await client.ledger();
  while (ledger.assets!.length < 2) ledger = await sleep(100).then(() => client.ledger());
  await client.submit(
    Payment.mint([{ owner: alice.owner, amount: 100n, asset }], { expiry: client.expiry() }).sign(ledger, bank),
  );

  const id = await new Transfers(client).transfer(alice, bob.address, 70n, { key: "a", asset, reference: "a" });
  const paid = await index.waitForInvoice({
    ledger: ledger.id,
    address: bob.address,
    amount: 70n,
    asset,
    reference: "a",
  });
  const coins = await index.coinsFor(bob.address, 70n, { asset });
  assert.deepEqual(
    [paid.id, await client.coinStatus(coins[0]!), await index.balance(bob.address)],
    [id, "unspent", 0n],
  );
  for await (const [fed] of new FeedReader({ from: "start", owners: [bob.address] })) {
    if (!fed) continue;
    assert.deepEqual(fed.signed.payment.coins[0], coins[0]);
    break;
  }
  await client.submit(Payment.redeem(coins, [], { expiry: client.expiry() }).sign(ledger, bob, till));
});

test("the index rounds nothing", PATIENT, async () => {
  const [alice, index] = [SecretKey.generate(), new Index()];
  await assert.rejects(index.coinsFor(alice.address, 1n), InsufficientFundsError);
  await Promise.all([mint(alice, 1, 2n ** 64n - 1n), mint(alice, 1, 2n)]);
  assert.equal(await index.balance(alice.address), 2n ** 64n + 1n);
});

test("webhooks are set, listed and deleted", PATIENT, async () => {
  // The owner is never paid, so nothing is sent there.
  const [{ address }, index, url] = [SecretKey.generate(), new Index(), process.env.TOLLGATE_INDEX!];
  const { secret, ...kept } = await index.setWebhook(address, `${url}/kept`);
  const gone = await index.setWebhook(address, `${url}/gone`, { secret });
  assert.equal(gone.secret, secret);
  await assert.rejects(index.deleteWebhook(address, gone.url), /a webhook's ID/);
  await index.deleteWebhook(address, gone.id);
  await index.deleteWebhook(address, gone.id);
  assert.deepEqual(await index.webhooks(address), [kept]);
});

test("wrong settings fail without waiting", PATIENT, async () => {
  const never = { signal: new AbortController().signal };
  await assert.rejects(new Client({ token: "" }).ledger(never), { code: "credential_missing" });
  await assert.rejects(new Client({ ca: "" }).ledger(never), /certificate/);
  const read = async (settings: Settings) => {
    for await (const payments of new FeedReader({ ...settings, from: "now" })) assert.deepEqual(payments, []);
  };
  await assert.rejects(read({ token: "" }), { code: "unauthenticated" });
  await assert.rejects(read({ ca: "" }), /certificate/);
});

// It comes last, since the node stays dead.
test("payments, the feed and the history outlive a node", PATIENT, async (t) => {
  const [alice, bob] = [SecretKey.generate(), SecretKey.generate()];
  const payments = (await mint(alice, 1500, 1n)).map((coin) => transfer(coin, alice, bob));
  const [owners, fed, listed] = [[bob.address], [] as string[], [] as string[]];
  const readUntil = async (reader: FeedReader, count: number) => {
    let lastUs = 0n;
    for await (const batch of reader) {
      t.signal.throwIfAborted();
      fed.push(...batch.map(({ signed }) => signed.id));
      lastUs = batch.at(-1)?.timestampUs ?? lastUs;
      if (fed.length >= count && reader.completeUntilUs >= lastUs) break;
    }
    return reader.cursor;
  };
  await acceptAll(payments.slice(0, 500));
  const doomed = process.env.TOLLGATE_ENDPOINTS!.split(",", 1);
  const cursor = await readUntil(new FeedReader({ endpoints: doomed, from: "start", owners }), 500);
  for (const length of cursor.keys()) assert.throws(() => new FeedReader({ from: cursor.subarray(0, length) }));

  const work = [acceptAll(payments), readUntil(new FeedReader({ from: cursor, owners }), payments.length)];
  process.kill(parseInt(process.env.NODE_PIDS!), "SIGKILL");
  await Promise.all(work);
  for await (const { id } of new Index().history(bob.address)) listed.push(id);
  const ids = payments.map(({ id }) => id).sort();
  assert.deepEqual([fed.sort(), listed.sort()], [ids, ids]);
  // Each client begins at a random endpoint, so some begin at the dead one.
  await Promise.all(Array.from({ length: 20 }, () => new Client().submit(payments[0]!)));
});
