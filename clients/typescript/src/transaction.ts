import { randomBytes } from "node:crypto";
import { QuorateError } from "./errors.js";

export const TRANSACTION_HEADER = "Quorate-Transaction-Id";
export const RECEIPT_HEADER = "Quorate-Receipt";
export const ROLLBACK_ONLY_HEADER = "Quorate-Rollback-Only";
export const REQUEST_METHOD_HEADER = "Quorate-Request-Method";
export const REQUEST_PATH_HEADER = "Quorate-Request-Path";
export const FAILURE_RECEIPT = "failed";

const HEADER_SYNTAX = /^([\da-f]{16})-([\da-f]{16})-(\d{1,9})-([\da-f]{16})-3$/i;
const RECEIPT_SYNTAX = /^([\da-f]{16})-(\d{1,6})(?::([\da-f]{16}))?((?:;[\w.-]+)*)$/i;

/** One service's part in a global transaction. */
export interface Transaction {
  /** The id that the command line and the console show. */
  readonly id: string;
  /** Whether its commit has failed with a `CommitNotVisibleError`. */
  readonly hasInvisibleWrites: boolean;
  /** Once it is zero, the transaction can no longer commit. */
  getRemainingMs(): number;
  /** Prevents the commit. Operators see `reason`, so it must not contain customers' data. */
  markRollbackOnly(reason: string): void;
  /**
   * Calls a participant over any transport. `send` passes `header` on, and returns the receipt. If
   * it fails or the receipt is not valid, the transaction rolls back.
   */
  runCall<T>(send: (header: string) => Promise<{ receipt: string | null; value: T }>): Promise<T>;
}

/** Work that stays open until the response or the commit request. */
export interface OpenBranch {
  /** Prepares the work, or rolls it back if `isFailed`. It never rejects, and acts only once. */
  finishBranch(isFailed: boolean): Promise<void>;
}

/** Records the calls of a transaction's initiator, or of one request that has joined it. */
export class TransactionContext implements Transaction {
  readonly id: string;
  readonly calls: { header: string; receipt: string | null }[] = [];
  readonly branches = new Map<object, OpenBranch>();
  hasInvisibleWrites = false;
  readonly #signature: string;
  readonly #callId: string;
  readonly #deadlineMs: number;
  readonly #requestRollback: (context: TransactionContext, reason: string) => void;
  #rollbackReason: string | undefined;
  #branchCount = 0;
  #branchIdSum = 0n;
  /** Each name follows a semicolon. The commit waits until these resources have applied it. */
  #preparedResources = "";
  #isClosed = false;
  readonly #startMs = performance.now();
  /** The time of its latest query or call. */
  #lastWorkMs = -Infinity;

  /** `requestRollback` gets the failures that follow `close`. */
  constructor(
    header: string,
    requestRollback: (context: TransactionContext, reason: string) => void,
  ) {
    const [, id, signature, remainingMs, callId] = HEADER_SYNTAX.exec(header) ?? [];
    if (id === undefined || signature === undefined || callId === undefined) {
      throw new QuorateError(
        "INVALID_REQUEST",
        `${TRANSACTION_HEADER} must have the form ID-SIGNATURE-MILLISECONDS-CALL-3`,
      );
    }
    this.id = id;
    this.#signature = signature;
    this.#callId = callId;
    this.#deadlineMs = performance.now() + Number(remainingMs);
    this.#requestRollback = requestRollback;
  }

  getRemainingMs(): number {
    return Math.max(0, Math.ceil(this.#deadlineMs - performance.now()));
  }

  markRollbackOnly(reason: string): void {
    this.#rollbackReason ??= reason;
    if (this.#isClosed) {
      this.#requestRollback(this, reason);
    }
  }

  async runCall<T>(
    send: (header: string) => Promise<{ receipt: string | null; value: T }>,
  ): Promise<T> {
    if (this.#isClosed) {
      this.markRollbackOnly("a call began after the response or the commit request");
      throw new QuorateError(
        "TRANSACTION_CLOSED",
        `This service's part in transaction ${this.id} has ended. Await each call before the response or the commit`,
      );
    }
    this.recordWork();
    // The id 0 means no call.
    const callId = formatNumber(randomBytes(8).readBigUInt64BE() | 1n);
    const call: (typeof this.calls)[number] = { header: this.formatHeader(callId), receipt: null };
    this.calls.push(call);
    try {
      const { receipt, value } = await send(call.header);
      const [, receiptCallId, count, idSum = "0", resources = ""] =
        RECEIPT_SYNTAX.exec(receipt ?? "") ?? [];
      if (receiptCallId === callId) {
        call.receipt = receipt;
        this.#branchCount += Number(count);
        this.#branchIdSum += BigInt(`0x${idSum}`);
        this.#preparedResources += resources;
      } else {
        this.markRollbackOnly(
          `a participant failed or did not join: it returned no valid ${RECEIPT_HEADER}`,
        );
      }
      return value;
    } catch (failure) {
      this.markRollbackOnly("a call to a participant failed");
      throw failure;
    }
  }

  getRollbackReason(): string | undefined {
    return this.#rollbackReason;
  }

  isClosed(): boolean {
    return this.#isClosed;
  }

  /** Precedes each query or call. */
  recordWork(): void {
    this.#lastWorkMs = performance.now();
  }

  /** Returns whether a callback of `other` could have run a query or a call in this context. */
  hasWorkedSinceStartOf(other: TransactionContext): boolean {
    return this.#lastWorkMs >= other.#startMs;
  }

  /** Precedes `close`. */
  async finishBranches(isFailed: boolean): Promise<void> {
    const branches = [...this.branches.values()];
    await Promise.all(
      branches.map((branch) => branch.finishBranch(isFailed || this.#rollbackReason !== undefined)),
    );
  }

  /** Refuses further calls, and returns why the transaction must roll back, if it must. */
  close(): string | undefined {
    this.#isClosed = true;
    if (this.calls.some((call) => call.receipt === null)) {
      this.#rollbackReason ??= "a call to a participant was unfinished";
    }
    return this.#rollbackReason;
  }

  formatHeader(callId = this.#callId): string {
    return [this.id, this.#signature, this.getRemainingMs(), callId, 3].join("-");
  }

  /** Returns what the gateway's /v1/receipt would, after a `close` without a failure. */
  formatReceipt(): string {
    const idSum = BigInt.asUintN(64, this.#branchIdSum);
    return `${this.#callId}-${String(this.#branchCount)}${idSum === 0n ? "" : `:${formatNumber(idSum)}`}${this.#preparedResources}`;
  }
}

function formatNumber(value: bigint): string {
  return value.toString(16).padStart(16, "0");
}
