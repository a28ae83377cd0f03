import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";

/** How to reach a cluster. What is left out comes from the variables that the `tollgate` command reads. */
export interface Settings {
  /** URLs such as `https://pay.example.com:7400`. By default TOLLGATE_ENDPOINTS, or TOLLGATE_INDEX for the index, or else `tollgate up`. */
  endpoints?: readonly string[];
  /** By default the contents of TOLLGATE_TOKEN_FILE, or else TOLLGATE_TOKEN. */
  token?: string;
  /** The text of `ca.pem`. By default that of the file TOLLGATE_CA, or else Node's own authorities. */
  ca?: string | Uint8Array;
}

export interface CallOptions {
  /** A call retries and fails over until this aborts, or for 30 s if there is none. */
  signal?: AbortSignal;
}

export const NODES = { variable: "TOLLGATE_ENDPOINTS", local: "http://127.0.0.1:7400" };
export const INDEX = { variable: "TOLLGATE_INDEX", local: "http://127.0.0.1:11400" };

/** The endpoints begin at a random one. */
export function resolve(settings: Settings, service: typeof NODES) {
  if (!settings.endpoints && !process.env[service.variable] && process.env[NODES.variable])
    throw new TypeError("TOLLGATE_ENDPOINTS names a cluster, so name its index too, as TOLLGATE_INDEX");
  const fileIn = (variable: string) => process.env[variable] && readFileSync(process.env[variable], "utf8");
  const urls = (settings.endpoints ?? (process.env[service.variable] || service.local).split(",")).map((endpoint) => {
    const url = URL.parse(endpoint);
    if (!url || !/^https?:$/.test(url.protocol) || url.pathname !== "/")
      throw new TypeError(`${endpoint} is not like https://host:port`);
    return url;
  });
  if (urls.length === 0) throw new TypeError("there is no endpoint");
  urls.push(...urls.splice(0, randomInt(urls.length)));
  const token = (settings.token ?? (fileIn("TOLLGATE_TOKEN_FILE") || process.env.TOLLGATE_TOKEN || "")).trim();
  if (/[^!-~]/.test(token)) throw new TypeError("a token is one word of ASCII");
  const ca = Buffer.from(settings.ca ?? fileIn("TOLLGATE_CA") ?? "")
    .toString()
    .trim();
  if (ca && !ca.includes("-----BEGIN CERTIFICATE-----")) throw new TypeError("`ca` must be the text of a certificate");
  const headers: Record<string, string> = token ? { authorization: `Bearer ${token}` } : {};
  return { urls, headers, ca: ca || undefined };
}
