package dev.quorate.coordinator.home;

/** The home group's answer when a resource group reports a branch. */
public enum EnlistmentResult {
  /** The branch is a member of an undecided transaction. */
  ACCEPTED,
  /** The branch may not proceed. The resource has a member, so the outcome will reach it. */
  REFUSED,
  /** No outcome will reach the resource any more, so it discards what is still open (R5). */
  NOT_MEMBER,
  /**
   * The branch is one too many, so this enlistment rolled back. A repeated one gets another result.
   */
  OVER_LIMIT
}
