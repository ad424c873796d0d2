package io.seglog.cli.output;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Formats records as aligned columns, which are named like the fields of their JSON form. */
public final class Tables {
  private static final int COLUMN_GAP = 2;

  private Tables() {}

  /** Formats {@code rows}, which must not be empty, with a header line. */
  public static String formatTable(List<? extends Record> rows) {
    var lines = new ArrayList<List<String>>();
    for (Record row : rows) {
      JsonObject fields = Json.GSON.toJsonTree(row).getAsJsonObject();
      if (lines.isEmpty()) {
        lines.add(fields.keySet().stream().map(name -> name.toUpperCase(Locale.ROOT)).toList());
      }
      lines.add(fields.asMap().values().stream().map(Tables::formatCell).toList());
    }
    int[] widths =
        IntStream.range(0, lines.getFirst().size())
            .map(column ->
                lines.stream().mapToInt(cells -> cells.get(column).length()).max().orElse(0))
            .toArray();
    return lines.stream().map(cells -> formatLine(cells, widths)).collect(joining("\n"));
  }

  private static String formatLine(List<String> cells, int[] widths) {
    var line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      String cell = cells.get(column);
      line.append(cell).repeat(' ', widths[column] + COLUMN_GAP - cell.length());
    }
    return line.toString().stripTrailing();
  }

  private static String formatCell(JsonElement value) {
    return switch (value) {
      case JsonNull _ -> "-";
      case JsonArray array when array.isEmpty() -> "-";
      case JsonArray array -> array.asList().stream().map(Tables::formatCell).collect(joining(","));
      // Group names and client ids are arbitrary text, which must not control the terminal.
      default -> value.getAsString().replaceAll("\\p{Cc}", "?");
    };
  }
}
