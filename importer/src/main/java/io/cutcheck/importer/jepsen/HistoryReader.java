package io.cutcheck.importer.jepsen;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cutcheck.importer.DoubtKind;
import io.cutcheck.importer.ImportDoubts;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.EdnReader.MalformedEdn;
import io.cutcheck.importer.jepsen.EdnValues.EdnKeyword;
import io.cutcheck.importer.jepsen.EdnValues.EdnTagged;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads the entries of a history from EDN, from JSON, or from the lines of Jepsen's log. */
final class HistoryReader {
  private static final Pattern JSON = Pattern.compile("\\s*+\\[?\\s*+\\{\\s*+\"");
  private static final Pattern EDN =
      Pattern.compile(
          "(?:\\s++|;.*+)*+(?:[\\[(]?(?:\\s++|;.*+)*+(?:#[\\w./-]++\\s*+)?\\{|[\\[(]\\s*+[\\])]\\s*+\\z)");
  private static final Pattern LINE =
      Pattern.compile(
          "(?:^|\\s)([0-9]{1,18}|:nemesis)\\s++:(invoke|ok|fail|info)\\s++(\\S++)\\s*+(.*)");

  /** The end of a line that can't be the start of a longer value. */
  private static final Pattern CLOSED = Pattern.compile("(?:[\\])}\"\\s]|\\snil)\\z");

  /** About so many characters of EDN are one thread's task. */
  private static final int PIECE = 1 << 18;

  /** The parts of an entry that are read. */
  private enum EntryPart {
    INDEX,
    TIME,
    TYPE,
    PROCESS,
    F,
    KEY,
    VALUE,
    ERROR;

    private final String word = name().toLowerCase(Locale.ROOT);
    private final EdnKeyword keyword = new EdnKeyword(word);

    Object of(Map<?, ?> entry) {
      Object value = entry.get(keyword);
      return value == null ? entry.get(word) : value;
    }

    long numberIn(Map<?, ?> entry) {
      return of(entry) instanceof Long number ? number : HistoryEntry.ABSENT;
    }
  }

  private final String source;
  private final List<HistoryEntry> entries = new ArrayList<>();
  private final Map<Object, String> words = new HashMap<>();

  private HistoryReader(String source) {
    this.source = source;
  }

  /**
   * @param isWhole whether the user vouches for a last line that has no line break
   */
  static List<HistoryEntry> read(String source, String text, boolean isWhole, ImportDoubts doubts)
      throws ImportException {
    HistoryReader reader = new HistoryReader(source);
    try {
      if (JSON.matcher(text).lookingAt()) {
        reader.readJson(text);
      } else if (EDN.matcher(text).lookingAt()) {
        if (!reader.readEdnInPieces(text)) {
          reader.readEdn(text, true);
        }
      } else {
        reader.readLines(text, isWhole, doubts);
      }
    } catch (StackOverflowError _) {
      throw new ImportException(source + ": its values are nested too deep");
    }
    return reader.entries;
  }

  /** One value of EDN, as an option has it. */
  static Object value(String option, String text) throws ImportException {
    try {
      EdnReader reader = new EdnReader(text);
      Object value = reader.next();
      if (reader.hasNext()) {
        throw new ImportException(option + " takes one value in EDN, such as 0, nil or '\"a\"'");
      }
      return value;
    } catch (MalformedEdn e) {
      throw new ImportException(option + " is not EDN: " + e.getMessage());
    }
  }

  private void readJson(String text) throws ImportException {
    JsonMapper mapper =
        JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();
    try (JsonParser parser = mapper.createParser(text)) {
      boolean isList = parser.nextToken() == JsonToken.START_ARRAY;
      for (JsonToken token = isList ? parser.nextToken() : parser.currentToken();
          token != null && token != JsonToken.END_ARRAY;
          token = parser.nextToken()) {
        add(jsonValue(parser));
      }
      if (isList && parser.nextToken() != null) {
        throw new ImportException(
            "%s:%d: something follows the history"
                .formatted(source, parser.currentLocation().getLineNr()));
      }
    } catch (JsonProcessingException e) {
      throw new ImportException(
          "%s:%s: this is not JSON, or it is cut off: %s"
              .formatted(
                  source,
                  e.getLocation() == null ? "?" : e.getLocation().getLineNr(),
                  e.getOriginalMessage().lines().findFirst().orElse("")));
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object jsonValue(JsonParser parser) throws IOException {
    if (parser.isExpectedStartArrayToken()) {
      List<Object> items = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        items.add(jsonValue(parser));
      }
      return Arrays.asList(items.toArray());
    } else if (parser.isExpectedStartObjectToken()) {
      Map<String, Object> fields = new HashMap<>();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        fields.put(name, jsonValue(parser));
      }
      return fields;
    }
    return switch (parser.currentToken()) {
      case VALUE_STRING -> parser.getText();
      case VALUE_NULL -> null;
      default -> EdnValues.ofToken(parser.getText());
    };
  }

  /**
   * Reads a history of one entry a line on all cores. If each piece is whole entries, none began
   * inside a value. False otherwise, and then nothing is read.
   */
  private boolean readEdnInPieces(String text) {
    List<Integer> starts = new ArrayList<>(List.of(0));
    while (starts.getLast() < text.length()) {
      int end = text.indexOf("}\n", starts.getLast() + PIECE);
      starts.add(end < 0 ? text.length() : end + 2);
    }
    List<Optional<HistoryReader>> pieces =
        IntStream.range(1, starts.size())
            .parallel()
            .mapToObj(at -> ofPiece(text.substring(starts.get(at - 1), starts.get(at))))
            .toList();
    if (pieces.contains(Optional.<HistoryReader>empty())) {
      return false;
    }
    pieces.forEach(piece -> piece.orElseThrow().entries.forEach(this::addOnce));
    return true;
  }

  private Optional<HistoryReader> ofPiece(String text) {
    HistoryReader piece = new HistoryReader(source);
    try {
      piece.readEdn(text, false);
      return Optional.of(piece);
    } catch (ImportException | StackOverflowError _) {
      return Optional.empty();
    }
  }

  private void readEdn(String text, boolean isWhole) throws ImportException {
    EdnReader reader = new EdnReader(text);
    try {
      while (reader.hasNext()) {
        Object value = reader.next();
        if (value instanceof List<?> && !(isWhole && entries.isEmpty())) {
          throw new ImportException(
              "%s:%d: a second history ends here; import each by itself"
                  .formatted(source, reader.line()));
        }
        for (Object entry : value instanceof List<?> all ? all : Collections.singletonList(value)) {
          add(entry instanceof EdnTagged record ? record.value() : entry);
        }
      }
    } catch (MalformedEdn e) {
      throw new ImportException(
          "%s:%d: this is not EDN, or it is cut off: %s"
              .formatted(source, reader.line(), e.getMessage()));
    }
  }

  private void add(Object value) throws ImportException {
    if (!(value instanceof Map<?, ?> entry)) {
      throw new ImportException(
          "%s: entry %d is no map with one value for each key: %s"
              .formatted(source, entries.size(), EdnValues.excerpt(value)));
    }
    HistoryEntry.Type type = typeOf(EdnValues.word(EntryPart.TYPE.of(entry)));
    if (type == null || EntryPart.PROCESS.of(entry) == null) {
      throw new ImportException(
          source
              + ": entry "
              + entries.size()
              + " needs a process, and a type of invoke, ok, fail or info: "
              + EdnValues.excerpt(entry));
    }
    addOnce(
        new HistoryEntry(
            EntryPart.INDEX.numberIn(entry),
            EntryPart.TIME.numberIn(entry),
            EntryPart.PROCESS.of(entry),
            type,
            function(EntryPart.F.of(entry)),
            EntryPart.KEY.of(entry),
            EntryPart.VALUE.of(entry),
            EntryPart.ERROR.of(entry)));
  }

  /** Only its index shows that an entry is a copy of the one before it. */
  private void addOnce(HistoryEntry entry) {
    if (entry.index() == HistoryEntry.ABSENT
        || entries.isEmpty()
        || entry.index() != entries.getLast().index()
        || !entry.equals(entries.getLast())) {
      entries.add(entry);
    }
  }

  private String function(Object value) {
    return value == null ? null : words.computeIfAbsent(value, EdnValues::word);
  }

  private static HistoryEntry.Type typeOf(String word) {
    return switch (word) {
      case "invoke" -> HistoryEntry.Type.INVOKE;
      case "ok" -> HistoryEntry.Type.OK;
      case "fail" -> HistoryEntry.Type.FAIL;
      case "info" -> HistoryEntry.Type.INFO;
      default -> null;
    };
  }

  /** All other lines are the log's own. Jepsen ends each with a line break. */
  private void readLines(String text, boolean isWhole, ImportDoubts doubts) throws ImportException {
    Iterator<String> lines = text.lines().iterator();
    for (int number = 1; lines.hasNext(); number++) {
      String content = lines.next();
      Matcher line = LINE.matcher(content);
      boolean isEntry = line.find();
      boolean isClient = isEntry && !line.group(1).startsWith(":");
      if (!lines.hasNext() && !content.isBlank() && text.endsWith(content)) {
        if (isClient && !isWhole && !CLOSED.matcher(content).find()) {
          throw new ImportException(
              ("%s:%d: the last line has no line break, so its value may be cut off; remove it, or"
                      + " if it is whole give --accept %s")
                  .formatted(source, number, DoubtKind.UNENDED_LINE));
        }
        doubts.add(
            DoubtKind.UNENDED_LINE, "the last line has no line break, so the file may be cut off");
      }
      if (isEntry) {
        entries.add(ofLine(line, isClient, source + ":" + number));
      }
    }
    if (entries.isEmpty()) {
      throw new ImportException(
          source
              + ": it has no entry of a Jepsen history, in EDN, in JSON, or as a line like \"3"
              + " :invoke :write 4\"");
    }
  }

  private HistoryEntry ofLine(Matcher line, boolean isClient, String place) throws ImportException {
    EdnReader reader = new EdnReader(line.group(4));
    try {
      return new HistoryEntry(
          HistoryEntry.ABSENT,
          HistoryEntry.ABSENT,
          isClient ? (Object) Long.parseLong(line.group(1)) : "nemesis",
          typeOf(line.group(2)),
          function(line.group(3).replaceFirst("^:", "")),
          null,
          isClient ? reader.next() : line.group(4),
          isClient ? errorOf(reader.rest().strip()) : null);
    } catch (MalformedEdn e) {
      throw new ImportException(
          place + ": its value is not EDN, or it is cut off: " + e.getMessage());
    }
  }

  /** An error is printed as a value, unless it is a string. */
  private static Object errorOf(String text) {
    try {
      return text.isEmpty() ? null : value("an error", text);
    } catch (ImportException _) {
      return text;
    }
  }
}
