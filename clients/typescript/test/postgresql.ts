import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { chownSync, existsSync, readdirSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import { startServer, waitUntil } from "./processes.js";

const DEBIAN_DIRECTORY = "/usr/lib/postgresql";
const NOBODY_ID = 65534;

/** Starts a server whose files are in the empty `directory`. Returns it with its port and the password of `postgres`. */
export async function startPostgresql(directory: string): Promise<[ChildProcess, number, string]> {
  // The server refuses to run as root.
  const account = process.getuid?.() === 0 ? { uid: NOBODY_ID, gid: NOBODY_ID } : undefined;
  if (account !== undefined) {
    chownSync(directory, NOBODY_ID, NOBODY_ID);
  }
  const password = randomUUID();
  writeFileSync(join(directory, "password"), password);
  const options = { cwd: directory, ...account };
  execFileSync(
    findBinary("initdb"),
    [
      "-D",
      "data",
      "-U",
      "postgres",
      "--pwfile=password",
      "--auth=password",
      "--no-sync",
      "--locale=C",
      "-E",
      "UTF8",
    ],
    options,
  );
  const [probe, url] = await startServer(() => undefined);
  await new Promise((resolve) => probe.close(resolve));
  const port = Number(new URL(url).port);
  const server = spawn(
    findBinary("postgres"),
    [
      "-D",
      "data",
      "-h",
      "127.0.0.1",
      "-p",
      String(port),
      "-k",
      "",
      "--max_prepared_transactions=100",
    ],
    options,
  );
  let output = "";
  server.stderr.on("data", (text) => (output += text));
  await waitUntil(() => output.includes("ready to accept") || server.exitCode !== null);
  if (server.exitCode !== null) {
    throw new Error(`PostgreSQL failed: ${output}`);
  }
  return [server, port, password];
}

/** Searches where scripts/install-databases and Debian put it, and then PATH. */
function findBinary(name: string): string {
  const directories = [
    join(homedir(), ".cache/quorate/databases/postgresql"),
    "/opt/quorate/databases/postgresql",
    ...(existsSync(DEBIAN_DIRECTORY)
      ? readdirSync(DEBIAN_DIRECTORY).map((version) => join(DEBIAN_DIRECTORY, version))
      : []),
  ];
  return directories.map((directory) => join(directory, "bin", name)).find(existsSync) ?? name;
}
