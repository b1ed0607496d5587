package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.OutboxDatabase;
import java.sql.Connection;

/** Marks the connections of a data source in prepared mode. */
public interface PreparedConnection extends Connection, OutboxDatabase.Provider {}
