package io.seglog.systemtests.scale;

import io.seglog.systemtests.scale.Timeline.Series;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Draws the 99th percentile and the maximum of each second of a timeline as an SVG image. */
final class TimelinePlot {
  private static final int LEFT = 60;
  private static final int TOP = 30;
  private static final int WIDTH = 680;
  private static final int HEIGHT = 250;
  private static final int TIME_LABEL_COUNT = 12;
  private static final List<String> DECADE_LABELS =
      List.of("1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s");

  private final SvgImage image = new SvgImage(900, 325);
  private final Timeline timeline;
  private final int firstSecond;
  private final int lastSecond;
  private int legendRowCount;

  TimelinePlot(Timeline timeline, int firstSecond, int lastSecond) {
    this.timeline = timeline;
    this.firstSecond = firstSecond;
    this.lastSecond = lastSecond;
  }

  String drawImage(String title, int faultSeconds) {

    image.addElement(
        "<rect x='%d' y='%d' width='%d' height='%d' fill='#fbeeee'/>"
            .formatted(getX(0), TOP, getX(faultSeconds) - getX(0), HEIGHT));
    image.addText(LEFT, TOP - 12, "black", title);
    drawAxes();
    for (Series series : Series.values()) {
      if (!timeline.listSeconds(series).isEmpty()) {
        drawSeries(series, 99, " p99", "none");
      }
    }
    drawSeries(Series.APPEND, 100, " max", "3");
    return image.formatDocument();
  }

  private void drawAxes() {
    for (int decade = 0; decade < DECADE_LABELS.size(); decade++) {
      int y = getY(Math.pow(10, decade));
      image.addElement("<path d='M%d %dh%d' stroke='#ddd'/>".formatted(LEFT, y, WIDTH));
      image.addText(10, y + 4, "black", DECADE_LABELS.get(decade));
    }
    int stepSeconds = 5 * Math.ceilDiv(lastSecond - firstSecond, 5 * TIME_LABEL_COUNT);
    for (int second = firstSecond / stepSeconds * stepSeconds;
        second <= lastSecond;
        second += stepSeconds) {
      image.addText(getX(second) - 5, TOP + HEIGHT + 16, "black", String.valueOf(second));
    }
    image.addText(
        LEFT,
        TOP + HEIGHT + 36,
        "black",
        "Second in which the operation was due; the fault is shaded");
  }

  private void drawSeries(
      Series series, double percentile, String labelSuffix, String dashPattern) {
    String color = SvgImage.getSeriesColor(List.of(Series.values()).indexOf(series));
    String points =
        timeline.listSeconds(series).stream()
            .filter(second -> second >= firstSecond && second < lastSecond)
            .map(second -> {
              int y = getY(timeline.getPercentileMillis(series, second, second + 1, percentile));
              return "%d,%d %d,%d".formatted(getX(second), y, getX(second + 1), y);
            })
            .collect(Collectors.joining(" "));
    image.addElement(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5' stroke-dasharray='%s'/>"
            .formatted(points, color, dashPattern));
    image.addText(
        LEFT + WIDTH + 10,
        TOP + 16 * ++legendRowCount,
        color,
        series.name().toLowerCase(Locale.ROOT).replace('_', ' ') + labelSuffix);
  }

  private int getX(int second) {
    return LEFT + WIDTH * (second - firstSecond) / (lastSecond - firstSecond);
  }

  private static int getY(double millis) {
    return TOP
        + HEIGHT
        - (int) (HEIGHT * Math.clamp(Math.log10(millis) / (DECADE_LABELS.size() - 1), 0, 1));
  }
}
