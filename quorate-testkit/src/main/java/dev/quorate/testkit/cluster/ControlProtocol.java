package dev.quorate.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Calls of a Java interface in another process, one line of JSON each way. Only the methods of that
 * interface can be called, and they must have distinct names.
 */
public final class ControlProtocol {
  /** Long enough for checking a large history. */
  public static final Duration CALL_TIMEOUT = Duration.ofMinutes(30);

  /** A call of one method. */
  public record Request(long id, String method, List<JsonNode> arguments) {}

  /** The result of a call, or the message of the exception that it threw. */
  public record Response(long id, JsonNode result, @Nullable String failure) {}

  private ControlProtocol() {}

  /**
   * Returns a proxy that calls through {@code transport}; a failure is a {@link ProcessException}.
   */
  public static <C> C createProxy(
      Class<C> controlType, String peerName, Function<Request, Response> transport) {
    AtomicLong nextId = new AtomicLong();
    return controlType.cast(
        Proxy.newProxyInstance(
            controlType.getClassLoader(),
            new Class<?>[] {controlType},
            (_, method, arguments) -> {
              List<JsonNode> argumentTrees =
                  arguments == null
                      ? List.of()
                      : Arrays.stream(arguments).map(Json::convertToTree).toList();
              Response response =
                  transport.apply(
                      new Request(nextId.incrementAndGet(), method.getName(), argumentTrees));
              if (response.failure() != null) {
                throw new ProcessException(peerName + ": " + response.failure());
              }
              return Json.convertFromTree(response.result(), method.getGenericReturnType());
            }));
  }

  /** Executes {@code request} on {@code control}. A failure is logged and returned. */
  public static <C> Response invokeMethod(Class<C> controlType, C control, Request request) {
    try {
      Method method =
          Arrays.stream(controlType.getMethods())
              .filter(candidate -> candidate.getName().equals(request.method()))
              .findAny()
              .orElseThrow(() -> new NoSuchMethodException("unknown method " + request.method()));
      Type[] types = method.getGenericParameterTypes();
      Object[] arguments = new Object[types.length];
      Arrays.setAll(
          arguments, index -> Json.convertFromTree(request.arguments().get(index), types[index]));
      return new Response(
          request.id(), Json.convertToTree(method.invoke(control, arguments)), null);
    } catch (ReflectiveOperationException | RuntimeException e) {
      Throwable cause =
          e instanceof InvocationTargetException && e.getCause() != null ? e.getCause() : e;
      LoggerFactory.getLogger(ControlProtocol.class).error("{} failed", request.method(), cause);
      return new Response(
          request.id(),
          Json.convertToTree(null),
          cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }
  }
}
