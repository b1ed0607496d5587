import assert from "node:assert/strict";
import type { ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import type { IncomingMessage, Server } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import express from "express";
import {
  type Action,
  createActionListener,
  DuplicateTransactionError,
  OutcomeUnknownError,
  Quorate,
  RolledBackError,
  TryRejectedError,
} from "../src/index.js";
import { startQuorate, startServer, stopProcess, waitUntil } from "./processes.js";

const OPTIONS = { timeoutMs: 120_000 };
const stepsByParcel = new Map<string, Set<string>>();
const servers: Server[] = [];
let directory: string;
let cluster: ChildProcess;
let gateway: ChildProcess;
let gatewayUrl = "http://127.0.0.1:0";
let callbackUrl: string;
let serviceUrl: string;
let quorate: Quorate;

function recordStep(parcel: string, step: string): void {
  stepsByParcel.set(parcel, (stepsByParcel.get(parcel) ?? new Set<string>()).add(step));
}

const shipping: Action<string, number> = {
  name: "ship",
  async executeTry(_, parcel) {
    if (parcel === "too heavy") {
      throw new TryRejectedError("The parcel is too heavy");
    }
    recordStep(parcel, "try");
    return 7;
  },
  confirm: async (_, parcel, label) => recordStep(parcel, `confirm ${label}`),
  cancel: async (_, parcel) => recordStep(parcel, "cancel"),
};

async function assertSteps(parcel: string, lastStep: string): Promise<void> {
  await waitUntil(() => stepsByParcel.get(parcel)?.size === 2);
  assert.deepEqual([...(stepsByParcel.get(parcel) ?? [])], ["try", lastStep]);
}

/** A restart uses the previous port. */
async function startGateway(): Promise<void> {
  const file = join(directory, "gateway.toml");
  await writeFile(
    file,
    `listen = "${new URL(gatewayUrl).host}"
     client_file = "client.toml"
     database = { jdbc_url = "jdbc:sqlite:${directory}/shipping.db?journal_mode=WAL&busy_timeout=30000" }
     actions = { resource_name = "shipping", callback_url = "${callbackUrl}", names = ["ship"] }`,
  );
  [gateway, gatewayUrl] = await startQuorate(
    ["gateway", "--config", file],
    /http:\/\/[\d.]+:\d+(?=\.)/,
  );
}

function createService(): express.Express {
  const service = express();
  service.use(quorate.createMiddleware(), express.json());
  service.post("/ship/:ending", async (request, response) => {
    const { ending } = request.params;
    if (ending === "streamed") {
      response.writeHead(200, { "X-Label": "7" }).flushHeaders();
      response.write("label ");
    }
    const label = quorate.executeTry(shipping, request.body.parcel);
    if (ending === "unawaited") {
      label.catch(() => undefined);
      return response.end();
    }
    await label;
    if (ending === "error") {
      throw new Error("Expected failure");
    }
    return response.status(Number(ending) || 200).end(String(await label));
  });
  service.post("/nested", async (request, response) => {
    await postParcel("/ship/200", `${request.body.parcel} 1`);
    await postParcel("/ship/200", `${request.body.parcel} 2`);
    response.end();
  });
  service.post("/missing", (_, response) => response.sendStatus(404));
  return service.set("env", "test");
}

function postParcel(path: string, parcel: string): Promise<Response> {
  return quorate.fetch(serviceUrl + path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ parcel }),
  });
}

before(async () => {
  directory = await mkdtemp(join(tmpdir(), "quorate-typescript-"));
  [cluster] = await startQuorate(
    ["dev", "--nodes", "1", "--port", "0", "--directory", directory],
    /client\.toml/,
  );
  let server;
  [server, callbackUrl] = await startServer(createActionListener([shipping]));
  servers.push(server);
  await startGateway();
  quorate = new Quorate({
    gatewayUrl,
    participantHosts: ["127.0.0.*"],
    externalHosts: [new URL(callbackUrl).host],
    commitRetryMs: 120_000,
  });
  [server, serviceUrl] = await startServer(createService());
  servers.push(server);
});

after(async () => {
  servers.forEach((server) => server.close().closeAllConnections());
  quorate?.close();
  for (const child of [gateway, cluster].filter(Boolean)) {
    await stopProcess(child);
  }
  await rm(directory, { recursive: true });
});

test("concurrent transactions confirm or cancel their own branches and those of their callees", async () => {
  await Promise.all(
    Array.from({ length: 12 }, async (_, index) => {
      const parcel = `parcel ${index}`;
      const isDeclined = index % 3 === 0;
      const checkout = quorate.runTransaction(OPTIONS, async (transaction) => {
        await Promise.all([quorate.executeTry(shipping, parcel), postParcel("/nested", parcel)]);
        assert.equal(isDeclined, false, "declined");
        return transaction.id;
      });
      if (isDeclined) {
        await assert.rejects(checkout, /declined/);
      } else {
        assert.equal(await quorate.queryOutcome(await checkout), "COMMITTED");
      }
      for (const suffix of ["", " 1", " 2"]) {
        await assertSteps(parcel + suffix, isDeclined ? "cancel" : "confirm 7");
      }
    }),
  );
});

test("the receipt counts a branch that follows the first write of the response", async () => {
  const response = await quorate.runTransaction(OPTIONS, () =>
    postParcel("/ship/streamed", "streamed"),
  );

  assert.equal(await response.text(), "label 7");
  assert.equal(response.headers.get("X-Label"), "7");
  await assertSteps("streamed", "confirm 7");
});

for (const ending of ["error", "503", "409", "302"]) {
  test(`a callee that ends with ${ending} rolls back although the caller ignores it`, async () => {
    await assert.rejects(
      quorate.runTransaction(OPTIONS, () => postParcel(`/ship/${ending}`, ending)),
      RolledBackError,
    );
    await assertSteps(ending, "cancel");
  });
}

test("a callee that responds before its try has ended rolls back", async () => {
  await assert.rejects(
    quorate.runTransaction(OPTIONS, () => postParcel("/ship/unawaited", "unawaited")),
    RolledBackError,
  );
});

test("a 4xx status without a branch, and an external call, leave the decision to the caller", async () => {
  const statuses = await quorate.runTransaction(OPTIONS, async () => [
    (await postParcel("/missing", "")).status,
    (await quorate.fetch(callbackUrl)).status,
  ]);

  assert.deepEqual(statuses, [404, 404]);
});

test("a caught failure still rolls back", async () => {
  const failures: [() => Promise<unknown>, RegExp][] = [
    [() => quorate.executeTry(shipping, "too heavy"), /TryRejectedError: The parcel is too heavy/],
    [
      () => quorate.fetch(serviceUrl.replace("127.0.0.1", "localhost")),
      /neither participantHosts nor externalHosts/,
    ],
    [() => quorate.fetch(serviceUrl, { signal: AbortSignal.abort() }), /aborted/],
    [() => quorate.runTransaction(OPTIONS, () => Promise.reject(new Error("inner"))), /inner/],
  ];
  for (const [runFailure, expectedError] of failures) {
    await assert.rejects(
      quorate.runTransaction(OPTIONS, () => assert.rejects(runFailure, expectedError)),
      RolledBackError,
    );
  }
});

test("the gateway closes an idle callback connection before Node.js does", async () => {
  const request = once(servers[0] as Server, "request") as Promise<[IncomingMessage]>;
  await quorate.runTransaction(OPTIONS, () => quorate.executeTry(shipping, "idle"));
  const [{ socket }] = await request;
  await waitUntil(() => socket.destroyed);
  assert.equal(socket.readableEnded, true);
});

test("a try outside a transaction is refused", async () => {
  await assert.rejects(quorate.executeTry(shipping, "outside"), /needs a global transaction/);
});

test("a malformed, forged or diverted call reaches no handler", async () => {
  const statuses = await quorate.runTransaction(OPTIONS, (transaction) =>
    transaction.runCall(async (header) => {
      const postHeaders = (headers: object) =>
        fetch(`${serviceUrl}/missing`, {
          method: "POST",
          headers: { "Quorate-Transaction-Id": header, ...headers },
        });
      const responses = await Promise.all(
        [
          { "Quorate-Request-Path": "//%6Dissing/" },
          { "Quorate-Transaction-Id": "1-2-3" },
          { "Quorate-Transaction-Id": header.replace(/-\w{16}/, "-0123456789abcdef") },
          { "Quorate-Request-Path": "/ship/200" },
          { "Quorate-Request-Method": "PUT" },
        ].map(postHeaders),
      );
      return {
        receipt: responses[0].headers.get("Quorate-Receipt"),
        value: responses.map((response) => response.status),
      };
    }),
  );

  assert.deepEqual(statuses, [404, 400, 403, 400, 400]);
});

test("a commit outlasts a crash of the gateway, or reports an unknown outcome", async () => {
  const withoutRetry = new Quorate({ gatewayUrl, commitRetryMs: 0 });
  let restart = Promise.resolve();

  const transactionId = await quorate.runTransaction(OPTIONS, async (transaction) => {
    await assert.rejects(
      withoutRetry.runTransaction(OPTIONS, () => stopProcess(gateway, "SIGKILL")),
      OutcomeUnknownError,
    );
    restart = startGateway();
    return transaction.id;
  });

  await restart;
  assert.equal(await quorate.queryOutcome(transactionId), "COMMITTED");
});

test("a business key commits once, and is free after a rollback", async () => {
  const options = { ...OPTIONS, key: "checkout/7" };
  const failure = new Error("declined");
  await assert.rejects(
    quorate.runTransaction(options, () => Promise.reject(failure)),
    failure,
  );

  const committedId = await quorate.runTransaction(options, async (transaction) => transaction.id);

  await assert.rejects(
    quorate.runTransaction(options, async () => assert.fail("The duplicate has run")),
    (error) => error instanceof DuplicateTransactionError && error.transactionId === committedId,
  );
  await assert.rejects(
    quorate.runTransaction(OPTIONS, () => quorate.runTransaction(options, async () => 0)),
    { code: "INVALID_REQUEST" },
  );
});
