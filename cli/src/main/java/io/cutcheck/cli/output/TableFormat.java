package io.cutcheck.cli.output;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How rows of strings, numbers, booleans and nulls are written. Each ends with a newline. */
public enum TableFormat {
  CSV {
    @Override
    public String header(List<String> columns) {
      return String.join(",", columns) + "\n";
    }

    @Override
    public String row(List<String> columns, List<Object> values) {
      return values.stream().map(TableFormat::cell).collect(Collectors.joining(",", "", "\n"));
    }
  },
  JSONL {
    @Override
    public String header(List<String> columns) {
      return "";
    }

    @Override
    public String row(List<String> columns, List<Object> values) {
      ObjectNode row = JsonNodeFactory.instance.objectNode();
      for (int at = 0; at < columns.size(); at++) {
        row.putPOJO(columns.get(at), values.get(at));
      }
      return row + "\n";
    }
  };

  /** What a spreadsheet would evaluate, in quotes too. */
  private static final Pattern FORMULA = Pattern.compile("[\\t\\r\\n]|\\s*[-=+@]");

  public abstract String header(List<String> columns);

  public abstract String row(List<String> columns, List<Object> values);

  private static String cell(Object value) {
    if (value instanceof String text) {
      return (FORMULA.matcher(text).lookingAt() ? "\"'" : "\"") + text.replace("\"", "\"\"") + '"';
    }
    return value == null ? "" : value.toString();
  }
}
