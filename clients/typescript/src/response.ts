import type { OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";

type ResponseMethod = (...values: unknown[]) => unknown;

const HEADER_METHOD_NAMES = ["setHeader", "appendHeader", "removeHeader"] as const;

/**
 * Keeps the head and the body of `response` in memory until its `end`, and then calls `beforeSend`,
 * which returns further headers. Only then has the handler made all of its calls. To the handler,
 * the response behaves as if it were being sent: its head is final from the first output.
 *
 * `beforeSend` gets the status of the head, and the one that the handler has set last.
 */
export function deferResponse(
  response: ServerResponse,
  beforeSend: (statusCodes: number[]) => OutgoingHttpHeaders | Promise<OutgoingHttpHeaders>,
): void {
  const original = {
    writeHead: response.writeHead.bind(response) as ResponseMethod,
    flushHeaders: response.flushHeaders.bind(response),
    write: response.write.bind(response) as (...values: unknown[]) => boolean,
    end: response.end.bind(response) as ResponseMethod,
  };
  const writes: unknown[][] = [];
  let head: { statusCode: number; statusMessage: string } | undefined;
  let isDeferred = true;
  let isEnding = false;
  // As in Node.js, it passes through later middleware, which may still add headers.
  const writeImplicitHead = () => {
    if (head === undefined) {
      response.writeHead(response.statusCode);
    }
  };
  const sendResponse = (headers: OutgoingHttpHeaders, values: unknown[]) => {
    isDeferred = false;
    Reflect.deleteProperty(response, "headersSent");
    Reflect.deleteProperty(response, "writableEnded");
    Object.assign(response, head);
    setHeaders(response, headers);
    writes.forEach((chunk) => original.write(...chunk));
    return original.end(...values);
  };
  for (const name of HEADER_METHOD_NAMES) {
    const changeHeader = response[name].bind(response) as ResponseMethod;
    Object.assign(response, {
      [name](...values: unknown[]) {
        if (isDeferred && head !== undefined) {
          throw createHeadersSentError();
        }
        return changeHeader(...values);
      },
    });
  }
  // Later middleware wraps these functions, so they stay in place after the end.
  Object.assign(response, {
    writeHead(status: number, ...rest: unknown[]) {
      if (!isDeferred) {
        return original.writeHead(status, ...rest);
      }
      if (head !== undefined) {
        // Middleware that tests the private `_header` repeats the implicit head.
        if (status !== response.statusCode || rest.length > 0) {
          response.statusCode = Math.max(status, response.statusCode);
          throw createHeadersSentError();
        }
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
      head = { statusCode: status, statusMessage: response.statusMessage };
      reportAsTrue(response, "headersSent");
      return response;
    },
    flushHeaders() {
      if (isDeferred) {
        writeImplicitHead();
      } else {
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
      writeImplicitHead();
      if (typeof values.at(-1) === "function") {
        process.nextTick(values.pop() as () => void);
      }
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
      writeImplicitHead();
      const { statusCode } = response;
      const preparation = beforeSend([head?.statusCode ?? statusCode, statusCode]);
      if (!(preparation instanceof Promise)) {
        return sendResponse(preparation, values);
      }
      isEnding = true;
      reportAsTrue(response, "writableEnded");
      preparation
        .then((headers) => {
          if (response.statusCode !== statusCode) {
            throw new Error("The status of a response was changed after its end");
          }
          sendResponse(headers, values);
        })
        .catch((failure: unknown) => response.destroy(failure as Error));
      return response;
    },
  });
}

/** Keeps a framework from replacing the response. */
function reportAsTrue(response: ServerResponse, name: "headersSent" | "writableEnded"): void {
  Object.defineProperty(response, name, { value: true, configurable: true });
}

function createHeadersSentError(): Error {
  return Object.assign(new Error("Cannot set headers after they are sent to the client"), {
    code: "ERR_HTTP_HEADERS_SENT",
  });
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
