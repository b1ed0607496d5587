package dev.quorate.spring.http;

import dev.quorate.spring.internal.remote.RemoteCall;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reports the failure of a response's body to its call, before the application sees it. */
final class ObservedBodies {
  private ObservedBodies() {}

  /** Returns how many bytes the body's stream must have at least. */
  static long computeMinByteCount(
      String method, int httpStatus, Function<String, @Nullable String> headers) {
    String length = headers.apply("Content-Length");
    boolean hasBody =
        !method.equals("HEAD")
            && httpStatus != HttpURLConnection.HTTP_NO_CONTENT
            && httpStatus != HttpURLConnection.HTTP_NOT_MODIFIED;
    return hasBody && length != null && headers.apply("Content-Encoding") == null
        ? Long.parseLong(length)
        : 0;
  }

  /**
   * Java 17's HttpURLConnection ends a body early without an exception. Streams with one position
   * share {@code missingBytes}.
   */
  static InputStream observeStream(InputStream body, AtomicLong missingBytes, RemoteCall call) {
    return new FilterInputStream(body) {
      @Override
      public long skip(long count) throws IOException {
        long skippedCount = in.skip(count);
        missingBytes.addAndGet(-skippedCount);
        return skippedCount;
      }

      @Override
      public boolean markSupported() {
        return false;
      }

      @Override
      public int read() throws IOException {
        byte[] value = new byte[1];
        return readNBytes(value, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          int readCount = in.read(bytes, offset, length);
          if (readCount < 0 && missingBytes.get() > 0) {
            throw new EOFException(
                "The response body ended %d bytes early".formatted(missingBytes.get()));
          }
          missingBytes.addAndGet(-Math.max(0, readCount));
          return readCount;
        } catch (IOException | RuntimeException failure) {
          call.recordBodyFailure();
          throw failure;
        }
      }
    };
  }

  static <T> BodyHandler<T> observeHandler(BodyHandler<T> handler, RemoteCall call) {
    return response -> new ObservingSubscriber<>(handler.apply(response), call);
  }

  private static final class ObservingSubscriber<T> implements BodySubscriber<T> {
    private final BodySubscriber<T> delegate;
    private final RemoteCall call;

    /** The JDK may report an error for a body that the application has closed unread. */
    private volatile boolean isCancelled;

    ObservingSubscriber(BodySubscriber<T> delegate, RemoteCall call) {
      this.delegate = delegate;
      this.call = call;
    }

    @Override
    public CompletionStage<T> getBody() {
      return delegate.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      delegate.onSubscribe(
          new Flow.Subscription() {
            @Override
            public void request(long count) {
              subscription.request(count);
            }

            @Override
            public void cancel() {
              isCancelled = true;
              subscription.cancel();
            }
          });
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
      delegate.onNext(buffers);
    }

    @Override
    public void onError(Throwable failure) {
      if (!isCancelled) {
        call.recordBodyFailure();
      }
      delegate.onError(failure);
    }

    @Override
    public void onComplete() {
      delegate.onComplete();
    }
  }
}
