package io.cutcheck.importer;

import io.cutcheck.importer.ShiVizParser.LogSection;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One file, read by the settings that apply to it: the user's, or else its own first two lines, as
 * ShiViz reads them, or else those of the known layout that accounts for all of its text.
 *
 * @param hasHole whether it has zero bytes, which a power cut leaves in place of what was unsaved
 */
record ShiVizFile(List<LogSection> sections, DelimiterOrigin origin, boolean hasHole) {
  /** Who has said what divides executions. */
  enum DelimiterOrigin {
    /** The user, or the file. */
    STATED,
    /** The file says that nothing does. */
    DENIED,
    NOBODY
  }

  private static final int MOST_BYTES = 1 << 30;

  /** GoVector's, GoVector's with timestamps, and ShiViz's own default. */
  private static final List<String> KNOWN_LAYOUTS =
      List.of(
          ShiVizImporter.GOVECTOR_PATTERN,
          "(?<timestamp>\\d+) " + ShiVizImporter.GOVECTOR_PATTERN,
          "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})");

  private static final Pattern SETTINGS =
      Pattern.compile("(?<pattern>.*\\(\\?P?<clock>.*)\\n(?<delimiter>.*)\\n?", Pattern.UNIX_LINES);

  /**
   * A blank first line asks for ShiViz's default. Only its group shows the next to be a setting.
   */
  private static final Pattern DELIMITER_ALONE =
      Pattern.compile(
          "(?<pattern>[ \\t]*)\\n(?<delimiter>.*\\(\\?P?<trace>.*)\\n", Pattern.UNIX_LINES);

  private static final Pattern ESCAPE_IN_PATTERN =
      Pattern.compile("\\e|#033|\u241b|\\\\\\^\\\\\\[|\\\\(x1[bB]|u001[bB]|033|e)");

  static ShiVizFile read(
      String name,
      byte[] content,
      Optional<String> pattern,
      Optional<String> delimiter,
      Collection<String> notes)
      throws ImportException {
    String raw = LosslessText.of(new Decompressor(name, MOST_BYTES).decompress(content));
    String lines =
        raw.contains("\n") ? raw.replaceAll("\r(\n|\\z)", "\n") : raw.replace('\r', '\n');
    String text = withoutTerminalCodes(lines, pattern);
    Matcher settings = SETTINGS.matcher(text);
    boolean hasSettings = settings.lookingAt() || settings.usePattern(DELIMITER_ALONE).lookingAt();
    String ownPattern = hasSettings ? settings.group("pattern") : "";
    List<String> patterns = KNOWN_LAYOUTS;
    if (pattern.isPresent()) {
      patterns = List.of(pattern.get());
    } else if (!ownPattern.isBlank()) {
      // ShiViz anchors a file's pattern, and TSViz does not.
      patterns = List.of(anchored(ownPattern), ownPattern.stripTrailing());
    }

    int start = 0;
    String ownDelimiter = "";
    if (hasSettings) {
      // Where the second line has been forgotten, an event is in its place.
      int second = settings.start("delimiter");
      ownDelimiter = settings.group("delimiter").strip();
      boolean isForgotten =
          !ownDelimiter.isEmpty() && parser(name, text, patterns.getLast()).hasEventAt(second);
      start = isForgotten ? second : settings.end();
      ownDelimiter = isForgotten ? "" : ownDelimiter;
    }
    DelimiterOrigin origin =
        delimiter.isPresent() || !ownDelimiter.isEmpty()
            ? DelimiterOrigin.STATED
            : hasSettings ? DelimiterOrigin.DENIED : DelimiterOrigin.NOBODY;
    String divider =
        delimiter.orElse(
            ownDelimiter.isEmpty() ? ShiVizImporter.USUAL_DELIMITER : anchored(ownDelimiter));
    return new ShiVizFile(
        bestReading(name, text, start, patterns, divider, notes), origin, text.contains("\0\0"));
  }

  /** A pattern is written for the text that its author saw, unless it names the codes itself. */
  private static String withoutTerminalCodes(String text, Optional<String> pattern) {
    Matcher settings = SETTINGS.matcher(text);
    String stated = pattern.orElse(settings.lookingAt() ? settings.group("pattern") : "");
    return ESCAPE_IN_PATTERN.matcher(stated).find() ? text : TerminalText.withoutCodes(text);
  }

  /** By the pattern that fits best. No choice is made between known layouts that fit alike. */
  private static List<LogSection> bestReading(
      String name,
      String text,
      int start,
      List<String> patterns,
      String delimiter,
      Collection<String> notes)
      throws ImportException {
    JavaScriptPattern divider = new JavaScriptPattern(delimiter);
    ImportException firstRefusal = null;
    List<LogSection> best = null;
    String chosen = null;
    String rival = null;
    for (String pattern : patterns) {
      try {
        List<LogSection> sections = parser(name, text, pattern).sections(start, divider);
        if (best == null || misfit(sections) < misfit(best)) {
          best = sections;
          chosen = pattern;
          rival = null;
        } else if (misfit(sections) == misfit(best) && !labels(sections).equals(labels(best))) {
          rival = pattern;
        }
        if (misfit(best) == 0) {
          break;
        }
      } catch (ImportException refusal) {
        firstRefusal = firstRefusal == null ? refusal : firstRefusal;
      }
    }
    if (best == null) {
      throw patterns.equals(KNOWN_LAYOUTS) && !text.isBlank()
          ? new ImportException(
              firstRefusal.getMessage() + "; no known layout fits, so give --pattern")
          : firstRefusal;
    }
    if (rival != null && patterns.equals(KNOWN_LAYOUTS)) {
      throw new ImportException(
          "%s: an event's text may be the line after its clock, or the line before; give --pattern '%s' or --pattern '%s'"
              .formatted(name, chosen, rival));
    }
    if (patterns.size() > 1) {
      notes.add("read with the pattern " + chosen);
    }
    return best;
  }

  private static List<String> labels(List<LogSection> sections) {
    return sections.stream().flatMap(it -> it.events().stream()).map(it -> it.label()).toList();
  }

  /**
   * Ranks a reading; 0 is best. A layout that is off by one line has no text for its first or its
   * last event. How much is skipped is no evidence, since events may have several lines.
   */
  private static int misfit(List<LogSection> sections) {
    String firstText =
        sections.stream().flatMap(it -> it.events().stream()).findFirst().orElseThrow().label();
    if (firstText != null && (firstText.isBlank() || firstText.startsWith("=== "))) {
      return 3;
    }
    if (sections.getLast().cutOff()) {
      return 2;
    }
    return sections.stream().allMatch(it -> it.skippedLines().isEmpty()) ? 0 : 1;
  }

  private static ShiVizParser parser(String name, String text, String pattern)
      throws ImportException {
    return new ShiVizParser(name, text, new JavaScriptPattern(pattern));
  }

  private static String anchored(String pattern) {
    return "^(?:" + pattern + ")$";
  }
}
