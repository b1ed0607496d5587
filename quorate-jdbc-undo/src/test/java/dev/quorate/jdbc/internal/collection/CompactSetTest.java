package dev.quorate.jdbc.internal.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactSetTest {
  @ParameterizedTest
  @ValueSource(ints = {2, CompactSet.MAX_ARRAY_LENGTH, 3 * CompactSet.MAX_ARRAY_LENGTH})
  void behavesLikeLinkedHashSet(int valueCount) {
    Random random = new Random(valueCount);
    Set<Integer> actual = new CompactSet<>();
    Set<Integer> expected = new LinkedHashSet<>();
    for (int stepIndex = 0; stepIndex < 3_000; stepIndex++) {
      Integer value = random.nextInt(valueCount);
      List<Integer> values =
          random.ints(random.nextInt(valueCount), 0, valueCount).boxed().toList();
      Predicate<Set<Integer>> operation =
          switch (random.nextInt(10)) {
            case 0 -> set -> set.removeIf(element -> element <= value);
            case 1 -> set -> set.removeAll(values);
            case 2 -> set -> set.addAll(values);
            case 3 -> set -> set.addAll(new CompactSet<>(values));
            case 4 -> set -> set.remove(value);
            case 5 -> set -> set.contains(value);
            case 6 -> CompactSetTest::clearSet;
            default -> set -> set.add(value);
          };

      assertThat(operation.test(actual)).isEqualTo(operation.test(expected));

      List<Integer> visited = new ArrayList<>();
      actual.forEach(visited::add);
      assertThat(visited).isEqualTo(List.copyOf(expected)).isEqualTo(List.copyOf(actual));
      assertThat(actual.stream().toList()).isEqualTo(visited);
      assertThat(actual.equals(expected) && actual.hashCode() == expected.hashCode()).isTrue();
    }
  }

  private static boolean clearSet(Set<Integer> set) {
    set.clear();
    return set.isEmpty();
  }
}
