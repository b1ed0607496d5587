import { QuorateError } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { guardPool } from "./pools.js";
import { type PostgresPool, PreparedBranch } from "./prepared.js";
import type { Scopes, Started } from "./scopes.js";
import { BranchSession, refuseQuery, SessionClient } from "./session.js";
import { scanQuery } from "./statements.js";
import type { TransactionContext } from "./transaction.js";

type QueryFunction = (query: unknown, values: unknown) => Promise<unknown>;

/** What `connect` returns. In a transaction, its `BEGIN`, `COMMIT` and `ROLLBACK` become savepoints. */
export interface DatabaseClient<Pool extends PostgresPool> {
  query: Pool["query"];
  /**
   * Rolls back an open local transaction. Outside a global one, an error or `true` destroys the
   * connection, as in `pg`.
   */
  release(isDestroyed?: boolean | Error): void;
}

/** A `pg` pool whose queries belong to the current transaction. Cursors and streams do not work. */
export interface Database<Pool extends PostgresPool> {
  query: Pool["query"];
  connect(): Promise<DatabaseClient<Pool>>;
  /** Ends the pool that was passed to `wrapPool`. */
  end(): Promise<void>;
  /** Permits queries outside a transaction, which commit by themselves. Inside one, it has no effect. */
  runLocal<T>(work: () => T): Started<T>;
}

/** Drizzle runs a transaction on a client of `connect` only if this class's name contains "Pool". */
export class WrappedPool<Pool extends PostgresPool> implements Database<Pool> {
  readonly #pool: Pool;
  readonly #branchPool: PostgresPool;
  readonly #gateway: Gateway;
  readonly #scopes: Scopes;

  constructor(pool: Pool, gateway: Gateway, scopes: Scopes) {
    this.#pool = pool;
    this.#branchPool = guardPool(pool, scopes.findContext);
    this.#gateway = gateway;
    this.#scopes = scopes;
  }

  readonly query = acceptCallback(async (query, values) => {
    const context = this.#scopes.findContext();
    if (context !== undefined) {
      return this.#getSession(context).runQuery(undefined, query, values);
    }
    this.#checkLocalScope();
    if (scanQuery(query).leavesTransactionOpen) {
      throw new QuorateError(
        "INVALID_REQUEST",
        "This query would return its connection to the pool with an open transaction. Send BEGIN on a client of connect()",
      );
    }
    return (this.#pool as { query: QueryFunction }).query(query, values);
  });

  readonly connect = (callback?: unknown): Promise<DatabaseClient<Pool>> => {
    if (typeof callback === "function") {
      // Such a caller ignores the promise, so it would never get a client or a rejection.
      throw new QuorateError(
        "INVALID_REQUEST",
        "connect of a wrapped pool takes no callback. Await its promise",
      );
    }
    return this.#connectClient();
  };

  readonly #connectClient = async (): Promise<DatabaseClient<Pool>> => {
    const context = this.#scopes.findContext();
    if (context === undefined) {
      this.#checkLocalScope();
      return this.#connectLocally();
    }
    const client = new SessionClient();
    let session: BranchSession | undefined;
    return {
      query: acceptCallback(async (query, values) => {
        this.#checkContext(context);
        session = this.#getSession(context);
        return session.runQuery(client, query, values);
      }),
      release() {
        session?.releaseClient(client);
      },
    };
  };

  readonly end = (): Promise<void> => this.#pool.end();

  readonly runLocal = <T>(work: () => T): Started<T> => this.#scopes.runLocal(this, work);

  async #connectLocally(): Promise<DatabaseClient<Pool>> {
    const client = await this.#pool.connect();
    client.on("error", ignoreError);
    let beginCount = 0;
    let endedBeginCount = 0;
    /** The result of the latest query that ends a transaction, until it has settled. */
    let pendingEnd: Promise<unknown> | undefined;
    let isReleased = false;
    const releaseClient = (isDestroyed?: boolean | Error) => {
      // The next borrower would continue an open transaction.
      const isReusable = !isDestroyed && endedBeginCount === beginCount;
      client.release(isDestroyed instanceof Error ? isDestroyed : !isReusable);
      if (isReusable) {
        client.off("error", ignoreError);
      }
    };
    return {
      query: acceptCallback(async (query, values) => {
        this.#checkContext(undefined);
        const { boundaries, leavesTransactionOpen } = scanQuery(query);
        // A script that fails may have begun its transaction without ending it.
        beginCount += Number(leavesTransactionOpen || boundaries.length > 1);
        const precedingBeginCount = beginCount;
        const result = client.query(query, values);
        if (boundaries.length === 0 || leavesTransactionOpen) {
          return result;
        }
        const end = result.then((value) => {
          endedBeginCount = precedingBeginCount;
          return value;
        });
        pendingEnd = end;
        try {
          return await end;
        } finally {
          pendingEnd = pendingEnd === end ? undefined : pendingEnd;
        }
      }),
      release(isDestroyed) {
        if (isReleased) {
          throw new Error("Release called on client which has already been released to the pool.");
        }
        isReleased = true;
        if (isDestroyed || pendingEnd === undefined) {
          releaseClient(isDestroyed);
        } else {
          // Destroying the client now would reject a COMMIT that the server completes.
          void Promise.allSettled([pendingEnd]).then(() => {
            releaseClient();
          });
        }
      },
    };
  }

  #checkLocalScope(): void {
    if (!this.#scopes.isLocal(this)) {
      throw new QuorateError(
        "INVALID_REQUEST",
        "This query has no global transaction. If it should commit by itself, run it in database.runLocal",
      );
    }
  }

  #checkContext(clientContext: TransactionContext | undefined): void {
    const current = this.#scopes.findContext();
    if (current !== undefined && current !== clientContext) {
      throw refuseQuery(current, "a client that was connected outside this transaction");
    }
  }

  #getSession(context: TransactionContext): BranchSession {
    context.recordWork();
    const known = context.branches.get(this.#pool);
    const session =
      known instanceof BranchSession
        ? known
        : new BranchSession(context, new PreparedBranch(context, this.#branchPool, this.#gateway));
    context.branches.set(this.#pool, session);
    return session;
  }
}

/** Adds the forms of `pg` with a callback, which Knex uses. That callback runs in its caller's scope. */
function acceptCallback(runQuery: QueryFunction): PostgresPool["query"] {
  return ((query: unknown, values?: unknown, lastArgument?: unknown) => {
    const config = query as { callback?: unknown } | null | undefined;
    const callback = [lastArgument, values, config?.callback].find(
      (value) => typeof value === "function",
    ) as ((failure: unknown, result?: unknown) => void) | undefined;
    if (callback === undefined) {
      return runQuery(query, values);
    }
    runQuery(
      config?.callback === undefined ? query : { ...config, callback: undefined },
      values === callback ? undefined : values,
    ).then(
      (result) => {
        process.nextTick(callback, null, result);
      },
      (failure: unknown) => {
        process.nextTick(callback, failure);
      },
    );
    return undefined;
  }) as PostgresPool["query"];
}

function ignoreError(): void {
  // The client's next query reports the lost connection.
}
