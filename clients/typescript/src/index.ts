export { type Action, createActionListener } from "./actions.js";
export type { Database, DatabaseClient } from "./database.js";
export {
  CommitNotVisibleError,
  DuplicateTransactionError,
  OutcomeUnknownError,
  QuorateError,
  RolledBackError,
  TryRejectedError,
} from "./errors.js";
export type { Middleware } from "./middleware.js";
export { type Outcome, Quorate, type QuorateOptions } from "./quorate.js";
export type { Transaction } from "./transaction.js";
