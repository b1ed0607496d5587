import http from "node:http";
import https from "node:https";
import { json } from "node:stream/consumers";
import { QuorateError, TryRejectedError } from "./errors.js";

/** The gateway closes an idle connection after 30 s, so the agent closes it earlier. */
const IDLE_TIMEOUT_MS = 10_000;

/** The gateway answers a request for the cluster within its own timeout, 5 s by default. */
const REQUEST_TIMEOUT_MS = 15_000;

/** The connections to the gateway. */
export class Gateway {
  readonly #url: URL;
  readonly #agent: http.Agent;

  constructor(url: string, tls: https.AgentOptions | undefined) {
    this.#url = new URL(url);
    const options = { keepAlive: true, timeout: IDLE_TIMEOUT_MS };
    this.#agent =
      this.#url.protocol === "https:"
        ? new https.Agent({ ...options, ...tls })
        : new http.Agent(options);
  }

  /** Fails with the gateway's code, or with UNAVAILABLE if it gives no response. */
  async postJson<T>(path: string, body: object, timeoutMs = REQUEST_TIMEOUT_MS): Promise<T> {
    const text = JSON.stringify(body);
    const request = (this.#url.protocol === "https:" ? https : http).request(
      new URL(`/v1/${path}`, this.#url),
      {
        method: "POST",
        agent: this.#agent,
        headers: { "Content-Type": "application/json" },
      },
    );
    const timer = setTimeout(
      () => request.destroy(new Error(`No response within ${String(timeoutMs)} ms`)),
      timeoutMs,
    );
    let response: http.IncomingMessage;
    let result: unknown;
    try {
      response = await new Promise((resolve, reject) =>
        request.on("response", resolve).on("error", reject).end(text),
      );
      result = await json(response);
    } catch (cause) {
      throw new QuorateError(
        "UNAVAILABLE",
        `The gateway at ${this.#url.origin} did not answer: ${String(cause)}`,
        { cause },
      );
    } finally {
      clearTimeout(timer);
    }
    if (response.statusCode === 200) {
      return result as T;
    }
    const { code, message } = result as { code: string; message: string };
    throw code === "TRY_REJECTED" ? new TryRejectedError(message) : new QuorateError(code, message);
  }

  close(): void {
    this.#agent.destroy();
  }
}
