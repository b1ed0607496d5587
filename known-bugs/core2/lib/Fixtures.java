import com.fasterxml.jackson.databind.JsonNode;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.*;
import dev.quorate.protocol.*;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** Helpers that the finds of this directory share. */
public final class Fixtures {
  public static LockKey createKey(int rowId) {
    return LockKey.inNamespace("stock").addInteger(rowId).build();
  }

  public static List<LockKey> createKeys(int firstRowId, int rowCount) {
    return IntStream.range(firstRowId, firstRowId + rowCount).mapToObj(Fixtures::createKey).toList();
  }

  /** Opens a resource of the group {@code groupId} whose handler applies every order immediately. */
  public static Resource openResource(QuorateClient client, String prefix, int groupId, int groupCount) {
    for (int suffix = 0; ; suffix++) {
      ResourceName name = new ResourceName(prefix + "-" + suffix);
      if (name.computeGroupId(groupCount) == groupId) {
        return client.openResource(name, batch -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED));
      }
    }
  }

  /** Begins a transaction without binding it to the thread, and retries refusals for 60 s. */
  public static GlobalTransaction beginTransaction(QuorateClient client, int timeoutSeconds) throws Exception {
    GlobalTransaction[] result = new GlobalTransaction[1];
    Harness.waitUntil("a begin", 60, () -> (result[0] = client.beginAsync(Duration.ofSeconds(timeoutSeconds)).get()) != null);
    return result[0];
  }

  /** Waits for {@code request}, and returns "OK" or the name of its error code. */
  public static String getResultCode(CompletableFuture<?> request) throws Exception {
    try {
      request.get();
      return "OK";
    } catch (ExecutionException failure) {
      return ((QuorateException) failure.getCause()).getCode().name();
    }
  }

  public static HikariDataSource createPool(String databaseUrl) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(databaseUrl);
    pool.setMaximumPoolSize(4);
    return pool;
  }

  public static JsonNode getResourceStatus(Harness harness, String resourceName) throws Exception {
    // Every replica lists the resource, and only the leader counts instances.
    return harness.getStatus().findParents("instance_count").stream()
        .filter(resource -> resource.path("name").asText().equals(resourceName))
        .max(Comparator.comparingInt(resource -> resource.get("instance_count").asInt()))
        .orElseThrow();
  }
}
