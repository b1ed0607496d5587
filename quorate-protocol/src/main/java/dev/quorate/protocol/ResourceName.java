package dev.quorate.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a database or another participant. The name alone determines the resource's id and
 * group, so both functions are part of the stored format and never change.
 */
public record ResourceName(String value) {
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
  private static final Pattern NUMBERED_NAME = Pattern.compile("(.*?)([0-9]{1,9})");

  public ResourceName {
    if (value.length() > Limits.MAX_RESOURCE_NAME_LENGTH || !VALID_NAME.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "A resource name has 1 to "
              + Limits.MAX_RESOURCE_NAME_LENGTH
              + " ASCII letters, digits, '.', '_' and '-', and starts with a letter or digit");
    }
  }

  /** Computes the id that stands for this name in requests and in the log. */
  public long computeId() {
    return Digests.computeHash(value);
  }

  /**
   * Computes the resource group. Numbered shards ({@code stock-00}, {@code stock-01}) take
   * consecutive groups, which spreads them more evenly than a hash of the whole name does.
   */
  public int computeGroupId(int groupCount) {
    Matcher numbered = NUMBERED_NAME.matcher(value);
    return numbered.matches()
        ? (Math.floorMod(Digests.computeHash(numbered.group(1)), groupCount)
                + Integer.parseInt(numbered.group(2)))
            % groupCount
        : Math.floorMod(Digests.computeHash(value), groupCount);
  }

  @Override
  public String toString() {
    return value;
  }
}
