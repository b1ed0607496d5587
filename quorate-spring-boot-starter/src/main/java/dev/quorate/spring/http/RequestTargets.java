package dev.quorate.spring.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.spring.internal.remote.RemoteCall;
import jakarta.servlet.http.HttpServletRequest;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.util.StringUtils;
import org.springframework.web.util.UriUtils;

/**
 * Compares a request with the method and path that its caller sent. Any handler returns a valid
 * receipt, so a call that a proxy has diverted to another handler would otherwise commit.
 */
final class RequestTargets {
  private final List<String> removedPrefixes;
  private final List<String> addedPrefixes;

  /** A gateway may remove one of {@code removedPrefixes}, and add one of {@code addedPrefixes}. */
  RequestTargets(List<String> removedPrefixes, List<String> addedPrefixes) {
    this.removedPrefixes = normalizePrefixes(removedPrefixes);
    this.addedPrefixes = normalizePrefixes(addedPrefixes);
  }

  boolean isOriginalRequest(HttpServletRequest request) {
    String originalMethod = request.getHeader(RemoteCall.REQUEST_METHOD_HEADER);
    String originalPath = request.getHeader(RemoteCall.REQUEST_PATH_HEADER);
    // A cache forwards HEAD as GET, which has the same handler.
    return (originalMethod == null
            || originalMethod.equals(request.getMethod())
            || (originalMethod.equals("HEAD") && request.getMethod().equals("GET")))
        && (originalPath == null
            || originalPath.equals(request.getRequestURI())
            || isSamePath(normalizePath(originalPath), normalizePath(request.getRequestURI())));
  }

  private boolean isSamePath(String sentPath, String receivedPath) {
    for (String removed : removedPrefixes) {
      if ((sentPath + '/').startsWith(removed + '/')) {
        String suffix = sentPath.substring(removed.length());
        for (String added : addedPrefixes) {
          if (receivedPath.equals(added + suffix)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The result begins with the empty prefix of a direct call. */
  private static List<String> normalizePrefixes(List<String> prefixes) {
    return Stream.concat(Stream.of(""), prefixes.stream())
        .map(prefix -> normalizePath('/' + prefix))
        .toList();
  }

  /** The result has a slash before each segment, and none at its end. */
  private static String normalizePath(String rawPath) {
    return StringUtils.cleanPath(UriUtils.decode(rawPath, UTF_8)).replaceAll("/(?=/|$)", "");
  }
}
