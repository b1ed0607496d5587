package dev.quorate.client;

/**
 * What all instances of a resource agree on, as its group has logged it.
 *
 * @param version the log index of the latest change, or 0 if nothing is declared yet
 * @param previousVersion the version that this one has replaced
 * @param content text that only the instances interpret
 */
public record LoggedDeclarations(long version, long previousVersion, String content) {
  public static final LoggedDeclarations NONE = new LoggedDeclarations(0, 0, "");
}
