package dev.quorate.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;

class IntervalSetTest {

  @Property(seed = "1")
  void agreesWithPointwiseMembership(
      @ForAll @Size(max = 8) List<@From("createIntervals") Interval> members,
      @ForAll("createIntervals") Interval query) {
    IntervalSet set = new IntervalSet(members.stream());
    LongPredicate isMember =
        timeUs -> members.stream().anyMatch(member -> member.containsTime(timeUs));

    assertThat(set.overlapsRange(query.startUs(), query.endUs()))
        .isEqualTo(LongStream.rangeClosed(query.startUs(), query.endUs()).anyMatch(isMember));
    assertThat(set.measureOutsideUs(query.startUs(), query.endUs()))
        .isEqualTo(
            LongStream.range(query.startUs(), query.endUs()).filter(isMember.negate()).count());
  }

  @Provide
  Arbitrary<Interval> createIntervals() {
    return Combinators.combine(
            Arbitraries.longs().between(0, 100), Arbitraries.longs().between(0, 30))
        .as((startUs, durationUs) -> new Interval(startUs, startUs + durationUs));
  }
}
