package dev.quorate.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.quorate.protocol.Framing;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. The text form is {@code host:port}. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:%-]{1,255}");
  private static final Pattern TEXT_FORM =
      Pattern.compile("(?:\\[(?<ipv6>[^\\]]+)]|(?<host>[^:]+))(?::(?<port>[0-9]{1,5}))?");

  public Address {
    Settings.require(
        HOST.matcher(host).matches(), "\"" + host + "\" is not a host name or an IP address");
    Settings.requireInRange("port", port, 1, MAX_PORT);
  }

  /** Parses {@code host}, {@code host:port} or {@code [ipv6]:port}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    Matcher parts = TEXT_FORM.matcher(text);
    Settings.require(parts.matches(), "\"" + text + "\" does not have the form host:port");
    String port = parts.group("port");
    return new Address(
        parts.group(parts.group("ipv6") == null ? "host" : "ipv6"),
        port == null ? Framing.DEFAULT_PORT : Integer.parseInt(port));
  }

  /** Looks up the host, which may block. The result is unresolved if the lookup fails. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
