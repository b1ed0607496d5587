package dev.quorate.jdbc.internal.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.catalog.Tuple;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowPreviewsTest {
  private static final Tuple IMAGE = new Tuple(new Object[] {1L});

  private final RowPreviews previews = new RowPreviews();

  @Test
  void oneDebitRefreshesAnImageWhileTheOthersUseItUntilItExpires() {
    previews.putImage(List.of(), IMAGE, 0);

    assertThat(previews.findImage(List.of(), MILLISECONDS.toNanos(20))).isEqualTo(IMAGE);
    assertThat(previews.findImage(List.of(), MILLISECONDS.toNanos(21))).isNull();
    assertThat(previews.findImage(List.of(), MILLISECONDS.toNanos(250))).isEqualTo(IMAGE);
    assertThat(previews.findImage(List.of(), MILLISECONDS.toNanos(251))).isNull();
  }

  @Test
  void imageServesOnlyEqualPredicatesAndEndsWithAMismatch() {
    previews.putImage(List.of(5L), IMAGE, 0);
    assertThat(previews.findImage(List.of(6L), 0)).isNull();

    previews.putImage(List.of(6L), null, 0);
    assertThat(previews.findImage(List.of(5L), 0)).isNull();
  }
}
