export type { Asset } from "./assets.js";
export { type Entry, Index, type Webhook } from "./balances.js";
export { Client, type CoinStatus, type PaymentRecord, type PaymentStatus } from "./client.js";
export {
  type Coin,
  type Fields,
  type Kind,
  MAX_INPUTS,
  MAX_OUTPUTS,
  MAX_REFERENCE_BYTES,
  type Output,
  type Placement,
} from "./encoding.js";
export {
  ApiError,
  InDoubtError,
  InsufficientFundsError,
  MaybePaidEarlierError,
  RefusedError,
  RejectedError,
  TollgateError,
  UnavailableError,
} from "./errors.js";
export { SecretKey } from "./keys.js";
export { formatAddress, parseAddress } from "./owners.js";
export { type Ledger, Payment, type PaymentOptions, SignedPayment } from "./payment.js";
export { Policy } from "./policy.js";
export { formatRequest, parseRequest, type PaymentRequest, payRequest } from "./request.js";
export type { CallOptions, Settings } from "./settings.js";
export { keyName, type Signer } from "./signer.js";
export type { Outcome } from "./submit.js";
export { type Account, type RefundOptions, type TransferOptions, Transfers } from "./transfers.js";
