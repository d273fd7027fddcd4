export { Client, type Choice, type Config, type Decline, type Proposal, type Controls, type Demands, type RestrictionsInit, type PoolSettings, type StatementOptions } from "./client.js";
export { checkConsent, type Consent } from "./consent.js";
export { loadCredentials, type Credentials } from "./credentials.js";
export { SettlementMismatch, TollgateError } from "./errors.js";
export type { Turnover } from "./report.js";
export { reservation } from "./holds.js";
export { formatId, parseId, sameId, transfer, type ResourceInit, type TermsInit } from "./ids.js";
export { Lease, type LeaseOptions } from "./lease.js";
export { BadReceipt, formatReceipt, parseReceipt, verifyReceipt, type Proof } from "./receipt.js";
export * from "./gen/tollgate/v1/clearing_pb.js";
export {
  Code,
  State,
  type Account,
  type Fence,
  type Leg,
  type Payment,
  type PaymentId,
  type Posting,
  type Terminal,
  type Terms,
} from "./gen/tollgate/v1/types_pb.js";
export type { Preview } from "./previews.js";
