import type { ChildProcess } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { startPostgresql } from "./postgresql.js";
import { startQuorate, stopProcess } from "./processes.js";

/** A cluster, a PostgreSQL server, and a gateway for the prepared branches of that server. */
export class Deployment {
  account!: { host: string; port: number; user: string; password: string };
  gateway!: ChildProcess;
  gatewayUrl = "http://127.0.0.1:0";
  #directory!: string;
  #postgresql!: ChildProcess;
  #cluster!: ChildProcess;

  async startProcesses(): Promise<void> {
    this.#directory = await mkdtemp(join(tmpdir(), "quorate-prepared-"));
    const [[server, port, password], [nodes]] = await Promise.all([
      startPostgresql(this.#directory),
      startQuorate(
        ["dev", "--nodes=1", "--port=0", "--directory", join(this.#directory, "cluster")],
        /client\.toml/,
      ),
    ]);
    [this.#postgresql, this.#cluster] = [server, nodes];
    this.account = { host: "127.0.0.1", port, user: "postgres", password };
    await this.startGateway();
  }

  /** A restart uses the previous port. */
  async startGateway(): Promise<void> {
    const file = join(this.#directory, "gateway.toml");
    await writeFile(
      file,
      `listen = "${new URL(this.gatewayUrl).host}"
       client_file = "cluster/client.toml"
       database = { jdbc_url = "jdbc:postgresql://127.0.0.1:${this.account.port}/postgres?user=postgres&password=${this.account.password}" }
       prepared = { resource_name = "shipping" }`,
    );
    [this.gateway, this.gatewayUrl] = await startQuorate(
      ["gateway", "--config", file],
      /http:\/\/[\d.]+:\d+(?=\.)/,
    );
  }

  async stopProcesses(): Promise<void> {
    await Promise.all([
      stopProcess(this.gateway),
      stopProcess(this.#cluster),
      stopProcess(this.#postgresql, "SIGQUIT"),
    ]);
    await rm(this.#directory, { recursive: true });
  }
}
