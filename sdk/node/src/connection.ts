import { isIP } from "node:net";
import { checkServerIdentity, connect, type TLSSocket } from "node:tls";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type { RequestBody } from "./core/call.js";
import { type Credentials, revokedAmong, withdrawalsIn } from "./credentials.js";
import { TollgateError } from "./errors.js";
import { ClientBatchSchema, RequestSchema, type ServerBatch, ServerBatchSchema } from "./gen/tollgate/v1/clearing_pb.js";
import { Code, type Problem, ProblemSchema } from "./gen/tollgate/v1/types_pb.js";
import { request } from "./messages.js";
import { lookup } from "./names.js";

// The server's bounds on a batch. One request must leave room for its tag, its serial and its length.
const maxBatchRequests = 1024;
const maxBatchBytes = 1 << 20;
const maxRequestBytes = maxBatchBytes - 32;
const requestFramingBytes = 16; // the most that its tag and its length take

const headerBytes = 4; // a frame's kind, and then its length in three bytes
const keepAliveMs = 5000;
// For TCP to connect, once the host has been looked up. The kernel's pauses double, so in a long attempt a client would sleep through its server's return.
const dialLimitMs = 3000;

/** Encodes a request by itself, so that a bad one fails its own caller, and not the stream that others share. */
export function encodeRequest(body: RequestBody): Uint8Array {
  const bytes = toBinary(RequestSchema, create(RequestSchema, { body: body && request(body, "the request") }));
  if (bytes.length > maxRequestBytes) throw new TollgateError(Code.TOO_LARGE, false, "the request is over 1 MiB");
  return bytes;
}

/** What one client's connections have learnt. */
export interface Met {
  /** The highest that any server's certificate has had. */
  generation: number;
  /** The newest TLS session of a server of that generation. Every server resumes it, which spares both ends most of a handshake. */
  session?: Buffer;
  /** The newest credentials. The session stands for these. */
  credentials: Credentials;
}

/** Refuses a server that has been revoked or replaced. A restore keeps the authority, so only the generation in a server's certificate tells its cluster from the one that replaced it. */
function checkServer(met: Met, credentials: Credentials, found: (generation: number) => void): typeof checkServerIdentity {
  return (name, certificate) => {
    const wrongName = checkServerIdentity(name, certificate);
    if (wrongName) return wrongName;
    const revoked = revokedAmong(certificate.subjectaltname ?? "", credentials);
    if (revoked) return new Error(`the key of ${revoked} has been revoked`);
    const generation = Number((certificate.subject as { serialNumber?: string }).serialNumber ?? 0);
    found(generation);
    if (generation > met.generation) met.session = undefined; // this check is not made of a server that resumes
    met.generation = Math.max(met.generation, generation);
    if (generation < met.generation) return new Error(`its cluster, of generation ${generation}, has been replaced by one of generation ${met.generation}`);
    return undefined;
  };
}

/** Returns how many revoked servers and retired authorities a door knew of when it made a ticket's key. */
function withdrawalsBefore(ticket: Buffer | undefined): number {
  return Number(/^tollgate (\d+)\n/.exec(ticket?.toString("latin1") ?? "")?.[1] ?? 0);
}

/** Carries batches to and from one server, as frames over TLS. It decides nothing. */
export class Connection {
  readonly #socket: TLSSocket;
  #closed = false;
  #unread = Buffer.alloc(0);
  // Encoded batches are joined by joining their bytes.
  readonly #outbox = new BinaryWriter();
  #outboxParts = 0;
  #outboxBytes = 0; // at most

  /** No callback is called before the constructor returns, or after close. */
  constructor(
    private readonly address: string,
    public credentials: Credentials,
    met: Met,
    private readonly received: (batch: ServerBatch) => void,
    private readonly ended: (why: Problem) => void,
    private readonly arriving = () => {},
    connectWithin = dialLimitMs,
  ) {
    const { host, port } = splitAddress(address);
    let { generation } = met; // the server's, if it resumes
    const checkServerIdentity = checkServer(met, credentials, (found) => (generation = found));
    // Without allowPartialTrustChain, Node would refuse an authority that a company has signed, unless it trusted all that the company signs.
    const trust = { ca: credentials.ca, cert: credentials.cert, key: credentials.key, allowPartialTrustChain: true };
    this.#socket = connect({ host, port, lookup, ...trust, servername: "tollgate", minVersion: "TLSv1.3", ALPNProtocols: ["tollgate/1"], checkServerIdentity, session: met.session });
    this.#socket.on("session", (session) => {
      // A server that resumes shows no certificate, so a ticket must not be under a key that a revoked server may have.
      const safe = withdrawalsBefore(this.#socket.getTLSTicket()) >= withdrawalsIn(credentials);
      if (safe && generation === met.generation && credentials === met.credentials) met.session = session;
    });
    this.#socket.setNoDelay();
    let dialLimit: NodeJS.Timeout | undefined;
    const limitDial = () => (dialLimit ??= setTimeout(() => this.#end(this.#explain("no answer")), connectWithin).unref());
    if (isIP(host)) limitDial();
    else this.#socket.once("lookup", limitDial);
    this.#socket.on("connect", () => {
      clearTimeout(dialLimit);
      this.keepAlive(1);
    });
    this.#socket.on("data", (bytes: Buffer) => this.#read(bytes));
    this.#socket.on("error", (error) => this.#end(this.#explain(error.message)));
    this.#socket.on("close", () => this.#end(this.#explain("the server closed the connection")));
  }

  hello(hello: { listen: boolean; standbyFor?: number; standbyAt?: number; forMember?: boolean; previews?: boolean; knownWithdrawals?: number }): void {
    this.#postAlone(toBinary(ClientBatchSchema, create(ClientBatchSchema, { hello })));
  }

  send(tag: number, request: Uint8Array): void {
    this.#makeRoom(request.length + requestFramingBytes);
    this.#outbox.tag(ClientBatchSchema.field.requests.number, WireType.LengthDelimited).fork();
    this.#outbox.tag(RequestSchema.field.tag.number, WireType.Varint).uint64(tag).raw(request).join();
  }

  ping(): void {
    this.#postAlone(new Uint8Array());
  }

  keepAlive(times: number): void {
    this.#socket.setKeepAlive(false); // some versions of Node ignore a change of the time alone
    this.#socket.setKeepAlive(true, times * keepAliveMs);
  }

  close(): void {
    this.#closed = true;
    this.#socket.destroy();
  }

  // Two hellos would merge, and a ping is answered at once only if it stays empty.
  #postAlone(encoded: Uint8Array): void {
    this.flush();
    this.#makeRoom(encoded.length);
    this.#outbox.raw(encoded);
    this.flush();
  }

  // All that is sent in one turn of the event loop goes together.
  #makeRoom(bytes: number): void {
    if (this.#outboxParts === maxBatchRequests || this.#outboxBytes + bytes > maxBatchBytes) this.flush();
    if (this.#outboxParts === 0) setImmediate(() => this.flush());
    this.#outboxParts++;
    this.#outboxBytes += bytes;
  }

  /** Writes now what would have been written at the end of this turn. */
  flush(): void {
    if (this.#outboxParts === 0 || this.#closed) return;
    const batch = this.#outbox.finish();
    const header = Buffer.alloc(headerBytes);
    header.writeUInt32BE(batch.length);
    this.#socket.write(Buffer.concat([header, batch]));
    this.#outboxParts = 0;
    this.#outboxBytes = 0;
  }

  #read(bytes: Buffer): void {
    this.#unread = Buffer.concat([this.#unread, bytes]);
    while (!this.#closed && this.#unread.length >= headerBytes) {
      const end = headerBytes + this.#unread.readUIntBE(1, 3);
      if (this.#unread.length < end) return this.arriving();
      const frame = this.#unread.subarray(0, end);
      this.#unread = this.#unread.subarray(end);
      const message = this.#decode(frame[0], frame.subarray(headerBytes));
      if (message.$typeName === "tollgate.v1.Problem") this.#end(message);
      else this.received(message);
    }
  }

  #decode(kind: number, message: Uint8Array): ServerBatch | Problem {
    try {
      if (kind === 0) return fromBinary(ServerBatchSchema, message);
      if (kind === 1) return fromBinary(ProblemSchema, message);
    } catch {}
    return this.#explain(`a frame of kind ${kind} makes no sense`);
  }

  #explain(text: string): Problem {
    if (!/certificate|unknown ca/i.test(text)) return create(ProblemSchema, { code: Code.UNAVAILABLE, message: `${this.address}: ${text}` });
    const message = /certificate (is not yet valid|has expired)/.test(text)
      ? `the certificate of ${this.address} is not valid by this machine's date, ${new Date().toISOString()}: correct the date, or have the certificate renewed (${text})`
      : `${this.address} and this client do not trust each other: use credentials that this cluster's authority issued (${text})`;
    return create(ProblemSchema, { code: Code.NOT_PERMITTED, message });
  }

  #end(why: Problem): void {
    if (this.#closed) return;
    this.close();
    this.ended(why);
  }
}

/** Reads "host:port" or "[::1]:port". */
export function splitAddress(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.*?)\]?:(\d+)$/.exec(address) ?? [];
  if (!port || Number(port) > 65535) throw new TollgateError(Code.MALFORMED, false, `"${address}" is not an address: write HOST:PORT`);
  return { host, port: Number(port) };
}
