import { InDoubtError, RejectedError } from "./errors.js";
import type { SignedPayment } from "./payment.js";
import type { CallOptions } from "./settings.js";
import { apiError, type ErrorJson, misfit, type Send, type Transport } from "./transport.js";

const MAX_BATCH_PAYMENTS = 256;
/** A body may have 4 MiB. */
const MAX_BATCH_DIGITS = 2 << 20;
const BATCHES_AT_ONCE = 8;

export type Outcome =
  { status: "accepted" } | { status: "rejected"; error: RejectedError } | { status: "in_doubt"; error: InDoubtError };

/** Payments that have no final answer yet, by their positions. */
type Batch = Map<number, SignedPayment>;

export async function submitAll(
  transport: Transport,
  payments: readonly SignedPayment[],
  options: CallOptions,
): Promise<Outcome[]> {
  const [outcomes, queue] = [new Array<Outcome>(payments.length), batches(payments)];
  // Once a whole batch has gone unanswered, no further one is begun.
  let outage: InDoubtError | undefined;
  const work = async () => {
    for (const batch of queue) {
      const { size } = batch;
      try {
        if (outage) throw outage;
        await transport.persist(options, (send) => submitOnce(send, batch, outcomes));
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

function* batches(payments: readonly SignedPayment[]): Generator<Batch> {
  let [batch, digits] = [new Map<number, SignedPayment>(), 0];
  for (const [position, payment] of [...payments].entries()) {
    batch.set(position, payment);
    digits += payment.encoded.length;
    if (batch.size === MAX_BATCH_PAYMENTS || digits >= MAX_BATCH_DIGITS) {
      yield batch;
      [batch, digits] = [new Map<number, SignedPayment>(), 0];
    }
  }
  if (batch.size > 0) yield batch;
}

/** Moves the payments that get a final answer from `batch` to `outcomes`, and throws if any is left. */
async function submitOnce(send: Send, batch: Batch, outcomes: Outcome[]) {
  const sent = [...batch];
  const reply = (await send("/v1/batches", { payments: sent.map(([, { encoded }]) => ({ encoded })) })) as {
    outcomes?: { id?: string; status?: string; error?: ErrorJson }[];
  };
  if (reply.outcomes?.length !== sent.length) throw misfit();
  let retry: ErrorJson | undefined;
  sent.forEach(([position, payment], nth) => {
    const { id, status, error } = reply.outcomes?.[nth] ?? {};
    if (status === "retry") retry = error;
    // A payment that the node cannot decode has no ID.
    if (id === undefined ? status !== "rejected" : id !== payment.id) return;
    if (status === "accepted") outcomes[position] = { status };
    if (status === "rejected" && error)
      outcomes[position] = { status, error: new RejectedError(error.code, error.message, error.input) };
    if (outcomes[position]) batch.delete(position);
  });
  if (batch.size > 0) throw retry ? apiError(retry) : misfit();
}
