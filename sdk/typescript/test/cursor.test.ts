import assert from "node:assert/strict";
import { test } from "node:test";

import { create } from "@bufbuild/protobuf";

import { Cursor } from "../src/cursor.js";
import { FeedBatchSchema } from "../src/gen/tollgate/v1/feed_pb.js";

test("a stored cursor names the epoch that issued it", () => {
  const [cursor, after] = [new Cursor("start"), [{ range: { last: 0xffff_ffff } }]];
  cursor.advance(create(FeedBatchSchema, { ledger: new Uint8Array(16), after, issuedIn: 2 }));
  assert.equal(new Cursor(cursor.bytes).message.issuedIn, 2);
});
