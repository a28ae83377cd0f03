import * as http from "node:http";
import * as https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, UnavailableError } from "./errors.js";
import { RetryBudget } from "./retries.js";
import type { CallOptions, resolve } from "./settings.js";

export const ANSWER_WITHIN_MS = 4000;
const DEFAULT_DEADLINE_MS = 30_000;
const [FIRST_PAUSE_MS, MAX_PAUSE_MS] = [5, 500];
export const MAX_OPEN_CALLS = 64;
/** A node closes a connection after 10 idle seconds, and a request that crosses that close is lost. */
const REUSE_WITHIN_MS = 5000;
/** Node's codes for a certificate that it does not trust, and for TLS at a port that has none. */
const LASTING_FAULT = /CERT|UNABLE_TO_VERIFY|EPROTO/;
/** Only a freeze authority can end these refusals, so they say nothing of the load. */
const AWAITS_AN_ORDER = new Set(["frozen", "not_frozen"]);

/** Makes one request to one endpoint, and gives the JSON of a reply with status 200. By default, it posts if there is a body. */
export type Send = (path: string, body?: unknown, method?: "DELETE") => Promise<unknown>;

export interface ErrorJson {
  code: string;
  message: string;
  retry: boolean;
  retry_after_ms?: number;
  retry_elsewhere?: boolean;
  input?: number;
}

export function apiError({ code, message, retry, retry_after_ms = 0, retry_elsewhere = false }: ErrorJson): ApiError {
  return new ApiError(code, message, retry ? { afterMs: retry_after_ms, elsewhere: retry_elsewhere } : undefined);
}

/** Such a reply may come from a proxy, so the request is repeated. */
export const misfit = () => new Error("the reply does not fit the request");

/** One request has run out of time. */
export class LateError extends Error {}

/** It keeps to one endpoint, and moves to the next when that fails. */
export class Transport {
  readonly #settings: ReturnType<typeof resolve>;
  readonly #tryForMs: number;
  readonly #agents: { http: http.Agent; https: https.Agent };
  readonly #retries = new RetryBudget();
  /** Calls that wait for a freeze or a thaw give up their places, and retry at this budget's cost. */
  readonly #parkedRetries = new RetryBudget();
  #turn = 0;
  #open = 0;
  readonly #waiting = new Set<() => void>();

  constructor(settings: ReturnType<typeof resolve>, tryForMs: number) {
    const options = { keepAlive: true, timeout: REUSE_WITHIN_MS };
    this.#agents = { http: new http.Agent(options), https: new https.Agent({ ...options, ca: settings.ca }) };
    this.#settings = settings;
    this.#tryForMs = tryForMs;
  }

  /** Repeats `attempt` until it succeeds, is refused for good, or runs out of time. */
  async persist<T>(options: CallOptions, attempt: (send: Send) => Promise<T>): Promise<T> {
    const signal = options.signal ? AbortSignal.any([options.signal]) : AbortSignal.timeout(DEFAULT_DEADLINE_MS);
    // A call keeps its place while it pauses, so that refusals slow the client down.
    await this.#takePlace(signal);
    let isHeld = true;
    const leave = () => {
      if (!isHeld) return;
      isHeld = false;
      const [next] = this.#waiting;
      if (next && this.#waiting.delete(next)) next();
      else this.#open -= 1;
    };
    try {
      return await this.#repeat(signal, attempt, leave);
    } finally {
      leave();
    }
  }

  async #takePlace(signal: AbortSignal) {
    const tooLate = () => new UnavailableError("the call ended before it was sent", { cause: signal.reason });
    if (signal.aborted) throw tooLate();
    if (this.#open < MAX_OPEN_CALLS) return void (this.#open += 1);
    await new Promise<void>((resolve, reject) => {
      const leave = () => this.#waiting.delete(enter) && reject(tooLate());
      const enter = () => resolve(signal.removeEventListener("abort", leave));
      this.#waiting.add(enter);
      signal.addEventListener("abort", leave);
    });
  }

  async #repeat<T>(signal: AbortSignal, attempt: (send: Send) => Promise<T>, leave: () => void): Promise<T> {
    const [{ urls }, unusable] = [this.#settings, new Set<URL>()];
    let cause: unknown;
    let retries = this.#retries;
    for (
      let pauseMs = FIRST_PAUSE_MS;
      !signal.aborted && unusable.size < urls.length;
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS)
    ) {
      const turn = this.#turn;
      const url = urls[turn % urls.length]!;
      try {
        const answer = await attempt((path, body, method) =>
          this.#send(method ?? (body ? "POST" : "GET"), new URL(path, url), body, signal),
        );
        retries.noteAnswer(pauseMs > FIRST_PAUSE_MS);
        return answer;
      } catch (error) {
        if (error instanceof ApiError && !error.retry) {
          retries.noteAnswer(pauseMs > FIRST_PAUSE_MS);
          throw error;
        }
        if (error instanceof ApiError && AWAITS_AN_ORDER.has(error.code)) {
          leave();
          retries = this.#parkedRetries;
        }
        if (LASTING_FAULT.test(String((error as NodeJS.ErrnoException).code))) unusable.add(url);
        if (!signal.aborted || !cause) cause = error;
        const { afterMs, elsewhere } = (error instanceof ApiError && error.retry) || { afterMs: 0, elsewhere: true };
        if (elsewhere && turn === this.#turn) this.#turn += 1;
        const isFresh = elsewhere && pauseMs === FIRST_PAUSE_MS && urls.length > 1;
        const waitMs = Math.max(pauseMs, isFresh ? 0 : afterMs) * (1 + Math.random() / 2);
        await sleep(waitMs, undefined, { signal }).catch(() => undefined);
        await retries.wait(signal);
      }
    }
    throw new UnavailableError(`no endpoint has answered: ${String(cause)}`, { cause });
  }

  async #send(method: string, url: URL, body: unknown, signal: AbortSignal): Promise<unknown> {
    const [library, agent] = url.protocol === "https:" ? [https, this.#agents.https] : [http, this.#agents.http];
    const request = library.request(url, {
      method,
      headers: { ...this.#settings.headers, ...(body ? { "content-type": "application/json" } : {}) },
      agent,
      signal,
    });
    const late = setTimeout(
      () => request.destroy(new LateError(`${url.host} does not answer in time`)),
      this.#tryForMs,
    );
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject).end(JSON.stringify(body));
      });
      const reply = await text(response);
      return method === "DELETE" && response.statusCode === 204 ? undefined : read(response.statusCode, reply);
    } finally {
      clearTimeout(late);
    }
  }
}

function read(status: number | undefined, body: string): unknown {
  if (!body.trimStart().startsWith("{")) throw new Error(`a reply with status ${status} is not the cluster's`);
  const json: unknown = JSON.parse(body);
  if (status === 200) return json;
  const error = { retry_elsewhere: status !== 429, ...(json as ErrorJson) };
  throw typeof error.code === "string" && typeof error.retry === "boolean" ? apiError(error) : misfit();
}
