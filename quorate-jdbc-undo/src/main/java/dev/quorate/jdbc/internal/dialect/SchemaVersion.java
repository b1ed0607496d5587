package dev.quorate.jdbc.internal.dialect;

/** A result of {@link Dialect#readSchemaVersion}. Equal versions have the same definitions. */
public interface SchemaVersion {
  SchemaVersion UNKNOWN = new SchemaVersion() {};
}
