import net from "node:net";
import tls from "node:tls";
import { Connection, type HttpResponse } from "./connection.js";
import {
  CommitNotVisibleError,
  DuplicateTransactionError,
  QuorateError,
  TryRejectedError,
} from "./errors.js";

/** The gateway closes an idle connection after 30 s, so a request does not use an older one than this. */
const IDLE_TIMEOUT_MS = 10_000;

/** The gateway answers a request for the cluster within its own timeout, 5 s by default. */
export const REQUEST_TIMEOUT_MS = 15_000;

const MIN_REQUEST_TIMEOUT_MS = 1_000;

/** Returns the timeout of a request whose caller waits for `remainingMs`. A late request still gets a short one. */
export function limitTimeoutMs(remainingMs: number): number {
  return Math.min(REQUEST_TIMEOUT_MS, Math.max(MIN_REQUEST_TIMEOUT_MS, Math.ceil(remainingMs)));
}

/** The connections to the gateway. */
export class Gateway {
  readonly #url: URL;
  readonly #tlsOptions: tls.ConnectionOptions | undefined;
  readonly #connections = new Set<Connection>();
  /** The most recently used one is last. */
  #idleConnections: Connection[] = [];

  constructor(url: string, tlsOptions: tls.ConnectionOptions | undefined) {
    this.#url = new URL(url);
    this.#tlsOptions = tlsOptions;
  }

  /** Fails with the gateway's code, or with UNAVAILABLE if it gives no response. */
  async postJson<T>(path: string, body: object, timeoutMs = REQUEST_TIMEOUT_MS): Promise<T> {
    const text = JSON.stringify(body);
    const request =
      `POST /v1/${path} HTTP/1.1\r\nHost: ${this.#url.host}\r\nContent-Type: application/json\r\n` +
      `Content-Length: ${String(Buffer.byteLength(text))}\r\n\r\n${text}`;
    let response: HttpResponse;
    let result: unknown;
    try {
      const connection = this.#takeConnection();
      response = await connection.sendRequest(request, timeoutMs);
      this.#idleConnections.push(connection);
      result = JSON.parse(response.body);
    } catch (cause) {
      throw new QuorateError(
        "UNAVAILABLE",
        `The gateway at ${this.#url.origin} did not answer: ${String(cause)}`,
        { cause },
      );
    }
    if (response.status === 200) {
      return result as T;
    }
    const { code, message, transactionId } = result as {
      code: string;
      message: string;
      transactionId: string;
    };
    if (code === "DUPLICATE_KEY") {
      throw new DuplicateTransactionError(transactionId, message);
    } else if (code === "COMMIT_NOT_VISIBLE" && path !== "commit") {
      throw new CommitNotVisibleError(transactionId, new QuorateError(code, message));
    }
    throw code === "TRY_REJECTED" ? new TryRejectedError(message) : new QuorateError(code, message);
  }

  close(): void {
    for (const connection of this.#connections) {
      connection.close();
    }
  }

  #takeConnection(): Connection {
    for (let idle = this.#idleConnections.pop(); idle; idle = this.#idleConnections.pop()) {
      if (idle.isOpen() && performance.now() - idle.idleSinceMs < IDLE_TIMEOUT_MS) {
        return idle;
      }
      idle.close();
    }
    const connection: Connection = new Connection(this.#openSocket(), () => {
      this.#connections.delete(connection);
      this.#idleConnections = this.#idleConnections.filter((idle) => idle !== connection);
    });
    this.#connections.add(connection);
    return connection;
  }

  #openSocket(): net.Socket {
    const host = this.#url.hostname.replace(/^\[|\]$/g, "");
    if (this.#url.protocol !== "https:") {
      return net.connect({ host, port: Number(this.#url.port || 80) });
    }
    return tls.connect({
      ...(net.isIP(host) === 0 && { servername: host }),
      ...this.#tlsOptions,
      host,
      port: Number(this.#url.port || 443),
    });
  }
}
