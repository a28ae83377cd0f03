// The maps of nodes, witnesses and shards, and the moves. Pointing at a cell tells all about it, and
// outlines the cells of the other maps that go with it.

import { $, bytes, counted, facts, make, millis, resize, short, styled, sum, whole, words } from "./dom.js";

const MOVES_SHOWN = 12;
/** Below this many requests a second, differences are mostly chance, and nothing counts as hot. */
const LEAST_MEAN_LOAD = 20;

/** For each cell: its `title`, and functions for its `details` and for whether another `isRelated`. */
const subjects = new WeakMap();
let pointedAt = null;

export const shardName = (shard) => shard.range.first.toString(16).padStart(8, "0");

export function showMaps(status) {
  const names = new Map(status.nodes.map((node) => [node.id, node.name]));
  const nodeName = (id) => names.get(id) ?? `n${id}`;
  showNodes(status);
  showWitnesses(status);
  showShards(status, nodeName);
  showMoves(status, nodeName);
  showDetails();
}

function showNodes({ nodes, zones }) {
  const heat = heatAmong(nodes.filter((node) => node.replicas > 0));
  const size = sizeFor(nodes.length, 36, 300);
  const sections = resize($("#nodes .zones"), zones.length, () => make("section", make("h3"), make("div.cells")));
  zones.forEach((zone, index) => {
    $("h3", sections[index]).replaceChildren(zone.name, make("span.note", `${zone.up} of ${zone.nodes} up`));
    const members = nodes.filter((node) => node.zone === zone.name);
    fill($(".cells", sections[index]), size, members.map((node) => nodeCell(node, heat(node))));
  });
}

function nodeCell(node, heat) {
  const { traffic, memory } = node;
  const state = node.up ? words(node.state) : `down for ${whole(node.silent_s)} s`;
  return {
    id: node.id,
    title: node.name,
    lines: [state === "active" ? `${short(traffic.accepted)} payments/s` : state, counted(node.replicas, "replica")],
    heat,
    mark: !node.up ? "down" : node.state === "active" ? "" : "draining",
    isRelated: (other) => other.voters?.includes(node.id),
    details: () => ({
      state: node.role === "both" ? state : `${state}; ${node.role} only`,
      address: node.api_address,
      accepted: `${whole(traffic.accepted)}/s, p99 ${millis(traffic.p99_ms)}`,
      replicas: `${node.replicas}, of which it leads ${node.leaders}`,
      load: `${whole(node.load)}/s`,
      coins: whole(node.coins),
      memory: bytes(memory.used_bytes) + (memory.limit_bytes ? ` of ${bytes(memory.limit_bytes)}` : ""),
    }),
  };
}

function showWitnesses({ witnesses, shards, directory }) {
  const groups = new Map();
  for (const id of [...shards, directory].flatMap((group) => group.witnesses)) {
    groups.set(id, (groups.get(id) ?? 0) + 1);
  }
  $("#witnesses").hidden = witnesses.length === 0;
  const byTrio = witnesses.toSorted((one, other) => (one.trio ?? 1e9) - (other.trio ?? 1e9));
  const cells = byTrio.map((witness) => witnessCell(witness, groups.get(witness.id) ?? 0));
  fill($("#witnesses .cells"), sizeFor(witnesses.length, 20, 90), cells);
}

function witnessCell({ id, name, zone, peer_address, state, trio, up, trouble, process }, groups) {
  const post = state === "active" ? `trio ${trio}` : state;
  return {
    witness: id,
    title: name,
    lines: [`${up ? post : "down"}, ${zone}`, counted(groups, "group")],
    heat: groups > 0 ? 1 : 0,
    mark: !up ? "down" : state === "leaving" ? "draining" : "",
    isRelated: (other) => other.witnesses?.includes(id),
    details: () => ({
      state: up ? post : `${post}; down: ${trouble}`,
      address: peer_address,
      groups: whole(groups),
      ...(up && {
        sync: millis(process.sync_us / 1000),
        uptime: `${whole(process.uptime_s)} s`,
        archive: process.has_read_archive ? "read" : "not yet read",
      }),
    }),
  };
}

function showShards({ shards, moves, witnesses }, nodeName) {
  const names = new Map(witnesses.map(({ id, name }) => [id, name]));
  const witnessName = (id) => names.get(id) ?? `w${id}`;
  const heat = heatAmong(shards);
  const moving = new Map(moves.map((move) => [move.group, move]));
  const cells = shards.map((shard) => shardCell(shard, heat(shard), moving.get(shard.group), nodeName, witnessName));
  fill($("#shards .cells"), sizeFor(shards.length, 72, 500), cells);
}

function shardCell(shard, heat, move, nodeName, witnessName) {
  const hasLeader = shard.leader !== null;
  return {
    voters: shard.voters,
    witnesses: shard.witnesses,
    title: shardName(shard),
    lines: [hasLeader ? `load ${short(shard.load)}/s` : "no leader", `${short(shard.coins)} coins`],
    heat,
    mark: !hasLeader ? "down" : move ? "moving" : "",
    isRelated: (other) => shard.voters.includes(other.id) || shard.witnesses.includes(other.witness),
    details: () => ({
      leader: hasLeader ? nodeName(shard.leader) : "none",
      replicas: shard.voters.map(nodeName).join(", "),
      witnesses: shard.witnesses.map(witnessName).join(", ") || "none",
      load: `${whole(shard.load)} requests/s`,
      coins: `${whole(shard.coins)}, in ${bytes(shard.bytes)}`,
      lag: `${whole(shard.lag)} log entries`,
      ...(move && { moving: wayOf(move, nodeName) }),
    }),
  };
}

function showMoves({ shards, moves, moves_left }, nodeName) {
  $("#moves").hidden = moves.length === 0;
  $("#moves .legend").textContent = `${whole(moves.length)} under way, of ${whole(moves_left)} to go`;
  const row = (move) => {
    const shard = shards.find(({ group }) => group === move.group);
    const bar = styled(make("div.bar"), { done: `${(100 * move.copied_bytes) / (move.total_bytes || 1)}%` });
    return make("li", shard ? shardName(shard) : "directory", make("span.note", ` ${wayOf(move, nodeName)}`), bar);
  };
  $("#moves ul").replaceChildren(...moves.slice(0, MOVES_SHOWN).map(row));
}

const wayOf = ({ from, to }, nodeName) => `${from === null ? "repair" : nodeName(from)} → ${nodeName(to)}`;

const sizeFor = (count, few, many) => (count <= few ? "large" : count <= many ? "medium" : "small");

function heatAmong(all) {
  const mean = Math.max(sum(all, ({ load }) => load) / (all.length || 1), LEAST_MEAN_LOAD);
  return ({ load }) => (load / mean).toFixed(1);
}

function fill(grid, size, all) {
  grid.className = `cells ${size}`;
  resize(grid, all.length, () => make("div")).forEach((cell, index) => {
    const { title, lines, heat, mark } = all[index];
    subjects.set(cell, all[index]);
    Object.assign(styled(cell, { heat }), { className: `cell ${mark}`, ariaLabel: `${title}: ${lines.join(", ")}` });
    // Nobody wants to tab through a thousand cells.
    cell.tabIndex = size === "large" || mark === "down" ? 0 : -1;
    cell.replaceChildren(...(size === "large" ? [make("b", title), ...lines.map((line) => make("span", line))] : []));
  });
}

function showDetails() {
  const subject = pointedAt?.isConnected && subjects.get(pointedAt);
  for (const cell of document.querySelectorAll(".cell")) {
    cell.classList.toggle("related", Boolean(subject && subject.isRelated(subjects.get(cell))));
  }
  const card = $("#details");
  card.hidden = !subject;
  if (!subject) return;

  card.replaceChildren(make("h3", subject.title), facts(subject.details()));
  const { left, top, bottom } = pointedAt.getBoundingClientRect();
  const fitsBelow = bottom + card.offsetHeight + 16 < innerHeight;
  card.style.left = `${Math.min(left, innerWidth - card.offsetWidth - 24)}px`;
  card.style.top = `${fitsBelow ? bottom + 8 : top - card.offsetHeight - 8}px`;
}

for (const kind of ["pointerover", "focusin"]) {
  document.addEventListener(kind, ({ target }) => {
    if (target.closest(".cell") === pointedAt) return;
    pointedAt = target.closest(".cell");
    showDetails();
  });
}
