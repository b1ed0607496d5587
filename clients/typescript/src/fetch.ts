import { QuorateError } from "./errors.js";
import {
  RECEIPT_HEADER,
  REQUEST_METHOD_HEADER,
  REQUEST_PATH_HEADER,
  ROLLBACK_ONLY_HEADER,
  TRANSACTION_HEADER,
  type Transaction,
} from "./transaction.js";

const NOT_MODIFIED = 304;

/** On some releases of Node.js, such as 20.19.5, collecting a clone cancels the body of its original. */
const clonesByResponse = new WeakMap<Response, Response>();

/** Patterns of the form `host` or `host:port`, in which `*` matches any text. The longest match applies. */
export interface Hosts {
  /** These hosts get the transaction's header, which is a credential. */
  participantHosts?: readonly string[];
  /** A call to one of these is outside the transaction. A call to any other host fails. */
  externalHosts?: readonly string[];
}

/** Like `fetch`. The response of a participant has been read to its end, because a failure of its body rolls back. */
export async function fetchInTransaction(
  transaction: Transaction,
  hosts: Hosts,
  input: string | URL | Request,
  init?: RequestInit,
): Promise<Response> {
  const address = input instanceof Request ? input.url : String(input);
  if (!URL.canParse(address)) {
    transaction.markRollbackOnly("a call had an invalid URL");
  }
  const url = new URL(address);
  const participantLength = findLongestMatch(hosts.participantHosts, url);
  const externalLength = findLongestMatch(hosts.externalHosts, url);
  if (participantLength === 0 && externalLength === 0) {
    transaction.markRollbackOnly(`a call to the unlisted host ${url.host}`);
    throw new QuorateError(
      "INVALID_REQUEST",
      `Transaction ${transaction.id} calls ${url.host}, which is in neither participantHosts nor externalHosts`,
    );
  }
  if (participantLength <= externalLength) {
    return fetch(input, init);
  }
  return transaction.runCall(async (header) => {
    const request = new Request(input, init);
    request.headers.set(TRANSACTION_HEADER, header);
    request.headers.set(REQUEST_METHOD_HEADER, request.method);
    request.headers.set(REQUEST_PATH_HEADER, url.pathname);
    const timeout = new AbortController();
    const timer = setTimeout(() => {
      timeout.abort(
        new QuorateError(
          "TRANSACTION_CLOSED",
          `Transaction ${transaction.id} timed out in a call to ${url.host}`,
        ),
      );
    }, transaction.getRemainingMs());
    const abortCall = () => {
      timeout.abort(request.signal.reason);
    };
    request.signal.addEventListener("abort", abortCall);
    try {
      request.signal.throwIfAborted();
      // A redirect would take the credential to another host.
      const response = await fetch(request, { redirect: "manual", signal: timeout.signal });
      const clone = response.clone();
      clonesByResponse.set(response, clone);
      await clone.arrayBuffer();
      const hasFailed =
        isFailureStatus(response.status) || response.headers.has(ROLLBACK_ONLY_HEADER);
      return { receipt: hasFailed ? null : response.headers.get(RECEIPT_HEADER), value: response };
    } finally {
      clearTimeout(timer);
      request.signal.removeEventListener("abort", abortCall);
    }
  });
}

/** Returns whether `status` is a redirect or a server error. */
export function isFailureStatus(status: number): boolean {
  return status >= 500 || (status >= 300 && status < 400 && status !== NOT_MODIFIED);
}

function findLongestMatch(patterns: readonly string[] | undefined, url: URL): number {
  // A URL omits the default port of its scheme.
  const port = url.port || (url.protocol === "https:" ? "443" : "80");
  const matches = (patterns ?? []).filter((pattern) => {
    const syntax = new RegExp(`^${pattern.replace(/[^\w*]/g, "\\$&").replaceAll("*", ".*")}$`, "i");
    return syntax.test(url.hostname) || syntax.test(`${url.hostname}:${port}`);
  });
  return Math.max(0, ...matches.map((pattern) => pattern.length));
}
