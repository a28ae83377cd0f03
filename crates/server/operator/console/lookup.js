// Looking up a payment or a coin.

import { get } from "./api.js";
import { $, facts, make, whole, words } from "./dom.js";
import { shardName } from "./maps.js";

const ID = /^([0-9a-f]{8})[0-9a-f]{56}(:\d+)?$/;
const COIN_HINT = "follow a coin's ID with its owner's key and its amount, separated by spaces";

export async function lookUp(text, shards) {
  const panel = $("#found");
  const close = make("button", "Close");
  close.onclick = () => (panel.hidden = true);
  const found = await find(text.trim().toLowerCase(), shards).catch((error) => ({ error: error.message }));
  panel.replaceChildren(make("h2", "Look-up"), close, facts(found));
  panel.hidden = false;
}

async function find(text, shards) {
  const [id, ...stated] = text.split(/\s+/);
  const [, prefix, index] = ID.exec(id) ?? [];
  if (!prefix) throw new Error("a payment ID is 64 hex digits, and a coin ID adds a colon and the output's index");
  if (index && stated.length !== 2) throw new Error(COIN_HINT);
  const query = new URLSearchParams({ owner: stated[0], amount: stated[1] });
  const { status, owner, amount } = await get(index ? `/v1/coins/${id}?${query}` : `/v1/payments/${id}`);
  const home = shards.findLast(({ range }) => range.first <= parseInt(prefix, 16));
  return {
    [index ? "coin" : "payment"]: make("code", id),
    status: make("b", status === "not_found" ? "not found, so far" : words(status)),
    ...(owner && { amount: whole(BigInt(amount)), owner: make("code", owner) }),
    ...(home && { shard: make("code", shardName(home)) }),
  };
}
