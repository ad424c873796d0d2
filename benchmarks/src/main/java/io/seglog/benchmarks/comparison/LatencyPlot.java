package io.seglog.benchmarks.comparison;

import io.seglog.cli.output.SvgImage;
import io.seglog.loadgen.PhaseResult;
import java.util.List;
import java.util.Locale;

/** An SVG scatter plot of acknowledgement p99 against rate, on logarithmic axes. */
final class LatencyPlot {

  private static final int LEFT = 70;
  private static final int BOTTOM = 360;
  private static final int DECADE_COUNT = 4;
  private static final int DECADE_WIDTH = 130;
  private static final int DECADE_HEIGHT = 80;
  private static final int RIGHT = LEFT + DECADE_COUNT * DECADE_WIDTH;
  private static final int TOP = BOTTOM - DECADE_COUNT * DECADE_HEIGHT;
  private static final long MIN_RATE = 200;
  private static final double LIMIT_MILLIS = 25;

  private final SvgImage image = new SvgImage(740, 390);
  private int seriesCount;

  LatencyPlot(String workloadName) {
    image.addText(
        LEFT,
        TOP - 16,
        "black",
        workloadName + ": acknowledgement p99 against records/s; the red line is the 25 ms limit");
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      long factor = Math.powExact(10L, decade);
      int x = LEFT + decade * DECADE_WIDTH;
      int y = BOTTOM - decade * DECADE_HEIGHT;
      image.addElement(
          "<path d='M%d %dV%dM%d %dH%d' stroke='#ddd'/>".formatted(x, TOP, BOTTOM, LEFT, y, RIGHT));
      image.addText(
          x - 20, BOTTOM + 20, "black", String.format(Locale.US, "%,d", MIN_RATE * factor));
      image.addText(4, y + 4, "black", factor + " ms");
    }
    image.addElement(
        "<path d='M%d %dH%d' stroke='red'/>".formatted(LEFT, computeY(LIMIT_MILLIS), RIGHT));
  }

  void addSeries(String name, List<PhaseResult> phases) {
    String color = SvgImage.getSeriesColor(seriesCount++);
    image.addText(RIGHT + 12, TOP + 18 * seriesCount, color, name);
    for (PhaseResult phase : phases) {
      long x =
          LEFT + scaleLogarithm((double) phase.acknowledgedPerSecond() / MIN_RATE, DECADE_WIDTH);
      image.addElement(
          "<circle cx='%d' cy='%d' r='3' fill='%s'/>"
              .formatted(x, computeY(phase.acknowledgementMillis().p99()), color));
    }
  }

  String formatSvg() {
    return image.formatDocument();
  }

  private static long computeY(double latencyMillis) {
    return BOTTOM - scaleLogarithm(latencyMillis, DECADE_HEIGHT);
  }

  private static long scaleLogarithm(double ratio, int decadeSize) {
    return Math.round(Math.clamp(Math.log10(ratio), 0, DECADE_COUNT) * decadeSize);
  }
}
