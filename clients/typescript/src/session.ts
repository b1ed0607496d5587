import { QuorateError } from "./errors.js";
import { LostUpdateCheck, type QueryConfig } from "./lost-updates.js";
import type { PreparedBranch } from "./prepared.js";
import { SessionLock } from "./session-lock.js";
import {
  DEFERRED_TRIGGER_CHECK_SQL,
  formatTriggerFiringSql,
  ROUTINE_SOURCE_SQL,
  SAVEPOINT_WRITE_CHECK_SQL,
  SETTING_LOG_SQL,
  SETTING_NAME_PREFIX,
  SETTING_NAME_SUFFIX,
  VOLATILE_ROUTINE_SQL,
} from "./session-sql.js";
import { type Boundary, scanScript, type ScriptEffects, wrapSettingNames } from "./statements.js";
import type { OpenBranch, TransactionContext } from "./transaction.js";

const SAVEPOINT_NAME = "quorate_local";
const SERIALIZATION_FAILURE_CODE = "40001";

/** The longest lock timeout of a branch's statement. */
const IDLE_HOLDER_TIMEOUT_MS = 2_000;

class LocalTransaction {
  /** Whether it has done more than successful plain queries, so that it keeps the session. */
  isExclusive = false;
  mayHaveWritten = false;
  hasTriedToWrite = false;
  hasFailedQuery = false;
  hasUnnamedCode = false;
  hasLockOrControl = false;
  hasSetConstraints = false;
  readonly routineNames = new Set<string>();
  /** The values that `SET LOCAL` has replaced, by name. Releasing a savepoint does not restore them. */
  readonly previousSettings = new Map<string, unknown>();
}

/** A client of `connect`, or one query of the pool. */
export class SessionClient {
  /** Settles after its latest query, and never rejects. */
  queue: Promise<unknown> = Promise.resolve();
  transaction: LocalTransaction | undefined;
  /** Whether it has changed a setting of the session, which it then keeps until its release. */
  hasChangedSession = false;
  isReleased = false;
}

/** Runs the local transactions of a branch, one at a time, as savepoints. */
export class BranchSession implements OpenBranch {
  readonly #context: TransactionContext;
  readonly #branch: PreparedBranch;
  readonly #lock: SessionLock;
  readonly #lostUpdates: LostUpdateCheck;
  readonly #sourcesByRoutineNames = new Map<string, string>();
  readonly #pendingTasks = new Set<Promise<unknown>>();
  #openTransactionCount = 0;
  /** The local transaction that has set the existing savepoint. */
  #savepointOwner: LocalTransaction | undefined;
  #mayHavePendingTriggers = false;
  #isFinishing = false;

  constructor(context: TransactionContext, branch: PreparedBranch) {
    this.#context = context;
    this.#branch = branch;
    this.#lostUpdates = new LostUpdateCheck(branch);
    this.#lock = new SessionLock(IDLE_HOLDER_TIMEOUT_MS, () => {
      this.#failBranch(
        `a query that waited for ${String(IDLE_HOLDER_TIMEOUT_MS)} ms for another client's idle local transaction or session state`,
      );
    });
  }

  async finishBranch(isFailed: boolean): Promise<void> {
    this.#isFinishing = true;
    if (!isFailed) {
      await Promise.all(this.#pendingTasks);
      if (this.#openTransactionCount > 0) {
        this.#context.markRollbackOnly("a local transaction was unfinished");
      }
      if (this.#lock.isHeld() || this.#lock.hasAdvisoryLockHolder()) {
        this.#branch.discardConnection(); // Its client can no longer reset the session.
      }
    }
    const ending = this.#branch.finishBranch(isFailed);
    this.#lock.disableLock();
    return ending;
  }

  /** `client` is undefined for a query of the pool. */
  runQuery(client: SessionClient | undefined, query: unknown, values: unknown): Promise<unknown> {
    const config = (typeof query === "string" ? { text: query } : query) as Record<
      string,
      unknown
    > | null;
    if (typeof config?.text !== "string" || typeof config.submit === "function") {
      throw refuseQuery(this.#context, "a cursor or a stream; pass SQL text");
    }
    const effects = scanScript(config.text, values ?? config.values);
    const [boundary] = effects.boundaries;
    if (
      boundary !== undefined &&
      (client === undefined || boundary === "OTHER" || effects.statementCount > 1)
    ) {
      throw refuseQuery(
        this.#context,
        "BEGIN, COMMIT or ROLLBACK with options, in a script, or without a client of connect(), and PREPARE TRANSACTION",
      );
    }
    if (client?.isReleased === true) {
      throw refuseQuery(this.#context, "a query on a released client");
    }
    if (this.#isFinishing && boundary !== "ROLLBACK") {
      this.#context.markRollbackOnly("a query began after the end of its branch");
      throw this.#branch.createClosedError();
    }
    const current = client ?? new SessionClient();
    const result = this.#addTask(current, async () => {
      if (boundary !== undefined) {
        return this.#runBoundary(current, boundary);
      }
      // A query of the pool cannot keep a lock for a later one.
      if (
        effects.routineNames.length > 0 &&
        (client !== undefined || this.#lock.hasAdvisoryLockHolder())
      ) {
        await this.#inspectRoutines(current, effects);
      }
      return this.#runExclusively(
        current,
        () => this.#runScript(current, effects, query, values),
        effects.usesAdvisoryLock,
      );
    });
    if (client === undefined) {
      this.releaseClient(current);
    }
    return result;
  }

  /** Rolls back the client's open local transaction, after its queued queries. */
  releaseClient(client: SessionClient): void {
    if (client.isReleased) {
      return;
    }
    client.isReleased = true;
    void this.#addTask(client, async () => {
      await this.#runBoundary(client, "ROLLBACK");
      this.#lock.releaseAdvisoryLocks(client);
      if (client.hasChangedSession) {
        client.hasChangedSession = false;
        this.#lock.releaseLock();
      }
    });
  }

  #addTask(client: SessionClient, task: () => Promise<unknown>): Promise<unknown> {
    const result = client.queue.then(task);
    const removeTask = () => this.#pendingTasks.delete(completion);
    const completion: Promise<unknown> = result.then(removeTask, removeTask);
    this.#pendingTasks.add(completion);
    client.queue = completion;
    return result;
  }

  async #runExclusively<T>(
    client: SessionClient,
    task: () => Promise<T>,
    usesAdvisoryLock = false,
  ): Promise<T> {
    await this.#lock.acquireLock(client, usesAdvisoryLock);
    try {
      return await task();
    } finally {
      if (client.hasChangedSession || client.transaction?.isExclusive === true) {
        this.#lock.retainLock();
      } else {
        this.#lock.releaseLock();
      }
    }
  }

  /** Adds the advisory locks that the sources of its stored functions name to `effects`. */
  async #inspectRoutines(client: SessionClient, effects: ScriptEffects): Promise<void> {
    const names = effects.routineNames.join(" ");
    if (!this.#sourcesByRoutineNames.has(names) && client.transaction?.hasFailedQuery !== true) {
      const [row] = await this.#runExclusively(client, () =>
        this.#runInternalQuery(ROUTINE_SOURCE_SQL, [names]),
      );
      this.#sourcesByRoutineNames.set(names, String(row?.source));
    }
    const source = this.#sourcesByRoutineNames.get(names) ?? "";
    effects.usesAdvisoryLock ||= /\bpg_(?:try_)?advisory_/i.test(source);
    effects.changesSession ||= /\bpg_(?:try_)?advisory_lock/i.test(source);
  }

  async #runScript(
    client: SessionClient,
    effects: ScriptEffects,
    query: unknown,
    values: unknown,
  ): Promise<unknown> {
    const { transaction } = client;
    const { savepointNames, localSettingNames } = effects;
    if (savepointNames.some((name) => transaction === undefined || name === SAVEPOINT_NAME)) {
      throw refuseQuery(
        this.#context,
        `a savepoint outside a local transaction, or with the name ${SAVEPOINT_NAME}`,
      );
    }
    // Those of earlier work must not get these settings.
    // Firing them would revert a SET CONSTRAINTS, so they fire before it.
    const needsTriggers =
      (localSettingNames.length > 0 || (effects.setsConstraints && transaction !== undefined)) &&
      transaction?.hasSetConstraints !== true;
    if (needsTriggers && transaction?.isExclusive !== true) {
      await this.#fireDeferredTriggers();
    } else if (needsTriggers && transaction?.mayHaveWritten === false) {
      // Its savepoints must stay, and a rollback to one makes the triggers pending again.
      if (this.#mayHavePendingTriggers && !transaction.hasFailedQuery) {
        await this.#runDeferredTriggers();
      }
    }
    await this.#moveSavepoint(transaction);
    this.#mayHavePendingTriggers ||= effects.isWrite || effects.callsUnknownCode;
    this.#branch.recordEffects(effects);
    client.hasChangedSession ||= effects.changesSessionSetting;
    if (effects.changesSession && effects.usesAdvisoryLock) {
      this.#lock.retainAdvisoryLocks();
    }
    if (transaction === undefined) {
      // The query's transaction is the branch, so its local settings last until the branch ends.
      try {
        return await this.#runCheckedQuery(effects, query, values);
      } catch (failure) {
        this.#failBranch(`a query failed (${getErrorCode(failure)})`);
        throw failure;
      }
    }
    transaction.isExclusive ||= !effects.isPlainQuery;
    transaction.mayHaveWritten ||= effects.isWrite || effects.callsUnknownCode;
    transaction.hasTriedToWrite ||= effects.isWrite;
    transaction.hasSetConstraints ||= effects.setsConstraints;
    transaction.hasUnnamedCode ||= effects.hasUnnamedCode;
    transaction.hasLockOrControl ||= effects.hasLockOrControl;
    effects.routineNames.forEach((name) => transaction.routineNames.add(name));
    try {
      await this.#saveSettings(localSettingNames, transaction.previousSettings);
      const result = await (localSettingNames.includes(undefined)
        ? this.#runWithSettingLog(effects, query, values, transaction.previousSettings)
        : this.#runCheckedQuery(effects, query, values));
      // After a failure, the server accepts only an empty script or a rollback to a savepoint.
      transaction.hasFailedQuery &&= effects.statementCount === 0;
      return result;
    } catch (failure) {
      transaction.isExclusive = true;
      transaction.hasFailedQuery = true;
      throw failure;
    }
  }

  async #runCheckedQuery(
    effects: ScriptEffects,
    query: unknown,
    values: unknown,
  ): Promise<unknown> {
    const config = (typeof query === "string" ? { text: query } : query) as QueryConfig;
    const statement = { ...config, text: config.text, values: values ?? config.values };
    const tableName = await this.#lostUpdates.findStaleTable(statement, effects);
    if (tableName !== undefined) {
      this.#failBranch(
        "an update would have replaced a value that another transaction has changed",
      );
      throw new QuorateError(
        SERIALIZATION_FAILURE_CODE,
        `Transaction ${this.#context.id} would overwrite a row of ${tableName} that another transaction has changed since this one read it. In prepared mode, a lock of the application does not prevent that; use FOR UPDATE, or run the transaction again`,
      );
    }
    const findInsertedTable = await this.#lostUpdates.createAbsentRowCheck(statement, effects);
    const result = await this.#branch.runQuery(query, values);
    const insertedTableName = await findInsertedTable?.();
    if (insertedTableName !== undefined) {
      this.#failBranch("an upsert would have replaced a row that another transaction has inserted");
      throw new QuorateError(
        SERIALIZATION_FAILURE_CODE,
        `Transaction ${this.#context.id} would overwrite a row of ${insertedTableName} that another transaction has inserted since this one queried its key. In prepared mode, a lock of the application does not prevent that; run the transaction again`,
      );
    }
    this.#lostUpdates.recordResult(statement, effects, result);
    return result;
  }

  /** Returns the result that `pg` would. A rollback never fails, so it hides no earlier error. */
  async #runBoundary(client: SessionClient, boundary: Boundary): Promise<unknown> {
    const { transaction } = client;
    // As on the server, the commit of a failed transaction is a rollback.
    const command =
      boundary === "COMMIT" && transaction?.hasFailedQuery === true ? "ROLLBACK" : boundary;
    if (command === "BEGIN" && transaction === undefined) {
      client.transaction = new LocalTransaction();
      this.#openTransactionCount++;
    } else if (command !== "BEGIN" && transaction !== undefined) {
      client.transaction = undefined;
      this.#openTransactionCount--;
      // Otherwise the next query releases the savepoint of a transaction that has only read.
      const canRollBackNow = this.#savepointOwner === transaction && !this.#lock.isHeld();
      if (transaction.isExclusive || (command === "ROLLBACK" && canRollBackNow)) {
        await this.#runExclusively(client, () =>
          command === "COMMIT"
            ? this.#commitLocally(transaction)
            : this.#rollBackLocally(transaction),
        );
      }
    }
    if (command === "COMMIT" && this.#context.getRollbackReason() !== undefined) {
      throw this.#branch.createClosedError();
    }
    return { command, rowCount: null, oid: null, rows: [], fields: [] };
  }

  async #commitLocally(transaction: LocalTransaction): Promise<void> {
    await this.#moveSavepoint(undefined);
    if (transaction.previousSettings.size > 0 && transaction.mayHaveWritten) {
      await this.#fireDeferredTriggers();
    }
    await this.#restoreSettings(transaction.previousSettings);
  }

  async #rollBackLocally(transaction: LocalTransaction): Promise<void> {
    let losesWrite = await this.#detectWrite(transaction);
    // A lock or a failure also looks like a write, unless none of its functions can write.
    const needsCatalog =
      losesWrite &&
      (transaction.hasLockOrControl || transaction.hasFailedQuery) &&
      !transaction.hasTriedToWrite &&
      !transaction.hasUnnamedCode;
    if (!losesWrite || needsCatalog) {
      this.#savepointOwner = undefined;
      await this.#runInternalQuery(
        `ROLLBACK TO ${SAVEPOINT_NAME}; RELEASE ${SAVEPOINT_NAME}`,
      ).catch(() => undefined);
    }
    if (needsCatalog) {
      losesWrite = await this.#mayHaveRow(VOLATILE_ROUTINE_SQL, [[...transaction.routineNames]]);
    }
    if (losesWrite) {
      this.#failBranch("a local transaction that had tried to write was rolled back");
    }
  }

  /**
   * Asks the server about unknown code, and about plain queries, whose views and operators can write.
   * The server cannot tell a write from a row lock, and cannot answer after a failed query.
   */
  async #detectWrite(transaction: LocalTransaction): Promise<boolean> {
    const hasOnlyLocked = transaction.isExclusive && !transaction.mayHaveWritten;
    if (hasOnlyLocked || transaction.hasTriedToWrite || transaction.hasFailedQuery) {
      return transaction.mayHaveWritten;
    }
    return this.#mayHaveRow(SAVEPOINT_WRITE_CHECK_SQL);
  }

  /** Also returns true if the query fails. */
  #mayHaveRow(sql: string, values?: unknown[]): Promise<boolean> {
    return this.#runInternalQuery(sql, values).then(
      (rows) => rows.length > 0,
      () => true,
    );
  }

  /** A deferred trigger runs with the role and the settings that are current when it fires. */
  async #fireDeferredTriggers(): Promise<void> {
    if (this.#mayHavePendingTriggers) {
      await this.#moveSavepoint(undefined);
      await this.#runDeferredTriggers();
      this.#mayHavePendingTriggers = false;
    }
  }

  async #runDeferredTriggers(): Promise<void> {
    const [row] = await this.#runInternalQuery(DEFERRED_TRIGGER_CHECK_SQL);
    if (row !== undefined) {
      await this.#runInternalQuery(formatTriggerFiringSql(row.names as string | null));
    }
  }

  /** Afterwards, only `owner` has savepoints, so no rollback reaches the work of another client. */
  async #moveSavepoint(owner: LocalTransaction | undefined): Promise<void> {
    if (this.#savepointOwner !== owner) {
      const release = this.#savepointOwner === undefined ? "" : `RELEASE ${SAVEPOINT_NAME};`;
      await this.#runInternalQuery(
        owner === undefined ? release : `${release} SAVEPOINT ${SAVEPOINT_NAME}`,
      );
      this.#savepointOwner = owner;
    }
  }

  async #saveSettings(
    names: (string | undefined)[],
    settings: Map<string, unknown>,
  ): Promise<void> {
    for (const name of names) {
      if (name !== undefined && !settings.has(name)) {
        const { rows } = (await this.#branch.runQuery(
          "SELECT pg_catalog.current_setting($1, true) AS setting",
          [name],
        )) as { rows: { setting: unknown }[] };
        settings.set(name, rows[0]?.setting);
      }
    }
  }

  /** Runs a query that computes names of local settings, and adds their previous values to `settings`. */
  async #runWithSettingLog(
    effects: ScriptEffects,
    query: unknown,
    values: unknown,
    settings: Map<string, unknown>,
  ): Promise<unknown> {
    const config = (typeof query === "string" ? { text: query } : query) as {
      text: string;
      values?: unknown;
    };
    const parameters = values ?? config.values;
    const text = wrapSettingNames(
      config.text,
      parameters,
      SETTING_NAME_PREFIX,
      SETTING_NAME_SUFFIX,
    );
    if (text === undefined) {
      throw refuseQuery(
        this.#context,
        "a local set_config with a computed name in a script that has CREATE, ALTER, PREPARE, DECLARE or a backslash before a quote; pass the name as a parameter",
      );
    }
    // The name of a prepared statement belongs to the original text.
    const result = await this.#branch.runQuery({ ...config, text, name: undefined }, parameters);
    this.#lostUpdates.recordEffects(config.text, effects);
    const [row] = await this.#runInternalQuery(SETTING_LOG_SQL);
    for (const [name, value] of JSON.parse(String(row?.entries)) as [string, unknown][]) {
      if (!settings.has(name)) {
        settings.set(name, value);
      }
    }
    return result;
  }

  /** The last change is undone first, because an earlier one may have been to the role. */
  async #restoreSettings(settings: Map<string, unknown>): Promise<void> {
    for (const setting of [...settings].reverse()) {
      await this.#runInternalQuery("SELECT pg_catalog.set_config($1, $2, true)", setting);
    }
  }

  /** After its failure the state of the session is unknown, so the branch fails. */
  async #runInternalQuery(sql: string, values?: unknown[]): Promise<Record<string, unknown>[]> {
    try {
      const result = await this.#branch.runQuery(sql, values);
      return (result as { rows?: Record<string, unknown>[] }).rows ?? [];
    } catch (failure) {
      this.#failBranch(`a local transaction could not begin or end (${getErrorCode(failure)})`);
      throw failure;
    }
  }

  #failBranch(reason: string): void {
    this.#context.markRollbackOnly(reason);
    void this.finishBranch(true);
  }
}

/** The caller may ignore the error, so the transaction rolls back. */
export function refuseQuery(context: TransactionContext, construct: string): QuorateError {
  context.markRollbackOnly("a query was refused in prepared mode");
  return new QuorateError(
    "INVALID_REQUEST",
    `In transaction ${context.id}, Quorate refuses ${construct}`,
  );
}

function getErrorCode(failure: unknown): string {
  return (failure as { code?: string }).code ?? "no SQLSTATE";
}
