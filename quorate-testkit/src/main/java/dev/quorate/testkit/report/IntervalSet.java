package dev.quorate.testkit.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** An immutable union of intervals. */
final class IntervalSet {
  /** Disjoint and in ascending order. */
  private final List<Interval> intervals = new ArrayList<>();

  IntervalSet(Stream<Interval> members) {
    members
        .sorted(Comparator.comparingLong(Interval::startUs))
        .forEachOrdered(this::appendInterval);
  }

  Stream<Interval> streamIntervals() {
    return intervals.stream();
  }

  /** Returns whether the set has a time in common with {@code [fromUs, toUs]}. */
  boolean overlapsRange(long fromUs, long toUs) {
    int index = findFirstIndexEndingAfter(fromUs);
    return index < intervals.size() && intervals.get(index).startUs() <= toUs;
  }

  /** Returns how much of {@code [fromUs, toUs)} is not in the set. */
  long measureOutsideUs(long fromUs, long toUs) {
    long outsideUs = Math.max(0, toUs - fromUs);
    for (int index = findFirstIndexEndingAfter(fromUs);
        outsideUs > 0 && index < intervals.size() && intervals.get(index).startUs() < toUs;
        index++) {
      Interval interval = intervals.get(index);
      outsideUs -= Math.min(toUs, interval.endUs()) - Math.max(fromUs, interval.startUs());
    }
    return outsideUs;
  }

  private int findFirstIndexEndingAfter(long timeUs) {
    int low = 0;
    int high = intervals.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (intervals.get(middle).endUs() > timeUs) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private void appendInterval(Interval next) {
    if (!intervals.isEmpty() && next.startUs() <= intervals.getLast().endUs()) {
      Interval previous = intervals.removeLast();
      intervals.add(new Interval(previous.startUs(), Math.max(previous.endUs(), next.endUs())));
    } else if (next.getDurationUs() > 0) {
      intervals.add(next);
    }
  }
}
