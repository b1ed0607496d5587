package dev.quorate.protocol;

/** The format versions that this release can run at. See docs/operations/upgrades.md. */
public final class FormatVersions {
  /** The version of release 0.3, which an upgraded cluster keeps until an operator switches it. */
  public static final int V3 = 3;

  /** The version of release 0.4. */
  public static final int V4 = 4;

  /** The version of release 0.5. */
  public static final int V5 = 5;

  /** The highest version that this release supports, at which a new cluster starts. */
  public static final int LATEST = V5;

  private FormatVersions() {}

  /** Returns the version in a field that release 0.3 leaves unset. */
  public static int decodeVersion(int fieldValue) {
    return Math.max(V3, fieldValue);
  }

  /** The inverse of {@link #decodeVersion}. At version 3, a message equals that of release 0.3. */
  public static int encodeVersion(int version) {
    return version == V3 ? 0 : version;
  }

  /** Throws {@link IllegalArgumentException} unless this release can run at {@code version}. */
  public static void requireSupported(int version) {
    if (version < V3 || version > LATEST) {
      throw new IllegalArgumentException(
          "This release supports format versions %d to %d, not %d".formatted(V3, LATEST, version));
    }
  }
}
