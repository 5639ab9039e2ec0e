package io.cutcheck.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.importer.VectorClockLog.ClockedEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the events in the text of one ShiViz log, and the delimiters between them. */
final class ShiVizParser {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);
  private static final Pattern LIKE_A_CLOCK =
      Pattern.compile("\\{\\s*\\\\?\"[^\"\\n]+\"\\s*:\\s*\\d+\\s*(,[^}\\n]*}?|})");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]");

  private static final Pattern COUNT = Pattern.compile("\"([^\"\\\\]+)\\\\?\"\\s*:\\s*(\\d+)");

  private final String file;
  private final String text;
  private final JavaScriptPattern pattern;
  private final int[] lineEnds;
  private Set<String> matchedHosts;

  /**
   * The events between two delimiters.
   *
   * @param title what the delimiter before it says; null if there is none before it
   * @param skippedLines where text starts that the pattern does not match
   * @param withClocks the text of each event that has a further clock, by its line
   * @param cutOff whether the file ends before its last event's text
   * @param unendedLine the file's last line, if it has no line break and may be part of an event's
   */
  record LogSection(
      String file,
      String title,
      List<ClockedEvent> events,
      List<Integer> skippedLines,
      SortedMap<Integer, String> withClocks,
      boolean cutOff,
      OptionalInt unendedLine) {
    Set<String> hosts() {
      return events.stream().map(ClockedEvent::host).collect(Collectors.toSet());
    }
  }

  ShiVizParser(String file, String text, JavaScriptPattern pattern) throws ImportException {
    if (!pattern.groupNames().containsAll(List.of("host", "clock"))) {
      throw new ImportException("the pattern needs the groups (?<host>...) and (?<clock>...)");
    }
    this.file = file;
    this.text = text;
    this.pattern = pattern;
    lineEnds = IntStream.range(0, text.length()).filter(at -> text.charAt(at) == '\n').toArray();
  }

  /** Whether an event starts at this offset. */
  boolean hasEventAt(int offset) {
    Matcher event = pattern.matcher(text).region(offset, text.length());
    return event.lookingAt() && hasClock(event);
  }

  /** Divides the text from this offset on. A section may have no events. */
  List<LogSection> sections(int start, JavaScriptPattern delimiter) throws ImportException {
    List<LogSection> sections = new ArrayList<>();
    String title = null;
    int from = start;
    for (MatchResult found : delimiters(start, delimiter)) {
      sections.add(section(title, from, found.start()));
      title = Objects.toString(delimiter.group(found, "trace"), "").strip();
      from = found.end();
    }
    sections.add(section(title, from, text.length()));
    if (sections.stream().allMatch(section -> section.events().isEmpty())) {
      throw new ImportException(file + ": the pattern matches nothing");
    }
    return sections;
  }

  /**
   * An event's text may look like a delimiter. But a pattern of several lines may also run over a
   * true one, which shows in that the match has no clock, or a host then counts from the start
   * again.
   */
  private List<MatchResult> delimiters(int start, JavaScriptPattern delimiter)
      throws ImportException {
    List<MatchResult> delimiters = new ArrayList<>();
    Set<String> hosts = new HashSet<>();
    Matcher event = pattern.matcher(text).region(start, text.length());
    boolean hasEvent = event.find();
    List<MatchResult> candidates =
        delimiter
            .matcher(text)
            .region(start, text.length())
            .results()
            .filter(found -> found.end() > found.start())
            .toList();
    for (int at = 0; at < candidates.size(); at++) {
      MatchResult found = candidates.get(at);
      int end = at + 1 < candidates.size() ? candidates.get(at + 1).start() : text.length();
      for (; hasEvent && event.end() <= found.start(); hasEvent = event.find()) {
        hosts.add(captured(event, "host"));
      }
      boolean isInEvent = hasEvent && event.start() < found.end() && hasClock(event);
      if (isInEvent && event.start() < found.start()) {
        hosts.add(captured(event, "host"));
      }
      if (!isInEvent || beginsAgain(found.end(), end, hosts)) {
        delimiters.add(found);
        hosts.clear();
        if (hasEvent && event.start() < found.end()) {
          hasEvent = event.region(found.end(), text.length()).find();
        }
      }
    }
    return delimiters;
  }

  private boolean hasClock(MatchResult event) {
    String clock = pattern.group(event, "clock");
    return clock != null && LIKE_A_CLOCK.matcher(clock).find();
  }

  private boolean beginsAgain(int start, int end, Set<String> hosts) throws ImportException {
    Matcher next = pattern.matcher(text).region(start, end);
    if (!next.find()) {
      return false;
    }
    ClockedEvent event = entry(next);
    return hosts.contains(event.host()) && event.clock().getOrDefault(event.host(), 0L) <= 1;
  }

  private LogSection section(String title, int start, int end) throws ImportException {
    List<ClockedEvent> events = new ArrayList<>();
    List<Integer> skippedLines = new ArrayList<>();
    SortedMap<Integer, String> withClocks = new TreeMap<>();
    boolean cutOff = false;
    boolean mayGoOn = false;
    int read = start;
    for (Matcher match = pattern.matcher(text).region(start, end);
        findEvent(match);
        read = match.end()) {
      mayGoOn = match.hitEnd() && !endsWithClock();
      skip(read, match.start(), events.isEmpty(), skippedLines);
      ClockedEvent entry = entry(match);
      events.add(entry);
      cutOff = pattern.start(match, "event") == text.length() && text.endsWith("\n");
      // A group may also capture what lies beyond the match.
      var rest = new StringJoiner(" ").add(pattern.without(match, "host", "clock"));
      entry.variables().values().forEach(value -> rest.add(value.toString()));
      if (LIKE_A_CLOCK.matcher(rest.toString()).find()) {
        withClocks.merge(entry.line(), rest.toString(), (one, other) -> one + " " + other);
      }
    }
    skip(read, end, events.isEmpty(), skippedLines);
    OptionalInt unendedLine =
        end == text.length() ? unendedLine(read, mayGoOn) : OptionalInt.empty();
    return new LogSection(file, title, events, skippedLines, withClocks, cutOff, unendedLine);
  }

  /**
   * With the text above the clock, one such as {@code queue {}} matches as a host and its clock,
   * from the end of the line before. It is a text if it starts a match.
   */
  private boolean findEvent(Matcher match) {
    if (!match.find()) {
      return false;
    }
    int nextLine = text.indexOf('\n', match.start(), match.end()) + 1;
    boolean isText =
        nextLine > 0
            && match.start() > 0
            && text.charAt(match.start() - 1) != '\n'
            && pattern.matcher(text).region(nextLine, match.regionEnd()).lookingAt();
    return !isText || match.region(nextLine, match.regionEnd()).find();
  }

  /** A clock that can be read is whole, and so is all that was captured before it. */
  private boolean endsWithClock() {
    return List.copyOf(pattern.groupNames()).getLast().equals("clock");
  }

  /**
   * A whole file may lack its last line break too, so that counts only if the last match might have
   * been longer, or if the line might have become one more.
   */
  private OptionalInt unendedLine(int read, boolean mayGoOn) {
    int lastLine = text.lastIndexOf('\n') + 1;
    boolean mayBeAnother = read <= lastLine && !text.substring(lastLine).isBlank();
    return lastLine < text.length() && (mayGoOn || mayBeAnother)
        ? OptionalInt.of(lineEnds.length + 1)
        : OptionalInt.empty();
  }

  /**
   * Whether an event's text has a host's name, and a clock that counts one more event of that host
   * than there are. Any but a host's last entry would be missed by its count.
   */
  static boolean hasSwallowedAnother(String text, VectorClockLog all) {
    String words = LIKE_A_CLOCK.matcher(text).replaceAll("{}");
    return COUNT
        .matcher(text)
        .results()
        .anyMatch(
            count ->
                count.group(2).equals(Integer.toString(all.countOf(count.group(1)) + 1))
                    && (all.countOf(count.group(1)) > 0
                        ? words.contains(count.group(1))
                        : names(words, count.group(1))));
  }

  /**
   * The name of a host that is otherwise unknown is a word of its own. Just before a clock, it may
   * also follow the first writer's text at once.
   */
  private static boolean names(String words, String host) {
    return Pattern.compile(
            "(?<!%1$s)%2$s(?!%1$s)|%2$s\\W*\\{}".formatted(WORD, Pattern.quote(host)))
        .matcher(words)
        .find();
  }

  /** Real logs have other output between their events, but a skipped clock is a lost event. */
  private void skip(int start, int end, boolean isHeader, List<Integer> skippedLines)
      throws ImportException {
    Matcher clock = LIKE_A_CLOCK.matcher(text).region(start, end);
    while (clock.find()) {
      if (!isHeader || countsAHost(clock)) {
        throw new ImportException(
            file,
            lineAt(clock.start()),
            "the pattern does not match this text, which has a clock: " + clock.group());
      }
    }
    Matcher word = WORD.matcher(text).region(start, end);
    if (word.find()) {
      skippedLines.add(lineAt(word.start()));
    }
  }

  /**
   * A header's settings may be numbers too. A clock has a known host, or one that its line names.
   */
  private boolean countsAHost(MatchResult numbers) {
    if (matchedHosts == null) {
      matchedHosts =
          pattern
              .matcher(text)
              .results()
              .map(it -> captured(it, "host"))
              .collect(Collectors.toSet());
    }
    int index = lineAt(numbers.start()) - 1;
    String line =
        text.substring(
            index == 0 ? 0 : lineEnds[index - 1],
            index < lineEnds.length ? lineEnds[index] : text.length());
    return matchedHosts.isEmpty()
        || COUNT
            .matcher(numbers.group())
            .results()
            .map(count -> count.group(1))
            .anyMatch(key -> matchedHosts.contains(key) || hasTwice(line, key));
  }

  private static boolean hasTwice(String line, String word) {
    return Pattern.compile("(?<!\\w)" + Pattern.quote(word) + "(?!\\w)")
            .matcher(line)
            .results()
            .count()
        > 1;
  }

  private ClockedEvent entry(MatchResult match) throws ImportException {
    int line = lineAt(match.start());
    Map<String, Object> variables = new LinkedHashMap<>();
    for (String name : pattern.groupNames()) {
      String value = captured(match, name);
      if (value != null && !name.equals("host") && !name.equals("clock")) {
        variables.put(name, new CapturedText(value));
      }
    }
    String host = captured(match, "host");
    String clock = pattern.group(match, "clock");
    if (host == null || clock == null) {
      throw new ImportException(file, line, "the pattern matches here without a host or a clock");
    }
    return new ClockedEvent(
        host, clock(clock, line), file, line, captured(match, "event"), variables);
  }

  /** Without what nobody sees in a log, and a query would have to repeat. */
  private String captured(MatchResult match, String group) {
    String value = pattern.group(match, group);
    return value == null ? null : TerminalText.visible(value);
  }

  private Map<String, Long> clock(String source, int line) throws ImportException {
    try {
      // Some loggers write the clock inside a string, with its quotes escaped.
      JsonNode json =
          JSON.readTree(source.startsWith("{\\\"") ? source.replace("\\\"", "\"") : source);
      if (json.isObject()
          && json.valueStream().allMatch(count -> count.isInt() && count.asInt() >= 0)) {
        Map<String, Long> clock = new LinkedHashMap<>();
        json.forEachEntry((host, count) -> clock.put(host, count.asLong()));
        return clock;
      }
    } catch (JsonProcessingException e) {
      throw new ImportException(
          file, line, "the clock " + source + " is not JSON: " + e.getOriginalMessage());
    }
    throw new ImportException(file, line, "the clock " + source + " is not an object of counts");
  }

  private int lineAt(int offset) {
    int found = Arrays.binarySearch(lineEnds, offset);
    return found >= 0 ? found + 1 : -found;
  }
}
