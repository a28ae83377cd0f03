import { create, equals, fromBinary, toBinary } from "@bufbuild/protobuf";

import {
  type FeedBatch,
  type FeedCursor,
  FeedCursorSchema,
  type FeedPlace,
  FeedPlaceSchema,
} from "./gen/tollgate/v1/feed_pb.js";

const ALL = { first: 0, last: 0xffff_ffff };
const shardOf = (place: FeedPlace) => place.range?.first ?? 0;

/** How far a reader of the feed has come. */
export class Cursor {
  readonly #start: FeedCursor;
  readonly #places: Map<number, FeedPlace>;

  constructor(from: Uint8Array | bigint | "start" | "now") {
    if (from instanceof Uint8Array) this.#start = decode(from);
    else if (from === "now") this.#start = create(FeedCursorSchema, { range: ALL, began: BigInt(Date.now()) * 1000n });
    else if (from === "start") this.#start = create(FeedCursorSchema, { range: ALL });
    else if (typeof from === "bigint") this.#start = create(FeedCursorSchema, { range: ALL, since: from });
    else throw new TypeError('`from` is a cursor, a bigint, "start" or "now"');
    this.#places = new Map(this.#start.places.map((place) => [shardOf(place), place]));
  }

  get message(): FeedCursor {
    return { ...this.#start, places: [...this.#places.values()] };
  }

  get bytes(): Uint8Array {
    return toBinary(FeedCursorSchema, this.message);
  }

  get completeUntilUs(): bigint {
    const [first = 0n, ...others] = [...this.#places.values()].map(({ watermark }) => watermark);
    return others.reduce((lowest, watermark) => (watermark < lowest ? watermark : lowest), first);
  }

  advance({ before, after, ledger, issuedIn }: FeedBatch) {
    if (before) {
      const held = this.#places.get(shardOf(before));
      if (!held || !equals(FeedPlaceSchema, held, before))
        throw new Error("a batch does not follow on from the cursor");
      this.#places.delete(shardOf(before));
    } else if (after.length > 0) {
      this.#start.ledger = ledger;
      this.#start.issuedIn = issuedIn;
      this.#places.clear();
    }
    for (const place of after) this.#places.set(shardOf(place), place);
  }
}

/** A cursor that has lost its end can be a valid message, whose reader would leave out shards. */
function decode(stored: Uint8Array): FeedCursor {
  const cursor = fromBinary(FeedCursorSchema, Uint8Array.from(stored));
  const { first, last } = cursor.range ?? ALL;
  let unread = first;
  for (const place of cursor.places.toSorted((a, b) => shardOf(a) - shardOf(b))) {
    if (shardOf(place) <= unread) unread = (place.range?.last ?? 0) + 1;
  }
  if (stored.length === 0 || (cursor.ledger.length + cursor.places.length > 0 && unread <= last)) {
    throw new RangeError("the cursor has been cut short");
  }
  return cursor;
}
