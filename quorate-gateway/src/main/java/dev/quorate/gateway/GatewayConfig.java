package dev.quorate.gateway;

import dev.quorate.client.ClientConfig;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.toml.TomlTable;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's file.
 *
 * @param tls null if the gateway and its callbacks use plain text, which only loopback permits
 * @param callerNames the common names of the certificates that may call; empty without {@code tls}
 */
record GatewayConfig(
    InetSocketAddress listenAddress,
    ClientConfig client,
    @Nullable MutualTls tls,
    List<String> callerNames,
    @Nullable Database database,
    @Nullable Actions actions,
    @Nullable ResourceName preparedResourceName) {
  private static final String DEFAULT_LISTEN_ADDRESS = "127.0.0.1:7460";
  private static final int DEFAULT_POOL_SIZE = 16;
  private static final int MAX_POOL_SIZE = 1_000;

  /** Phase two uses up to four connections, and votes need another. */
  private static final int MIN_PREPARED_POOL_SIZE = 5;

  private static final int MAX_PORT = 65_535;

  /** The service's database. The password comes from the environment. */
  record Database(String jdbcUrl, @Nullable String user, int poolSize) {}

  /** The try-confirm-cancel actions that the service implements below {@code callbackUrl}. */
  record Actions(String resourceName, URI callbackUrl, List<String> names) {}

  /** Paths in {@code file} are relative to its directory. */
  static GatewayConfig readFile(Path file) {
    return TomlTable.readFile(file, table -> parseTable(table, file.toAbsolutePath()));
  }

  private static GatewayConfig parseTable(TomlTable table, Path file) {
    table.checkFields("listen", "client_file", "tls", "database", "actions", "prepared");
    MutualTls tls = table.hasField("tls") ? parseTls(table.getTable("tls"), file) : null;
    for (String field : List.of("actions", "prepared")) {
      if (table.hasField(field) && !table.hasField("database")) {
        throw table.createError(field, "needs a [database] that stores their branches");
      }
    }
    return new GatewayConfig(
        parseListenAddress(table, tls != null),
        ClientConfig.load(file.resolveSibling(table.getString("client_file"))),
        tls,
        tls == null ? List.of() : parseCallerNames(table.getTable("tls")),
        table.hasField("database") ? parseDatabase(table.getTable("database")) : null,
        table.hasField("actions") ? parseActions(table.getTable("actions"), tls != null) : null,
        table.hasField("prepared") ? parsePrepared(table) : null);
  }

  private static InetSocketAddress parseListenAddress(TomlTable table, boolean hasTls) {
    URI uri =
        parseUri(
            table,
            "listen",
            "http://"
                + (table.hasField("listen") ? table.getString("listen") : DEFAULT_LISTEN_ADDRESS));
    if (uri.getPort() < 0 || uri.getPort() > MAX_PORT || !uri.getPath().isEmpty()) {
      throw table.createError("listen", "must have the form HOST:PORT");
    }
    if (!hasTls && !isLoopback(uri.getHost())) {
      throw table.createError(
          "listen", "must be a loopback address unless the file has a [tls] table");
    }
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  private static MutualTls parseTls(TomlTable table, Path file) {
    table.checkFields(
        "ca_certificate_file", "certificate_file", "private_key_file", "caller_names");
    return new MutualTls(
        file.resolveSibling(table.getString("ca_certificate_file")),
        file.resolveSibling(table.getString("certificate_file")),
        file.resolveSibling(table.getString("private_key_file")));
  }

  private static List<String> parseCallerNames(TomlTable table) {
    List<String> names =
        table.hasField("caller_names") ? table.getStrings("caller_names") : List.of();
    if (names.isEmpty()) {
      throw table.createError(
          "caller_names", "must list the common name (CN) of the service's certificate");
    }
    return names;
  }

  private static Database parseDatabase(TomlTable table) {
    table.checkFields("jdbc_url", "user", "pool_size");
    return new Database(
        table.getString("jdbc_url"),
        table.hasField("user") ? table.getString("user") : null,
        table.hasField("pool_size")
            ? table.getInteger("pool_size", 1, MAX_POOL_SIZE)
            : DEFAULT_POOL_SIZE);
  }

  private static Actions parseActions(TomlTable table, boolean hasTls) {
    table.checkFields("resource_name", "callback_url", "names");
    URI url =
        parseUri(table, "callback_url", table.getString("callback_url").replaceFirst("/*$", "/"));
    boolean isSafe =
        ("http".equals(url.getScheme()) && isLoopback(url.getHost()))
            || ("https".equals(url.getScheme()) && hasTls);
    if (!isSafe || url.getQuery() != null || url.getFragment() != null) {
      throw table.createError(
          "callback_url",
          "must be an http URL on loopback, or with a [tls] table an https URL, and have no query");
    }
    List<String> names = table.getStrings("names");
    // A name is a segment of two URLs, where "." and ".." have a meaning.
    if (names.isEmpty() || !names.stream().allMatch(name -> name.matches("\\w[\\w.-]{0,127}"))) {
      throw table.createError(
          "names",
          "must list at least one name of up to 128 letters, digits and _.-, which starts with neither . nor -");
    }
    return new Actions(table.getString("resource_name"), url, names);
  }

  private static ResourceName parsePrepared(TomlTable file) {
    TomlTable table = file.getTable("prepared");
    table.checkFields("resource_name");
    String name = table.getString("resource_name");
    if (file.hasField("actions")
        && name.equals(file.getTable("actions").getString("resource_name"))) {
      throw table.createError("resource_name", "must differ from that of [actions]");
    } else if (parseDatabase(file.getTable("database")).poolSize() < MIN_PREPARED_POOL_SIZE) {
      throw file.createError("prepared", "needs a pool_size of at least " + MIN_PREPARED_POOL_SIZE);
    }
    return new ResourceName(name);
  }

  private static URI parseUri(TomlTable table, String field, String text) {
    try {
      URI uri = new URI(text).parseServerAuthority();
      if (uri.getHost() == null) {
        throw table.createError(field, "has no host");
      }
      return uri;
    } catch (URISyntaxException failure) {
      throw table.createError(field, "is malformed: " + failure.getReason());
    }
  }

  /** Looks no name up, because its address could change later. */
  private static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }
}
