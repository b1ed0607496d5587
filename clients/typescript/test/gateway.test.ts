import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldEventLoop } from "node:timers/promises";
import { Gateway } from "../src/gateway.js";

function formatResponse(body: object, headerLines = ""): string {
  const text = JSON.stringify(body);
  return `HTTP/1.1 200 OK\r\n${headerLines}Content-Length: ${Buffer.byteLength(text)}\r\n\r\n${text}`;
}

/** Starts a server that passes each request's socket to the next of `handlers`. */
async function startGateway(
  context: TestContext,
  ...handlers: ((socket: Socket) => unknown)[]
): Promise<[Gateway, Socket[]]> {
  const sockets: Socket[] = [];
  const server = createServer({ noDelay: true }, (socket) => {
    sockets.push(socket);
    socket.on("data", () => handlers.shift()?.(socket)).on("error", () => undefined);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const port = (server.address() as AddressInfo).port;
  const gateway = new Gateway(`http://127.0.0.1:${port}`, undefined);
  context.after(() => {
    gateway.close();
    server.close();
  });
  return [gateway, sockets];
}

test("a fragmented response is complete, and its connection is reused", async (context) => {
  const [gateway, sockets] = await startGateway(
    context,
    async (socket) => {
      for (const byte of Buffer.from(formatResponse({ name: "é€" }))) {
        socket.write(Buffer.of(byte));
        await yieldEventLoop();
      }
    },
    (socket) => socket.write(formatResponse({ name: "second" }, "Connection: close\r\n")),
    (socket) => socket.write(formatResponse({ name: "third" })),
  );

  for (const [name, connectionCount] of [
    ["é€", 1],
    ["second", 1],
    ["third", 2],
  ]) {
    assert.deepEqual(await gateway.postJson("join", {}), { name });
    assert.equal(sockets.length, connectionCount);
  }
});

test("a response after the timeout does not answer the next request", async (context) => {
  const [gateway, sockets] = await startGateway(
    context,
    () => context.mock.timers.tick(1_000),
    (socket) => {
      sockets[0]?.write(formatResponse({ name: "late" }));
      socket.write(formatResponse({ name: "second" }));
    },
  );
  context.mock.timers.enable({ apis: ["setTimeout"] });

  await assert.rejects(gateway.postJson("commit", {}, 1_000), /No response within 1000 ms/);

  assert.deepEqual(await gateway.postJson("commit", {}), { name: "second" });
});

for (const [name, response] of Object.entries({
  truncated: formatResponse({ outcome: "COMMITTED" }).slice(0, -1),
  chunked: "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
  missing: "",
})) {
  test(`a ${name} response is a failure`, async (context) => {
    const [gateway] = await startGateway(context, (socket) => socket.end(response));

    await assert.rejects(gateway.postJson("commit", {}), { code: "UNAVAILABLE" });
  });
}
