package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.Catalog;
import java.util.List;
import java.util.Map;

/**
 * The instances of one service process.
 *
 * @param name unique within a run, also among restarts, because it names a history file
 * @param instanceIndexes {@link Catalog} indexes
 * @param jdbcUrls by {@link Catalog} index, for at least the databases of these instances
 * @param bindHost the address on which branch calls are accepted
 * @param bindPort 0 for a free port
 */
public record ServiceHostSpec(
    String name,
    List<Integer> instanceIndexes,
    Map<Integer, String> jdbcUrls,
    SqlSettings settings,
    String bindHost,
    int bindPort) {}
