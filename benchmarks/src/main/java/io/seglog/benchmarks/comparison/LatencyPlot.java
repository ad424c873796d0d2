package io.seglog.benchmarks.comparison;

import io.seglog.loadgen.PhaseResult;
import java.util.List;
import java.util.Locale;

/** An SVG scatter plot of acknowledgement p99 against rate, on logarithmic axes. */
final class LatencyPlot {
  private static final List<String> COLORS =
      List.of("#0072b2", "#56b4e9", "#e69f00", "#d55e00", "#009e73");
  private static final int LEFT = 70;
  private static final int BOTTOM = 360;
  private static final int DECADE_COUNT = 4;
  private static final int DECADE_WIDTH = 130;
  private static final int DECADE_HEIGHT = 80;
  private static final int RIGHT = LEFT + DECADE_COUNT * DECADE_WIDTH;
  private static final int TOP = BOTTOM - DECADE_COUNT * DECADE_HEIGHT;
  private static final long MIN_RATE = 200;
  private static final double LIMIT_MILLIS = 25;

  private final StringBuilder elements = new StringBuilder();
  private int seriesCount;

  LatencyPlot(String workloadName) {
    addText(
        LEFT,
        TOP - 16,
        "black",
        workloadName + ": acknowledgement p99 against records/s; the red line is the 25 ms limit");
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      long factor = Math.powExact(10L, decade);
      int x = LEFT + decade * DECADE_WIDTH;
      int y = BOTTOM - decade * DECADE_HEIGHT;
      elements.append(
          "<path d='M%d %dV%dM%d %dH%d' stroke='#ddd'/>\n"
              .formatted(x, TOP, BOTTOM, LEFT, y, RIGHT));
      addText(x - 20, BOTTOM + 20, "black", String.format(Locale.US, "%,d", MIN_RATE * factor));
      addText(4, y + 4, "black", factor + " ms");
    }
    elements.append(
        "<path d='M%d %dH%d' stroke='red'/>\n".formatted(LEFT, computeY(LIMIT_MILLIS), RIGHT));
  }

  void addSeries(String name, List<PhaseResult> phases) {
    String color = COLORS.get(seriesCount++ % COLORS.size());
    addText(RIGHT + 12, TOP + 18 * seriesCount, color, name);
    for (PhaseResult phase : phases) {
      long x =
          LEFT + scaleLogarithm((double) phase.acknowledgedPerSecond() / MIN_RATE, DECADE_WIDTH);
      elements.append(
          "<circle cx='%d' cy='%d' r='3' fill='%s'/>\n"
              .formatted(x, computeY(phase.acknowledgementMillis().p99()), color));
    }
  }

  String formatSvg() {
    return "<svg xmlns='http://www.w3.org/2000/svg' width='740' height='390'"
        + " font-family='sans-serif' font-size='12'>\n"
        + "<rect width='100%' height='100%' fill='white'/>\n"
        + elements
        + "</svg>\n";
  }

  private void addText(int x, int y, String color, String text) {
    elements.append("<text x='%d' y='%d' fill='%s'>%s</text>\n".formatted(x, y, color, text));
  }

  private static long computeY(double latencyMillis) {
    return BOTTOM - scaleLogarithm(latencyMillis, DECADE_HEIGHT);
  }

  private static long scaleLogarithm(double ratio, int decadeSize) {
    return Math.round(Math.clamp(Math.log10(ratio), 0, DECADE_COUNT) * decadeSize);
  }
}
