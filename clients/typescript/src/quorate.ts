import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import type { ConnectionOptions } from "node:tls";
import type { Action } from "./actions.js";
import { type Database, WrappedPool } from "./database.js";
import {
  CommitNotVisibleError,
  OutcomeUnknownError,
  QuorateError,
  RolledBackError,
} from "./errors.js";
import { fetchInTransaction, type Hosts } from "./fetch.js";
import { Gateway, limitTimeoutMs, REQUEST_TIMEOUT_MS } from "./gateway.js";
import {
  attachReceipt,
  getHeader,
  type Middleware,
  refuseCall,
  verifyTarget,
} from "./middleware.js";
import type { PostgresPool } from "./prepared.js";
import { Scopes, type Started } from "./scopes.js";
import { type Transaction, TRANSACTION_HEADER, TransactionContext } from "./transaction.js";

const DEFAULT_GATEWAY_URL = "http://127.0.0.1:7460";
const DEFAULT_COMMIT_RETRY_MS = 10_000;
const COMMIT_RETRY_INTERVAL_MS = 100;

export type Outcome = "COMMITTED" | "ROLLED_BACK" | "UNDECIDED" | "EXPIRED";

export interface QuorateOptions extends Hosts {
  /** The default is http://127.0.0.1:7460. */
  gatewayUrl?: string;
  /** The `ca`, `cert` and `key` for a gateway with TLS. */
  gatewayTls?: ConnectionOptions;
  /** How long a commit without an answer is repeated. The default is 10,000. An attempt gets at least 1 s. */
  commitRetryMs?: number;
}

/** A service's access to global transactions. The current one follows `await`, as `AsyncLocalStorage` does. */
export class Quorate {
  readonly #options: QuorateOptions;
  readonly #gateway: Gateway;
  readonly #scopes = new Scopes();

  constructor(options: QuorateOptions = {}) {
    this.#options = options;
    this.#gateway = new Gateway(options.gatewayUrl ?? DEFAULT_GATEWAY_URL, options.gatewayTls);
  }

  /** Returns the current transaction, or undefined. */
  findTransaction(): Transaction | undefined {
    return this.#scopes.findContext();
  }

  /**
   * Runs `work` in a new transaction, and returns its result only if that has committed. If `work`
   * throws, the transaction rolls back and the error is rethrown. Inside a transaction, `work`
   * joins that one, and its initiator decides.
   *
   * Of the transactions with one business `key`, at most one commits.
   *
   * @throws DuplicateTransactionError if one with `key` has committed; `work` then does not run
   * @throws RolledBackError, OutcomeUnknownError or its subclass CommitNotVisibleError from the commit
   */
  async runTransaction<T>(
    { timeoutMs, key }: { timeoutMs: number; key?: string | undefined },
    work: (transaction: Transaction) => Promise<T>,
  ): Promise<T> {
    const outer = this.#scopes.findContext();
    if (outer !== undefined) {
      if (key !== undefined) {
        outer.markRollbackOnly("a business key in a nested runTransaction");
        throw new QuorateError(
          "INVALID_REQUEST",
          `A runTransaction with a key cannot join transaction ${outer.id}. Give the key to its initiator`,
        );
      }
      return runMarkingFailure(outer, work);
    }
    // A begin waits up to `timeoutMs` for an undecided transaction with its key.
    const requestTimeoutMs = REQUEST_TIMEOUT_MS + (key === undefined ? 0 : timeoutMs);
    const { header, commitToken } = await this.#gateway.postJson<{
      header: string;
      commitToken: string;
    }>("begin", { timeoutMs, key }, requestTimeoutMs);
    const context = this.#createContext(header);
    let result: T;
    try {
      result = await this.#scopes.runInNewScope(context, () => work(context));
    } catch (failure) {
      await context.finishBranches(true);
      await this.#requestRollback(context, context.close() ?? "an error in the initiator");
      throw failure;
    }
    await context.finishBranches(false);
    const reason = context.close();
    if (reason !== undefined) {
      await this.#requestRollback(context, reason);
      throw new RolledBackError(context.id, `Transaction ${context.id} rolled back: ${reason}`);
    }
    await this.#commitTransaction(context, commitToken);
    return result;
  }

  /** Runs `work` outside the current transaction, as for an optional call. */
  runOutsideTransaction<T>(work: () => T): Started<T> {
    return this.#scopes.runWithoutContext(work);
  }

  async queryOutcome(transactionId: string): Promise<Outcome> {
    return (await this.#gateway.postJson<{ outcome: Outcome }>("outcome", { transactionId }))
      .outcome;
  }

  /** Like the global `fetch`. A participant joins the current transaction. */
  readonly fetch = (input: string | URL | Request, init?: RequestInit): Promise<Response> => {
    const context = this.#scopes.findContext();
    return context === undefined
      ? fetch(input, init)
      : fetchInTransaction(context, this.#options, input, init);
  };

  /** Runs the try of `action` as a branch of the current transaction. Any failure rolls that back. */
  async executeTry<Request, Result>(
    action: Action<Request, Result>,
    request: Request,
  ): Promise<Result> {
    const context = this.#scopes.findContext();
    if (context === undefined) {
      throw new QuorateError(
        "INVALID_REQUEST",
        `Action ${action.name} needs a global transaction, and there is none`,
      );
    }
    return context.runCall(async (header) => {
      const { receipt, result } = await this.#gateway.postJson<{ receipt: string; result: Result }>(
        `actions/${encodeURIComponent(action.name)}/try`,
        { header, request: request ?? null },
        context.getRemainingMs(),
      );
      return { receipt, value: result };
    });
  }

  /**
   * Makes the queries of a `pg` pool part of the current transaction, as a prepared branch. The
   * gateway's `[prepared]` resource must be the pool's database.
   */
  wrapPool<Pool extends PostgresPool>(pool: Pool): Database<Pool> {
    return new WrappedPool(pool, this.#gateway, this.#scopes);
  }

  /** Returns a middleware that runs each request in its caller's transaction. Add it after authentication. */
  createMiddleware(): Middleware {
    return (request, response, next) => {
      const header = getHeader(request, TRANSACTION_HEADER);
      if (header === undefined) {
        this.#runRequest(request, undefined, next);
        return;
      }
      void this.#joinTransaction(request, header).then(
        (context) => {
          attachReceipt(context, response, this.#scopes.findContext);
          this.#runRequest(request, context, next);
        },
        (failure: unknown) => {
          refuseCall(response, failure as QuorateError);
        },
      );
    };
  }

  /** Closes the connections to the gateway. */
  close(): void {
    this.#gateway.close();
    this.#scopes.close();
  }

  #runRequest(
    request: IncomingMessage,
    context: TransactionContext | undefined,
    next: () => void,
  ): void {
    // The socket emits the body's events, so their listeners would get the scope of `listen`.
    const emitEvent = request.emit.bind(request);
    request.emit = (name: string | symbol, ...values: unknown[]) =>
      this.#scopes.runInNewScope(context, () => emitEvent(name, ...values));
    this.#scopes.runInNewScope(context, next);
  }

  #createContext(header: string): TransactionContext {
    return new TransactionContext(
      header,
      (context, reason) => void this.#requestRollback(context, reason),
    );
  }

  async #joinTransaction(request: IncomingMessage, header: string): Promise<TransactionContext> {
    const context = this.#createContext(header);
    verifyTarget(request);
    await this.#gateway.postJson("join", { header }, limitTimeoutMs(context.getRemainingMs()));
    return context;
  }

  /** It only ends the transaction early: without a commit request, that rolls back at its timeout. */
  async #requestRollback(context: TransactionContext, reason: string): Promise<void> {
    await this.#gateway
      .postJson(
        "rollback",
        { header: context.formatHeader(), reason },
        limitTimeoutMs(context.getRemainingMs()),
      )
      .catch(() => undefined);
  }

  async #commitTransaction(context: TransactionContext, commitToken: string): Promise<void> {
    const retryEndMs = performance.now() + (this.#options.commitRetryMs ?? DEFAULT_COMMIT_RETRY_MS);
    for (;;) {
      try {
        const result = await this.#gateway.postJson<{ hasInvisibleWrites?: true }>(
          "commit",
          {
            header: context.formatHeader(),
            commitToken,
            calls: context.calls,
          },
          limitTimeoutMs(retryEndMs - performance.now()),
        );
        if (result.hasInvisibleWrites) {
          throw new QuorateError("COMMIT_NOT_VISIBLE", "A gateway of 0.4 reports invisible writes");
        }
        context.hasInvisibleWrites = false;
        return;
      } catch (failure) {
        if (failure instanceof QuorateError && failure.code === "ROLLED_BACK") {
          throw new RolledBackError(context.id, failure.message);
        }
        context.hasInvisibleWrites ||=
          failure instanceof QuorateError && failure.code === "COMMIT_NOT_VISIBLE";
        if (performance.now() >= retryEndMs) {
          throw context.hasInvisibleWrites
            ? new CommitNotVisibleError(context.id, failure)
            : new OutcomeUnknownError(context.id, failure);
        }
      }
      await sleep(COMMIT_RETRY_INTERVAL_MS);
    }
  }
}

async function runMarkingFailure<T>(
  transaction: Transaction,
  work: (transaction: Transaction) => Promise<T>,
): Promise<T> {
  try {
    return await work(transaction);
  } catch (failure) {
    transaction.markRollbackOnly("an error in a nested runTransaction");
    throw failure;
  }
}
