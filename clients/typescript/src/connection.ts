import type { Socket } from "node:net";

const HEAD_END = "\r\n\r\n";
const MAX_HEAD_BYTES = 16_384;
const STATUS_LINE = /^HTTP\/1\.1 (\d{3})\b/;
const CONTENT_LENGTH = /\r\ncontent-length: *(\d+)\r\n/i;
const CONNECTION_CLOSE = /\r\nconnection: *close\r\n/i;

export interface HttpResponse {
  status: number;
  body: string;
}

interface Exchange {
  resolve(response: HttpResponse): void;
  reject(failure: Error): void;
  timer: NodeJS.Timeout;
  chunks: Buffer[];
  byteCount: number;
  head?: { status: number; isLast: boolean; bodyStartIndex: number; bodyEndIndex: number };
}

/**
 * A connection to the gateway, with one request at a time. It reads only the gateway's responses,
 * which have a Content-Length, and so takes half the time of `node:http`.
 */
export class Connection {
  readonly #socket: Socket;
  #exchange: Exchange | undefined;

  /** The `performance.now()` of the latest response. */
  idleSinceMs = 0;

  constructor(socket: Socket, closeListener: () => void) {
    this.#socket = socket;
    // The timer of a request keeps the process alive.
    socket.setNoDelay().unref();
    socket.on("data", (chunk: Buffer) => {
      this.#readChunk(chunk);
    });
    socket.on("error", (failure) => {
      this.close(failure);
    });
    socket.on("end", () => {
      this.close();
    });
    socket.on("close", () => {
      this.close();
      closeListener();
    });
  }

  isOpen(): boolean {
    return !this.#socket.destroyed;
  }

  /** A failure closes the connection, so a late response cannot answer the next request. */
  sendRequest(request: string, timeoutMs: number): Promise<HttpResponse> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        this.close(new Error(`No response within ${String(timeoutMs)} ms`));
      }, timeoutMs);
      this.#exchange = { resolve, reject, timer, chunks: [], byteCount: 0 };
      this.#socket.write(request);
    });
  }

  /** Rejects the running request, if any. */
  close(failure?: Error): void {
    this.#socket.destroy();
    this.#endExchange()?.reject(failure ?? new Error("The connection has closed"));
  }

  #readChunk(chunk: Buffer): void {
    const exchange = this.#exchange;
    if (exchange === undefined) {
      this.close();
      return;
    }
    exchange.chunks.push(chunk);
    exchange.byteCount += chunk.length;
    const head = exchange.head ?? this.#readHead(exchange);
    if (head === undefined || exchange.byteCount < head.bodyEndIndex) {
      return;
    }
    this.#endExchange();
    this.idleSinceMs = performance.now();
    if (head.isLast || exchange.byteCount > head.bodyEndIndex) {
      this.close();
    }
    exchange.resolve({
      status: head.status,
      body: joinChunks(exchange).toString("utf8", head.bodyStartIndex, head.bodyEndIndex),
    });
  }

  /** Returns undefined while the head is incomplete, and after an invalid one. */
  #readHead(exchange: Exchange): Exchange["head"] {
    const bytes = joinChunks(exchange);
    const endIndex = bytes.indexOf(HEAD_END);
    if (endIndex < 0 && bytes.length <= MAX_HEAD_BYTES) {
      return undefined;
    }
    const bodyStartIndex = endIndex + HEAD_END.length;
    const text = bytes.toString("latin1", 0, bodyStartIndex);
    const status = STATUS_LINE.exec(text)?.[1];
    const length = CONTENT_LENGTH.exec(text)?.[1];
    if (status === undefined || length === undefined) {
      this.close(new Error("The response is not HTTP/1.1 with a Content-Length"));
      return undefined;
    }
    exchange.head = {
      status: Number(status),
      isLast: CONNECTION_CLOSE.test(text),
      bodyStartIndex,
      bodyEndIndex: bodyStartIndex + Number(length),
    };
    return exchange.head;
  }

  #endExchange(): Exchange | undefined {
    const exchange = this.#exchange;
    this.#exchange = undefined;
    clearTimeout(exchange?.timer);
    return exchange;
  }
}

function joinChunks({ chunks }: Exchange): Buffer {
  return chunks.length === 1 && chunks[0] !== undefined ? chunks[0] : Buffer.concat(chunks);
}
