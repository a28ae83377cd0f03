// Looking up a payment, a coin or an address. Each answer links to the others.

import { get, getFromIndex } from "./api.js";
import { $, counted, facts, make, whole, words } from "./dom.js";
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
  return id.includes(":") ? findCoin(id, owner, amount) : findPayment(id);
}

async function findPayment(id) {
  const { status, encoded, timestamp_us } = await get(`/v1/payments/${id}/record`);
  const found = { payment: make("code", id), status: showStatus(status), ...home(id) };
  if (!encoded) return found;
  const { kind, reference, inputs, outputs } = decode(id, encoded);
  const row = ({ coin, owner, amount }) => [
    link(coin, () => findCoin(coin, owner, amount)),
    whole(amount),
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

/** With the owner and the amount, the node need not read the parent. */
async function findCoin(id, statedOwner, statedAmount) {
  const query = statedAmount ? `?${new URLSearchParams({ owner: statedOwner, amount: statedAmount })}` : "";
  const { status, owner, amount } = await get(`/v1/coins/${id}${query}`);
  const [parent] = id.split(":");
  return {
    coin: make("code", id),
    status: showStatus(status),
    ...(owner && { amount: whole(BigInt(amount)), owner: link(owner, () => findOwner(owner)) }),
    "made by": link(parent, () => findPayment(parent)),
    ...home(id),
  };
}

/** It takes an address or a key. */
async function findOwner(sought) {
  const path = `/v1/owners/${encodeURIComponent(sought)}`;
  const { owner, balance, coins, complete_until, complete_until_us } = await getFromIndex(`${path}/balance`);
  const to = BigInt(complete_until_us) + 1n;
  const { payments } = await getFromIndex(`${path}/payments?limit=${PAYMENTS_SHOWN}&to=${to}`);
  const row = ({ id, time, received, sent, reference, reference_hex }) => [
    time,
    link(id, () => findPayment(id)),
    (BigInt(received) - BigInt(sent)).toLocaleString("en", { signDisplay: "exceptZero" }),
    reference ?? `hex:${reference_hex}`,
  ];
  return {
    address: make("code", owner),
    balance: make("b", `${whole(BigInt(balance))}, in ${counted(coins, "coin")}`),
    "as of": complete_until,
    "latest payments": table("payments", payments.map(row)),
  };
}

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
