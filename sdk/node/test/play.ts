import type { TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { create, fromBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { Connection } from "../src/connection.js";
import { Client, type Config, RequestSchema, type ServerBatch, ServerBatchSchema } from "../src/index.js";

export const self = { member: 2, number: 1 };

/** Connects a client to a server that the test plays. */
export async function play(t: TestContext, config: Partial<Config> = {}) {
  const sent: [number, Uint8Array][] = []; // the mock's own list is copied at each look
  t.mock.method(Connection.prototype, "send", (tag: number, bytes: Uint8Array) => void sent.push([tag, bytes]));
  const hellos = t.mock.method(Connection.prototype, "hello", function (this: Connection) {
    this.close(); // its socket
  }).mock;
  const connecting = Client.connect(Object.assign(config, { servers: ["127.0.0.1:1"], credentials: {} as Config["credentials"] }));
  const { received } = hellos.calls[0].this as { received(batch: ServerBatch): void };
  const say = async (batch: MessageInitShape<typeof ServerBatchSchema>) => {
    received(create(ServerBatchSchema, batch));
    await turn();
  };
  await say({ welcome: { you: self, server: 1 } });
  const client = await connecting;
  t.after(() => void client.close()); // nobody answers its releases
  let taken = 0;
  const next = async () => {
    while (sent.length === taken) await turn(undefined, { signal: t.signal });
    const [tag, bytes] = sent[taken];
    taken++;
    return { tag: BigInt(tag), body: fromBinary(RequestSchema, bytes).body };
  };
  return { client, say, next, unread: () => sent.length - taken };
}
