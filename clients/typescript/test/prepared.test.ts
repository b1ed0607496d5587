import assert from "node:assert/strict";
import { once } from "node:events";
import type { Server } from "node:http";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { after, afterEach, before, test } from "node:test";
import express from "express";
import pg from "pg";
import { type Database, Quorate, RolledBackError } from "../src/index.js";
import { Deployment } from "./deployment.js";
import { startServer, stopProcess, waitUntil } from "./processes.js";

const OPTIONS = { timeoutMs: 120_000 };
const deployment = new Deployment();
let pool: pg.Pool;
let database: Database<pg.Pool>;
let quorate: Quorate;
let service: Server;
let serviceUrl: string;
let isAwaitingBody = false;
const queuedCallbacks: (() => Promise<void>)[] = [];

function insertParcel(name: string, target: { query: pg.Pool["query"] } = database) {
  return target.query("INSERT INTO parcel VALUES ($1)", [name]);
}

async function listParcels(): Promise<string[]> {
  return (await pool.query<{ name: string }>("SELECT name FROM parcel ORDER BY name")).rows.map(
    (row) => row.name,
  );
}

async function countPrepared(): Promise<number | null> {
  return (await pool.query("SELECT FROM pg_prepared_xacts")).rowCount;
}

async function postGateway(path: string, body: object): Promise<Record<string, string>> {
  const response = await fetch(`${deployment.gatewayUrl}/v1/${path}`, {
    method: "POST",
    body: JSON.stringify(body),
  });
  return (await response.json()) as Record<string, string>;
}

function callService(path: string): Promise<Response> {
  return quorate.fetch(serviceUrl + path, { method: "POST" });
}

async function assertRollsBack(work: () => Promise<unknown>): Promise<void> {
  await assert.rejects(quorate.runTransaction(OPTIONS, work), RolledBackError);
  await waitUntil(async () => (await countPrepared()) === 0);
  assert.deepEqual(await listParcels(), []);
}

before(async () => {
  await deployment.startProcesses();
  pool = new pg.Pool(deployment.account);
  await pool.query("CREATE TABLE parcel (name text PRIMARY KEY)");
  quorate = new Quorate({ gatewayUrl: deployment.gatewayUrl, participantHosts: ["127.0.0.1"] });
  database = quorate.wrapPool(pool);
  const application = express().set("env", "test").use(quorate.createMiddleware());
  application.post("/count", async (_, response) => {
    response.json((await database.query("SELECT FROM parcel")).rowCount);
  });
  application.post("/ship/:name/:status", async (request, response) => {
    await insertParcel(request.params.name);
    response.status(Number(request.params.status)).json("shipped");
  });
  application.post("/forward", async (_, response) => {
    await callService("/ship/forwarded/200");
    response.end();
  });
  application.post("/late-error", async (_, response) => {
    await insertParcel("late error");
    response.end();
    throw new Error("Expected failure");
  });
  application.post("/upload", (request, response) => {
    request.resume().on("end", () => {
      quorate
        .runTransaction(OPTIONS, () => insertParcel("uploaded"))
        .then(
          () => response.end(),
          () => response.sendStatus(500),
        );
    });
    isAwaitingBody = true;
  });
  application.post("/stream/:ending", async (request, response) => {
    async function* generateBody() {
      yield "first,";
      await insertParcel("streamed");
      assert.equal(request.params.ending, "complete");
      yield "second";
    }
    await pipeline(Readable.from(generateBody()), response).catch(() => undefined);
  });
  // As a batching queue, the second request runs both callbacks in its own context.
  application.post("/queued/:name", async (request, response) => {
    queuedCallbacks.push(async () => {
      await insertParcel(request.params.name);
      response.end();
    });
    for (const callback of queuedCallbacks.length === 2 ? queuedCallbacks.splice(0) : []) {
      await callback().catch(() => response.end());
    }
  });
  [service, serviceUrl] = await startServer(application);
});

afterEach(async () => {
  await waitUntil(async () => (await countPrepared()) === 0);
  await waitUntil(() => pool.idleCount === pool.totalCount);
  await pool.query("DELETE FROM parcel");
});

after(async () => {
  service.closeAllConnections();
  service.close();
  quorate.close();
  await pool.end();
  await deployment.stopProcesses();
});

test("a participant's write is prepared, and visible when the commit returns", async () => {
  const transaction = await quorate.runTransaction(OPTIONS, async (current) => {
    assert.equal(await (await callService("/ship/vase/201")).json(), "shipped");
    assert.equal(await countPrepared(), 1);
    assert.deepEqual(await listParcels(), []);
    return current;
  });
  assert.deepEqual(await listParcels(), ["vase"]);
  assert.equal(transaction.hasInvisibleWrites, false);
});

test("a receipt names the prepared resources of its callees", async () => {
  await quorate.runTransaction(OPTIONS, async () => {
    assert.match(
      (await callService("/forward")).headers.get("Quorate-Receipt") ?? "",
      /-1;shipping$/,
    );
  });
  assert.deepEqual(await listParcels(), ["forwarded"]);
});

test("an initiator sees its own writes, also of a query that writes", async () => {
  await quorate.runTransaction(OPTIONS, async () => {
    await database.query(
      "WITH new AS (INSERT INTO parcel VALUES ('cup') RETURNING name) SELECT * FROM new",
    );
    assert.equal((await database.query("SELECT FROM parcel")).rowCount, 1);
  });
  assert.deepEqual(await listParcels(), ["cup"]);
});

test("an error of the initiator rolls back a prepared and an open branch", async () => {
  for (const work of [() => callService("/ship/vase/200"), () => insertParcel("cup")]) {
    await assert.rejects(
      quorate.runTransaction(OPTIONS, async () => {
        await work();
        throw new Error("Expected failure");
      }),
      /Expected failure/,
    );
    await waitUntil(async () => (await countPrepared()) === 0);
  }
  assert.deepEqual(await listParcels(), []);
});

for (const path of ["/ship/vase/409", "/ship/vase/500", "/late-error"]) {
  test(`the handler of ${path} rolls back`, async () => {
    await assertRollsBack(() => callService(path).catch(() => undefined));
  });
}

test("a call that only reads may precede one that writes, and may not follow it", async () => {
  await assertRollsBack(async () => {
    assert.equal((await callService("/count")).status, 200);
    assert.equal(await countPrepared(), 0);
    assert.equal((await callService("/ship/vase/200")).status, 200);
    assert.match(await (await callService("/count")).text(), /Combine the calls/);
  });
});

test("local transactions become savepoints", async () => {
  await quorate.runTransaction(OPTIONS, async () => {
    const client = await database.connect();
    await client.query("BEGIN");
    await insertParcel("COMMIT", client);
    await client.query("COMMIT");
    await client.query("begin;");
    await assert.rejects(client.query("SELECT 1 / 0"), /division by zero/);
    await client.query("rollback");
    client.release();
    assert.deepEqual(await listParcels(), []);
  });
  assert.deepEqual(await listParcels(), ["COMMIT"]);
});

for (const sql of [
  "COMMIT",
  "SELECT 1; COMMIT",
  "SELECT 1; ROLLBACK; INSERT INTO parcel VALUES ('cup')",
  "SELECT 1 / 0",
  "/* text */ ROLLBACK",
  "/* a /* nested */ comment */ ROLLBACK; INSERT INTO parcel VALUES ('cup')",
  "SELECT 1; -- a comment\rROLLBACK; INSERT INTO parcel VALUES ('cup')",
]) {
  test(`ignoring the failure of ${sql} commits nothing`, async () => {
    await assertRollsBack(async () => {
      await insertParcel("vase");
      await assert.rejects(database.query(sql));
    });
  });
}

test("a query that follows a refused COMMIT does not commit by itself", async () => {
  await assertRollsBack(async () => {
    await assert.rejects(database.query("INSERT INTO parcel VALUES ('vase'); COMMIT"));
    await insertParcel("cup").catch(() => undefined);
  });
});

test("a COMMIT after an empty statement does not end an aborted transaction", async () => {
  await assertRollsBack(async () => {
    await assert.rejects(database.query("SELECT 1 / 0"));
    await assert.rejects(database.query("; COMMIT; INSERT INTO parcel VALUES ('cup')"));
  });
});

test("a query that fails in the driver rolls back", async () => {
  await assertRollsBack(async () => {
    await insertParcel("vase");
    await assert.rejects(database.query("INSERT INTO parcel VALUES ($1)", [{ size: 1n }]));
  });
});

test("a rollback to a savepoint does not undo another client's query", async () => {
  await assertRollsBack(async () => {
    const client = await database.connect();
    await client.query("BEGIN");
    await client.query("SAVEPOINT nested");
    await assert.rejects(insertParcel("vase"), /waited/);
    await client.query("rollback to savepoint nested").catch(() => undefined);
    await client.query("COMMIT").catch(() => undefined);
  });
});

test("a rollback to a savepoint undoes a failed query of its own client", async () => {
  await quorate.runTransaction(OPTIONS, async () => {
    const client = await database.connect();
    await client.query("BEGIN");
    await insertParcel("vase", client);
    await client.query("SAVEPOINT nested");
    await assert.rejects(insertParcel("vase", client), /duplicate key/);
    await client.query("ROLLBACK TO nested");
    await client.query("COMMIT");
  });
  assert.deepEqual(await listParcels(), ["vase"]);
});

test("release(true) discards a local transaction, which no branch commits", async () => {
  await database.runLocal(async () => {
    const client = await database.connect();
    await client.query("BEGIN");
    await insertParcel("discarded", client);
    client.release(true);
  });
  await quorate.runTransaction(OPTIONS, () => insertParcel("vase"));
  assert.deepEqual(await listParcels(), ["vase"]);
});

test("a listener of the request's body runs in the caller's transaction", async () => {
  await assertRollsBack(async () => {
    // The body ends after the handler has added its listener.
    const body = new ReadableStream<Uint8Array>({
      async start(controller) {
        controller.enqueue(new Uint8Array(1));
        await waitUntil(() => isAwaitingBody);
        controller.close();
      },
    });
    const init = { method: "POST", body, duplex: "half" } as const;
    assert.equal((await quorate.fetch(`${serviceUrl}/upload`, init)).status, 200);
    quorate.findTransaction()?.markRollbackOnly("the test");
  });
});

test("a streamed response has a receipt", async () => {
  await quorate.runTransaction(OPTIONS, async () => {
    assert.equal(await (await callService("/stream/complete")).text(), "first,second");
  });
  assert.deepEqual(await listParcels(), ["streamed"]);
});

test("a streamed response that fails frees its connection before the timeout", async () => {
  await assertRollsBack(() => assert.rejects(callService("/stream/broken")));
  await waitUntil(() => pool.idleCount === pool.totalCount);
});

test("a prepare that the server refuses leaves no barrier", async () => {
  await assertRollsBack(() => database.query("NOTIFY parcels"));
  await waitUntil(async () => (await pool.query("SELECT FROM quorate_prepared")).rowCount === 0);
});

test("a prepare whose wait for the synchronous standby is cancelled rolls back", async () => {
  const setStandbyNames = async (names: string) => {
    await pool.query(`ALTER SYSTEM SET synchronous_standby_names = '${names}'`);
    await pool.query("SELECT pg_reload_conf()");
  };
  const cancelWait = async (sqlPart: string) => {
    const sql =
      "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND strpos(query, $1) > 0";
    return (await pool.query(sql, [sqlPart])).rowCount === 1;
  };
  let cancellation: Promise<void> | undefined;
  await assertRollsBack(async () => {
    await insertParcel("vase");
    await quorate.runOutsideTransaction(async () => {
      await setStandbyNames("absent");
      // The setting takes effect in the background, and this write waits once it has.
      const client = await pool.connect();
      let hasWaited = false;
      while (!hasWaited) {
        let isFinished = false;
        const write = client
          .query("CREATE TABLE probe (); DROP TABLE probe")
          .finally(() => (isFinished = true));
        await waitUntil(async () => isFinished || (hasWaited = await cancelWait("probe")));
        await write;
      }
      client.release();
      cancellation = waitUntil(() => cancelWait("PREPARE TRANSACTION")).finally(() =>
        setStandbyNames(""),
      );
    });
  });
  await cancellation;
});

test("an unfinished local transaction rolls back", async () => {
  await assertRollsBack(async () => {
    const client = await database.connect();
    await client.query("BEGIN");
    await insertParcel("vase", client);
    client.release();
  });
});

test("a lost connection rolls back, and does not end the process", async () => {
  await assertRollsBack(async () => {
    await insertParcel("vase");
    const { rows } = await database.query<{ pid: number }>("SELECT pg_backend_pid() AS pid");
    await pool.query("SELECT pg_terminate_backend($1, 60000)", [rows[0]?.pid]);
  });
});

test("a connection that is lost during the registration does not end the process", async () => {
  const otherPool = new pg.Pool({ ...deployment.account, application_name: "registering" });
  let isEnded = false;
  otherPool.on("connect", (client) => client.on("end", () => (isEnded = true)));
  await assertRollsBack(async () => {
    deployment.gateway.kill("SIGSTOP");
    const failure = assert.rejects(insertParcel("vase", quorate.wrapPool(otherPool)));
    try {
      await once(otherPool, "acquire");
      await pool.query(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'registering'",
      );
      await waitUntil(() => isEnded);
    } finally {
      deployment.gateway.kill("SIGCONT");
    }
    await failure;
  });
  await otherPool.end();
});

test("the timeout frees the connection of a branch", async () => {
  await assert.rejects(
    quorate.runTransaction({ timeoutMs: 1_000 }, async () => {
      await insertParcel("vase");
      await waitUntil(() => pool.idleCount === pool.totalCount);
    }),
  );
  assert.deepEqual(await listParcels(), []);
});

test("a query outside a transaction needs runLocal", async () => {
  await assert.rejects(insertParcel("lost"), /runLocal/);
  await assert.rejects(database.connect(), /runLocal/);
  await database.runLocal(() => insertParcel("local"));
  assert.deepEqual(await listParcels(), ["local"]);
});

test("the unwrapped pool cannot write in a transaction", async () => {
  await assertRollsBack(() => assert.rejects(insertParcel("vase", pool), /wrapPool/));
  await assertRollsBack(() =>
    assert.rejects(pool.query("COMMIT; INSERT INTO parcel VALUES ('cup')"), /wrapPool/),
  );
  await assertRollsBack(() => assert.rejects(pool.connect(), /wrapPool/));
  await quorate.runTransaction(OPTIONS, () =>
    quorate.runOutsideTransaction(() => insertParcel("independent", pool)),
  );
  assert.deepEqual(await listParcels(), ["independent"]);
});

test("a response that ends in another request's transaction rolls both back", async () => {
  await Promise.all(
    ["first", "second"].map((name) => assertRollsBack(() => callService(`/queued/${name}`))),
  );
});

const KNOWN_ISSUE = { todo: "expected to fail; see docs/reference/known-issues.md" };

test("a write of a pool that was never wrapped ends with the rollback", KNOWN_ISSUE, async () => {
  const otherPool = new pg.Pool(deployment.account);
  try {
    await assert.rejects(
      quorate.runTransaction(OPTIONS, async (transaction) => {
        await insertParcel("vase", otherPool);
        transaction.markRollbackOnly("a test");
      }),
    );
    assert.deepEqual(await listParcels(), []);
  } finally {
    await otherPool.end();
  }
});

test("a queued callback writes in its own transaction", KNOWN_ISSUE, async () => {
  let callback: (() => Promise<void>) | undefined;
  const failure = assert.rejects(
    quorate.runTransaction(OPTIONS, async (transaction) => {
      await new Promise(
        (resolve) => (callback = () => insertParcel("vase").then(resolve, resolve)),
      );
      transaction.markRollbackOnly("a test");
    }),
  );
  await waitUntil(() => callback !== undefined);
  await quorate.runTransaction(OPTIONS, async () => callback?.());
  await failure;
  assert.deepEqual(await listParcels(), []);
});

test("a pool of another database is refused", async () => {
  const otherPool = new pg.Pool({ ...deployment.account, database: "template1" });
  await assertRollsBack(() =>
    assert.rejects(quorate.wrapPool(otherPool).query("SELECT 1"), { code: "WRONG_DATABASE" }),
  );
  await otherPool.end();
});

test("the gateway verifies a reported prepare", async () => {
  await assertRollsBack(async () => {
    await quorate.findTransaction()?.runCall(async (header) => {
      await postGateway("prepared/begin", { header });
      assert.equal((await postGateway("prepared/begin", { header })).code, "INVALID_REQUEST");
      const { receipt } = await postGateway("prepared/end", { header, result: "PREPARED" });
      assert.equal(receipt, "failed");
      return { receipt, value: undefined };
    });
  });
  assert.equal(typeof (await postGateway("prepared/status", {})).oldestPreparedAgeMs, "number");
});

test("a branch that is prepared after its gateway was killed rolls back", async () => {
  await assertRollsBack(async () => {
    await insertParcel("vase");
    await stopProcess(deployment.gateway, "SIGKILL");
    await deployment.startGateway();
  });
});
