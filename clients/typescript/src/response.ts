import type { OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";

/**
 * Keeps the head and the body of `response` in memory until its `end`, and then calls `beforeSend`,
 * which may still set headers. Only then has the handler made all of its calls. While a promise
 * of `beforeSend` is pending, the response reports that it was sent, and ignores further output.
 */
export function deferResponse(
  response: ServerResponse,
  beforeSend: () => Promise<void> | undefined,
): void {
  const original = {
    writeHead: response.writeHead.bind(response),
    flushHeaders: response.flushHeaders.bind(response),
    write: response.write.bind(response) as (...values: unknown[]) => boolean,
    end: response.end.bind(response) as (...values: unknown[]) => unknown,
  };
  const writes: unknown[][] = [];
  let writtenStatus: number | undefined;
  let isDeferred = true;
  let isEnding = false;
  const sendResponse = (values: unknown[]) => {
    isDeferred = false;
    // An error handler that has changed the status replaces the body.
    if (writtenStatus === response.statusCode) {
      writes.forEach((chunk) => original.write(...chunk));
    }
    return original.end(...values);
  };
  // Later middleware wraps these functions, so they stay in place after the end.
  Object.assign(response, {
    writeHead(status: number, ...rest: unknown[]) {
      if (!isDeferred) {
        return (original.writeHead as (...values: unknown[]) => unknown)(status, ...rest);
      }
      if (isEnding) {
        return response;
      }
      response.statusCode = status;
      if (typeof rest[0] === "string") {
        response.statusMessage = rest[0];
      }
      setHeaders(
        response,
        rest.find((value) => typeof value === "object") as
          OutgoingHttpHeaders | OutgoingHttpHeader[] | undefined,
      );
      return response;
    },
    flushHeaders() {
      if (!isDeferred) {
        original.flushHeaders();
      }
    },
    write(...values: unknown[]) {
      if (!isDeferred) {
        return original.write(...values);
      }
      if (isEnding) {
        return false;
      }
      if (typeof values.at(-1) === "function") {
        process.nextTick(values.pop() as () => void);
      }
      writtenStatus ??= response.statusCode;
      // The caller may reuse its buffer after the callback.
      writes.push(
        values.map((value) => (value instanceof Uint8Array ? Buffer.from(value) : value)),
      );
      return true;
    },
    end(...values: unknown[]) {
      if (!isDeferred) {
        return original.end(...values);
      }
      if (isEnding) {
        return response;
      }
      const preparation = beforeSend();
      if (preparation === undefined) {
        return sendResponse(values);
      }
      isEnding = true;
      const restoreResponse = reportAsSent(response);
      preparation
        .then(() => {
          restoreResponse();
          sendResponse(values);
        })
        .catch((failure: unknown) => response.destroy(failure as Error));
      return response;
    },
  });
}

/** Keeps a framework from replacing the response. The result ends that, and fails if the status has changed. */
function reportAsSent(response: ServerResponse): () => void {
  const { statusCode } = response;
  const names = ["headersSent", "writableEnded"];
  names.forEach((name) =>
    Object.defineProperty(response, name, { value: true, configurable: true }),
  );
  return () => {
    names.forEach((name) => Reflect.deleteProperty(response, name));
    if (response.statusCode !== statusCode) {
      throw new Error("The status of a response was changed after its end");
    }
  };
}

/** An array has alternating names and values. */
function setHeaders(
  response: ServerResponse,
  headers: OutgoingHttpHeaders | OutgoingHttpHeader[] | null | undefined,
): void {
  if (Array.isArray(headers)) {
    for (let index = 0; index < headers.length; index += 2) {
      response.appendHeader(String(headers[index]), headers[index + 1] as string | string[]);
    }
    return;
  }
  for (const [name, value] of Object.entries(headers ?? {})) {
    if (value !== undefined) {
      response.setHeader(name, value);
    }
  }
}
