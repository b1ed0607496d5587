package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.quorate.server.config.Address;
import dev.quorate.server.security.Identity;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipAdminTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @Test
  void revocationIsNotConfirmedWhileANodeWithoutItMayLead() {
    assertThatIOException()
        .isThrownBy(() -> checkRevocation(/* leaderNodeId= */ 0, List.of(1, 2)))
        .withMessageContaining("the nodes [3] may still lead group 0");
    assertThatIOException().isThrownBy(() -> checkRevocation(/* leaderNodeId= */ 3, List.of(1, 2)));
  }

  @Test
  void revocationIsConfirmedByTheLeaderOrByAllMembers() {
    assertThatNoException().isThrownBy(() -> checkRevocation(/* leaderNodeId= */ 1, List.of(1, 2)));
    assertThatNoException().isThrownBy(() -> checkRevocation(/* leaderNodeId= */ 0, NODE_IDS));
  }

  private static void checkRevocation(int leaderNodeId, List<Integer> storedIds)
      throws IOException {
    List<NodeStatus> nodes =
        NODE_IDS.stream()
            .map(
                id ->
                    new NodeStatus(
                        id, new Address("localhost", id), null, null, 3, List.of(), null, null))
            .toList();
    GroupStatus group =
        new GroupStatus(0, leaderNodeId, 1, NODE_IDS, List.of(), List.of(), 0, 0, List.of());
    MembershipAdmin.checkRevocation(
        new ClusterStatus("cluster", nodes, List.of(group)),
        storedIds,
        new Identity.Service(List.of("stock")));
  }
}
