// Reading the feed of accepted payments. docs/feed.md describes the protocol.

import { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { checkServerIdentity } from "node:tls";

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";

import { Cursor } from "./cursor.js";
import { ApiError, TollgateError, UnavailableError } from "./errors.js";
import { type FeedBatch, FeedBatchSchema, FeedRequestSchema } from "./gen/tollgate/v1/feed_pb.js";
import { toOwner } from "./owners.js";
import { SignedPayment } from "./payment.js";
import { NODES, resolve, type Settings } from "./settings.js";

/** A node sends something every second, even on an idle ledger. */
const SILENCE_LIMIT_MS = 3000;
const PAUSE_AFTER_FAILURE_MS = 200;
const FINAL = [grpc.status.UNAUTHENTICATED, grpc.status.PERMISSION_DENIED, grpc.status.INVALID_ARGUMENT];

/** The cursor has passed something that a restore has lost. See "After a restore" in docs/feed.md. */
export class RolledBackError extends TollgateError {}

export interface FedPayment {
  signed: SignedPayment;
  /** One more than that of the shard's previous payment. */
  serial: bigint;
  timestampUs: bigint;
}

export interface FeedSettings extends Settings {
  /** A stored cursor, or the Unix microsecond after which to begin. For the present say "now", since the ledger's time may lag. */
  from: Uint8Array | bigint | "start" | "now";
  /** Addresses or keys. If there are any, only their payments are given. Keep the same for a cursor's whole life. */
  owners?: readonly string[];
}

/**
 * Gives each wanted payment once, in its shard's order, and reconnects for as long as it takes.
 * Iterating gives an array every few seconds at least, which may be empty. Leave the loop to stop.
 */
export class FeedReader implements AsyncIterable<FedPayment[]> {
  readonly #settings: ReturnType<typeof resolve>;
  readonly #cursor: Cursor;
  readonly #owners: Uint8Array[];
  /** Why the last call failed, until another succeeds. Raise an alarm if it lasts. */
  trouble: string | undefined;

  constructor({ from, owners = [], ...settings }: FeedSettings) {
    this.#settings = resolve(settings, NODES);
    this.#cursor = new Cursor(from);
    this.#owners = owners.map((owner) => Buffer.from(toOwner(owner), "hex"));
  }

  /** It lies just past the payments given so far. Store it in one transaction with whatever you make of them. */
  get cursor(): Uint8Array {
    return this.#cursor.bytes;
  }

  /** Every wanted payment with a timestamp at or below this has been given. */
  get completeUntilUs(): bigint {
    return this.#cursor.completeUntilUs;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<FedPayment[]> {
    const [{ urls }, untrusted] = [this.#settings, new Set<URL>()];
    for (let turn = 0; ; turn += 1) {
      const url = urls[turn % urls.length]!;
      try {
        for await (const batch of this.#call(url)) {
          const payments = batch.payments.map(({ signed, serial, timestamp }) => ({
            signed: SignedPayment.decode(signed),
            serial,
            timestampUs: timestamp,
          }));
          this.#cursor.advance(batch);
          this.trouble = undefined;
          untrusted.clear();
          yield payments;
        }
      } catch (error) {
        const { code, details } = error as grpc.ServiceError;
        if (code === grpc.status.FAILED_PRECONDITION) throw new RolledBackError(details);
        if (FINAL.includes(code)) throw new ApiError(grpc.status[code].toLowerCase(), details);
        this.trouble = `${url.host}: ${String(error)}`;
        if (this.trouble.includes("certificate") && untrusted.add(url).size === urls.length)
          throw new UnavailableError(this.trouble, { cause: error });
      }
      yield [];
      await sleep(PAUSE_AFTER_FAILURE_MS);
    }
  }

  async *#call(url: URL): AsyncGenerator<FeedBatch> {
    const [{ ca, headers }, isSecure] = [this.#settings, url.protocol === "https:"];
    const host = url.hostname.replace(/[[\]]/g, "");
    const check: grpc.VerifyOptions = {
      checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
    };
    const security = isSecure
      ? grpc.credentials.createSsl(ca ? Buffer.from(ca) : null, null, null, check)
      : grpc.credentials.createInsecure();
    const options = {
      // Newer versions of Node refuse an IP address as the name that TLS announces.
      "grpc.ssl_target_name_override": isIP(host) ? "tollgate.invalid" : host,
      "grpc.enable_http_proxy": 0,
      "grpc.use_local_subchannel_pool": 1,
      "grpc.service_config_disable_resolution": 1,
    };
    const client = new grpc.Client(`${url.hostname}:${url.port || (isSecure ? 443 : 80)}`, security, options);
    const call = client.makeServerStreamRequest(
      "/tollgate.v1.Feed/Read",
      (request) => Buffer.from(toBinary(FeedRequestSchema, request)),
      (bytes) => fromBinary(FeedBatchSchema, bytes),
      create(FeedRequestSchema, { cursor: this.#cursor.message, owners: this.#owners, maxVersion: 2 }),
      grpc.Metadata.fromHttp2Headers(headers),
    );
    // Cancelling raises an error, by which time the loop below may have ended.
    call.on("error", () => undefined);
    const watchSilence = () => setTimeout(() => call.cancel(), SILENCE_LIMIT_MS);
    let silence = watchSilence();
    try {
      for await (const batch of call) {
        clearTimeout(silence);
        yield batch as FeedBatch;
        silence = watchSilence();
      }
    } finally {
      clearTimeout(silence);
      call.cancel();
      client.close();
    }
  }
}
