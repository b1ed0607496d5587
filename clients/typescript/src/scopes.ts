import { AsyncLocalStorage } from "node:async_hooks";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import type { EventEmitter } from "node:events";
import type { TransactionContext } from "./transaction.js";

const REQUEST_START_CHANNEL = "http.server.request.start";
const CONNECTION_CHANNEL = "net.server.socket";

/** A lazy query, such as a builder of Drizzle or Knex, has become a promise. */
export type Started<T> = T extends PromiseLike<infer Result> ? Promise<Result> : T;

interface Scope {
  readonly context?: TransactionContext | undefined;
  /** The databases whose `runLocal` encloses the current code. */
  readonly localDatabases?: readonly object[];
}

/** The current transaction and the permissions of `runLocal`, which follow `await`. */
export class Scopes {
  readonly #storage = new AsyncLocalStorage<Scope>();

  readonly findContext = (): TransactionContext | undefined => this.#storage.getStore()?.context;

  /** A route without the middleware would otherwise run in the scope of its server's `listen`. */
  readonly #leaveInheritedScope = (): void => {
    if (this.#storage.getStore() !== undefined) {
      this.#storage.enterWith({});
    }
  };

  /** In Node.js 20, HTTP/2 has no channel. Its server emits each request as a `stream`. */
  readonly #observeStreams = (message: unknown): void => {
    const { server } = (message as { socket: { server?: EventEmitter } }).socket;
    if (server?.listenerCount("stream", this.#leaveInheritedScope) === 0) {
      server.prependListener("stream", this.#leaveInheritedScope);
    }
  };

  constructor() {
    subscribe(CONNECTION_CHANNEL, this.#observeStreams);
    subscribe(REQUEST_START_CHANNEL, this.#leaveInheritedScope);
  }

  close(): void {
    unsubscribe(CONNECTION_CHANNEL, this.#observeStreams);
    unsubscribe(REQUEST_START_CHANNEL, this.#leaveInheritedScope);
  }

  isLocal(database: object): boolean {
    return this.#storage.getStore()?.localDatabases?.includes(database) === true;
  }

  /** Runs a request or a transaction, which inherits no permission of `runLocal`. */
  runInNewScope<T>(context: TransactionContext | undefined, work: () => T): Started<T> {
    return this.#storage.run({ context }, startWork<T>, work);
  }

  runWithoutContext<T>(work: () => T): Started<T> {
    return this.#storage.run(
      { ...this.#storage.getStore(), context: undefined },
      startWork<T>,
      work,
    );
  }

  runLocal<T>(database: object, work: () => T): Started<T> {
    if (this.isLocal(database)) {
      return startWork(work);
    }
    const scope = this.#storage.getStore();
    const localDatabases = [...(scope?.localDatabases ?? []), database];
    return this.#storage.run({ ...scope, localDatabases }, startWork<T>, work);
  }
}

/** A lazy query runs when its `then` is called, which an outer `await` would do in the outer scope. */
function startWork<T>(work: () => T): Started<T> {
  const result = work();
  const isThenable =
    typeof (result as Partial<PromiseLike<unknown>> | undefined)?.then === "function";
  return (isThenable ? Promise.resolve(result) : result) as Started<T>;
}
