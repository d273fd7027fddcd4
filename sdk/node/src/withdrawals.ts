import { verify } from "node:crypto";
import { type Credentials, withdrawalsIn } from "./credentials.js";
import type { Withdrawals } from "./gen/tollgate/v1/clearing_pb.js";
import { parseTrust } from "./receipt.js";

const label = Buffer.from("Tollgate trust 1\0");
/** Bounds what a door can make a client compute. */
const maxSignatures = 4;

/**
 * Returns credentials that also refuse the revoked servers and retired authorities that a door has told of. It returns
 * the same ones unless those are more, and their own newest authority has signed them. No authority is gained that way.
 */
export function withWithdrawals(credentials: Credentials, told?: Withdrawals): Credentials {
  if (!told || told.signatures.length > maxSignatures) return credentials;
  const text = Buffer.from(told.text);
  if (withdrawalsIn({ ...credentials, ca: text }) <= withdrawalsIn(credentials)) return credentials;
  const own = parseTrust(String(credentials.ca));
  const signed = Buffer.concat([label, text]);
  if (!told.signatures.some((signature) => verify("sha256", signed, own.current.at(-1)!.publicKey, signature))) return credentials;
  const { revoked, retired } = parseTrust(String(text));
  const lines = [
    ...[...new Set([...own.revoked, ...revoked])].map((uri) => `# revoked server: ${uri}`),
    ...retired.map(({ raw }) => `# retired authority: ${raw.toString("base64")}`),
    ...own.current.filter(({ raw }) => !retired.some((authority) => authority.raw.equals(raw))).map(String),
  ];
  return { ...credentials, ca: Buffer.from(lines.join("\n")) };
}
