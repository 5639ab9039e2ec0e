package io.cutcheck.log;

import io.cutcheck.log.columns.LogLock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads back a log, after the process that wrote it has ended or died. */
final class LogRecovery {
  private static final Pattern NO_EVENT = Pattern.compile("\\s*(\\{\\s*\"(init|end)\"|$)");
  private static final String END = "{\"end\"";
  private static final Pattern LAST_LINE =
      Pattern.compile("(?:\\A|\\n)\\{\\s*\"end\"\\s*:\\s*(\\d{1,18})\\s*}\\s*\\z");
  private static final int TAIL_BYTES = 128;

  /** Where a log stands that is to go on. */
  static final class Replayed {
    /** -1 if nothing was ever written. */
    long events = -1;

    long length;
  }

  private LogRecovery() {}

  /** What its {@code end} says, if it has one. Changes nothing, since its writer may be alive. */
  static OptionalLong endOf(Path log) throws IOException {
    return LogLock.reading(
        log,
        file -> {
          file.seek(Math.max(0, file.length() - TAIL_BYTES));
          byte[] tail = new byte[TAIL_BYTES];
          int count = Math.max(0, file.read(tail));
          Matcher end = LAST_LINE.matcher(new String(tail, 0, count, StandardCharsets.ISO_8859_1));
          return end.find() ? OptionalLong.of(Long.parseLong(end.group(1))) : OptionalLong.empty();
        });
  }

  static long countEvents(Path log) throws IOException {
    if (isTorn(LogLock.reading(log, file -> lastLine(file, file.length())))) {
      LogLock.changing(log, file -> removeTornLine(log, file));
    }
    return LogLock.reading(
        log,
        file -> {
          try (BufferedReader text = textOf(file)) {
            return text.lines().filter(line -> !NO_EVENT.matcher(line).lookingAt()).count();
          }
        });
  }

  /** Restores the state and the received ids, and removes an {@code end} from a locked log. */
  static Replayed replay(Path log, RandomAccessFile file, LoggedState state, ReceivedIds received)
      throws IOException {
    if (removeTornLine(log, file)) {
      file.seek(file.length());
      file.write('\n');
    }
    Replayed replayed = new Replayed();
    replayed.length = file.length();
    try (BufferedReader lines = textOf(file)) {
      for (String text = lines.readLine(); text != null; text = lines.readLine()) {
        if (text.startsWith(END) && lines.readLine() == null) {
          replayed.length -= text.length() + 1;
          file.setLength(replayed.length);
          break;
        }
        replayLine(MiniJsonReader.readObject(text), state, received);
        replayed.events++;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ClassCastException e) {
      throw new IllegalStateException(
          log + ":" + (replayed.events + 2) + ": not a line of this library", e);
    }
    return replayed;
  }

  private static BufferedReader textOf(RandomAccessFile file) throws IOException {
    return new BufferedReader(
        new InputStreamReader(LogLock.bytesOf(file, 0), StandardCharsets.UTF_8.newDecoder()));
  }

  private static void replayLine(
      Map<String, Object> line, LoggedState state, ReceivedIds received) {
    state.replay((Map<?, ?>) line.getOrDefault("init", line.getOrDefault("set", Map.of())));
    ((List<?>) line.getOrDefault("recv", List.of())).forEach(id -> received.add((String) id));
  }

  /**
   * The call that wrote half a line never returned, so nobody has seen that event's effects.
   * Returns whether the log still ends without a line break, which a whole line may.
   */
  private static boolean removeTornLine(Path log, RandomAccessFile file) throws IOException {
    long length = file.length();
    String last = lastLine(file, length);
    if (!isTorn(last)) {
      return !last.isEmpty();
    }
    // A line also looks torn while it is being written. Writing its last byte again waits for that.
    file.seek(length - 1);
    file.write(last.charAt(last.length() - 1));
    if (file.length() != length) {
      throw new IllegalStateException(log + " is still being written");
    }
    file.setLength(length - last.length());
    return false;
  }

  /** What follows the last line break, with a character for each byte. */
  private static String lastLine(RandomAccessFile file, long length) throws IOException {
    long start = length;
    for (; start > 0; start--) {
      file.seek(start - 1);
      if (file.read() == '\n') {
        break;
      }
    }
    byte[] last = new byte[Math.toIntExact(length - start)];
    file.seek(start);
    file.readFully(last);
    return new String(last, StandardCharsets.ISO_8859_1);
  }

  /** Whether it begins an object and never ends it. Any other line is for cutcheck to judge. */
  private static boolean isTorn(String line) {
    int depth = 0;
    boolean inString = false;
    boolean escaped = false;
    for (char c : line.toCharArray()) {
      if (c == '"' && !escaped) {
        inString = !inString;
      } else if (c == '{' && !inString) {
        depth++;
      } else if (c == '}' && !inString && --depth == 0) {
        return false;
      }
      escaped = c == '\\' && !escaped;
    }
    return line.stripLeading().startsWith("{");
  }
}
