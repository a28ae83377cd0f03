import { setTimeout as sleep } from "node:timers/promises";

const LARGEST_BUDGET = 64;
const [RETRIES_PER_ANSWER, RETRIES_PER_ANSWERED_RETRY] = [0.2, 2];
/** With no final answers at all, this many retries a second find out when the cluster is back. */
const RETRIES_PER_S = 20;
const POLL_MS = 20;

/** Final answers pay for retries, so that those which keep failing stay a small share of what is sent. */
export class RetryBudget {
  #left = LARGEST_BUDGET;
  #atMs = 0;

  noteAnswer(wasRetry: boolean) {
    this.#earn(wasRetry ? RETRIES_PER_ANSWERED_RETRY : RETRIES_PER_ANSWER);
  }

  /** Says whether a retry may be sent, and if so counts it. */
  take(nowMs: number): boolean {
    this.#earn((RETRIES_PER_S * (nowMs - this.#atMs)) / 1000);
    this.#atMs = nowMs;
    if (this.#left < 1) return false;
    this.#left -= 1;
    return true;
  }

  /** Takes a retry, unless the call ends first. */
  async wait(signal: AbortSignal) {
    while (!signal.aborted && !this.take(performance.now())) await sleep(POLL_MS);
  }

  #earn(retries: number) {
    this.#left = Math.min(LARGEST_BUDGET, this.#left + retries);
  }
}
