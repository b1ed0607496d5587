/** A failure with one of the codes of the gateway's OpenAPI file. */
export class QuorateError extends Error {
  constructor(
    readonly code: string,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
    this.name = new.target.name;
  }
}

/** Every branch is or will be undone. */
export class RolledBackError extends QuorateError {
  constructor(
    readonly transactionId: string,
    message: string,
  ) {
    super("ROLLED_BACK", message);
  }
}

/** The transaction may have committed. Call `queryOutcome` until the answer is not UNDECIDED. */
export class OutcomeUnknownError extends QuorateError {
  constructor(
    readonly transactionId: string,
    cause: unknown,
  ) {
    super("OUTCOME_UNKNOWN", `The outcome of transaction ${transactionId} is unknown`, { cause });
  }
}

/**
 * The transaction has committed, but a database in prepared mode has not applied it in time, so a
 * query there can still return the old rows. Do not run the work again.
 */
export class CommitNotVisibleError extends OutcomeUnknownError {
  constructor(transactionId: string, cause: unknown) {
    super(transactionId, cause);
    this.message = `Transaction ${transactionId} has committed, but its writes are not visible yet`;
  }
}

/** The transaction `transactionId` has committed with the same business key, so no new one began. */
export class DuplicateTransactionError extends QuorateError {
  constructor(
    readonly transactionId: string,
    message: string,
  ) {
    super("DUPLICATE_KEY", message);
  }
}

/** A try throws it if it has certainly had no effect. The transaction rolls back without a cancel. */
export class TryRejectedError extends QuorateError {
  constructor(message: string) {
    super("TRY_REJECTED", message);
  }
}
