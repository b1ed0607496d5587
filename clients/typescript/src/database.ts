import { AsyncLocalStorage } from "node:async_hooks";
import { QuorateError } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { guardPool } from "./pools.js";
import { type PostgresPool, PreparedBranch } from "./prepared.js";
import { listStatements } from "./statements.js";
import type { OpenBranch, TransactionContext } from "./transaction.js";

const TRANSACTION_KEYWORD =
  /^(BEGIN|START|COMMIT|END|ABORT|PREPARE(?:\s+TRANSACTION|(?=\s*(?:--|\/\*)))|ROLLBACK(?!\s+(?:(?:WORK|TRANSACTION)\s+)?TO\b))\b/i;
const ROLLBACK_TO_SAVEPOINT = /^ROLLBACK\s+(?:(?:WORK|TRANSACTION)\s+)?TO\b/i;
const PLAIN_TRANSACTION_STATEMENT = /^[A-Z]+(?:\s+(?:WORK|TRANSACTION))?[\s;]*$/i;
/** The server refuses a COMMIT in a script, but would commit what follows a ROLLBACK. */
const ROLLBACK_IN_SCRIPT =
  /^(?:ROLLBACK|ABORT)(?:\s+(?:WORK|TRANSACTION|AND|NO|CHAIN))*\s*(?:;|--|\/\*|$)/i;
const SAVEPOINT_NAME = "quorate_local";

/** What `connect` returns. In a transaction, its `BEGIN`, `COMMIT` and `ROLLBACK` become savepoints. */
export interface DatabaseClient<Pool extends PostgresPool> {
  query: Pool["query"];
  /** Outside a transaction, an error or `true` destroys the connection, as in `pg`. */
  release(isDestroyed?: boolean | Error): void;
}

/** A `pg` pool whose queries belong to the current transaction. Only the forms that return a promise work. */
export interface Database<Pool extends PostgresPool> {
  query: Pool["query"];
  connect(): Promise<DatabaseClient<Pool>>;
  /** Permits queries outside a transaction, which commit by themselves. Inside one, it has no effect. */
  runLocal<T>(work: () => T): T;
}

export function createDatabase<Pool extends PostgresPool>(
  pool: Pool,
  gateway: Gateway,
  findContext: () => TransactionContext | undefined,
): Database<Pool> {
  const branchPool = guardPool(pool, findContext);
  const localScopes = new AsyncLocalStorage<boolean>();
  const checkLocalScope = () => {
    if (localScopes.getStore() !== true) {
      throw new QuorateError(
        "INVALID_REQUEST",
        "This query has no global transaction. If it should commit by itself, run it in database.runLocal",
      );
    }
  };
  const getSession = (context: TransactionContext): BranchSession => {
    context.recordWork();
    const known = context.branches.get(pool);
    const session =
      known instanceof BranchSession
        ? known
        : new BranchSession(context, new PreparedBranch(context, branchPool, gateway));
    context.branches.set(pool, session);
    return session;
  };
  return {
    async query(query: unknown, values?: unknown, callback?: unknown) {
      const context = findContext();
      if (context !== undefined) {
        return getSession(context).runQuery(undefined, query, values, callback);
      }
      checkLocalScope();
      return (pool as { query(...values: unknown[]): Promise<unknown> }).query(
        query,
        values,
        callback,
      );
    },
    async connect() {
      const context = findContext();
      if (context === undefined) {
        checkLocalScope();
      }
      const localClient = context === undefined ? await pool.connect() : undefined;
      localClient?.on("error", ignoreError);
      const client: DatabaseClient<Pool> = {
        async query(query: unknown, values?: unknown, callback?: unknown) {
          const current = findContext();
          if (current !== undefined && current !== context) {
            throw refuseQuery(current, "a client that was connected outside this transaction");
          }
          return context === undefined
            ? localClient?.query(query, values)
            : getSession(context).runQuery(client, query, values, callback);
        },
        release(isDestroyed) {
          localClient?.release(isDestroyed);
          localClient?.off("error", ignoreError);
        },
      };
      return client;
    },
    runLocal: (work) => localScopes.run(true, work),
  };
}

/** Runs the local transactions of a branch, one at a time, as savepoints. */
class BranchSession implements OpenBranch {
  readonly #context: TransactionContext;
  readonly #branch: PreparedBranch;
  /** The client whose local transaction is open. */
  #owner: object | undefined;
  /** Whether another client has run a query in that local transaction. */
  #isInterleaved = false;

  constructor(context: TransactionContext, branch: PreparedBranch) {
    this.#context = context;
    this.#branch = branch;
  }

  finishBranch(isFailed: boolean): Promise<void> {
    if (this.#owner !== undefined && !isFailed) {
      this.#context.markRollbackOnly("a local transaction was unfinished");
    }
    return this.#branch.finishBranch(isFailed);
  }

  /** `client` is undefined for a query of the pool. */
  runQuery(
    client: object | undefined,
    query: unknown,
    values: unknown,
    callback: unknown,
  ): Promise<unknown> {
    const config = (typeof query === "string" ? { text: query } : query) as Record<
      string,
      unknown
    > | null;
    if (
      typeof config?.text !== "string" ||
      [config.submit, config.callback, values, callback].some(
        (value) => typeof value === "function",
      )
    ) {
      throw refuseQuery(
        this.#context,
        "a callback, a cursor or a stream; pass SQL text and await the result",
      );
    }
    const [sql = "", ...laterStatements] = listStatements(config.text);
    const keyword = TRANSACTION_KEYWORD.exec(sql)?.[1]?.toUpperCase();
    if (laterStatements.some((statement) => ROLLBACK_IN_SCRIPT.test(statement))) {
      throw refuseQuery(this.#context, "ROLLBACK in a script");
    }
    if (keyword === undefined) {
      this.#isInterleaved ||= this.#owner !== undefined && this.#owner !== client;
      if ([sql, ...laterStatements].some((statement) => ROLLBACK_TO_SAVEPOINT.test(statement))) {
        this.#checkRollback();
      }
      return this.#branch.runQuery(query, values);
    }
    if (
      client === undefined ||
      keyword.startsWith("PREPARE") ||
      !PLAIN_TRANSACTION_STATEMENT.test(sql)
    ) {
      throw refuseQuery(
        this.#context,
        `${keyword} with options, in a script, or without a client of connect()`,
      );
    }
    return this.#branch.runQuery(this.#convertStatement(client, keyword));
  }

  #convertStatement(client: object, keyword: string): string {
    if (keyword === "BEGIN" || keyword === "START") {
      if (this.#owner !== undefined) {
        throw refuseQuery(this.#context, "two local transactions at a time");
      }
      this.#owner = client;
      this.#isInterleaved = false;
      return `SAVEPOINT ${SAVEPOINT_NAME}`;
    }
    if (this.#owner !== client) {
      return "SELECT"; // As without a transaction, it has no effect.
    }
    if (keyword === "COMMIT" || keyword === "END") {
      this.#owner = undefined;
      return `RELEASE ${SAVEPOINT_NAME}`;
    }
    this.#checkRollback();
    this.#owner = undefined;
    return `ROLLBACK TO ${SAVEPOINT_NAME}; RELEASE ${SAVEPOINT_NAME}`;
  }

  #checkRollback(): void {
    if (this.#owner !== undefined && this.#isInterleaved) {
      throw refuseQuery(
        this.#context,
        "a ROLLBACK that would also undo the queries of another client",
      );
    }
  }
}

/** The caller may ignore the error, so the transaction rolls back. */
function refuseQuery(context: TransactionContext, construct: string): QuorateError {
  context.markRollbackOnly("a query was refused in prepared mode");
  return new QuorateError(
    "INVALID_REQUEST",
    `In transaction ${context.id}, Quorate refuses ${construct}`,
  );
}

function ignoreError(): void {
  // The client's next query reports the lost connection.
}
