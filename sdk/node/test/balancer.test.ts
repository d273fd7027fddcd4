// These tests need a cluster behind haproxy. balancer_test.go starts both, and says where they are.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, Socket } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { mock, test } from "node:test";
import { Client, loadCredentials, State, transfer } from "../src/index.js";

const front: { dir: string; address: string; admin: string; reset: string; onlyThese: boolean } = JSON.parse(process.env.TEST_BALANCER!);

async function resetConnections(): Promise<void> {
  const admin = connect(front.admin);
  await once(admin, "connect");
  admin.end(front.reset);
  await text(admin);
}

test("a client pays through the balancer, whose connections are reset, and dials nothing else", async (t) => {
  const dials = mock.method(Socket.prototype, "connect").mock;
  const credentials = loadCredentials(join(front.dir, "terminals", "1.1"));
  const client = await Client.connect({ servers: [front.address], credentials, onlyThese: front.onlyThese });
  t.after(() => client.close());
  for (let resets = 0; resets < 3; resets++) {
    const terms = transfer(1n, 2n, 1n, "EUR");
    const id = client.newId(terms);
    await resetConnections();
    const began = performance.now();
    assert.equal((await client.pay(id, terms)).state, State.COMMITTED);
    t.diagnostic(`a payment after a reset took ${Math.round(performance.now() - began)} ms`);
  }
  const ports = dials.calls.map((call) => [call.arguments[0] as unknown].flat()[0] as { port?: number | string }).flatMap(({ port }) => (port ? [String(port)] : []));
  assert.ok(ports.length > 3, `it connected only ${ports.length} times`);
  assert.deepEqual([...new Set(ports)], [front.address.split(":")[1]]);
});
