package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.TransactionScope;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.http.MediaType;
import org.springframework.http.StreamingHttpOutputMessage;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.http.client.support.HttpRequestWrapper;
import org.springframework.web.client.ResourceAccessException;

/**
 * A request whose interceptors are all the starter's, which do not read the body. It streams an
 * upload. Any other body is buffered, because a transport may write a streamed one on another
 * thread, where the serialization of an entity must not use the caller's session.
 */
final class UploadRequest extends HttpRequestWrapper
    implements ClientHttpRequest, StreamingHttpOutputMessage {
  private static final long MAX_BUFFERED_BYTES = 1 << 20;
  private static final Pattern SERIALIZED_SUBTYPE = Pattern.compile(".*(json|xml|yaml|cbor|smile)");

  private final ClientHttpRequest bufferedRequest;
  private final ClientHttpRequestFactory transport;
  private final List<ClientHttpRequestInterceptor> interceptors;
  private @Nullable Body streamedBody;

  /** A body whose source, which may run SQL, has the transaction on any thread. */
  private record TransactionalBody(Body source, TransactionContext context) implements Body {
    @Override
    public void writeTo(OutputStream output) throws IOException {
      try (TransactionScope ignored = TransactionScope.bindContext(context)) {
        source.writeTo(output);
      }
    }

    @Override
    public boolean repeatable() {
      return source.repeatable();
    }
  }

  UploadRequest(
      ClientHttpRequest bufferedRequest,
      ClientHttpRequestFactory transport,
      List<ClientHttpRequestInterceptor> interceptors) {
    super(bufferedRequest);
    this.bufferedRequest = bufferedRequest;
    this.transport = transport;
    this.interceptors = List.copyOf(interceptors);
  }

  @Override
  public OutputStream getBody() throws IOException {
    return bufferedRequest.getBody();
  }

  @Override
  public void setBody(Body body) {
    if (isUpload()) {
      streamedBody = body;
      return;
    }
    try {
      body.writeTo(getBody());
    } catch (IOException failure) {
      throw new ResourceAccessException(
          "Could not write the body of a " + getMethod() + " request", failure);
    }
  }

  @Override
  public ClientHttpResponse execute() throws IOException {
    Body body = streamedBody;
    if (body == null) {
      return bufferedRequest.execute();
    }
    ClientHttpRequest request = transport.createRequest(getURI(), getMethod());
    getHeaders().forEach((name, values) -> request.getHeaders().addAll(name, values));
    request.getAttributes().putAll(getAttributes());
    if (request instanceof StreamingHttpOutputMessage message) {
      TransactionContext context = TransactionContext.getCurrent();
      message.setBody(context == null ? body : new TransactionalBody(body, context));
    } else {
      body.writeTo(request.getBody());
    }
    return executeRequest(request, 0);
  }

  private ClientHttpResponse executeRequest(ClientHttpRequest request, int interceptorIndex)
      throws IOException {
    return interceptorIndex == interceptors.size()
        ? request.execute()
        : interceptors
            .get(interceptorIndex)
            .intercept(
                request,
                new byte[0],
                (sameRequest, emptyBody) -> executeRequest(request, interceptorIndex + 1));
  }

  private boolean isUpload() {
    long byteCount = getHeaders().getContentLength();
    if (byteCount >= 0) {
      return byteCount > MAX_BUFFERED_BYTES;
    }
    MediaType type = getHeaders().getContentType();
    return type == null || !SERIALIZED_SUBTYPE.matcher(type.getSubtype()).matches();
  }
}
