import type { IncomingMessage, OutgoingHttpHeaders, ServerResponse } from "node:http";
import { posix } from "node:path";
import { unescape } from "node:querystring";
import { QuorateError } from "./errors.js";
import { isFailureStatus } from "./fetch.js";
import { deferResponse } from "./response.js";
import {
  FAILURE_RECEIPT,
  RECEIPT_HEADER,
  REQUEST_METHOD_HEADER,
  REQUEST_PATH_HEADER,
  ROLLBACK_ONLY_HEADER,
  type TransactionContext,
} from "./transaction.js";

/** It fits Express, Connect and a listener of `node:http`. */
export type Middleware = (
  request: IncomingMessage,
  response: ServerResponse,
  next: () => void,
) => void;

export function getHeader(request: IncomingMessage, name: string): string | undefined {
  return request.headers[name.toLowerCase()]?.toString();
}

/** Any handler returns a valid receipt, so a call that a proxy has diverted must not reach one. */
export function verifyTarget(request: IncomingMessage & { originalUrl?: string }): void {
  const method = getHeader(request, REQUEST_METHOD_HEADER) ?? request.method;
  const receivedPath = (request.originalUrl ?? request.url ?? "").replace(/\?.*/s, "");
  const sentPath = getHeader(request, REQUEST_PATH_HEADER) ?? receivedPath;
  // A cache forwards HEAD as GET, which has the same handler.
  const isSameMethod = method === request.method || (method === "HEAD" && request.method === "GET");
  if (!isSameMethod || normalizePath(sentPath) !== normalizePath(receivedPath)) {
    throw new QuorateError(
      "INVALID_REQUEST",
      `A proxy has changed the method or path of this call. If it should, make it remove ${REQUEST_METHOD_HEADER} and ${REQUEST_PATH_HEADER}`,
    );
  }
}

/** Adds the receipt of `context` to `response` when that ends. */
export function attachReceipt(
  context: TransactionContext,
  response: ServerResponse,
  findContext: () => TransactionContext | undefined,
): void {
  const failUnlessEnded = () => {
    // Without a receipt the caller cannot commit, so the branches need not keep their locks.
    if (!response.writableEnded) {
      context.markRollbackOnly("the connection of a call closed before its response");
      void context.finishBranches(true);
    }
  };
  response.once("close", failUnlessEnded);
  // The caller may have disconnected during the join.
  if (response.destroyed) {
    failUnlessEnded();
  }
  deferResponse(response, (statusCodes) => {
    const current = findContext();
    if (current !== context && current?.hasWorkedSinceStartOf(context) === true) {
      const reason = "a request's callback ran in the transaction of another request";
      context.markRollbackOnly(reason);
      current.markRollbackOnly(reason);
    }
    // A framework may report an exception as 4xx, after a part of the handler's work.
    const failureStatus = statusCodes.find(
      (status) => isFailureStatus(status) || (status >= 400 && context.calls.length > 0),
    );
    const reason =
      failureStatus === undefined
        ? undefined
        : `a participant responded with status ${String(failureStatus)}`;
    return context.branches.size === 0
      ? createReceiptHeaders(context, reason)
      : context
          .finishBranches(reason !== undefined)
          .then(() => createReceiptHeaders(context, reason));
  });
}

function createReceiptHeaders(
  context: TransactionContext,
  statusReason: string | undefined,
): OutgoingHttpHeaders {
  const reason = context.close() ?? statusReason;
  if (reason !== undefined) {
    context.markRollbackOnly(reason);
  }
  return {
    "Cache-Control": "no-store",
    [RECEIPT_HEADER]: reason === undefined ? context.formatReceipt() : FAILURE_RECEIPT,
    [ROLLBACK_ONLY_HEADER]: reason === undefined ? undefined : "true",
  };
}

/** Answers a call that could not join. */
export function refuseCall(response: ServerResponse, failure: QuorateError): void {
  const statusByCode: Record<string, number> = { INVALID_REQUEST: 400, PERMISSION_DENIED: 403 };
  response.writeHead(statusByCode[failure.code] ?? 503, {
    "Content-Type": "text/plain; charset=utf-8",
    [ROLLBACK_ONLY_HEADER]: "true",
  });
  response.end(failure.message);
}

function normalizePath(path: string): string {
  return posix.normalize(`${unescape(path)}/`);
}
