// The middleware and fetch, with a stub of the gateway.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import type { RequestListener, Server } from "node:http";
import { connect, createServer as createHttp2Server } from "node:http2";
import type { AddressInfo } from "node:net";
import { text as readText } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setImmediate as waitForNextIteration } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import express from "express";
import { OutcomeUnknownError, Quorate, RolledBackError } from "../src/index.js";
import type { PostgresPool } from "../src/prepared.js";
import { TransactionContext } from "../src/transaction.js";
import { startServer } from "./processes.js";

const OPTIONS = { timeoutMs: 120_000 };
const HEADER = "0000000000000001-0000000000000002-120000-0000000000000000-3";
const servers: Server[] = [];
let gatewayUrl: string;
let quorate: Quorate;

async function startService(listener: RequestListener): Promise<string> {
  const [server, url] = await startServer(listener);
  servers.push(server);
  return url;
}

function startGateway(ignoredPath?: string): Promise<string> {
  return startService((request, response) => {
    if (request.resume().url !== ignoredPath) {
      response.end(JSON.stringify({ header: HEADER, commitToken: "1" }));
    }
  });
}

before(async () => {
  gatewayUrl = await startGateway();
  quorate = new Quorate({ gatewayUrl, participantHosts: ["127.0.0.1"] });
});

after(() => {
  quorate.close();
  servers.forEach((server) => server.close().closeAllConnections());
});

/** The second element is whether the transaction commits. */
const HANDLERS: Record<string, [(response: express.Response) => unknown, boolean]> = {
  "a second body": [(response) => response.json({ amountDue: 1250 }).json({}), true],
  "a success status after a write": [
    (response) => {
      response.write("line 1");
      response.status(201).end("line 2");
    },
    true,
  ],
  "a header after a write": [
    (response) => {
      response.write("line 1");
      assert.throws(() => response.setHeader("X-Label", "7"), { code: "ERR_HTTP_HEADERS_SENT" });
      response.end(String(response.headersSent));
    },
    true,
  ],
  "a success status after a failure's head": [
    (response) => {
      response.writeHead(500).write("failed");
      response.status(200).end();
    },
    false,
  ],
  "a failure status after a write": [
    (response) => {
      response.write("line 1");
      response.status(500).end("failed");
    },
    false,
  ],
};

for (const [name, [handleRequest, isCommitted]] of Object.entries(HANDLERS)) {
  test(`a participant's response with ${name} equals that of Node.js`, async () => {
    const url = await startService(
      express().use(quorate.createMiddleware(), (_, response) => {
        // With a branch, the response is held beyond its end.
        const context = quorate.findTransaction();
        if (context instanceof TransactionContext) {
          context.branches.set(response, { finishBranch: () => waitForNextIteration() });
        }
        try {
          handleRequest(response);
        } catch (failure) {
          assert.equal((failure as { code: string }).code, "ERR_HTTP_HEADERS_SENT");
        }
      }),
    );
    const results: unknown[] = [];
    const sendRequest = async () => {
      const response = await quorate.fetch(url);
      results.push([response.status, await response.text()]);
    };
    await sendRequest();
    const commit = quorate.runTransaction(OPTIONS, sendRequest);
    await (isCommitted ? commit : assert.rejects(commit, RolledBackError));
    assert.deepEqual(results[1], results[0]);
  });
}

test("neither a request nor a transaction inherits runLocal", async () => {
  const pool = { query: async () => "written", connect: async () => ({}) };
  const database = quorate.wrapPool(pool as unknown as PostgresPool);
  const tryWrite = () => database.query("INSERT").catch((failure: Error) => failure.message);
  const events = new EventEmitter();
  await database.runLocal(async () => {
    const url = await startService(
      express().use(quorate.createMiddleware(), async (request, response) => {
        const handlerResult = await tryWrite();
        request.resume().on("end", async () => response.json([handlerResult, await tryWrite()]));
        events.emit("listening");
      }),
    );
    const body = new ReadableStream<Uint8Array>({
      async start(controller) {
        controller.enqueue(new Uint8Array(1));
        await once(events, "listening");
        controller.close();
      },
    });
    const response = await fetch(url, { method: "POST", body, duplex: "half" });
    const results = [
      ...((await response.json()) as string[]),
      await quorate.runTransaction(OPTIONS, () => quorate.runOutsideTransaction(tryWrite)),
    ];
    results.forEach((result) => assert.match(String(result), /runLocal/));
    assert.equal(await tryWrite(), "written");
  });
});

test("a route without the middleware does not inherit the runLocal of listen", async () => {
  const pool = { query: async () => "written", connect: async () => ({}) };
  const database = quorate.wrapPool(pool as unknown as PostgresPool);
  const tryWrite = () => database.query("INSERT").catch((failure: Error) => failure.message);
  await database.runLocal(async () => {
    const url = await startService(
      express().use(express.json(), async (_, response) => {
        await waitForNextIteration();
        response.json([await tryWrite(), await database.runLocal(tryWrite)]);
      }),
    );
    const init = { method: "POST", body: "{}", headers: { "Content-Type": "application/json" } };
    for (let requestIndex = 0; requestIndex < 3; requestIndex++) {
      const results = (await (await fetch(url, init)).json()) as string[];
      assert.match(String(results[0]), /runLocal/);
      assert.equal(results[1], "written");
    }
    assert.equal(await tryWrite(), "written");
  });
});

test("an HTTP/2 route does not inherit the runLocal of listen", async () => {
  const pool = { query: async () => "written", connect: async () => ({}) };
  const database = quorate.wrapPool(pool as unknown as PostgresPool);
  const tryWrite = () => database.query("INSERT").catch((failure: Error) => failure.message);
  const server = createHttp2Server((request, response) => {
    const results = [tryWrite(), database.runLocal(tryWrite)];
    request.on("data", () => results.push(tryWrite()));
    request.on("end", () => {
      void Promise.all([...results, tryWrite()]).then((all) => response.end(JSON.stringify(all)));
    });
  });
  await once(
    database.runLocal(() => server.listen(0, "127.0.0.1")),
    "listening",
  );
  const session = connect(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  try {
    for (let requestIndex = 0; requestIndex < 3; requestIndex++) {
      const stream = session.request({ ":method": "POST" });
      stream.end("{}");
      const results = JSON.parse(await readText(stream)) as string[];
      assert.deepEqual(
        results.map((result) => result === "written"),
        [false, true, false, false],
      );
    }
  } finally {
    session.close();
    server.close();
  }
});

test("a commit is reported only once it is visible", async () => {
  let refusalCount = 1;
  const url = await startService((request, response) => {
    const isRefused = request.resume().url === "/v1/commit" && refusalCount-- > 0;
    response.statusCode = isRefused ? 504 : 200;
    response.end(JSON.stringify({ header: HEADER, commitToken: "1", code: "COMMIT_NOT_VISIBLE" }));
  });
  const withRetry = new Quorate({ gatewayUrl: url, commitRetryMs: 120_000 });
  const withoutRetry = new Quorate({ gatewayUrl: url, commitRetryMs: 0 });
  try {
    assert.equal(await withRetry.runTransaction(OPTIONS, async () => "result"), "result");
    refusalCount = 1;
    await assert.rejects(
      withoutRetry.runTransaction(OPTIONS, async () => "result"),
      { name: "CommitNotVisibleError" },
    );
  } finally {
    withRetry.close();
    withoutRetry.close();
  }
});

test("an outcome query or a repeated key names a commit that is not visible", async () => {
  const url = await startService((request, response) => {
    request.resume();
    response.statusCode = 504;
    response.end(JSON.stringify({ code: "COMMIT_NOT_VISIBLE", transactionId: "7" }));
  });
  const client = new Quorate({ gatewayUrl: url });
  const expected = { name: "CommitNotVisibleError", transactionId: "7" };
  try {
    await assert.rejects(client.queryOutcome("7"), expected);
    await assert.rejects(
      client.runTransaction({ ...OPTIONS, key: "a" }, async () => "result"),
      expected,
    );
  } finally {
    client.close();
  }
});

test("the clone of a participant's response lives as long as that response", async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const url = await startService(
    express().use(quorate.createMiddleware(), (_, response) => response.json("label")),
  );
  // Only some releases of Node.js lose the body, so the test also observes the clone.
  const { clone } = Response.prototype;
  let cloneReference: WeakRef<Response> | undefined;
  context.after(() => Object.assign(Response.prototype, { clone }));
  Object.assign(Response.prototype, {
    clone(this: Response) {
      cloneReference = new WeakRef(clone.call(this));
      return cloneReference.deref();
    },
  });
  const response = await quorate.runTransaction(OPTIONS, () => quorate.fetch(url));
  await waitForNextIteration();
  collectGarbage();
  await waitForNextIteration();
  assert.notEqual(cloneReference?.deref(), undefined);
  assert.equal(await response.json(), "label");
});

test("a host pattern matches the default port of a scheme", async (context) => {
  const client = new Quorate({
    gatewayUrl,
    participantHosts: ["stock.test:443", "*.shop.test"],
    externalHosts: ["*", "mail.shop.test:80"],
  });
  const hasHeaders: boolean[] = [];
  context.mock.method(globalThis, "fetch", async (input: string | Request) => {
    hasHeaders.push(new Request(input).headers.has("Quorate-Transaction-Id"));
    return new Response();
  });
  for (const url of ["https://stock.test", "http://stock.test", "http://mail.shop.test"]) {
    await client.runTransaction(OPTIONS, () => client.fetch(url)).catch(() => undefined);
  }
  client.close();
  assert.deepEqual(hasHeaders, [true, false, false]);
});

test("a caught failure of an invalid URL rolls back", async () => {
  await assert.rejects(
    quorate.runTransaction(OPTIONS, () => assert.rejects(quorate.fetch("no URL"))),
    RolledBackError,
  );
});

test("commitRetryMs limits an attempt that gets no answer", async () => {
  const client = new Quorate({ gatewayUrl: await startGateway("/v1/commit"), commitRetryMs: 500 });
  await assert.rejects(
    client.runTransaction(OPTIONS, async () => undefined),
    (failure) =>
      failure instanceof OutcomeUnknownError && /within 1000 ms/.test(`${failure.cause}`),
  );
  client.close();
});
