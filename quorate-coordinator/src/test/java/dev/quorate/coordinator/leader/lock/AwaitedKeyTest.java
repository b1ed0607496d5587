package dev.quorate.coordinator.leader.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.leader.lock.DependencyWaits.Dependency;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AwaitedKeyTest {
  @Property(tries = 300, seed = "1")
  void releaseVisitsExactlyTheDependenciesThatItAffects(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongSet holders = LongOpenHashSet.of(1, 2, 3, 4);
    AwaitedKey key = new AwaitedKey(holders.size());
    Map<Dependency, Set<Long>> model = new LinkedHashMap<>();
    Set<Dependency> notified = new HashSet<>();
    long sequence = 1;
    for (int step = 0; step < 60; step++) {
      long id = random.nextLong(1, 7);
      if (random.nextInt(3) == 0 && holders.longStream().anyMatch(holder -> holder != id)) {
        Dependency dependency = new Dependency(null, id, null);
        dependency.sequence = ++sequence;
        key.addDependency(dependency, holders.contains(id));
        model.put(dependency, new HashSet<>(holders));
        model.get(dependency).remove(id);
      } else if (holders.add(id)) {
        key.addHolder(id, sequence);
      } else {
        holders.remove(id);
        List<Dependency> affected =
            model.keySet().stream().filter(each -> model.get(each).remove(id)).toList();
        if (random.nextBoolean()) {
          assertThat(key.listObservers(id, true, _ -> false))
              .isEqualTo(affected.stream().filter(notified::add).toList());
        }
        assertThat(key.removeHolder(id))
            .containsExactlyInAnyOrderElementsOf(
                affected.stream().filter(each -> model.get(each).isEmpty()).toList());
      }
      model.forEach(
          (dependency, expected) -> {
            LongSet blockers = new LongOpenHashSet();
            key.addIncludedHolders(dependency, holders, blockers, 2);
            assertThat(List.copyOf(blockers))
                .isSubsetOf(expected)
                .hasSize(Math.min(2, expected.size()));
          });
    }
  }
}
