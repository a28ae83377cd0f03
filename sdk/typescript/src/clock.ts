import os from "node:os";

/** A clock counts as slow when it is this far behind the ledger. Good clocks differ by less. */
const TOLERANCE_S = 10;
/** While a clock is ignored, a node's is read again this often. */
const NODE_READING_LIFE_S = 10;

/** Unlike `performance.now`, this runs on while the machine sleeps. */
const monotonicS = (): number => os.uptime();

/**
 * The time from which a payment's lifetime counts. Too early an expiry costs one rejection, and too late a one prolongs
 * the doubt. So this takes the earlier of this machine's clock and a node's, and ignores a clock only when the ledger
 * has shown it to be slow. It keeps other clocks as their distance from the monotonic one.
 */
export class ExpiryClock {
  readonly #askNode: () => void;
  #nodeS: number | undefined;
  #askedAtS = -Infinity;
  /** The latest expiry that the ledger is known to have passed. */
  #passedS = 0;
  /** A lower bound on the ledger's time, unless that was ahead and has stood still since. */
  #floorS = -Infinity;

  /** `askNode` starts a request whose answer goes to `heardNode`. */
  constructor(askNode: () => void) {
    this.#askNode = askNode;
  }

  nowS(): number {
    const [own, monotonic] = [Date.now() / 1000, monotonicS()];
    const [node, floor] = [this.#nodeS === undefined ? own : this.#nodeS + monotonic, this.#floorS + monotonic];
    const [earlier, later] = [Math.min(own, node), Math.max(own, node)];
    if (earlier + TOLERANCE_S >= floor) return Math.max(earlier, floor);
    if (monotonic >= this.#askedAtS + NODE_READING_LIFE_S) {
      this.#askedAtS = monotonic;
      this.#askNode();
    }
    if (later + TOLERANCE_S >= floor) return Math.max(later, floor);
    // Both clocks are behind the floor, so the ledger's time may have stood still.
    this.#floorS = this.#passedS - monotonic;
    return Math.max(earlier, this.#passedS);
  }

  /** If the two clocks disagree, this gives their midpoint. Ask whether the ledger has passed it. */
  heardNode(unixS: number): number | undefined {
    this.#nodeS = unixS - monotonicS();
    const own = Date.now() / 1000;
    const [midpoint, known] = [
      Math.floor((own + unixS) / 2),
      Math.max(Math.min(own, unixS), this.#floorS + monotonicS()),
    ];
    return midpoint > known + TOLERANCE_S && midpoint < 2 ** 32 ? midpoint : undefined;
  }

  heardExpired(expiry: number): void {
    this.#passedS = Math.max(this.#passedS, expiry);
    this.#floorS = Math.max(this.#floorS, expiry - monotonicS());
  }
}
