package dev.quorate.protocol;

import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of a node's address, on which clients and nodes must agree. */
public final class AddressSyntax {
  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:%-]{1,255}");
  private static final Pattern TEXT_FORM =
      Pattern.compile("(?:\\[(?<ipv6>[^\\]]+)]|(?<host>[^:]+))(?::(?<port>[0-9]{1,5}))?");

  private AddressSyntax() {}

  /** Throws {@link IllegalArgumentException} unless {@code host} and {@code port} are valid. */
  public static void checkAddress(String host, int port) {
    if (!HOST.matcher(host).matches()) {
      throw new IllegalArgumentException("\"" + host + "\" is not a host name or an IP address");
    }
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "port must be between 1 and " + MAX_PORT + ", but is " + port);
    }
  }

  /**
   * Splits {@code host}, {@code host:port} or {@code [ipv6]:port}, and passes the host and the port
   * to {@code constructor}, which must call {@link #checkAddress}. The default port is 7450.
   */
  public static <T> T parseAddress(String text, BiFunction<String, Integer, T> constructor) {
    Matcher parts = TEXT_FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "\"" + text + "\" does not have the form host, host:port or [ipv6]:port");
    }
    String port = parts.group("port");
    return constructor.apply(
        parts.group(parts.group("ipv6") == null ? "host" : "ipv6"),
        port == null ? Framing.DEFAULT_PORT : Integer.parseInt(port));
  }

  public static String formatAddress(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
