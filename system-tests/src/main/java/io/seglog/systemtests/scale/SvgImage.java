package io.seglog.systemtests.scale;

import java.util.List;

/** The canvas, labels and colors of a plot. */
final class SvgImage {
  /** Distinguishable with any type of color blindness. */
  private static final List<String> SERIES_COLORS =
      List.of("#0072b2", "#56b4e9", "#e69f00", "#009e73", "#cc79a7", "#666666", "#d55e00");

  private final StringBuilder elements = new StringBuilder();

  SvgImage(int width, int height) {
    addElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>"
            .formatted(width, height));
    addElement("<rect width='100%' height='100%' fill='white'/>");
  }

  static String getSeriesColor(int seriesIndex) {
    return SERIES_COLORS.get(seriesIndex % SERIES_COLORS.size());
  }

  void addElement(String markup) {
    elements.append(markup).append('\n');
  }

  void addText(int x, int y, String color, String text) {
    addElement(
        "<text x='%d' y='%d' fill='%s'>%s</text>"
            .formatted(x, y, color, text.replace("&", "&amp;").replace("<", "&lt;")));
  }

  String formatDocument() {
    return elements + "</svg>\n";
  }
}
