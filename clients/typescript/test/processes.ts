import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer, type RequestListener, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const QUORATE_PATH = fileURLToPath(new URL("../../../bin/quorate", import.meta.url));
const TIMEOUT_MS = 600_000;

export async function waitUntil(
  condition: () => boolean | Promise<boolean>,
  timeoutMs = 60_000,
): Promise<void> {
  for (const endMs = Date.now() + timeoutMs; !(await condition()); await sleep(20)) {
    if (Date.now() > endMs) {
      throw new Error(`Timed out waiting for ${condition}`);
    }
  }
}

/** Starts a subcommand, and returns the first match of `pattern` in its output. */
export async function startQuorate(
  commandArguments: string[],
  pattern: RegExp,
): Promise<[ChildProcess, string]> {
  const child = spawn(QUORATE_PATH, commandArguments);
  let output = "";
  [child.stdout, child.stderr].forEach((stream) => stream.on("data", (text) => (output += text)));
  await waitUntil(() => pattern.test(output) || child.exitCode !== null, TIMEOUT_MS);
  const match = pattern.exec(output);
  if (match === null) {
    throw new Error(`quorate ${commandArguments[0]} failed: ${output}`);
  }
  return [child, match[0]];
}

export async function stopProcess(
  child: ChildProcess,
  signal: NodeJS.Signals = "SIGTERM",
): Promise<void> {
  if (child.kill(signal)) {
    await once(child, "exit");
  }
}

export async function startServer(listener: RequestListener): Promise<[Server, string]> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  return [server, `http://127.0.0.1:${(server.address() as AddressInfo).port}`];
}
