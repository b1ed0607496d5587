import { QuorateError } from "./errors.js";
import { type Gateway, limitTimeoutMs } from "./gateway.js";
import { ROUTINE_SOURCE_SQL } from "./session-sql.js";
import type { ScriptEffects } from "./statements.js";
import type { OpenBranch, TransactionContext } from "./transaction.js";

/**
 * A lock timeout, a cancellation, a serialization failure and a deadlock. The gateway cancels a
 * statement whose consecutive waits exceed the lock timeout.
 */
const CONFLICT_CODES = ["55P03", "57014", "40001", "40P01"];
const ABORTED_TRANSACTION_CODE = "25P02";

/** Both times are equal only during the script that has begun the transaction. */
const NEW_TRANSACTION_SQL =
  "SELECT pg_catalog.transaction_timestamp() = pg_catalog.statement_timestamp() AS is_new";

/** The part of `pg.Pool` that Quorate uses. */
export interface PostgresPool {
  connect(): Promise<PostgresClient>;
  query(text: string): Promise<unknown>;
  end(): Promise<void>;
}

/** The part of `pg.PoolClient` that Quorate uses. */
export interface PostgresClient {
  query(query: unknown, values?: unknown): Promise<unknown>;
  release(isDestroyed?: boolean | Error): void;
  on(event: "error", listener: () => void): unknown;
  on(event: "notice", listener: (notice: Notice) => void): unknown;
  off(event: "error", listener: () => void): unknown;
  off(event: "notice", listener: (notice: Notice) => void): unknown;
}

interface Notice {
  routine?: string | undefined;
}

interface Scripts {
  beginSql: string;
  writeCheckSql: string;
  readOnlyEndSql: string;
  prepareSql: string;
}

interface QueryResult {
  command: string;
  rows: Record<string, unknown>[];
}

type BranchResult = "PREPARED" | "READ_ONLY" | "FAILED" | "UNKNOWN";

/** All queries of one context, in one database transaction. To the context it is a call. */
export class PreparedBranch implements OpenBranch {
  readonly #context: TransactionContext;
  readonly #ending: Promise<void>;
  /** Settles after the latest query. It rejects only if the branch could not begin. */
  #queue: Promise<unknown>;
  #client: PostgresClient | undefined;
  #requestFinish: (isFailed: boolean) => void = ignoreValue;
  #isFinishing = false;
  #hasWritten = false;
  readonly #routineNames = new Set<string>();
  /** A failed branch refuses the queries that would reset the session, or rolls them back. */
  #mayHaveChangedSession = false;
  #isConnectionDiscarded = false;

  constructor(context: TransactionContext, pool: PostgresPool, gateway: Gateway) {
    this.#context = context;
    const finishRequest = new Promise<boolean>((resolve) => (this.#requestFinish = resolve));
    let reportBegin: (begin: Promise<unknown>) => void = ignoreValue;
    this.#queue = new Promise((resolve) => (reportBegin = resolve));
    this.#queue.catch(ignoreValue);
    const call = context.runCall(async (header) => {
      const timer = setTimeout(() => {
        context.markRollbackOnly("the transaction's timeout");
        this.#releaseClient(true);
        void this.finishBranch(true);
      }, context.getRemainingMs());
      try {
        const registration = gateway.postJson<Scripts>(
          "prepared/begin",
          { header },
          limitTimeoutMs(context.getRemainingMs()),
        );
        const begin = this.#beginTransaction(pool, registration);
        reportBegin(begin);
        const isFailed = await begin.then(
          () => finishRequest,
          () => true,
        );
        await this.#queue.catch(ignoreValue);
        const result = await this.#endTransaction(await registration, isFailed);
        const { receipt } = await gateway.postJson<{ receipt: string }>(
          "prepared/end",
          {
            header,
            result,
          },
          limitTimeoutMs(context.getRemainingMs()),
        );
        return { receipt, value: undefined };
      } finally {
        clearTimeout(timer);
        this.#releaseClient(true);
      }
    });
    this.#ending = call.catch(() => {
      reportBegin(call);
    });
  }

  /** Runs the query after all earlier ones. */
  async runQuery(query: unknown, values?: unknown): Promise<unknown> {
    if (this.#isFinishing) {
      this.#context.markRollbackOnly("a query began after the end of its branch");
      throw this.createClosedError();
    }
    const previous = this.#queue;
    const result = previous.then(() => this.#sendQuery(query, values));
    this.#queue = result.then(ignoreValue, () => previous);
    this.#queue.catch(ignoreValue);
    return result;
  }

  /** Precedes the query that has these `effects`. */
  recordEffects(effects: ScriptEffects): void {
    this.#hasWritten ||= effects.isWrite;
    effects.routineNames.forEach((name) => this.#routineNames.add(name));
    this.#mayHaveChangedSession ||= effects.changesSession || effects.callsUnknownCode;
  }

  /** Makes the branch destroy its connection at its end. */
  discardConnection(): void {
    this.#isConnectionDiscarded = true;
  }

  finishBranch(isFailed: boolean): Promise<void> {
    this.#isFinishing = true;
    this.#requestFinish(isFailed);
    return this.#ending;
  }

  async #beginTransaction(pool: PostgresPool, registration: Promise<Scripts>): Promise<void> {
    const borrowing = pool.connect().then((client) => {
      this.#client = client;
      // Without a listener, a lost connection would end the process.
      client.on("error", ignoreValue);
    });
    // Both must settle, or a connection that arrives later would stay borrowed.
    const [connection, scripts] = await Promise.allSettled([borrowing, registration]);
    if (scripts.status === "rejected") {
      this.#releaseClient(false);
      throw scripts.reason;
    }
    if (connection.status === "rejected") {
      throw connection.reason;
    }
    // The transaction may have timed out in the pool's queue.
    if (this.#context.getRollbackReason() !== undefined) {
      this.#releaseClient(false);
      throw this.createClosedError();
    }
    const beginSql = `${scripts.value.beginSql}; ${NEW_TRANSACTION_SQL}`;
    const results = (await this.#getClient().query(beginSql)) as QueryResult[];
    if (!isTrue(results.at(-1)?.rows[0]?.is_new)) {
      throw new QuorateError(
        "INVALID_REQUEST",
        "The pool returned a connection with an open transaction, which is now rolled back. End each transaction before its client is released",
      );
    }
    const row = results.at(-2)?.rows[0];
    if (!isTrue(row?.is_bound_server)) {
      throw new QuorateError(
        "WRONG_DATABASE",
        "The pool does not reach the database server that the gateway has confirmed. After a restart of that server, this ends within seconds",
      );
    }
    if (!isTrue(row?.is_only_execution)) {
      throw new QuorateError(
        "INVALID_REQUEST",
        `Another call of transaction ${this.#context.id} has used this database, and its writes are invisible to this one. Combine the calls`,
      );
    }
  }

  async #sendQuery(query: unknown, values: unknown): Promise<unknown> {
    if (this.#context.getRollbackReason() !== undefined) {
      throw this.createClosedError();
    }
    try {
      const result = await this.#getClient().query(query, values);
      this.#hasWritten ||=
        (result as Partial<QueryResult>).command?.match(
          /^(SELECT|SHOW|SAVEPOINT|RELEASE|ROLLBACK)$/,
        ) == null;
      return result;
    } catch (failure) {
      const { code = "no SQLSTATE" } = failure as { code?: string };
      if (CONFLICT_CODES.includes(code) || !(await this.#isAborted())) {
        this.#context.markRollbackOnly(`a query failed (${code})`);
        void this.finishBranch(true);
      }
      throw failure;
    }
  }

  /**
   * Returns whether the server refuses all queries until a rollback. It does not after a failure in
   * the driver, or after a refused `COMMIT`, which leaves the session in autocommit mode.
   */
  async #isAborted(): Promise<boolean> {
    try {
      await this.#getClient().query("SELECT");
      return false;
    } catch (failure) {
      return (failure as { code?: string }).code === ABORTED_TRANSACTION_CODE;
    }
  }

  async #endTransaction(scripts: Scripts, isFailed: boolean): Promise<BranchResult> {
    let result: BranchResult = "FAILED";
    try {
      const client = this.#getClient();
      if (isFailed || this.#context.getRollbackReason() !== undefined) {
        await client.query("ROLLBACK");
      } else if (
        this.#hasWritten ||
        isTrue(((await client.query(scripts.writeCheckSql)) as QueryResult).rows[0]?.has_written) ||
        (await this.#mayHaveNotified(client))
      ) {
        result = "UNKNOWN";
        await runPrepare(client, scripts.prepareSql);
        result = "PREPARED";
      } else {
        await client.query(scripts.readOnlyEndSql);
        result = "READ_ONLY";
      }
      this.#releaseClient(
        this.#isConnectionDiscarded || (result === "FAILED" && this.#mayHaveChangedSession),
      );
    } catch (failure) {
      const { code = "no SQLSTATE" } = failure as { code?: string };
      this.#context.markRollbackOnly(`a branch could not be prepared (${code})`);
      // The server has refused the prepare only if the session still answers.
      const isRefused =
        (failure as { severity?: string }).severity !== undefined &&
        (await this.#client?.query("ROLLBACK").then(
          () => true,
          () => false,
        )) === true;
      this.#releaseClient(!isRefused || this.#mayHaveChangedSession);
      result = isRefused ? "FAILED" : result;
    }
    return result;
  }

  /** No function lists pending notifications, which the commit of a read-only branch would send. */
  async #mayHaveNotified(client: PostgresClient): Promise<boolean> {
    if (this.#routineNames.size === 0) {
      return false;
    }
    const names = [...this.#routineNames].join(" ");
    const { rows } = (await client.query(ROUTINE_SOURCE_SQL, [names])) as QueryResult;
    return /\b(?:pg_)?notify\b/i.test(String(rows[0]?.source));
  }

  #getClient(): PostgresClient {
    if (this.#client === undefined) {
      throw this.createClosedError();
    }
    return this.#client;
  }

  /** Destroying the connection rolls back whatever is open on it. */
  #releaseClient(isDestroyed: boolean): void {
    const client = this.#client;
    this.#client = undefined;
    client?.release(isDestroyed);
    if (!isDestroyed) {
      client?.off("error", ignoreValue);
    }
  }

  createClosedError(): QuorateError {
    const reason = this.#context.getRollbackReason() ?? "its response or commit";
    return new QuorateError(
      "TRANSACTION_CLOSED",
      `This service's part in transaction ${this.#context.id} has ended because of ${reason}`,
    );
  }
}

/**
 * PostgreSQL answers with success and a warning if its wait for the synchronous standby is
 * cancelled. A failover can then lose the prepared transaction, so this fails.
 */
async function runPrepare(client: PostgresClient, prepareSql: string): Promise<void> {
  const routines: unknown[] = [];
  const recordNotice = (notice: Notice) => routines.push(notice.routine);
  client.on("notice", recordNotice);
  try {
    await client.query(`SET LOCAL client_min_messages = warning; ${prepareSql}`);
  } finally {
    client.off("notice", recordNotice);
  }
  if (routines.includes("SyncRepWaitForLSN")) {
    throw Object.assign(new Error("The wait for the synchronous standby was cancelled"), {
      code: "08007",
    });
  }
}

/** An application may have replaced the parser of booleans. */
function isTrue(value: unknown): boolean {
  return value === true || value === "t";
}

function ignoreValue(): void {
  // The failure reaches the caller of a query, or the context.
}
