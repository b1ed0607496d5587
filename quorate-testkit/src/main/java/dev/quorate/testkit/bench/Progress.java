package dev.quorate.testkit.bench;

import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.report.Sample;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints the progress of a run. Times count from the start of the current load. Thread-safe. */
public final class Progress {
  private final PrintWriter output;
  private final long intervalUs;
  private long startUs;
  private long nextLineTimeUs;
  private @Nullable Sample previousSample;

  /** Prints rates once per {@code interval}. */
  public Progress(PrintWriter output, Duration interval) {
    this.output = output;
    intervalUs = interval.toNanos() / 1_000;
  }

  public synchronized void printLine(String message) {
    output.println(message);
    output.flush();
  }

  synchronized void startClock(long loadStartUs, Sample sample) {
    startUs = loadStartUs;
    nextLineTimeUs = loadStartUs + intervalUs;
    previousSample = sample;
  }

  synchronized void printEvent(String message) {
    printTimedLine(HistoryClock.getTimeUs(), message);
  }

  synchronized void printSample(Sample sample) {
    Sample previous = previousSample;
    if (previous == null || sample.timeUs() < nextLineTimeUs) {
      return;
    }
    double elapsedS = (sample.timeUs() - Math.max(previous.timeUs(), startUs)) / 1e6;
    printTimedLine(
        sample.timeUs(),
        String.format(
            Locale.ROOT,
            "%,8.0f commits/s %,7.0f rollbacks/s %,8d open %,10d pending branches",
            (sample.committedCount() - previous.committedCount()) / elapsedS,
            (sample.rolledBackCount() - previous.rolledBackCount()) / elapsedS,
            sample.openCount(),
            sample.backlogCount()));
    nextLineTimeUs = sample.timeUs() + intervalUs - (sample.timeUs() - startUs) % intervalUs;
    previousSample = sample;
  }

  private void printTimedLine(long timeUs, String message) {
    printLine(String.format(Locale.ROOT, "%6.1f s  %s", (timeUs - startUs) / 1e6, message));
  }
}
