/** Gives a branch's database session to one client at a time, in the order of their requests. */
export class SessionLock {
  readonly #idleTimeoutMs: number;
  readonly #timeoutListener: () => void;
  readonly #waiters: { client: object; grantLock: () => void }[] = [];
  #holder: object | undefined;
  #isHolderIdle = false;
  #isDisabled = false;
  #timer: NodeJS.Timeout | undefined;

  /**
   * `timeoutListener` runs if a client waits while the holder runs no query for `idleTimeoutMs`,
   * because that holder may be awaiting the waiter's result.
   */
  constructor(idleTimeoutMs: number, timeoutListener: () => void) {
    this.#idleTimeoutMs = idleTimeoutMs;
    this.#timeoutListener = timeoutListener;
  }

  async acquireLock(client: object): Promise<void> {
    if (this.#isDisabled || this.#holder === undefined || this.#holder === client) {
      this.#setHolder(client, false);
      return;
    }
    await new Promise<void>((grantLock) => {
      this.#waiters.push({ client, grantLock });
      this.#startTimer();
    });
  }

  /** The holder's query has ended, and it needs the session for later ones. */
  retainLock(): void {
    this.#setHolder(this.#holder, true);
  }

  releaseLock(): void {
    const next = this.#waiters.shift();
    this.#setHolder(next?.client, false);
    next?.grantLock();
  }

  isHeld(): boolean {
    return this.#holder !== undefined;
  }

  /** Ends all current and future waits. The branch must refuse queries by then. */
  disableLock(): void {
    this.#isDisabled = true;
    this.#setHolder(undefined, false);
    for (const waiter of this.#waiters.splice(0)) {
      waiter.grantLock();
    }
  }

  #setHolder(client: object | undefined, isIdle: boolean): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#holder = client;
    this.#isHolderIdle = isIdle;
    this.#startTimer();
  }

  #startTimer(): void {
    if (this.#isHolderIdle && this.#waiters.length > 0) {
      this.#timer ??= setTimeout(this.#timeoutListener, this.#idleTimeoutMs);
    }
  }
}
