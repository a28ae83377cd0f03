import { InDoubtError, RejectedError } from "./errors.js";
import type { SignedPayment } from "./payment.js";
import type { CallOptions } from "./settings.js";
import {
  ANSWER_WITHIN_MS,
  apiError,
  type ErrorJson,
  LateError,
  misfit,
  type Send,
  type Transport,
} from "./transport.js";

const MAX_BATCH_PAYMENTS = 256;
/** A body may have 4 MiB. */
const MAX_BATCH_DIGITS = 2 << 20;
const BATCHES_AT_ONCE = 8;
/** Smaller pieces would cost too many round trips after an outage. */
const MIN_PIECE_DIGITS = 16 << 10;

export type Outcome =
  { status: "accepted" } | { status: "rejected"; error: RejectedError } | { status: "in_doubt"; error: InDoubtError };

/** Payments that have no final answer yet, by their positions. */
type Batch = Map<number, SignedPayment>;

/** What the nodes have said of each payment, by its position. */
interface Answers {
  outcomes: Outcome[];
  lastRetries: Map<number, ErrorJson>;
}

export async function submitAll(
  transport: Transport,
  payments: readonly SignedPayment[],
  options: CallOptions,
): Promise<Outcome[]> {
  const [outcomes, queue] = [
    new Array<Outcome>(payments.length),
    batches([...payments].entries(), { digits: MAX_BATCH_DIGITS }),
  ];
  const [pieceLimit, answers] = [{ digits: MAX_BATCH_DIGITS }, { outcomes, lastRetries: new Map<number, ErrorJson>() }];
  // Once a whole batch has gone unanswered, no further one is begun.
  let outage: InDoubtError | undefined;
  const work = async () => {
    for (const batch of queue) {
      const { size } = batch;
      try {
        if (outage) throw outage;
        await transport.persist(options, (send) => submitInPieces(send, batch, answers, pieceLimit));
      } catch (cause) {
        const error = outage ?? new InDoubtError(`the payment is in doubt: ${String(cause)}`, { cause });
        if (batch.size === size) outage = error;
        for (const position of batch.keys()) outcomes[position] = { status: "in_doubt", error };
      }
    }
  };
  await Promise.all(Array.from({ length: BATCHES_AT_ONCE }, work));
  return outcomes;
}

/** The limit may change between one batch and the next. */
function* batches(payments: Iterable<[number, SignedPayment]>, limit: { digits: number }): Generator<Batch> {
  let [batch, digits] = [new Map<number, SignedPayment>(), 0];
  for (const [position, payment] of payments) {
    batch.set(position, payment);
    digits += payment.encoded.length;
    if (batch.size === MAX_BATCH_PAYMENTS || digits >= limit.digits) {
      yield batch;
      [batch, digits] = [new Map<number, SignedPayment>(), 0];
    }
  }
  if (batch.size > 0) yield batch;
}

/**
 * Moves the payments that get a final answer from `batch` to `answers`, and throws if any is left.
 * A narrow link looks like a silent node, so requests shrink when one runs out of time. They grow with prompt answers.
 */
async function submitInPieces(send: Send, batch: Batch, answers: Answers, limit: { digits: number }): Promise<void> {
  let retry: ErrorJson | undefined;
  for (const piece of batches([...batch], limit)) {
    const digits = [...piece.values()].reduce((sum, { encoded }) => sum + encoded.length, 0);
    const beganMs = performance.now();
    try {
      retry = (await submitOnce(send, piece, answers)) ?? retry;
    } catch (error) {
      if (error instanceof LateError) limit.digits = Math.max(MIN_PIECE_DIGITS, digits / 4);
      throw error;
    }
    if (performance.now() - beganMs < ANSWER_WITHIN_MS / 4) limit.digits = Math.max(limit.digits, 2 * digits);
    for (const position of piece.keys()) if (answers.outcomes[position]) batch.delete(position);
  }
  if (batch.size > 0) throw retry ? apiError(retry) : misfit();
}

/** Writes the final answers to `outcomes`, and gives the node's reason if it asks for a retry. */
async function submitOnce(
  send: Send,
  piece: Batch,
  { outcomes, lastRetries }: Answers,
): Promise<ErrorJson | undefined> {
  const sent = [...piece];
  const reply = (await send("/v1/batches", { payments: sent.map(([, { encoded }]) => ({ encoded })) })) as {
    outcomes?: { id?: string; status?: string; error?: ErrorJson }[];
  };
  if (reply.outcomes?.length !== sent.length) throw misfit();
  let retry: ErrorJson | undefined;
  sent.forEach(([position, payment], nth) => {
    const { id, status, error } = reply.outcomes?.[nth] ?? {};
    if (status === "retry" && error) lastRetries.set(position, (retry = error));
    // A payment that the node cannot decode has no ID.
    if (id === undefined ? status !== "rejected" : id !== payment.id) return;
    if (status === "accepted") outcomes[position] = { status };
    if (status !== "rejected" || !error) return;
    const before = lastRetries.get(position);
    const options = before && { cause: apiError(before) };
    outcomes[position] = { status, error: new RejectedError(error.code, error.message, error.input, options) };
  });
  return retry;
}
