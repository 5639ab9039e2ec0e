package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The lines of a log among other text, as in a program's output with a banner or with prefixes. */
final class EmbeddedLines {
  static final int MOST_OTHER_BYTES = 4 << 20;
  private static final int MOST_KEPT_LINES = 1 << 16;
  private static final Pattern FIRST_SEQ = Pattern.compile("\"seq\"\\s*:\\s*1\\b");

  private final Set<String> seen = new HashSet<>();
  private final Set<String> variables = new HashSet<>();

  /** By their hashes, how often the text has lines that no log has been found to have. */
  private final Map<Long, Integer> unmatched = new HashMap<>();

  /** The low bits of those hashes, which spare most lines of a log the map. */
  private final BitSet sieve = new BitSet();

  private long count;
  private boolean tooManyToKeep;
  private boolean showsALog;
  private boolean hasFirstLine;
  private boolean hasBareLine;

  /** Of the hashes, less those matched. Sums don't depend on how logs are interleaved. */
  private long sum;

  private boolean sumWasMatched;
  private boolean lacksAStart;
  private int logsWithLines;

  private EmbeddedLines() {}

  /** Stops early if the text's start shows no log. Other text may be cut off, as by a crash. */
  static EmbeddedLines ofText(InputStream plain) {
    var lines = new EmbeddedLines();
    var splitter = new Splitter(lines::add);
    try {
      boolean more = true;
      while (more && (lines.showsALog || splitter.bytesRead < MOST_OTHER_BYTES)) {
        more = splitter.readSome(plain);
      }
    } catch (IOException _) {
      splitter.endLine();
    }
    return lines;
  }

  boolean showALog() {
    return showsALog;
  }

  /** Whether they may be all that a process logged, and not only an excerpt. */
  boolean mayBeAWholeLog() {
    return hasFirstLine && (hasBareLine || count > 1);
  }

  /** Whether they do nothing but set a few {@link #variables}, as a request's body may. */
  boolean onlySet() {
    return seen.equals(Set.of("set")) && variables.size() < MOST_KEPT_LINES;
  }

  List<String> variables() {
    return List.copyOf(variables);
  }

  /** Strikes out the lines of one log, given their {@link #hash hashes} in order. */
  LongConsumer matcher() {
    return new LogMatcher();
  }

  static void hash(InputStream log, LongConsumer hashes) throws IOException {
    var splitter = new Splitter(line -> hashes.accept(line.hash()));
    boolean more = true;
    while (more) {
      more = splitter.readSome(log);
    }
  }

  /** After one log was matched. Very many lines must be its start. */
  boolean areInThatLog() {
    return tooManyToKeep ? sumWasMatched : unmatched.isEmpty();
  }

  /** After all were matched. Very many lines must be all their events. */
  boolean areInThoseLogs() {
    return tooManyToKeep ? sum == 0 : unmatched.isEmpty();
  }

  boolean beginEachOfSeveralLogs() {
    return logsWithLines > 1 && !lacksAStart;
  }

  boolean areAllEventsOfSeveralLogs() {
    return logsWithLines > 1 && sum == 0;
  }

  private void add(Line line) {
    count++;
    sum += Math.max(0, line.hash());
    tooManyToKeep |= unmatched.size() == MOST_KEPT_LINES;
    if (!tooManyToKeep) {
      // A later event's number tells it apart, so it may be quoted twice.
      unmatched.merge(line.hash(), 1, line.mayBeFirst() ? Integer::sum : Integer::max);
      sieve.set((char) line.hash());
    }
    boolean bare = line.margin() == Margin.NONE || line.margin() == Margin.BLANK && count > 1;
    hasBareLine |= bare;
    hasFirstLine |= line.mayBeFirst();
    seen.addAll(line.keys());
    if (onlySet()) {
      variables.addAll(FileContent.variablesSetBy(line.text().getBytes(ISO_8859_1)));
    }
    // One key alone may be a setting or, after other words, a message that was printed.
    showsALog |=
        seen.size() > 1 && !Collections.disjoint(seen, FileContent.ACTIONS)
            || bare
                && !line.keys().contains("init")
                && !Collections.disjoint(line.keys(), FileContent.ACTIONS);
  }

  private final class LogMatcher implements LongConsumer {
    private boolean started;

    @Override
    public void accept(long hash) {
      if (!started && hash > 0) {
        lacksAStart |= !tooManyToKeep && !unmatched.containsKey(hash);
        logsWithLines++;
        started = true;
      }
      if (sieve.get((char) hash)) {
        unmatched.computeIfPresent(hash, (_, times) -> times == 1 ? null : times - 1);
      }
      sum -= Math.max(0, hash);
      sumWasMatched |= sum == 0;
    }
  }

  /** What comes before the object on its line. */
  private enum Margin {
    NONE,
    BLANK,
    WORDS,
    /** A place in a log, such as {@code n1.jsonl:7}, as reports print it. */
    CITATION
  }

  /** The hash is negative for an {@code end}, which no sum counts. */
  private record Line(String text, Set<String> keys, Margin margin, long hash) {
    boolean mayBeFirst() {
      return !keys.contains("end") && (!keys.contains("seq") || FIRST_SEQ.matcher(text).find());
    }
  }

  private static final class Splitter {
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
    private long bytesRead;

    Splitter(Consumer<Line> lines) {
      this.lines = lines;
    }

    /** False at the end. */
    boolean readSome(InputStream plain) throws IOException {
      int bytes = plain.read(chunk);
      if (bytes < 0) {
        endLine();
        return false;
      }
      add(chunk, bytes);
      bytesRead += bytes;
      return true;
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
        endLine();
      } else if (length == 0 && next != '{') {
        addToMargin(next);
      } else if (length == 1 && next > ' ' && next != '"') {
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
      } else if (margin == Margin.NONE && next > 0) {
        margin = Margin.BLANK;
      }
      citedLength = !cited && next == CITED.charAt(citedLength) ? citedLength + 1 : 0;
    }

    void endLine() {
      String text = new String(object, 0, length, ISO_8859_1);
      byte[] printed = FileContent.printedIn(text);
      if (length > 0 && margin != Margin.CITATION && firstKey.reset(text).lookingAt()) {
        offer(FileContent.endOfObject(text));
      }
      length = 0;
      citedLength = 0;
      margin = Margin.NONE;
      if (printed.length > 0) {
        add(printed, printed.length);
        endLine();
      }
    }

    /** Words after an object make it a mention, unless they followed an {@code init} too. */
    private void offer(int end) {
      Set<String> keys = end == 0 ? Set.of() : FileContent.tellingKeysOf(object, end);
      String rest = new String(object, end, length - end, ISO_8859_1);
      boolean alone = COLOUR.matcher(rest).replaceAll("").isBlank();
      suffixed |= !alone && keys.contains("init");
      if (!keys.isEmpty() && (alone || suffixed && rest.charAt(0) <= ' ')) {
        var crc = new CRC32C();
        crc.update(object, 0, end);
        long hash =
            (keys.contains("end") ? -1 : 1) * (crc.getValue() + ((long) end << Integer.SIZE));
        lines.accept(new Line(new String(object, 0, end, ISO_8859_1), keys, margin, hash));
      }
    }
  }
}
