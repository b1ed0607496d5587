package dev.quorate.jdbc.internal.session;

import java.util.List;

/** What the driver reports of a batch. A count may be {@code SUCCESS_NO_INFO}. */
public record BatchResult(List<Integer> updateCounts, BufferedRows generatedKeys) {}
