import { QuorateError } from "./errors.js";
import type { PostgresPool } from "./prepared.js";
import { scanQuery } from "./statements.js";
import type { TransactionContext } from "./transaction.js";

const READ_ONLY_TRANSACTION_CODE = "25006";

type PoolMethod = (...values: unknown[]) => unknown;

const unguardedPools = new WeakMap<PostgresPool, PostgresPool>();

/**
 * Keeps code that still has `pool` itself from writing inside a transaction, where a rollback would
 * not reach that write. Its `query` is read-only there, and its `connect` is refused.
 *
 * @returns the pool's original methods
 */
export function guardPool(
  pool: PostgresPool,
  findContext: () => TransactionContext | undefined,
): PostgresPool {
  const connect = pool.connect.bind(pool) as PoolMethod;
  const query = pool.query.bind(pool) as PoolMethod;
  const unguarded = unguardedPools.get(pool) ?? ({ connect, query } as PostgresPool);
  unguardedPools.set(pool, unguarded);
  const findOpenContext = () => {
    const context = findContext();
    return context?.isClosed() === false ? context : undefined;
  };
  Object.assign(pool, {
    connect(...values: unknown[]) {
      const context = findOpenContext();
      return context === undefined ? connect(...values) : reportRefusal(context, values);
    },
    query(...values: unknown[]) {
      const context = findOpenContext();
      if (context === undefined) {
        return query(...values);
      }
      return typeof values.at(-1) === "function"
        ? reportRefusal(context, values)
        : runReadOnly(unguarded, context, values);
    },
  });
  return unguarded;
}

async function runReadOnly(
  pool: PostgresPool,
  context: TransactionContext,
  [query, values]: unknown[],
): Promise<unknown> {
  // What follows the end of the read-only transaction could write.
  if (scanQuery(query).boundaries.length > 0) {
    throw createRefusal(context);
  }
  const client = await pool.connect();
  let isReusable = false;
  client.on("error", ignoreError);
  try {
    await client.query("BEGIN READ ONLY");
    const result = await client.query(query, values);
    await client.query("ROLLBACK");
    isReusable = true;
    return result;
  } catch (failure) {
    throw (failure as { code?: string }).code === READ_ONLY_TRANSACTION_CODE
      ? createRefusal(context)
      : failure;
  } finally {
    client.release(!isReusable);
    if (isReusable) {
      client.off("error", ignoreError);
    }
  }
}

/** Passes the refusal to the callback at the end of `values`, or else returns a rejected promise. */
function reportRefusal(context: TransactionContext, values: unknown[]): Promise<never> | undefined {
  const callback = values.at(-1);
  if (typeof callback !== "function") {
    return Promise.reject(createRefusal(context));
  }
  process.nextTick(callback, createRefusal(context));
  return undefined;
}

/** The caller may ignore the error, so the transaction rolls back. */
function createRefusal(context: TransactionContext): QuorateError {
  context.markRollbackOnly("a write or a client of the unwrapped pool was refused");
  return new QuorateError(
    "INVALID_REQUEST",
    `In transaction ${context.id}, the pool that was passed to wrapPool only answers awaited queries that read. Use the result of wrapPool, or runOutsideTransaction for a write that should commit by itself`,
  );
}

function ignoreError(): void {
  // The client's query reports the lost connection.
}
