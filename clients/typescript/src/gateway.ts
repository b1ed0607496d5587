import http from "node:http";
import https from "node:https";
import { urlToHttpOptions } from "node:url";
import { DuplicateTransactionError, QuorateError, TryRejectedError } from "./errors.js";

/** The gateway closes an idle connection after 30 s, so the agent closes it earlier. */
const IDLE_TIMEOUT_MS = 10_000;

/** The gateway answers a request for the cluster within its own timeout, 5 s by default. */
export const REQUEST_TIMEOUT_MS = 15_000;

/** The connections to the gateway. */
export class Gateway {
  readonly #url: URL;
  readonly #agent: http.Agent;
  readonly #requestOptions: http.RequestOptions;

  constructor(url: string, tls: https.AgentOptions | undefined) {
    this.#url = new URL(url);
    const options = { keepAlive: true, timeout: IDLE_TIMEOUT_MS };
    this.#agent =
      this.#url.protocol === "https:"
        ? new https.Agent({ ...options, ...tls })
        : new http.Agent(options);
    const { hostname, port } = urlToHttpOptions(this.#url);
    this.#requestOptions = { hostname, port, method: "POST", agent: this.#agent };
  }

  /** Fails with the gateway's code, or with UNAVAILABLE if it gives no response. */
  async postJson<T>(path: string, body: object, timeoutMs = REQUEST_TIMEOUT_MS): Promise<T> {
    const bytes = Buffer.from(JSON.stringify(body));
    const request = (this.#url.protocol === "https:" ? https : http).request({
      ...this.#requestOptions,
      path: `/v1/${path}`,
      headers: { "Content-Type": "application/json" },
    });
    const timer = setTimeout(
      () => request.destroy(new Error(`No response within ${String(timeoutMs)} ms`)),
      timeoutMs,
    );
    let status: number | undefined;
    let result: unknown;
    try {
      const chunks: Buffer[] = [];
      status = await new Promise<number | undefined>((resolve, reject) => {
        request.on("error", reject).on("response", (response) => {
          response
            .on("data", (chunk: Buffer) => chunks.push(chunk))
            .on("error", reject)
            .on("end", () => {
              resolve(response.statusCode);
            });
        });
        request.end(bytes);
      });
      result = JSON.parse(Buffer.concat(chunks).toString());
    } catch (cause) {
      throw new QuorateError(
        "UNAVAILABLE",
        `The gateway at ${this.#url.origin} did not answer: ${String(cause)}`,
        { cause },
      );
    } finally {
      clearTimeout(timer);
    }
    if (status === 200) {
      return result as T;
    }
    const { code, message, transactionId } = result as {
      code: string;
      message: string;
      transactionId: string;
    };
    if (code === "DUPLICATE_KEY") {
      throw new DuplicateTransactionError(transactionId, message);
    }
    throw code === "TRY_REJECTED" ? new TryRejectedError(message) : new QuorateError(code, message);
  }

  close(): void {
    this.#agent.destroy();
  }
}
