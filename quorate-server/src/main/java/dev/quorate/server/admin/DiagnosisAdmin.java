package dev.quorate.server.admin;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.quorate.coordinator.diagnosis.DiagnosticLog.Category;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Decision;
import dev.quorate.coordinator.diagnosis.DiagnosticRecords;
import dev.quorate.protocol.ResourceName;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Explains recent transactions. Any node may have led one of their groups, so it asks all that were
 * reachable in {@code status}, and needs no leader. It is not thread-safe.
 */
public final class DiagnosisAdmin {
  private final AdminClient client;
  private final ClusterStatus status;
  private int minAnswerCount;

  public DiagnosisAdmin(AdminClient client, ClusterStatus status) {
    this.client = client;
    this.status = status;
    minAnswerCount = status.nodes().size();
  }

  /** Returns the smallest number of nodes that have answered a request of this object. */
  public int getMinAnswerCount() {
    return minAnswerCount;
  }

  /** Returns up to {@code maxCount} diagnoses, the latest decision first. */
  public List<TransactionDiagnosis> listDiagnoses(Category category, int maxCount) {
    var request = new AdminRequest.ListDecisions(category, maxCount);
    List<Long> transactionIds =
        callNodes(request, Decision[].class).stream()
            .flatMap(Stream::of)
            .sorted(comparingLong(Decision::timeMs).reversed())
            .limit(maxCount)
            .map(Decision::transactionId)
            .toList();
    return transactionIds.isEmpty() ? List.of() : findDiagnoses(transactionIds);
  }

  private <R> List<R> callNodes(AdminRequest request, Class<R> resultType) {
    List<R> answers = client.callReachableNodes(status, request, resultType);
    minAnswerCount = Math.min(minAnswerCount, answers.size());
    return answers;
  }

  /** Omits the transactions whose decision no node remembers. */
  List<TransactionDiagnosis> findDiagnoses(List<Long> transactionIds) {
    var request = new AdminRequest.FindDiagnosticRecords(transactionIds);
    List<DiagnosticRecords> answers = callNodes(request, DiagnosticRecords.class);
    Map<Long, List<DiagnosticRecord>> recordsByTransaction =
        answers.stream()
            .flatMap(DiagnosticRecords::streamRecords)
            .collect(groupingBy(DiagnosticRecord::transactionId));
    Map<Long, String> resourceNames =
        status.groups().stream()
            .flatMap(group -> group.resources().stream())
            .map(resource -> new ResourceName(resource.name()))
            .collect(toMap(ResourceName::computeId, ResourceName::value, (first, _) -> first));
    return answers.stream()
        .flatMap(answer -> answer.decisions().stream())
        .sorted(comparingLong(Decision::timeMs).reversed())
        .map(
            decision -> {
              var records = recordsByTransaction.getOrDefault(decision.transactionId(), List.of());
              return new DiagnosisBuilder(decision, records, resourceNames).buildDiagnosis();
            })
        .toList();
  }
}
