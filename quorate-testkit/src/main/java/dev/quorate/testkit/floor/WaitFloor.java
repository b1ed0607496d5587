package dev.quorate.testkit.floor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.raft.storage.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The floor of one wait for the coordinator. A client sends one byte to a leader over loopback TCP.
 * The leader forwards it to a follower, both sync a block on their log threads, and the replies
 * return. One operation is in flight, and none has any logic. See
 * journal/decisions/runtime/batch-level.md.
 */
public final class WaitFloor {
  private static final int UNSYNCED_REQUEST = 0;
  private static final int SYNCED_REQUEST = 1;
  private static final long WARMUP_NANOS = MILLISECONDS.toNanos(250);
  private static final long MEASUREMENT_NANOS = MILLISECONDS.toNanos(500);

  /** Lets every thread fall asleep, as between the requests of a light load. */
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(1);

  private WaitFloor() {}

  /** Returns the median latency, with temporary logs in {@code directory}. It takes about 1 s. */
  public static double measureMedianMs(Disk disk, Path directory) throws IOException {
    try (FloorLog leaderLog = new FloorLog(disk, directory.resolve("floor-leader.log"));
        FloorLog followerLog = new FloorLog(disk, directory.resolve("floor-follower.log"));
        ExecutorService replicas = Executors.newCachedThreadPool();
        ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        Socket client = connectTo(listener);
        Socket leader = listener.accept();
        Socket leaderToFollower = connectTo(listener);
        Socket follower = listener.accept()) {
      List<CompletableFuture<Void>> services =
          List.of(
              CompletableFuture.runAsync(
                  () -> serveRequests(leader, leaderLog, leaderToFollower), replicas),
              CompletableFuture.runAsync(
                  () -> serveRequests(follower, followerLog, null), replicas));
      // Unsynced requests are fast enough to get the code compiled.
      sendRequests(client, UNSYNCED_REQUEST, WARMUP_NANOS, 0);
      List<Long> latenciesNanos =
          sendRequests(client, SYNCED_REQUEST, MEASUREMENT_NANOS, PAUSE_NANOS);
      client.shutdownOutput();
      services.forEach(CompletableFuture::join);
      return (double) latenciesNanos.get(latenciesNanos.size() / 2) / 1e6;
    }
  }

  private static Socket connectTo(ServerSocket listener) throws IOException {
    return new Socket(listener.getInetAddress(), listener.getLocalPort());
  }

  /** Returns the sorted latencies of at least one request. */
  private static List<Long> sendRequests(
      Socket leader, int request, long durationNanos, long pauseNanos) throws IOException {
    List<Long> latenciesNanos = new ArrayList<>();
    long endNanos = System.nanoTime() + durationNanos;
    do {
      LockSupport.parkNanos(pauseNanos);
      long startNanos = System.nanoTime();
      leader.getOutputStream().write(request);
      awaitReply(leader);
      latenciesNanos.add(System.nanoTime() - startNanos);
    } while (System.nanoTime() < endNanos);
    return latenciesNanos.stream().sorted().toList();
  }

  private static void serveRequests(Socket sender, FloorLog log, @Nullable Socket follower) {
    try (sender;
        follower) {
      for (int request = sender.getInputStream().read();
          request >= 0;
          request = sender.getInputStream().read()) {
        CompletableFuture<Void> append = log.appendBlock(request == SYNCED_REQUEST);
        if (follower != null) {
          follower.getOutputStream().write(request);
          awaitReply(follower);
        }
        append.join();
        sender.getOutputStream().write(request);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void awaitReply(Socket replica) throws IOException {
    if (replica.getInputStream().read() < 0) {
      throw new IOException("A replica of the floor measurement failed to write its log");
    }
  }
}
