// Requests to the node that served this page, and to the index.

const TOKEN = "tollgate-token";
const PATIENCE_MS = 12_000;

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (value) => sessionStorage.setItem(TOKEN, value),
  forget: () => sessionStorage.removeItem(TOKEN),
};

/** The token is missing, or not good enough. */
export class Denied extends Error {}

const authorization = () => (token.get() ? { Authorization: `Bearer ${encodeURIComponent(token.get())}` } : {});

/** Returns an SVG element, or null if the node does not draw it. */
export async function drawChart(chart) {
  const headers = { ...authorization(), "Content-Type": "application/json" };
  const request = { method: "POST", headers, body: JSON.stringify(chart), signal: AbortSignal.timeout(PATIENCE_MS) };
  const svg = await fetch("/console/chart", request).then((it) => it.ok && it.text()).catch(() => null);
  return svg ? new DOMParser().parseFromString(svg, "image/svg+xml").documentElement : null;
}

export const get = (path) => getFrom(path, `${location.host} does not answer; any other node serves this console too`);

export async function getFromIndex(path) {
  const index = await get("/console/index-url");
  if (!index) throw new Error("an address needs the index; name it in this node's setting `index_url`");
  return getFrom(index + path, `the index at ${index} does not answer, or lacks --allow-origin ${location.origin}`);
}

async function getFrom(url, ifSilent) {
  const headers = authorization();
  const response = await fetch(url, { headers, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error(ifSilent);
  });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === 401 || response.status === 403) throw new Denied(body.message);
  throw new Error(body.message);
}
