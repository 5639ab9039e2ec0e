package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The lines of a log among other text, as in a program's output with a banner or with prefixes. */
final class EmbeddedLines {
  private static final int MOST_KEPT_LINES = 1 << 16;
  private static final Pattern FIRST_SEQ = Pattern.compile("\"seq\"\\s*:\\s*1\\b");

  private final Set<String> seen = new HashSet<>();
  private final Predicate<List<String>> runHasAny;

  /** By their hashes, how often the text has lines that no log has been found to have. */
  private final Map<Long, Integer> unmatched = new HashMap<>();

  /** From a line's hash to its key in {@link #unmatched}, which may leave out its {@code ts}. */
  private final Map<Long, Long> keysByHash = new HashMap<>();

  /** The low bits of each {@code seq} in a quoted string. */
  private final BitSet quotedNumbers = new BitSet();

  /** The low bits of the hashes, which spare most lines of a log the map. */
  private final BitSet sieve = new BitSet();

  private long count;
  private boolean tooManyToKeep;
  private boolean hasFormOfALog;
  private boolean setsVariableOfRun;
  private boolean hasFirstLine;
  private boolean hasBareLine;
  private boolean hasMoreThanData;
  private boolean addsTimes;

  /** Of the hashes, less those matched. Sums don't depend on how logs are interleaved. */
  private long sum;

  private long untimedSum;
  private boolean sumWasMatched;
  private boolean lacksAStart;
  private int logsWithLines;

  private EmbeddedLines(Predicate<List<String>> runHasAny) {
    this.runHasAny = runHasAny;
  }

  /**
   * Reads all of the text, which may be cut off, as by a crash.
   *
   * @param runHasAny whether the run's logs have any of some variables
   */
  static EmbeddedLines ofText(InputStream plain, Predicate<List<String>> runHasAny) {
    var lines = new EmbeddedLines(runHasAny);
    var splitter = new Splitter(lines::add);
    try {
      splitter.read(plain);
    } catch (IOException _) {
      splitter.endLine();
    }
    return lines;
  }

  boolean showALog() {
    return hasFormOfALog || setsVariableOfRun;
  }

  /** Whether they may be all that a process logged, and not only an excerpt. */
  boolean mayBeAWholeLog() {
    return addsTimes || hasFirstLine && (hasBareLine || count > 1);
  }

  /** Strikes out the lines of one log, given their {@link #hash hashes} in order. */
  LongConsumer matcher() {
    return new LogMatcher();
  }

  static void hash(InputStream log, LongConsumer hashes) throws IOException {
    new Splitter(line -> hashes.accept(line.hash())).read(log);
  }

  /** After one log was matched. Very many lines must be its start. */
  boolean areInThatLog() {
    return tooManyToKeep ? sumWasMatched : unmatched.isEmpty();
  }

  /** After all were matched. Very many lines must be all their events. */
  boolean areInThoseLogs() {
    return tooManyToKeep ? isSumMatched() : unmatched.isEmpty();
  }

  boolean beginEachOfSeveralLogs() {
    return logsWithLines > 1 && !lacksAStart;
  }

  boolean areAllEventsOfSeveralLogs() {
    return logsWithLines > 1 && isSumMatched();
  }

  private boolean isSumMatched() {
    return sum == 0 || untimedSum == 0;
  }

  private void add(Line line) {
    count++;
    sum += Math.max(0, line.hash());
    untimedSum += Math.max(0, line.untimedHash());
    tooManyToKeep |= keysByHash.size() == MOST_KEPT_LINES;
    if (!tooManyToKeep) {
      long key = keysByHash.computeIfAbsent(line.hash(), _ -> line.untimedHash());
      // A later event's number tells it apart, so it may be quoted twice.
      unmatched.merge(key, 1, line.mayBeFirst() ? Integer::sum : Integer::max);
      sieve.set((char) line.hash());
      sieve.set((char) key);
    }
    boolean bare =
        line.margin() == Margin.NONE
            || line.margin() == Margin.QUOTE
            || line.margin() == Margin.BLANK && count > 1;
    hasBareLine |= bare;
    hasFirstLine |= line.mayBeFirst();
    boolean data = line.margin() == Margin.QUOTE && mayBeData(line.event());
    boolean sets = line.keys().contains("set");
    if (!showALog()
        && (bare ? sets || line.keys().contains("init") : sets && line.margin() != Margin.BLANK)) {
      List<String> variables =
          line.event().path(sets ? "set" : "init").propertyStream().map(Map.Entry::getKey).toList();
      setsVariableOfRun = variables.isEmpty() ? bare && sets && !data : runHasAny.test(variables);
    }
    if (line.margin() != Margin.OTHER_KEYS) {
      seen.addAll(line.keys());
      hasMoreThanData |= !data;
      // One key alone may be a setting, a request or, after other words, a printed message.
      hasFormOfALog |=
          hasMoreThanData
              && !Collections.disjoint(seen, FileContent.ACTIONS)
              && (seen.size() > 1 || bare && !seen.contains("init") && !seen.contains("set"));
    }
  }

  /** As a request's body may be: it has no message, and doesn't start, continue or end a log. */
  private boolean mayBeData(JsonNode event) {
    if (event.has("seq")) {
      long seq = event.get("seq").asLong();
      quotedNumbers.set((char) seq);
      if (seq <= 1 || quotedNumbers.get((char) (seq - 1))) {
        return false;
      }
    }
    return !event.has("init")
        && !event.has("end")
        && FileContent.ACTIONS.stream().map(event::path).noneMatch(messages -> messages.has(0));
  }

  private final class LogMatcher implements LongConsumer {
    private boolean started;

    @Override
    public void accept(long hash) {
      if (!started && hash > 0) {
        lacksAStart |=
            !tooManyToKeep && !unmatched.containsKey(keysByHash.getOrDefault(hash, hash));
        logsWithLines++;
        started = true;
      }
      if (sieve.get((char) hash)) {
        addsTimes |= unmatched.containsKey(hash) && !keysByHash.containsKey(hash);
        unmatched.computeIfPresent(
            keysByHash.getOrDefault(hash, hash), (_, times) -> times == 1 ? null : times - 1);
      }
      sum -= Math.max(0, hash);
      untimedSum -= Math.max(0, hash);
      sumWasMatched |= isSumMatched();
    }
  }

  /** What comes before the object on its line. */
  private enum Margin {
    NONE,
    BLANK,
    WORDS,
    /** It begins a string, and no line break follows it there. */
    QUOTE,
    /** It was a part of an object that no log may have. */
    OTHER_KEYS,
    /** A place in a log, such as {@code n1.jsonl:7}, as reports print it. */
    CITATION
  }

  /**
   * The hashes are negative for an {@code end}, which no sum counts.
   *
   * @param untimedHash without a {@code ts} that a logger may have added
   */
  private record Line(
      String text, JsonNode event, Set<String> keys, Margin margin, long hash, long untimedHash) {
    boolean mayBeFirst() {
      return !keys.contains("end") && (!keys.contains("seq") || FIRST_SEQ.matcher(text).find());
    }
  }

  private static final class Splitter {
    private static final int MOST_ENVELOPES = 3;
    private static final String CITED = ".jsonl:";
    private static final Pattern COLOUR = Pattern.compile("\\e\\[[0-9;]*[mK]");

    private final byte[] chunk = new byte[1 << 13];
    private final byte[] object = new byte[FileContent.HEAD_BYTES];
    private final Matcher firstKey = FileContent.FIRST_KEY.matcher("");
    private final Consumer<Line> lines;
    private int length;
    private int citedLength;
    private boolean suffixed;
    private Margin margin = Margin.NONE;
    private int envelopes;

    Splitter(Consumer<Line> lines) {
      this.lines = lines;
    }

    void read(InputStream plain) throws IOException {
      for (int bytes = 0; bytes >= 0; bytes = plain.read(chunk)) {
        add(chunk, bytes);
      }
      endLine();
    }

    private void add(byte[] text, int bytes) {
      for (int at = 0; at < bytes; at++) {
        // Zero bytes are passed over, for UTF-16 and for the hole in a rotated file.
        if (text[at] != 0) {
          add(text[at]);
        }
      }
    }

    private void add(byte next) {
      if (next == '\n' || next == '\r') {
        margin = margin == Margin.QUOTE ? Margin.NONE : margin;
        endLine();
      } else if (length == 0 && next != '{') {
        addToMargin(next);
      } else if (length == 1 && next > ' ' && next != '"' && next != '\\') {
        length = 0;
        addToMargin(next);
      } else if (length < object.length) {
        object[length++] = next;
      }
    }

    private void addToMargin(byte next) {
      boolean cited = citedLength == CITED.length();
      if (margin == Margin.CITATION || cited && Character.isDigit(next)) {
        margin = Margin.CITATION;
      } else if (next > ' ') {
        margin = Margin.WORDS;
      } else if ((margin == Margin.NONE || margin == Margin.QUOTE) && next > 0) {
        margin = Margin.BLANK;
      }
      citedLength = !cited && next == CITED.charAt(citedLength) ? citedLength + 1 : 0;
    }

    void endLine() {
      String text = margin == Margin.CITATION ? "" : new String(object, 0, length, ISO_8859_1);
      boolean isOther = !text.isEmpty() && !offer(text);
      length = 0;
      citedLength = 0;
      margin = Margin.NONE;
      if (isOther && envelopes < MOST_ENVELOPES) {
        envelopes++;
        Envelope.open(
            text, part -> addLine(Margin.QUOTE, part), part -> addLine(Margin.OTHER_KEYS, part));
        envelopes--;
      }
    }

    private void addLine(Margin start, byte[] text) {
      margin = start;
      add(text, text.length);
      endLine();
    }

    /**
     * False unless it starts with a log's line. Words after that make it a mention, unless they
     * followed an {@code init} too.
     */
    private boolean offer(String text) {
      int end = firstKey.reset(text).lookingAt() ? FileContent.endOfObject(text) : 0;
      Set<String> keys = end == 0 ? Set.of() : FileContent.tellingKeysOf(object, end);
      if (keys.isEmpty()) {
        return false;
      }
      String rest = text.substring(end);
      boolean alone = COLOUR.matcher(rest).replaceAll("").isBlank();
      suffixed |= !alone && keys.contains("init");
      if (alone || suffixed && rest.charAt(0) <= ' ') {
        JsonNode event = FileContent.treeOf(object, end);
        boolean stamped = margin == Margin.OTHER_KEYS && event.has("ts");
        // No log's init has a time.
        long hash = hashOf(event, stamped && event.has("init"));
        lines.accept(
            new Line(
                text.substring(0, end),
                event,
                keys,
                margin,
                hash,
                stamped ? hashOf(event, true) : hash));
      }
      return true;
    }

    /** Of the values, since an envelope keeps neither their spelling nor their order. */
    private static long hashOf(JsonNode event, boolean untimed) {
      Map<String, String> values = sortedValues(event);
      if (untimed) {
        values.remove("ts");
      }
      byte[] dense = values.toString().getBytes(UTF_8);
      var crc = new CRC32C();
      crc.update(dense);
      return (event.has("end") ? -1 : 1) * (crc.getValue() + ((long) dense.length << Integer.SIZE));
    }

    private static Map<String, String> sortedValues(JsonNode object) {
      Map<String, String> values = new TreeMap<>();
      object.forEachEntry((key, value) -> values.put(key, sortedText(value)));
      return values;
    }

    private static String sortedText(JsonNode value) {
      if (value.isArray()) {
        return value.valueStream().map(Splitter::sortedText).toList().toString();
      }
      return value.isObject() ? sortedValues(value).toString() : value.toString();
    }
  }
}
