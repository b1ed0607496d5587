package dev.quorate.spring.http;

import dev.quorate.spring.internal.context.InterfaceProxies;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpRequest;
import org.springframework.http.StreamingHttpOutputMessage;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.http.client.support.HttpRequestWrapper;
import org.springframework.web.client.ResourceAccessException;

/**
 * A request whose interceptors are all the starter's, which do not read the body. It keeps a large
 * body in a temporary file. The body's source never reaches the transport, which may run it on a
 * thread without the caller's local transaction, after the response, or again for a redirect.
 */
final class UploadRequest extends HttpRequestWrapper
    implements ClientHttpRequest, StreamingHttpOutputMessage {
  private final ClientHttpRequest bufferedRequest;
  private ClientHttpRequestFactory transport;
  private final List<ClientHttpRequestInterceptor> interceptors;
  private final DeferredBody content = new DeferredBody();

  private record RepeatableBody(DeferredBody content) implements Body {
    @Override
    public void writeTo(OutputStream output) throws IOException {
      content.writeTo(output);
    }

    @Override
    public boolean repeatable() {
      return true;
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

  /** Precedes {@link #execute}. */
  void replaceTransport(UnaryOperator<ClientHttpRequestFactory> mapper) {
    transport = mapper.apply(transport);
  }

  @Override
  public OutputStream getBody() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        content.appendBytes(bytes, offset, length);
      }
    };
  }

  @Override
  public void setBody(Body body) {
    try {
      try {
        body.writeTo(getBody());
      } catch (IOException | RuntimeException failure) {
        recordFailedCall();
        content.discardBytes();
        throw failure;
      }
    } catch (IOException failure) {
      throw new ResourceAccessException(
          "Could not write the body of a " + getMethod() + " request", failure);
    }
  }

  @Override
  public ClientHttpResponse execute() throws IOException {
    // The body gets a Content-Length, and a server refuses a request with both headers.
    if ("chunked".equalsIgnoreCase(getHeaders().getFirst(HttpHeaders.TRANSFER_ENCODING))) {
      // The signature of remove differs between Spring 6 and 7.
      getHeaders().put(HttpHeaders.TRANSFER_ENCODING, new ArrayList<>());
    }
    if (!content.hasOverflowed()) {
      content.writeTo(bufferedRequest.getBody());
      return bufferedRequest.execute();
    }
    ClientHttpResponse response;
    try {
      ClientHttpRequest request = createStreamingRequest();
      response = executeRequest(request, 0);
      getAttributes().putAll(request.getAttributes()); // For RestFailures.
    } catch (IOException | RuntimeException failure) {
      content.discardBytes();
      throw failure;
    }
    // A transport can return the response while it is still sending the file.
    return InterfaceProxies.createProxy(
        ClientHttpResponse.class,
        response,
        (method, target) -> {
          Object result = target.proceed();
          if (method.getName().equals("close")) {
            content.discardBytes();
          }
          return result;
        });
  }

  /** Rolls the transaction back if the host is a participant, as any failure of a call does. */
  private void recordFailedCall() {
    interceptors.stream()
        .filter(TransactionRequestInterceptor.class::isInstance)
        .map(TransactionRequestInterceptor.class::cast)
        .forEach(interceptor -> interceptor.recordUnsentCall(this));
  }

  private ClientHttpRequest createStreamingRequest() throws IOException {
    ClientHttpRequest request = transport.createRequest(getURI(), getMethod());
    getHeaders().forEach((name, values) -> request.getHeaders().addAll(name, values));
    if (getHeaders().getContentLength() < 0) {
      request.getHeaders().setContentLength(content.getByteCount());
    }
    request.getAttributes().putAll(getAttributes());
    if (request instanceof StreamingHttpOutputMessage message) {
      message.setBody(new RepeatableBody(content));
    } else {
      content.writeTo(request.getBody());
    }
    return request;
  }

  private ClientHttpResponse executeRequest(ClientHttpRequest request, int interceptorIndex)
      throws IOException {
    return interceptorIndex == interceptors.size()
        ? request.execute()
        : interceptors
            .get(interceptorIndex)
            .intercept(request, new byte[0], new Execution(request, interceptorIndex + 1));
  }

  /** Runs the remaining interceptors of a request that the transport has already created. */
  final class Execution implements ClientHttpRequestExecution {
    private final ClientHttpRequest request;
    private final int interceptorIndex;

    private Execution(ClientHttpRequest request, int interceptorIndex) {
      this.request = request;
      this.interceptorIndex = interceptorIndex;
    }

    ClientHttpRequest getTransportRequest() {
      return request;
    }

    @Override
    public ClientHttpResponse execute(HttpRequest sameRequest, byte[] emptyBody)
        throws IOException {
      return executeRequest(request, interceptorIndex);
    }
  }
}
