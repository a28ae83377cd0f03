// Looking up a payment, a coin or an address. Each answer links to the others.

import { get, getFromIndex } from "./api.js";
import { $, counted, facts, make, money, words } from "./dom.js";
import { shardName } from "./maps.js";
import { decode } from "./payment.js";

const ID = /^[0-9a-f]{64}(:\d+)?$/;
const PAYMENTS_SHOWN = 20;
const HINT = "an address begins with toll1, a payment ID is 64 hex digits, and a coin ID adds a colon and the output's index";

let shardsNow = () => [];
let lookUps = 0;

/** `shards` gives the latest status's. */
export function lookUp(text, shards) {
  shardsNow = shards;
  return show(find(...text.trim().toLowerCase().split(/\s+/)));
}

/** Shows the facts that `finding` comes to, or its error. */
export async function show(finding, title = "Look-up") {
  const [panel, close, number] = [$("#found"), make("button", "Close"), ++lookUps];
  close.onclick = () => (panel.hidden = true);
  const found = await finding.catch((error) => ({ error: error.message }));
  // A slow answer must not replace that of a later look-up.
  if (number !== lookUps) return;
  panel.replaceChildren(make("h2", title), close, facts(found));
  panel.hidden = false;
}

async function find(id, owner, amount) {
  if (id.startsWith("toll1")) return findOwner(id);
  if (!ID.test(id)) throw new Error(HINT);
  return id.includes(":") ? findStatedCoin(id, owner, amount) : findPayment(id);
}

async function findPayment(id) {
  const { status, encoded, timestamp_us } = await get(`/v1/payments/${id}/record`);
  const found = { payment: make("code", id), status: showStatus(status), ...home(id) };
  if (!encoded) return found;
  const { kind, reference, inputs, outputs } = decode(id, encoded);
  const row = ({ coin, owner, amount, asset }) => [
    link(coin, () => findCoin(coin, { owner, amount, asset })),
    money(amount, asset),
    link(owner, () => findOwner(owner), `${owner.slice(0, 16)}…`),
  ];
  return {
    ...found,
    kind,
    time: new Date(timestamp_us / 1000).toISOString(),
    ...(reference && { reference }),
    inputs: table("inputs", inputs.map(row)),
    outputs: table("outputs", outputs.map(row)),
  };
}

/** A shard finds a coin only by its true asset, which the parent has. */
async function findStatedCoin(id, owner, amount) {
  const stated = amount && { owner, amount };
  if (stated && (await get("/v1/ledger")).assets.length === 1) return findCoin(id, stated);
  const [parent, index] = id.split(":");
  const { encoded } = await get(`/v1/payments/${parent}/record`);
  const made = encoded && decode(parent, encoded).outputs[Number(index)];
  return findCoin(id, made && { ...made, ...stated });
}

/** With what the coin is `said` to be, the node need not read the parent. */
async function findCoin(id, said) {
  const query = said ? new URLSearchParams({ owner: said.owner, amount: said.amount, ...inAsset(said.asset) }) : "";
  const { status, owner, amount, asset } = await get(`/v1/coins/${id}?${query}`);
  const [parent] = id.split(":");
  return {
    coin: make("code", id),
    status: showStatus(status),
    ...(owner && { amount: money(amount, asset), owner: link(owner, () => findOwner(owner)) }),
    "made by": link(parent, () => findPayment(parent)),
    ...home(id),
  };
}

/** It takes an address or a key. */
async function findOwner(sought) {
  const path = `/v1/owners/${encodeURIComponent(sought)}`;
  const [{ owner }, { balances, complete_until, complete_until_us }] = await Promise.all([
    getFromIndex(`${path}/balance`),
    getFromIndex(`${path}/balances`),
  ]);
  const page = { limit: PAYMENTS_SHOWN, to: BigInt(complete_until_us) + 1n };
  const describe = async ({ asset = "", balance, coins }) => {
    const { payments } = await getFromIndex(`${path}/payments?${new URLSearchParams({ ...page, ...inAsset(asset) })}`);
    const row = ({ id, time, received, sent, reference, reference_hex }) => [
      time,
      link(id, () => findPayment(id)),
      (BigInt(received) > BigInt(sent) ? "+" : "") + money(BigInt(received) - BigInt(sent), asset),
      reference ?? `hex:${reference_hex}`,
    ];
    const which = balances.some((it) => it.asset) ? ` in ${asset || "the founding asset"}` : "";
    return {
      [`balance${which}`]: make("b", `${money(balance, asset)}, in ${counted(coins, "coin")}`),
      [`latest payments${which}`]: table("payments", payments.map(row)),
    };
  };
  const held = await Promise.all((balances.length > 0 ? balances : [{ balance: 0, coins: 0 }]).map(describe));
  return Object.assign({ address: make("code", owner) }, ...held, { "as of": complete_until });
}

const inAsset = (asset) => (asset ? { asset } : {});

const showStatus = (status) => make("b", status === "not_found" ? "not found, so far" : words(status));

function home(id) {
  const shard = shardsNow().findLast(({ range }) => range.first <= parseInt(id.slice(0, 8), 16));
  return shard && { shard: make("code", shardName(shard)) };
}

function link(title, finder, text = title) {
  const anchor = Object.assign(make("a", make("code", text)), { href: "#found", title });
  anchor.onclick = () => void show(finder());
  return anchor;
}

function table(name, rows) {
  if (rows.length === 0) return "none";
  return make(`table.${name}`, ...rows.map((cells) => make("tr", ...cells.map((cell) => make("td", cell)))));
}
