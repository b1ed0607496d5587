interface Waiter {
  client: object;
  usesAdvisoryLock: boolean;
  grantLock: () => void;
}

/**
 * Gives a branch's database session to one client at a time, in the order of their requests.
 * Advisory locks of one session do not conflict, so a request that uses one also waits for the
 * client that has such a lock of the session. Other requests pass it.
 */
export class SessionLock {
  readonly #idleTimeoutMs: number;
  readonly #timeoutListener: () => void;
  readonly #waiters: Waiter[] = [];
  #holder: object | undefined;
  #advisoryLockHolder: object | undefined;
  #isHolderIdle = true;
  #isDisabled = false;
  #timer: NodeJS.Timeout | undefined;

  /**
   * `timeoutListener` runs if a client waits while the session runs no query for `idleTimeoutMs`,
   * because a holder may be awaiting the waiter's result.
   */
  constructor(idleTimeoutMs: number, timeoutListener: () => void) {
    this.#idleTimeoutMs = idleTimeoutMs;
    this.#timeoutListener = timeoutListener;
  }

  async acquireLock(client: object, usesAdvisoryLock: boolean): Promise<void> {
    if (this.#isDisabled) {
      return;
    }
    await new Promise<void>((grantLock) => {
      this.#waiters.push({ client, usesAdvisoryLock, grantLock });
      this.#grantNextRequest();
    });
  }

  /** The holder's query has ended, and it needs the session for later ones. */
  retainLock(): void {
    this.#isHolderIdle = true;
    this.#grantNextRequest();
  }

  releaseLock(): void {
    this.#holder = undefined;
    this.retainLock();
  }

  /** Until `releaseAdvisoryLocks`, only the current holder may use advisory locks. */
  retainAdvisoryLocks(): void {
    this.#advisoryLockHolder = this.#holder;
  }

  releaseAdvisoryLocks(client: object): void {
    if (this.#advisoryLockHolder === client) {
      this.#advisoryLockHolder = undefined;
      this.#grantNextRequest();
    }
  }

  isHeld(): boolean {
    return this.#holder !== undefined;
  }

  hasAdvisoryLockHolder(): boolean {
    return this.#advisoryLockHolder !== undefined;
  }

  /** Ends all current and future waits. The branch must refuse queries by then. */
  disableLock(): void {
    this.#isDisabled = true;
    this.#holder = undefined;
    this.#advisoryLockHolder = undefined;
    this.#stopTimer();
    for (const waiter of this.#waiters.splice(0)) {
      waiter.grantLock();
    }
  }

  #grantNextRequest(): void {
    if (!this.#isHolderIdle || this.#waiters.length === 0) {
      return;
    }
    const next = this.#waiters.find(
      ({ client, usesAdvisoryLock }) =>
        (this.#holder ?? client) === client &&
        (!usesAdvisoryLock || (this.#advisoryLockHolder ?? client) === client),
    );
    if (next === undefined) {
      this.#timer ??= setTimeout(this.#timeoutListener, this.#idleTimeoutMs);
      return;
    }
    this.#waiters.splice(this.#waiters.indexOf(next), 1);
    this.#stopTimer();
    this.#holder = next.client;
    this.#isHolderIdle = false;
    next.grantLock();
  }

  #stopTimer(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }
}
