// Asks for the cluster's status again and again, and shows it. The directory has heard from every node,
// so one request is enough however large the cluster is. While the directory is silent, this node asks the others itself.

import { Denied, get, getFromIndex, token } from "./api.js";
import { Chart } from "./chart.js";
import { $, counted, make, millis, short, sum, whole, words } from "./dom.js";
import { lookUp, show } from "./lookup.js";
import { showMaps } from "./maps.js";
import { countSupply } from "./supply.js";

const ALARMS_SHOWN_OF_A_KIND = 3;
/** Longer than an election. The node itself waits much longer for the directory. */
const LATE_AFTER_MS = 3000;
const INDEX_EVERY_MS = 5000;
const INDEX_BEHIND_AFTER_S = 60;
/** These stop payments. The others only leave less to spare. */
const GRAVE = ["no_witness_quorum", "awaiting_witnesses", "two_histories", "no_leader"];
/** The worst comes first. */
const ARCHIVE_TROUBLES = ["mismatch", "damaged", "unusable", "behind"];

const charts = [
  new Chart($("#throughput"), { milliseconds: false }, [
    { key: "accepted", label: "accepted", color: "good" },
    { key: "deferred", label: "told to retry", color: "warn" },
    { key: "rejected", label: "rejected", color: "bad" },
  ]),
  new Chart($("#latency"), { milliseconds: true }, [
    { key: "p99_ms", label: "p99", color: "move" },
    { key: "p50_ms", label: "median", color: "info" },
  ]),
];
let latest = { nodes: [], shards: [] };

async function watch() {
  for (;;) {
    const status = get("/v1/admin/status");
    const late = setTimeout(showRollCall, LATE_AFTER_MS, "the directory is slow to answer", status);
    try {
      latest = await status.finally(() => clearTimeout(late));
      showPage({ signedIn: true, stale: false });
      showStatus(latest);
    } catch (error) {
      if (error instanceof Denied) return askForToken(error.message);
      await showRollCall(error.message);
    }
    // A large cluster's status is more work for the directory.
    await new Promise((resume) => setTimeout(resume, 1000 + 2 * latest.nodes.length));
  }
}

/** The index is no part of the cluster's status, so it is asked itself. */
async function watchIndex() {
  // A node that is starting does not say yet whether there is one.
  while ((await get("/console/index-url").catch(() => true)) !== null) {
    const [state, title] = await getFromIndex("/v1/index").then(describeIndex, ({ message }) => ["unavailable", message]);
    Object.assign($("#index"), { textContent: `Index: ${state}`, title, hidden: false });
    await new Promise((resume) => setTimeout(resume, INDEX_EVERY_MS));
  }
  $("#index").hidden = true;
}

function describeIndex({ complete_until, complete_until_us }) {
  const isBehind = Date.now() / 1e3 - complete_until_us / 1e6 > INDEX_BEHIND_AFTER_S;
  return [isBehind ? "behind" : "current", `It is complete until ${complete_until}`];
}

/** Shows nothing if the `status` that is still awaited comes first. */
async function showRollCall(trouble, status) {
  const asking = get("/v1/admin/roll-call").catch((error) => ({ alarms: [], refusal: error.message }));
  const called = await (status ? Promise.race([asking, status.then(() => null, () => null)]) : asking);
  if (called === null) return;
  const { alarms } = called;
  // The node's reason, once it has given one, says more than that the answer is late.
  if (!status || $("#trouble").hidden) {
    const finding = called.refusal ?? summarize(called);
    $("#trouble").textContent = `${[...new Set([trouble, finding])].join("; ")}. The figures below are old.`;
  }
  showPage({ signedIn: true, stale: true });
  showAlarms(alarms);
  if (alarms.length === 0) showHealth("bad", "No news");
}

function summarize({ caller, nodes, witnesses, shards, shards_led }) {
  const answering = (members) => `${whole(members.filter(({ trouble }) => !trouble).length)} of ${whole(members.length)}`;
  const led = `${whole(shards_led)} of ${counted(shards, "shard")}`;
  return `${answering(nodes)} nodes and ${answering(witnesses)} witnesses answer ${caller}, and they lead ${led}`;
}

function askForToken(refusal) {
  $("#refusal").textContent = token.get() ? refusal : "";
  token.forget();
  showPage({ signedIn: false, stale: true });
  showHealth("", "Signed out");
  $("#sign-in").token.focus();
}

function showPage({ signedIn, stale }) {
  $("#sign-in").hidden = signedIn;
  $("main").hidden = $("#lookup").hidden = !signedIn;
  $("main").classList.toggle("stale", stale);
  $("#trouble").hidden = !stale;
  $("#archive").hidden = stale;
  $("#sign-out").hidden = !token.get();
}

function showHealth(className, textContent) {
  Object.assign($("#health"), { className, textContent });
}

function showStatus(status) {
  showAlarms(status.alarms);
  showArchive(status.alarms);
  showFigures(status);
  showMaps(status);
  for (const chart of charts) chart.add(status.traffic);
}

function showFigures({ traffic, nodes, witnesses, zones, shards, replication, balance, settled, moves_left }) {
  const share = (items, counts) => `${whole(items.filter(counts).length)} / ${whole(items.length)}`;
  const work = settled ? "settled" : moves_left ? `${counted(moves_left, "move")} to go` : "not settled yet";
  const trios = new Set(witnesses.flatMap(({ trio }) => trio ?? []));
  const figures = [
    ["Accepted a second", whole(traffic.accepted), `and ${counted(traffic.look_ups, "look-up")}`],
    ["p99 latency", millis(traffic.p99_ms), `median ${millis(traffic.p50_ms)}`],
    ["Nodes up", share(nodes, ({ up }) => up), `in ${counted(zones.length, "zone")}`],
    ["Witnesses up", share(witnesses, ({ up }) => up), `in ${counted(trios.size, "trio")}`],
    ["Shards led", share(shards, ({ leader }) => leader !== null), `${counted(replication, "replica")} of each`],
    ["Unspent coins", short(sum(shards, ({ coins }) => coins)), "in all shards"],
    ["Busiest node", `${balance.toFixed(2)} ×`, `the mean; ${work}`],
  ];
  const tile = ([name, value, note]) => make("div", make("dt", name), make("dd.value", value), make("dd.note", note));
  $("#figures").replaceChildren(...figures.map(tile));
}

/** The nodes judge the archive themselves, as they write it and read it back. */
function showArchive(alarms) {
  const kinds = new Set(alarms.map(({ kind }) => kind));
  const worst = ARCHIVE_TROUBLES.find((trouble) => kinds.has(`archive_${trouble}`));
  $("#archive").textContent = `Archive: ${worst ?? "healthy"}`;
}

/** A lost zone raises an alarm for every shard, so only the first few of each kind are spelled out. */
function showAlarms(alarms) {
  const rows = [...new Set(alarms.map(({ kind }) => kind))].map((kind) => {
    const all = alarms.filter((alarm) => alarm.kind === kind);
    const lines = all.slice(0, ALARMS_SHOWN_OF_A_KIND).map(({ message }) => make("p", message));
    if (all.length > lines.length) lines.push(make("p.note", `and ${whole(all.length - lines.length)} more`));
    return make(GRAVE.includes(kind) ? "li.grave" : "li", make("b", words(kind)), make("div", ...lines));
  });
  $("#alarms ul").replaceChildren(...rows);
  $("#alarms").hidden = alarms.length === 0;
  if (alarms.length === 0) showHealth("good", "No alarms");
  else showHealth(GRAVE.includes(alarms[0].kind) ? "bad" : "warn", counted(alarms.length, "alarm"));
}

$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  token.set(event.target.token.value.trim());
  event.target.reset();
  watch();
};

$("#sign-out").onclick = () => {
  token.forget();
  location.reload();
};

$("#lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUp(event.target.sought.value, () => latest.shards);
};

$("#supply").onclick = async ({ target }) => {
  target.disabled = true;
  await show(countSupply(), "Money supply");
  target.disabled = false;
};

watch();
watchIndex();
