package dev.quorate.checkout;

import java.time.Duration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import jdk.jfr.consumer.RecordedClass;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Counts what request threads wait for, in flight recordings of the services. It uses only events
 * of the JDK, so it treats every mode alike and omits phase two, which runs on other threads.
 */
final class WaitCounter {
  static final String RECORDING_OPTIONS =
      "settings=none +jdk.SocketRead#enabled=true +jdk.SocketWrite#enabled=true"
          + " +jdk.ThreadPark#enabled=true +jdk.ThreadPark#stackTrace=true +jdk.SocketWrite#stackTrace=true";

  private static final Pattern REQUEST_THREAD_NAME = Pattern.compile("http-nio-.*-exec-\\d+");

  private final Set<Integer> databasePorts;
  private final List<Duration> coordinatorWaits = new ArrayList<>();
  private int roundTripCount;

  WaitCounter(Databases databases) {
    databasePorts = Set.of(databases.postgresql().getPort(), databases.mysql().getPort());
  }

  void addRecording(Path file) throws IOException {
    List<RecordedEvent> events = new ArrayList<>(RecordingFile.readAllEvents(file));
    events.sort(Comparator.comparing(RecordedEvent::getStartTime));
    Set<String> threadsAwaitingReply = new HashSet<>();
    for (RecordedEvent event : events) {
      String threadName = event.getThread() == null ? "" : event.getThread().getJavaName();
      if (!REQUEST_THREAD_NAME.matcher(threadName).matches()) {
        continue;
      }
      String type = event.getEventType().getName();
      if (type.equals("jdk.ThreadPark")) {
        if (isFutureWait(event)) {
 coordinatorWaits.add(event.getDuration());
}
      } else if (databasePorts.contains(event.getInt("port"))) {
        if (type.equals("jdk.SocketWrite")) {
          threadsAwaitingReply.add(threadName);
        } else if (threadsAwaitingReply.remove(threadName)) {
          roundTripCount++;
        }
      }
    }
  }

  /** Returns how often a thread read from a database after writing to it. */
  int getRoundTripCount() {
    return roundTripCount;
  }

  int getCoordinatorWaitCount() {
    return coordinatorWaits.size();
  }

  /** Returns the median wait for the coordinator, or 0 if there was none. */
  double computeMedianWaitMs() {
    return coordinatorWaits.stream()
        .sorted()
        .skip(coordinatorWaits.size() / 2)
        .mapToDouble(wait -> (double) wait.toNanos() / 1e6)
        .findFirst()
        .orElse(0);
  }

  /** Both coordinators' clients block on a future, and nothing else in the services does. */
  private static boolean isFutureWait(RecordedEvent park) {
    RecordedClass blocker = park.getClass("parkedClass");
    return blocker != null && blocker.getName().startsWith(CompletableFuture.class.getName());
  }
}
