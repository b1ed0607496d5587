package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The undos and confirms of one batch. The batch, its report and the report's log entry list every
 * branch, and that entry releases every key and mark, so those are limited too. The last order may
 * exceed these two limits by the size of one transaction.
 */
final class OrderSelection {
  private static final int MAX_BRANCH_COUNT = 8_192;

  private final List<Pending> orders = new ArrayList<>();
  private final int maxOrderCount;
  private int branchCount;
  private int keyCount;

  OrderSelection(int maxOrderCount) {
    this.maxOrderCount = maxOrderCount;
  }

  List<Pending> getOrders() {
    return orders;
  }

  boolean isFull() {
    return orders.size() >= maxOrderCount
        || branchCount >= MAX_BRANCH_COUNT
        || keyCount >= Limits.MAX_KEY_COUNT;
  }

  void addOrder(Pending order) {
    orders.add(order);
    branchCount += order.preparedBranchCount() + order.unvotedBranchIds().length;
    keyCount += order.writeKeys().length + order.reservationKeys().length + order.marks().length;
  }
}
