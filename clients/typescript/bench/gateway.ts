// The program behind scripts/bench-gateway.
import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Gateway } from "../src/gateway.js";
import { startQuorate, stopProcess } from "../test/processes.js";

const WARMUP_CONCURRENCY = 8;
const WARMUP_REQUEST_COUNT = 1_200;
const SERIES_COUNT = 3;
const SERIES_REQUEST_COUNT = 500;

/** Lets the processors become idle, as they are between the requests of a service at a low rate. */
const PAUSE_MS = 3;

async function measureRequest(
  gateway: Gateway,
  path: string,
  body: object,
  field: string,
): Promise<void> {
  const sendRequest = async () => {
    assert.ok(field in (await gateway.postJson<object>(path, body)));
  };
  await Promise.all(
    Array.from({ length: WARMUP_CONCURRENCY }, async () => {
      for (let index = 0; index < WARMUP_REQUEST_COUNT; index++) {
        await sendRequest();
      }
    }),
  );
  for (let seriesIndex = 0; seriesIndex < SERIES_COUNT; seriesIndex++) {
    const latenciesMs = new Float64Array(SERIES_REQUEST_COUNT);
    for (let index = 0; index < SERIES_REQUEST_COUNT; index++) {
      const startMs = performance.now();
      await sendRequest();
      latenciesMs[index] = performance.now() - startMs;
      await sleep(PAUSE_MS);
    }
    latenciesMs.sort();
    const formatQuantile = (share: number) =>
      latenciesMs[share * SERIES_REQUEST_COUNT]?.toFixed(2) ?? "";
    console.log(`${path}: p50 ${formatQuantile(0.5)} ms, p99 ${formatQuantile(0.99)} ms`);
  }
}

async function measureGateway(url: string): Promise<void> {
  const gateway = new Gateway(url, undefined);
  const { header } = await gateway.postJson<{ header: string }>("begin", { timeoutMs: 60_000 });
  await measureRequest(gateway, "receipt", { header, calls: [] }, "receipt");
  await measureRequest(gateway, "join", { header }, "transactionId");
  await measureRequest(gateway, "begin", { timeoutMs: 1_000 }, "header");
  gateway.close();
}

const directory = await mkdtemp(join(tmpdir(), "quorate-gateway-"));
const [cluster] = await startQuorate(
  ["dev", "--port", "0", "--directory", directory],
  /client\.toml/,
);
try {
  const file = join(directory, "gateway.toml");
  await writeFile(file, `listen = "127.0.0.1:0"\nclient_file = "client.toml"`);
  const [gateway, url] = await startQuorate(
    ["gateway", "--config", file],
    /http:\/\/[\d.]+:\d+(?=\.)/,
  );
  try {
    await measureGateway(url);
  } finally {
    await stopProcess(gateway);
  }
} finally {
  await stopProcess(cluster);
  await rm(directory, { recursive: true });
}
