import type { IncomingMessage, RequestListener } from "node:http";
import { json } from "node:stream/consumers";
import { TryRejectedError } from "./errors.js";

/** A step that reserves something before the decision. Its request and result are JSON values. */
export interface Action<Request, Result> {
  /** One of the `names` in the gateway's file. */
  readonly name: string;
  /** Makes a reservation whose confirm cannot be refused. It runs at most once for each key. */
  executeTry(idempotencyKey: string, request: Request): Promise<Result>;
  /** Makes the reservation final. It must be idempotent, and is repeated until it succeeds. */
  confirm(idempotencyKey: string, request: Request, result: Result): Promise<void>;
  /**
   * Releases the reservation. It must be idempotent, and is repeated until it succeeds. Without a
   * `result`, find the reservation by `idempotencyKey`, and succeed if there is none.
   */
  cancel(idempotencyKey: string, request: Request, result: Result | undefined): Promise<void>;
}

type AnyAction = Action<unknown, unknown>;

/**
 * Returns the listener for the gateway's `callback_url`. It trusts its callers, so give it a server
 * of its own, on loopback or with mutual TLS.
 */
export function createActionListener(actions: readonly AnyAction[]): RequestListener {
  return (request, response) => {
    const [name, step] = (request.url ?? "").split("/").slice(-2);
    const action = actions.find((candidate) => candidate.name === name);
    // A web page can reach a loopback port. Browsers name its origin in each POST request.
    if (action === undefined || request.method !== "POST" || "origin" in request.headers) {
      response
        .writeHead(404)
        .end(`This service has the actions ${actions.map((known) => known.name).join(", ")}`);
      return;
    }
    runStep(action, step, request).then(
      (body) => response.writeHead(200, { "Content-Type": "application/json" }).end(body),
      (failure: unknown) => {
        const isRejected = step === "try" && failure instanceof TryRejectedError;
        response
          .writeHead(isRejected ? 422 : 500)
          .end(isRejected ? failure.message : String(failure));
      },
    );
  };
}

async function runStep(
  action: AnyAction,
  step: string | undefined,
  message: IncomingMessage,
): Promise<string> {
  const { idempotencyKey, request, result } = (await json(message)) as {
    idempotencyKey: string;
    request: unknown;
    result?: unknown;
  };
  switch (step) {
    case "try":
      return JSON.stringify((await action.executeTry(idempotencyKey, request)) ?? null);
    case "confirm":
    case "cancel":
      await action[step](idempotencyKey, request, result);
      return "null";
    default:
      throw new Error(`Unknown step ${String(step)}`);
  }
}
