import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import type { Credentials } from "./credentials.js";
import { problemError, statusError, TollgateError } from "./errors.js";
import {
  ClientBatchSchema,
  type Invitation,
  type RequestSchema,
  type Response,
  type ServerBatch,
  ServerBatchSchema,
  type Welcome,
} from "./gen/tollgate/v1/clearing_pb.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";

export type RequestBody = MessageInitShape<typeof RequestSchema>["body"];

export type Invited = (invitation: Invitation) => void;

/** A result, and the time by performance.now() at which its attempt was sent. */
export interface Answer {
  body: Response["body"];
  sent: number;
}

interface Attempt {
  sent: number;
  resolve(answer: Answer): void;
  reject(error: TollgateError): void;
}

const maxBatchRequests = 1024;
const maxBatchBytes = 1 << 20;

// Silence is counted in ticks, so that a blocked event loop is not blamed on the server.
const tickMs = 100;
const pingTicks = 3;
const deadTicks = 10;
const answerLimitMs = 4000; // servers promise an answer in 2 s

/** One stream to one server. It batches, and notices a silent server. It never retries. */
export class Stream {
  /** Rejects if the stream ends before the server has greeted it. */
  readonly welcome: Promise<Welcome>;
  /** Settles once the stream takes no more requests. */
  readonly lost: Promise<void>;
  /** Settles if the server for which this stream stands by falls silent. */
  readonly takeOver: Promise<void>;
  usable = true;

  readonly #channel: grpc.Client;
  readonly #call: grpc.ClientDuplexStream<Uint8Array, ServerBatch>;
  readonly #open = new Map<bigint, Attempt>();
  #outbox: Uint8Array[] = [];
  #outboxBytes = 0;
  #lastTag = 0n;
  #watch?: NodeJS.Timeout;
  #silentTicks = 0;
  #closed = false;
  #greet!: (welcome: Welcome) => void;
  #refuse!: (error: TollgateError) => void;
  #lose!: () => void;
  #takeOver!: () => void;
  #invited?: Invited;

  constructor(
    readonly address: string,
    { ca, cert, key }: Credentials,
    { invited, standbyFor }: { invited?: Invited; standbyFor?: number },
  ) {
    this.#invited = invited;
    this.welcome = new Promise((resolve, reject) => ([this.#greet, this.#refuse] = [resolve, reject]));
    this.lost = new Promise((resolve) => (this.#lose = resolve));
    this.takeOver = new Promise((resolve) => (this.#takeOver = resolve));
    this.#channel = new grpc.Client(address, grpc.credentials.createSsl(ca, key, cert), {
      "grpc.ssl_target_name_override": "tollgate",
      "grpc.default_authority": "tollgate",
      "grpc.use_local_subchannel_pool": 1,
      "grpc.enable_retries": 0,
      "grpc.enable_http_proxy": 0,
      "grpc.max_receive_message_length": 64 << 20,
    });
    this.#call = this.#channel.makeBidiStreamRequest(
      "/tollgate.v1.Clearing/Connect",
      (bytes: Uint8Array) => Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length),
      (bytes) => fromBinary(ServerBatchSchema, bytes),
    );
    this.#call.on("data", (batch: ServerBatch) => this.#receive(batch));
    this.#call.on("status", (status) => this.close(statusError(address, status)));
    this.#call.on("error", () => {}); // the status says the same
    this.#call.write(encode({ hello: { listen: invited !== undefined, standbyFor } }));
  }

  /** Sends a request once. */
  send(body: RequestBody): Promise<Answer> {
    return new Promise((resolve, reject) => {
      if (!this.usable) throw this.#unavailable(false, "the stream has ended");
      const tag = ++this.#lastTag;
      this.#post(encode({ requests: [{ tag, body }] }));
      this.#open.set(tag, { sent: performance.now(), resolve, reject });
      this.#watch ??= setInterval(() => this.#tick(), tickMs);
    });
  }

  /** Makes a standby the listener. Its server may have died unnoticed, so it is probed. */
  listen(invited: Invited): void {
    this.#invited = invited;
    this.#post(encode({ hello: { listen: true } }));
    this.probe();
  }

  /** Pings the server, and closes the stream unless it answers. */
  probe(): void {
    if (!this.usable || this.#watch) return;
    this.#silentTicks = pingTicks - 1;
    this.#watch = setInterval(() => this.#tick(), tickMs);
  }

  /** Takes no more requests, and closes once no answer is owed. */
  retire(): void {
    this.usable = false;
    this.#lose();
    if (this.#open.size === 0) this.close();
  }

  /** Leaves a silent server. The fate of what it has not answered is unknown. */
  giveUp(): void {
    this.close(this.#unavailable(false, "the server fell silent"));
  }

  close(why = this.#unavailable(false, "the stream was closed")): void {
    if (this.#closed) return;
    this.#closed = true;
    this.usable = false;
    this.#lose();
    this.#refuse(why);
    clearInterval(this.#watch);
    for (const attempt of this.#open.values()) attempt.reject(new TollgateError(Code.UNAVAILABLE, true, why.detail));
    this.#open.clear();
    this.#call.cancel();
    this.#channel.close();
  }

  // Encoded batches are joined by joining their bytes. All that is sent in one turn of the event loop goes together.
  #post(encoded: Uint8Array): void {
    if (this.#outbox.length === maxBatchRequests || this.#outboxBytes + encoded.length > maxBatchBytes) this.#flush();
    if (this.#outbox.length === 0) setImmediate(() => this.#flush());
    this.#outbox.push(encoded);
    this.#outboxBytes += encoded.length;
  }

  #flush(): void {
    if (this.#outbox.length > 0 && !this.#closed) this.#call.write(Buffer.concat(this.#outbox));
    this.#outbox = [];
    this.#outboxBytes = 0;
  }

  #receive(batch: ServerBatch): void {
    this.#silentTicks = 0;
    if (batch.welcome && !batch.leave) this.#greet(batch.welcome);
    for (const { tag, body } of batch.responses) {
      const attempt = this.#open.get(tag);
      this.#open.delete(tag);
      if (body.case === "problem") attempt?.reject(problemError(body.value));
      else attempt?.resolve({ body, sent: attempt.sent });
    }
    for (const invitation of batch.invitations) this.#invited?.(invitation);
    if (batch.takeOver && !batch.leave) this.#takeOver();
    if (batch.leave || !this.usable) this.retire();
    this.#rest();
  }

  #tick(): void {
    if (++this.#silentTicks === pingTicks) this.#post(new Uint8Array());
    if (this.#silentTicks >= deadTicks) return this.giveUp();
    for (const [tag, attempt] of this.#open) {
      if (performance.now() - attempt.sent < answerLimitMs) break;
      this.#open.delete(tag);
      attempt.reject(this.#unavailable(true, "the answer is overdue"));
    }
  }

  #rest(): void {
    if (this.#open.size > 0) return;
    clearInterval(this.#watch);
    this.#watch = undefined;
  }

  #unavailable(unknown: boolean, why: string): TollgateError {
    return new TollgateError(Code.UNAVAILABLE, unknown, `${this.address}: ${why}`);
  }
}

function encode(batch: MessageInitShape<typeof ClientBatchSchema>): Uint8Array {
  let bytes: Uint8Array;
  try {
    bytes = toBinary(ClientBatchSchema, create(ClientBatchSchema, batch));
  } catch (error) {
    throw new TollgateError(Code.MALFORMED, false, `the request cannot be sent: ${error}`);
  }
  if (bytes.length > maxBatchBytes) throw new TollgateError(Code.TOO_LARGE, false, "the request is over 1 MiB");
  return bytes;
}
