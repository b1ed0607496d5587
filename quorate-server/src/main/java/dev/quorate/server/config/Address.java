package dev.quorate.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.quorate.protocol.AddressSyntax;
import java.net.InetSocketAddress;

/** A host name or IP address, and a TCP port. The text form is {@code host:port}. */
public record Address(String host, int port) {
  public Address {
    AddressSyntax.checkAddress(host, port);
  }

  /** Parses {@code host}, {@code host:port} or {@code [ipv6]:port}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    return AddressSyntax.parseAddress(text, Address::new);
  }

  /** Looks up the host, which may block. The result is unresolved if the lookup fails. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return AddressSyntax.formatAddress(host, port);
  }
}
