package dev.quorate.testkit.report;

import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/** Draws a {@link Timeline} as an SVG document with one panel per figure, and the faults shaded. */
public final class TimelinePlot {
  private static final int WIDTH = 960;
  private static final int PLOT_LEFT = 80;
  private static final int PLOT_WIDTH = 860;
  private static final int HEADER_HEIGHT = 64;
  private static final int PANEL_HEIGHT = 170;
  private static final int PLOT_HEIGHT = 120;
  private static final int MAX_LABELED_FAULT_COUNT = 16;

  /** The Okabe-Ito palette, which readers with color vision deficiency can tell apart. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

  private record Panel(String title, boolean isLogarithmic, List<Timeline.Series> series) {}

  private final StringBuilder svg = new StringBuilder();
  private final RunLog log;
  private final double durationS;

  private TimelinePlot(RunLog log) {
    this.log = log;
    durationS = log.workload().getDurationMs() / 1e3;
  }

  public static String renderSvg(Timeline timeline, String title) {
    List<Panel> panels =
        List.of(
            new Panel("Transactions per second", false, timeline.listThroughputSeries()),
            new Panel("p99 latency of commits (ms)", true, timeline.listLatencySeries()),
            new Panel("Backlog", false, timeline.listBacklogSeries()),
            new Panel("Coordinator RSS (GiB)", false, timeline.listMemorySeries()));
    return new TimelinePlot(timeline.getLog()).renderPanels(title, panels);
  }

  private String renderPanels(String title, List<Panel> panels) {
    int height = HEADER_HEIGHT + panels.size() * PANEL_HEIGHT + 16;
    appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
        WIDTH, height);
    appendElement("<rect width='100%%' height='100%%' fill='white'/>");
    appendElement(
        "<text x='%d' y='22' font-size='15' font-weight='bold'>%s</text>",
        PLOT_LEFT, escapeText(title));
    drawFaults(height - 46);
    for (int index = 0; index < panels.size(); index++) {
      drawPanel(panels.get(index), HEADER_HEIGHT + index * PANEL_HEIGHT + 20);
    }
    appendElement(
        "<text x='%d' y='%d' text-anchor='middle'>seconds</text>",
        PLOT_LEFT + PLOT_WIDTH / 2, height - 10);
    return svg.append("</svg>\n").toString();
  }

  private void drawFaults(int bottom) {
    List<FaultEvent.Injection> injections = log.streamEvents(FaultEvent.Injection.class).toList();
    for (int index = 0; index < injections.size(); index++) {
      FaultEvent.Injection injection = injections.get(index);
      double left = toX((injection.interval().startUs() - log.startUs()) / 1e6);
      double right = toX((injection.interval().endUs() - log.startUs()) / 1e6);
      int top = 30 + index % 3 * 11;
      appendElement(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#d55e00' opacity='0.1'><title>%s</title></rect>",
          left, top, Math.max(1, right - left), bottom - top, escapeText(injection.label()));
      if (injections.size() <= MAX_LABELED_FAULT_COUNT) {
        appendElement(
            "<text x='%.1f' y='%d' font-size='9'>%s</text>",
            left + 1, top + 9, escapeText(injection.label()));
      }
    }
  }

  private void drawPanel(Panel panel, int top) {
    double maximum =
        panel.series().stream()
            .flatMap(series -> series.points().stream())
            .mapToDouble(Timeline.Point::value)
            .max()
            .orElse(0);
    double[] ticks =
        panel.isLogarithmic() ? createLogarithmicTicks(maximum) : createLinearTicks(maximum, 4);
    DoubleUnaryOperator scale =
        panel.isLogarithmic() ? value -> Math.log10(Math.max(1, value)) : value -> value;
    DoubleUnaryOperator toY =
        value ->
            top
                + PLOT_HEIGHT
                    * (1
                        - scale.applyAsDouble(value)
                            / scale.applyAsDouble(ticks[ticks.length - 1]));
    appendElement(
        "<text x='%d' y='%d' font-weight='bold'>%s</text>", PLOT_LEFT, top - 8, panel.title());
    for (double tick : ticks) {
      double y = toY.applyAsDouble(tick);
      appendElement("<path d='M%d %.1fh%d' stroke='#ddd'/>", PLOT_LEFT, y, PLOT_WIDTH);
      appendElement(
          "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          PLOT_LEFT - 6, y + 4, formatTick(tick));
    }
    DoubleStream.of(createLinearTicks(durationS, 12))
        .filter(tick -> tick <= durationS)
        .forEach(
            tick ->
                appendElement(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                    toX(tick), top + PLOT_HEIGHT + 16, formatTick(tick)));
    StringBuilder legend = new StringBuilder();
    for (int index = 0; index < panel.series().size(); index++) {
      Timeline.Series series = panel.series().get(index);
      String color = COLORS.get(index % COLORS.size());
      appendElement(
          "<polyline fill='none' stroke='%s' stroke-width='1.3' points='%s'/>",
          color,
          series.points().stream()
              .map(
                  point ->
                      String.format(
                          Locale.ROOT,
                          "%.1f,%.1f",
                          toX(point.timeS()),
                          toY.applyAsDouble(point.value())))
              .collect(joining(" ")));
      legend.append("<tspan fill='%s'>&#8195;%s</tspan>".formatted(color, series.name()));
    }
    appendElement(
        "<text x='%d' y='%d' text-anchor='end'>%s</text>", PLOT_LEFT + PLOT_WIDTH, top - 8, legend);
  }

  private double toX(double timeS) {
    return PLOT_LEFT + PLOT_WIDTH * Math.clamp(timeS / durationS, 0, 1);
  }

  @FormatMethod
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  /**
   * Returns ticks from 0 to at least {@code maximum}, in steps of 1, 2 or 5 times a power of 10.
   */
  private static double[] createLinearTicks(double maximum, int maxStepCount) {
    double minimumStep = (maximum > 0 ? maximum : 1) / maxStepCount;
    double power = Math.pow(10, Math.floor(Math.log10(minimumStep)));
    double step =
        DoubleStream.of(1, 2, 5)
            .map(factor -> factor * power)
            .filter(candidate -> candidate >= minimumStep)
            .findFirst()
            .orElse(10 * power);
    return DoubleStream.iterate(0, tick -> tick + step)
        .limit(Math.max(1, (long) Math.ceil(maximum / step)) + 1)
        .toArray();
  }

  private static double[] createLogarithmicTicks(double maximum) {
    return DoubleStream.iterate(1, tick -> tick / 10 < Math.max(maximum, 100), tick -> tick * 10)
        .toArray();
  }

  private static String formatTick(double tick) {
    return new BigDecimal(tick, new MathContext(6)).stripTrailingZeros().toPlainString();
  }

  private static String escapeText(String text) {
    return text.replaceAll("\\p{Cntrl}", " ")
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;");
  }
}
