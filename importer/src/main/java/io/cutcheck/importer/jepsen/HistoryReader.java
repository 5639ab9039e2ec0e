package io.cutcheck.importer.jepsen;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cutcheck.importer.ImportException;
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
import us.bpsm.edn.EdnException;
import us.bpsm.edn.Keyword;
import us.bpsm.edn.parser.CollectionBuilder;
import us.bpsm.edn.parser.Parseable;
import us.bpsm.edn.parser.Parser;
import us.bpsm.edn.parser.Parsers;

/** Reads the entries of a history from EDN, from JSON, or from the lines of Jepsen's log. */
final class HistoryReader {
  private static final Pattern JSON = Pattern.compile("\\s*+\\[?\\s*+\\{\\s*+\"");
  private static final Pattern EDN =
      Pattern.compile(
          "(?:\\s++|;.*+)*+(?:[\\[(]?(?:\\s++|;.*+)*+(?:#[\\w./-]++\\s*+)?\\{|[\\[(]\\s*+[\\])]\\s*+\\z)");
  private static final Pattern LINE =
      Pattern.compile(
          "(?:^|\\s)([0-9]{1,18}|:nemesis)\\s++:(invoke|ok|fail|info)\\s++(\\S++)\\s*+(.*)");
  private static final Parser PARSER =
      Parsers.newParser(Parsers.newParserConfigBuilder().setVectorFactory(TightList::new).build());

  /** About so many characters of EDN are one thread's task. */
  private static final int PIECE = 1 << 18;

  /** The parts of an entry that are read. */
  private enum EntryPart {
    INDEX,
    TYPE,
    PROCESS,
    F,
    KEY,
    VALUE,
    ERROR;

    private final String word = name().toLowerCase(Locale.ROOT);
    private final Keyword keyword = Keyword.newKeyword(word);

    Object of(Map<?, ?> entry) {
      Object value = entry.get(keyword);
      return value == null ? entry.get(word) : value;
    }
  }

  /** Millions of short vectors are kept, so each takes no more room than it needs. */
  private static final class TightList implements CollectionBuilder {
    private final List<Object> items = new ArrayList<>();

    @Override
    public void add(Object item) {
      items.add(item);
    }

    @Override
    public Object build() {
      return Arrays.asList(items.toArray());
    }
  }

  private final String source;
  private final List<HistoryEntry> entries = new ArrayList<>();
  private final Map<Object, String> words = new HashMap<>();
  private Map<?, ?> first = Map.of();
  private Map<?, ?> previous = Map.of();

  /** It knows how far the parser has come. */
  private static final class TextCursor implements Parseable {
    private final String text;
    private int at;

    TextCursor(String text) {
      this.text = text;
    }

    @Override
    public int read() {
      return at++ < text.length() ? text.charAt(at - 1) : END_OF_INPUT;
    }

    @Override
    public void unread(int character) {
      at--;
    }

    @Override
    public void close() {}

    long line() {
      return 1 + text.chars().limit(Math.max(0, at - 1)).filter(it -> it == '\n').count();
    }
  }

  private HistoryReader(String source) {
    this.source = source;
  }

  static List<HistoryEntry> read(String source, String text) throws ImportException {
    HistoryReader reader = new HistoryReader(source);
    try {
      if (JSON.matcher(text).lookingAt()) {
        reader.readJson(text);
      } else if (EDN.matcher(text).lookingAt()) {
        if (!reader.readEdnInPieces(text)) {
          reader.readEdn(text, true);
        }
      } else {
        reader.readLines(text);
      }
    } catch (StackOverflowError _) {
      throw new ImportException(source + ": its values are nested too deep");
    }
    return reader.entries;
  }

  /** One value of EDN, as an option has it. */
  static Object value(String option, String text) throws ImportException {
    try {
      TextCursor cursor = new TextCursor(text);
      Object value = PARSER.nextValue(cursor);
      if (!Parser.END_OF_INPUT.equals(value)
          && Parser.END_OF_INPUT.equals(PARSER.nextValue(cursor))) {
        return value;
      }
      throw new ImportException(option + " takes one value in EDN, such as 0, nil or '\"a\"'");
    } catch (EdnException | IllegalArgumentException e) {
      throw new ImportException(option + " is not EDN: " + e.getMessage());
    }
  }

  private void readJson(String text) throws ImportException {
    JsonMapper mapper =
        JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
    try (var parser = mapper.createParser(text)) {
      boolean isList = text.stripLeading().startsWith("[");
      if (isList) {
        parser.nextToken();
        parser.clearCurrentToken();
      }
      MappingIterator<Object> values =
          mapper
              .readerFor(Object.class)
              .with(DeserializationFeature.USE_LONG_FOR_INTS)
              .readValues(parser);
      while (values.hasNextValue()) {
        add(values.nextValue());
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
    for (HistoryReader piece : pieces.stream().map(Optional::orElseThrow).toList()) {
      entries.addAll(
          piece.entries.subList(isCopy(piece.first, previous) ? 1 : 0, piece.entries.size()));
      previous = piece.entries.isEmpty() ? previous : piece.previous;
    }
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
    TextCursor cursor = new TextCursor(text);
    try {
      for (Object value = PARSER.nextValue(cursor);
          !Parser.END_OF_INPUT.equals(value);
          value = PARSER.nextValue(cursor)) {
        if (value instanceof List<?> && !(isWhole && entries.isEmpty())) {
          throw new ImportException(
              "%s:%d: a second history ends here; import each by itself"
                  .formatted(source, cursor.line()));
        }
        for (Object entry : value instanceof List<?> all ? all : Collections.singletonList(value)) {
          add(EdnValues.untagged(entry));
        }
      }
    } catch (EdnException | IllegalArgumentException e) {
      throw new ImportException(
          "%s:%d: this is not EDN, or it is cut off: %s"
              .formatted(source, cursor.line(), e.getMessage()));
    }
  }

  private void add(Object value) throws ImportException {
    if (!(value instanceof Map<?, ?> entry)) {
      throw new ImportException(
          source + ": entry " + entries.size() + " is no map: " + EdnValues.excerpt(value));
    }
    boolean isCopy = isCopy(entry, previous);
    first = entries.isEmpty() ? entry : first;
    previous = entry;
    HistoryEntry.Type type = typeOf(EdnValues.word(EntryPart.TYPE.of(entry)));
    if (type == null || EntryPart.PROCESS.of(entry) == null) {
      throw new ImportException(
          source
              + ": entry "
              + entries.size()
              + " needs a process, and a type of invoke, ok, fail or info: "
              + EdnValues.excerpt(entry));
    } else if (!isCopy) {
      entries.add(
          new HistoryEntry(
              EntryPart.PROCESS.of(entry),
              type,
              function(EntryPart.F.of(entry)),
              EntryPart.KEY.of(entry),
              EntryPart.VALUE.of(entry),
              EntryPart.ERROR.of(entry)));
    }
  }

  private static boolean isCopy(Map<?, ?> entry, Map<?, ?> before) {
    Object index = EntryPart.INDEX.of(entry);
    return index != null && index.equals(EntryPart.INDEX.of(before)) && entry.equals(before);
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

  /** All other lines are the log's own. */
  private void readLines(String text) throws ImportException {
    Iterator<String> lines = text.lines().iterator();
    for (int number = 1; lines.hasNext(); number++) {
      Matcher line = LINE.matcher(lines.next());
      if (line.find()) {
        HistoryEntry.Type type = typeOf(line.group(2));
        String function = function(line.group(3).replaceFirst("^:", ""));
        entries.add(
            line.group(1).startsWith(":")
                ? new HistoryEntry("nemesis", type, function, null, line.group(4), null)
                : ofClient(
                    Long.parseLong(line.group(1)),
                    type,
                    function,
                    line.group(4),
                    source + ":" + number));
      }
    }
    if (entries.isEmpty()) {
      throw new ImportException(
          source
              + ": it has no entry of a Jepsen history, in EDN, in JSON, or as a line like \"3"
              + " :invoke :write 4\"");
    }
  }

  private static HistoryEntry ofClient(
      long process, HistoryEntry.Type type, String function, String rest, String place)
      throws ImportException {
    TextCursor cursor = new TextCursor(rest);
    try {
      Object value = PARSER.nextValue(cursor);
      if (Parser.END_OF_INPUT.equals(value)) {
        throw new ImportException(place + ": the line has no value; is it cut off?");
      }
      String error = rest.substring(Math.min(cursor.at, rest.length())).strip();
      return new HistoryEntry(process, type, function, null, value, error.isEmpty() ? null : error);
    } catch (EdnException | IllegalArgumentException e) {
      throw new ImportException(
          place + ": its value is not EDN, or it is cut off: " + e.getMessage());
    }
  }
}
