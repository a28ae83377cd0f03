// Requests to the node that served this page.

const TOKEN = "tollgate-token";
const PATIENCE_MS = 12_000;

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (value) => sessionStorage.setItem(TOKEN, value),
  forget: () => sessionStorage.removeItem(TOKEN),
};

/** The token is missing, or not good enough. */
export class Denied extends Error {}

export async function get(path) {
  const headers = token.get() ? { Authorization: `Bearer ${encodeURIComponent(token.get())}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error(`${location.host} does not answer; any other node serves this console too`);
  });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === 401 || response.status === 403) throw new Denied(body.message);
  throw new Error(body.message);
}
