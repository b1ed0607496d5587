package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.diagnosis.DiagnosticRecord;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.BranchStep;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.BranchStep.Kind;
import dev.quorate.coordinator.diagnosis.DiagnosticRecord.Decision;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiagnosisBuilderTest {
  private static final long STOCK = 1;
  private static final long WALLET = 2;

  @ParameterizedTest
  @CsvSource({
    "600, Spent 2400 ms before its branch in wallet",
    "2990, Spent 2980 ms in its branch in stock",
    "3020, Spent 2990 ms in its branch in stock",
  })
  void delayBelongsToABranchUntilItsVote(long stockVoteMs, String expectedReason) {
    List<DiagnosticRecord> records =
        List.of(
            new BranchStep(7, stockVoteMs, STOCK, Kind.VOTED, 0),
            new BranchStep(7, 3_000, WALLET, Kind.JOINED, 0),
            new BranchStep(7, 3_010, WALLET, Kind.VOTED, 0),
            new BranchStep(7, 3_040, STOCK, Kind.RELEASED, 3_030));
    var builder =
        new DiagnosisBuilder(
            new Decision(7, 3_030, 3_030, null, 0),
            records,
            Map.of(STOCK, "stock", WALLET, "wallet"));

    assertThat(builder.buildDiagnosis().reason()).isEqualTo(expectedReason);
  }
}
