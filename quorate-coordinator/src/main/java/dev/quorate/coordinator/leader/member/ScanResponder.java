package dev.quorate.coordinator.leader.member;

import dev.quorate.coordinator.command.MemberList;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.HomeTerm;
import dev.quorate.coordinator.format.ScanReport;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers a {@code MemberScan}. The report follows an entry of this leader, so no leader of release
 * 0.2 can grant another branch.
 */
public final class ScanResponder {
  private final LeaderContext context;
  private final Set<HomeTerm> unappliedTerms = new HashSet<>();

  public ScanResponder(LeaderContext context) {
    this.context = context;
  }

  public void handleScan(GroupMessage scan) {
    HomeTerm homeTerm =
        HomeTerm.newBuilder()
            .setGroupId(scan.getSourceGroupId())
            .setTerm(scan.getSourceTerm())
            .build();
    if (unappliedTerms.add(homeTerm)) {
      context.proposals.runAfterApply(
          () -> sendReport(homeTerm, new LongOpenHashSet(scan.getScanTransactionIdsList())));
    }
  }

  private void sendReport(HomeTerm homeTerm, LongSet transactionIds) {
    unappliedTerms.remove(homeTerm);
    WordWriter lists = new WordWriter();
    for (Resource resource : context.state.getResources()) {
      for (long transactionId : resource.copyOpenIds()) {
        if (transactionIds.contains(transactionId)) {
          listMembers(resource, transactionId).writeTo(lists);
        }
      }
    }
    GroupChannel home = context.channels.get(homeTerm.getGroupId());
    home.getMessage()
        .setScanReport(
            ScanReport.newBuilder()
                .setHomeTerm(homeTerm.getTerm())
                .setMemberLists(lists.takeWords()));
    // The home leader has dropped the deliveries that preceded the report.
    home.scheduleRetransmission();
  }

  private MemberList listMembers(Resource resource, long transactionId) {
    List<Member> members = new ArrayList<>();
    for (long branchId : resource.listOpenBranchIds(transactionId)) {
      members.add(new Member(context.groupId, resource.getId(), branchId, Vote.VOTE_UNSPECIFIED));
    }
    return new MemberList(transactionId, /* isComplete= */ false, members);
  }
}
