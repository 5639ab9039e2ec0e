package io.cutcheck.cli.check;

import static io.cutcheck.cli.TextFormat.count;
import static io.cutcheck.cli.TextFormat.number;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Surrogates;
import io.cutcheck.view.summary.RunSummary;
import io.cutcheck.view.summary.RunSummary.ClockRange;
import io.cutcheck.view.summary.RunSummary.MapUse;
import io.cutcheck.view.summary.RunSummary.Role;
import io.cutcheck.view.summary.RunSummary.VariableUse;
import io.cutcheck.view.summary.ValueRange;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Prints a {@link RunSummary} as tables, for people. */
final class RunSummaryText {
  private static final int LIST_WIDTH = 60;
  private static final int LABELS_WIDTH = 400;
  private static final int LONGEST_TEXT = 60;

  private final PrintWriter out;

  RunSummaryText(PrintWriter out) {
    this.out = out;
  }

  void print(String run, RunSummary summary) {
    line(
        "%s: %s, %s, %s"
            .formatted(
                run,
                count(summary.processes(), "process"),
                count(summary.events(), "event"),
                count(summary.messages(), "message")));
    summary.warnings().forEach(warning -> line("warning: " + warning));
    table(
        summary.roleVariable().map(name -> "Processes, by p." + name).orElse("Processes, by name"),
        List.of("role", "processes", "events", "names"),
        summary.roles(),
        role ->
            List.of(
                plain(role.name()),
                number(role.processes().size()),
                number(role.events()),
                names(role)));
    table(
        "Variables",
        List.of("name", "type", "set by", "changes", "values"),
        summary.variables(),
        use ->
            List.of(
                plain(use.name()),
                type(use.values()),
                setters(use, summary),
                number(use.changes()),
                values(use.values(), LIST_WIDTH)));
    table(
        "Maps",
        List.of("name", "type", "set by", "changes", "keys", "at once", "values"),
        summary.maps(),
        map -> row(map, summary));
    table(
        summary.kindField().map(name -> "Messages, by m." + plain(name)).orElse("Messages"),
        List.of("kind", "sent", "lost", "duplicated", "fields"),
        summary.kinds(),
        kind ->
            List.of(
                plain(kind.name()),
                number(kind.sent()),
                number(kind.lost()),
                number(kind.duplicated()),
                list(kind.fields(), kind.fields().size(), RunSummaryText::plain, LIST_WIDTH)));
    table(
        "Fields",
        List.of("name", "type", "messages", "values"),
        summary.fields(),
        field ->
            List.of(
                plain(field.name()),
                type(field.values()),
                number(field.messages()),
                values(field.values(), LIST_WIDTH)));
    summary.labels().ifPresent(labels -> line("\nLabels\n  " + values(labels, LABELS_WIDTH)));
    line("\nTime");
    summary.clocks().ifPresentOrElse(this::clocks, () -> line("  no event has a ts"));
  }

  private void clocks(ClockRange clocks) {
    String timed = "  ts on " + count(clocks.events(), "event");
    clocks
        .span()
        .ifPresentOrElse(
            span -> {
              line(
                  timed
                      + ", from "
                      + span.first().toPlainString()
                      + " to "
                      + span.last().toPlainString());
              line(
                  "  least skew "
                      + span.leastSkew().toPlainString()
                      + ": "
                      + span.evidence().orElse("ts never goes back, in a log or along a message"));
            },
            () -> line(timed + "; one has too many digits to compare"));
  }

  private static List<String> row(MapUse map, RunSummary summary) {
    VariableUse use = map.variable();
    return List.of(
        plain(use.name()),
        type(map.keys()) + " -> " + type(use.values()),
        setters(use, summary),
        number(use.changes()),
        number(map.keyCount()) + " (" + values(map.keys(), LIST_WIDTH / 3) + ")",
        number(map.mostKeys()),
        values(use.values(), LIST_WIDTH));
  }

  private static String names(Role role) {
    List<String> names = role.processes();
    return names.size() <= 3
        ? String.join(", ", names)
        : names.getFirst() + " ... " + names.getLast();
  }

  /** The roles that set it, and how many of their processes do, if not all. */
  private static String setters(VariableUse use, RunSummary summary) {
    if (use.processes() == summary.processes()) {
      return "all";
    }
    int members =
        summary.roles().stream()
            .filter(role -> use.roles().contains(role.name()))
            .mapToInt(role -> role.processes().size())
            .sum();
    String roles = list(use.roles(), use.roles().size(), RunSummaryText::plain, LIST_WIDTH / 2);
    return use.processes() == members
        ? roles
        : roles + " (" + use.processes() + " of " + members + ")";
  }

  private static String type(ValueRange range) {
    return range.type().name().toLowerCase(Locale.ROOT);
  }

  private static String values(ValueRange range, int width) {
    boolean constant = range.least() == range.greatest();
    return switch (range.type()) {
      case INTEGER -> constant ? "" + range.least() : range.least() + " to " + range.greatest();
      case BOOLEAN -> constant ? "" + (range.least() != 0) : "false, true";
      case STRING -> list(range.commonest(), range.distinct(), RunSummaryText::quoted, width);
    };
  }

  /** As many of the items as fit the width, and how many of the total that leaves out. */
  private static String list(
      List<String> items, int total, Function<String, String> show, int width) {
    var shown = new ArrayList<String>();
    int length = 0;
    for (String item : items) {
      String text = show.apply(item);
      length += text.length() + 2;
      if (length > width && !shown.isEmpty()) {
        break;
      }
      shown.add(text);
    }
    int left = total - shown.size();
    return String.join(", ", shown) + (left > 0 ? " and " + number(left) + " more" : "");
  }

  private static String plain(String name) {
    return name.length() <= LONGEST_TEXT && name.matches("[\\w*.:@-]+") ? name : quoted(name);
  }

  private static String quoted(String text) {
    String kept = Surrogates.shorten(text, LONGEST_TEXT);
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(kept)) + '"';
  }

  private <T> void table(
      String title, List<String> header, List<T> items, Function<T, List<String>> cells) {
    if (items.isEmpty()) {
      return;
    }
    var rows = new ArrayList<>(List.of(header));
    items.forEach(item -> rows.add(cells.apply(item)));
    int[] widths = new int[header.size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    line("\n" + title);
    for (List<String> row : rows) {
      var text = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        text.append("  ").append(TextFormat.padded(row.get(column), widths[column]));
      }
      line(text.toString().stripTrailing());
    }
  }

  private void line(String text) {
    out.println(TextFormat.printable(text));
  }
}
