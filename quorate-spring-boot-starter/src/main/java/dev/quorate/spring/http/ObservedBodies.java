package dev.quorate.spring.http;

import dev.quorate.spring.internal.remote.RemoteCall;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Reports the failure of a response's body to its call, before the application sees it. */
final class ObservedBodies {
  private ObservedBodies() {}

  static InputStream observeStream(InputStream body, RemoteCall call) {
    return new FilterInputStream(body) {
      @Override
      public int read() throws IOException {
        byte[] value = new byte[1];
        return readNBytes(value, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          return in.read(bytes, offset, length);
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
