package io.cutcheck.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Imports the vector-clock logs that ShiViz reads and GoVector writes. */
public final class ShiVizImporter {
  public static final String GOVECTOR_PATTERN = "(?<host>\\S*) (?<clock>{.*})\\n(?<event>.*)";
  public static final String USUAL_DELIMITER = "^=== (?<trace>.*) ===$";

  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final Pattern LIKE_A_CLOCK =
      Pattern.compile("\\{\\s*\\\\?\"[^\"\\n]+\"\\s*:\\s*\\d+\\s*(,[^}\\n]*}?|})");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]");

  private static final Pattern COUNT = Pattern.compile("\"([^\"\\\\]+)\\\\?\"\\s*:\\s*(\\d+)");

  private final String file;
  private final String text;
  private final JavaScriptPattern pattern;
  private final int[] lineEnds;
  private final List<Integer> skippedLines = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  /**
   * Makes a run of each execution in the text.
   *
   * @param file the text's name in messages
   * @param pattern matches one event, with the groups {@code host} and {@code clock}
   * @param delimiter matches what separates executions; its group {@code trace} names the next
   */
  public static ImportResult read(
      String file, String text, String pattern, String delimiter, List<InitialValue> initialValues)
      throws ImportException, IOException {
    try {
      return new ShiVizImporter(file, text, new JavaScriptPattern(pattern))
          .executions(new JavaScriptPattern(delimiter), initialValues);
    } catch (StackOverflowError e) {
      throw new ImportException(
          file + ": the pattern repeats a group too often for this text; write [^]* for (.|\\n)*");
    }
  }

  private ShiVizImporter(String file, String text, JavaScriptPattern pattern)
      throws ImportException {
    if (!pattern.groupNames().containsAll(List.of("host", "clock"))) {
      throw new ImportException("the pattern needs the groups (?<host>...) and (?<clock>...)");
    }
    this.file = file;
    this.text = text.replace("\r\n", "\n").replaceFirst("\\A\uFEFF", "");
    this.pattern = pattern;
    lineEnds =
        IntStream.range(0, this.text.length()).filter(at -> this.text.charAt(at) == '\n').toArray();
  }

  private ImportResult executions(JavaScriptPattern delimiter, List<InitialValue> initialValues)
      throws ImportException, IOException {
    List<MatchResult> delimiters = delimiters(delimiter);
    List<ImportResult.ImportedRun> runs = new ArrayList<>();
    List<RunBuilder> builders = new ArrayList<>();
    Set<String> notes = new LinkedHashSet<>();
    NameSanitizer names = new NameSanitizer();
    for (int index = 0; index <= delimiters.size(); index++) {
      MatchResult before = index == 0 ? null : delimiters.get(index - 1);
      int end = index == delimiters.size() ? text.length() : delimiters.get(index).start();
      var withClocks = new TreeMap<Integer, String>();
      VectorClockLog events = events(before == null ? 0 : before.end(), end, withClocks);
      if (!events.isEmpty()) {
        String title = before == null ? null : delimiter.group(before, "trace");
        String name =
            title == null || title.isBlank() ? "execution-" + (runs.size() + 1) : title.strip();
        builders.add(events.toRun());
        withClocks.values().removeIf(rest -> !hasSwallowedAnother(rest, events));
        if (!withClocks.isEmpty()) {
          builders.getLast().markIncomplete();
          warnings.add(
              ("%s:%d: this event's text looks like the entry of an event that is missing, so the"
                      + " run is not sealed; see whether writers have mixed their lines")
                  .formatted(file, withClocks.firstKey()));
        }
        runs.add(builders.getLast().finish(names.claim(name), initialValues, notes));
      }
    }
    if (runs.isEmpty()) {
      throw new ImportException(file + ": the pattern matches nothing");
    }
    InitialValue.requireProcesses(initialValues, builders);
    if (!skippedLines.isEmpty()) {
      notes.add(
          "%s:%d: skipped text that the pattern does not match (%d in all)"
              .formatted(file, skippedLines.getFirst(), skippedLines.size()));
    }
    notes.add(
        "clocks hide any message that tells its receiver nothing new, so this can't answer"
            + " questions about inflight");
    return new ImportResult(runs, List.copyOf(notes), List.copyOf(warnings));
  }

  /**
   * An event's text may look like a delimiter. But a pattern of several lines may also run over a
   * true one, which shows in that the match has no clock, or a host then counts from the start
   * again.
   */
  private List<MatchResult> delimiters(JavaScriptPattern delimiter) throws ImportException {
    List<MatchResult> delimiters = new ArrayList<>();
    Set<String> hosts = new HashSet<>();
    Matcher event = pattern.matcher(text);
    boolean hasEvent = event.find();
    List<MatchResult> candidates =
        delimiter.matcher(text).results().filter(found -> found.end() > found.start()).toList();
    for (int at = 0; at < candidates.size(); at++) {
      MatchResult found = candidates.get(at);
      int end = at + 1 < candidates.size() ? candidates.get(at + 1).start() : text.length();
      for (; hasEvent && event.end() <= found.start(); hasEvent = event.find()) {
        hosts.add(pattern.group(event, "host"));
      }
      boolean isInEvent = hasEvent && event.start() < found.end() && hasClock(event);
      if (isInEvent && event.start() < found.start()) {
        hosts.add(pattern.group(event, "host"));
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
    VectorClockLog.ClockedEvent event = entry(next);
    return hosts.contains(event.host()) && event.clock().getOrDefault(event.host(), 0L) <= 1;
  }

  /**
   * @param withClocks gets, by its line, the text of each event that has a further clock
   */
  private VectorClockLog events(int start, int end, Map<Integer, String> withClocks)
      throws ImportException {
    VectorClockLog events = new VectorClockLog(file);
    int read = start;
    for (Matcher match = pattern.matcher(text).region(start, end);
        match.find();
        read = match.end()) {
      skip(read, match.start());
      VectorClockLog.ClockedEvent entry = entry(match);
      events.add(entry);
      // A group may also capture what lies beyond the match.
      var rest = new StringJoiner(" ").add(pattern.without(match, "host", "clock"));
      entry.variables().values().forEach(value -> rest.add(value.toString()));
      if (LIKE_A_CLOCK.matcher(rest.toString()).find()) {
        withClocks.merge(entry.line(), rest.toString(), (one, other) -> one + " " + other);
      }
    }
    skip(read, end);
    return events;
  }

  /**
   * Whether an event's text has a host's name, and a clock that counts one more event of that host
   * than there are. Any but a host's last entry would be missed by its count.
   */
  private static boolean hasSwallowedAnother(String text, VectorClockLog all) {
    // The name may follow the first writer's text at once, or stand in brackets.
    List<String> words = List.of(LIKE_A_CLOCK.matcher(text).replaceAll(" ").split("\\s+"));
    return COUNT
        .matcher(text)
        .results()
        .anyMatch(
            count ->
                count.group(2).equals(Integer.toString(all.countOf(count.group(1)) + 1))
                    && words.stream().anyMatch(word -> word.contains(count.group(1))));
  }

  /** Real logs have other output between their events, but a skipped clock is a lost event. */
  private void skip(int start, int end) throws ImportException {
    Matcher clock = LIKE_A_CLOCK.matcher(text).region(start, end);
    if (clock.find()) {
      throw new ImportException(
          file,
          lineAt(clock.start()),
          "the pattern does not match this text, which has a clock: " + clock.group());
    }
    Matcher word = WORD.matcher(text).region(start, end);
    if (word.find()) {
      skippedLines.add(lineAt(word.start()));
    }
  }

  private VectorClockLog.ClockedEvent entry(MatchResult match) throws ImportException {
    int line = lineAt(match.start());
    Map<String, Object> variables = new LinkedHashMap<>();
    for (String name : pattern.groupNames()) {
      String value = pattern.group(match, name);
      if (value != null && !name.equals("host") && !name.equals("clock")) {
        variables.put(name, new CapturedText(value));
      }
    }
    String host = pattern.group(match, "host");
    String clock = pattern.group(match, "clock");
    if (host == null || clock == null) {
      throw new ImportException(file, line, "the pattern matches here without a host or a clock");
    }
    return new VectorClockLog.ClockedEvent(
        host, clock(clock, line), line, pattern.group(match, "event"), variables);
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
