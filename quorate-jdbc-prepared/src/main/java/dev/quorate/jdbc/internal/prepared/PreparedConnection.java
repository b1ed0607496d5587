package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;

/** Marks the connections of a data source in prepared mode. */
public interface PreparedConnection extends Connection {}
