package dev.quorate.coordinator.diagnosis;

import dev.quorate.coordinator.diagnosis.DiagnosticRecord.BranchStep;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Decision;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Failure;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.LockWait;
import java.util.List;
import java.util.stream.Stream;

/** One node's records of some transactions. */
public record DiagnosticRecords(
    List<Decision> decisions,
    List<Failure> failures,
    List<LockWait> lockWaits,
    List<BranchStep> branchSteps) {
  public Stream<DiagnosticRecord> streamRecords() {
    return Stream.of(decisions, failures, lockWaits, branchSteps).flatMap(List::stream);
  }
}
