import { createHash, verify, X509Certificate } from "node:crypto";
import { fromBinary, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { type Receipt, ReceiptSchema, ReceiptStatementSchema } from "./gen/tollgate/v1/clearing_pb.js";
import { type Leg, type Payment, State, type Terminal } from "./gen/tollgate/v1/types_pb.js";

// This precedes the statement in what a server signs, so that the signature is good for nothing else.
const label = Buffer.from("Tollgate receipt 1\0");

/**
 * What a genuine receipt says. That may be that the payment aborted.
 *
 * Anyone who has seen a receipt can show it again. So before you give anything for one, find
 * your own account and amount in `posted`, and see that the id or the reference is new to you.
 */
export interface Proof {
  /** With its detail. */
  payment: Payment;
  /** What moved. After a partial capture that differs from the terms' legs, and after an abort it is empty. */
  posted: Leg[];
  /**
   * The parties that a further capture names, but that agreed only to the hold that it draws on.
   * They never saw its terms: its amount, reference, memo and details are its proposer's word alone.
   */
  notAsked: Terminal[];
  signed: Date;
  cluster: string;
  server: number;
  /** The server's authority has been replaced since. It had certified the server by then. */
  retiredAuthority: boolean;
}

/** A receipt proves nothing. */
export class BadReceipt extends Error {
  override readonly name = "BadReceipt";
}

/** Writes a receipt as JSON, which the command line and the Go client read too. */
export function formatReceipt(receipt: Receipt): string {
  return toJsonString(ReceiptSchema, receipt);
}

export function parseReceipt(json: string): Receipt {
  return orBad("it is not a receipt's JSON", () => fromJsonString(ReceiptSchema, json));
}

/**
 * Checks a receipt against the text of the cluster's ca.pem, and throws BadReceipt if it fails. It calls no server and reads
 * no clock, so a receipt outlives its server's certificate. Use the newest ca.pem, since only that lists every revoked server.
 */
export function verifyReceipt(receipt: Receipt, ca: string | Buffer): Proof {
  const { current, retired, revoked, signers } = parseTrust(String(ca));
  const signer = orBad("it has no certificate", () => new X509Certificate(receipt.certificate));
  const issued = (authority: X509Certificate) => authority.ca && signer.verify(authority.publicKey);
  const retiredAuthority = retired.some(issued);
  if (!retiredAuthority && !current.some(issued)) {
    throw new BadReceipt("its signer is not from an authority in this ca.pem, which may be another cluster's, or older than the receipt");
  }
  // The same authority certifies terminals and operators.
  const uris = (signer.subjectAltName ?? "").split(", ").filter((name) => name.startsWith("URI:"));
  const named = uris.length === 1 && /^URI:(tollgate:\/\/([^/]+)\/server\/0\/(\d+)(\?.*)?)$/.exec(uris[0]);
  if (!named) throw new BadReceipt("its signer is not a server");
  const [, uri, cluster, server] = named;
  // Whoever has stolen an authority's key can certify servers for ever, with any dates.
  if (retiredAuthority && !signers.includes(createHash("sha256").update(signer.raw).digest("hex"))) {
    throw new BadReceipt("its signer's authority has been retired, and is not known to have certified it, so ask the cluster for a new receipt");
  }
  if (revoked.includes(uri)) throw new BadReceipt(`the key of server ${server} has been revoked, so ask the cluster for a new receipt`);

  const mismatch = "its signature does not match its statement";
  const matches = orBad(mismatch, () => verify("sha256", Buffer.concat([label, receipt.statement]), signer.publicKey, receipt.signature));
  if (!matches) throw new BadReceipt(mismatch);
  const { payment, posted, signedAtUs } = orBad(mismatch, () => fromBinary(ReceiptStatementSchema, receipt.statement));
  if (!payment?.detail || ![State.COMMITTED, State.ABORTED].includes(payment.state)) throw new BadReceipt("it states no outcome");

  // So a key that is found on an old disk can say nothing of later days.
  const [from, until] = [signer.validFrom, signer.validTo].map((date) => BigInt(Date.parse(date)) * 1000n);
  if (signedAtUs < from || signedAtUs > until || payment.detail.decidedAtUs > until) {
    throw new BadReceipt("its dates are outside those of its signer's certificate");
  }
  return { payment, posted, notAsked: notAsked(payment), signed: new Date(Number(signedAtUs / 1000n)), cluster, server: Number(server), retiredAuthority };
}

/** Knows a further capture by its times: no other draw with a second party commits as it is proposed. */
function notAsked({ state, detail }: Payment): Terminal[] {
  const terms = detail?.terms;
  if (state !== State.COMMITTED || !terms?.drawsOn || terms.captureWithinMs || detail!.decidedAtUs !== detail!.proposedAtUs) return [];
  const named = [terms.proposer, ...terms.legs.map((leg) => leg.signer), ...terms.voters, ...detail!.castBy].filter((party) => party !== undefined);
  const isFirst = (party: Terminal, i: number) => i === named.findIndex(({ member, number }) => member === party.member && number === party.number);
  return named.filter(isFirst).slice(1);
}

/** Reads the text of a ca.pem. */
export function parseTrust(text: string) {
  const lines = text.split("\n").map((line) => line.trim());
  const following = (start: string) => lines.filter((line) => line.startsWith(start)).map((line) => line.slice(start.length));
  const blocks = text.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g);
  if (!blocks) throw new Error("the cluster's ca.pem holds no certificate");
  return {
    current: blocks.map((block) => new X509Certificate(block)),
    retired: following("# retired authority: ").map((encoded) => new X509Certificate(Buffer.from(encoded, "base64"))),
    revoked: following("# revoked server: "),
    signers: following("# retired signer: "),
  };
}

function orBad<T>(reason: string, attempt: () => T): T {
  try {
    return attempt();
  } catch (cause) {
    throw new BadReceipt(reason, { cause });
  }
}
