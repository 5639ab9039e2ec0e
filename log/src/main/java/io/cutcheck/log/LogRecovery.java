package io.cutcheck.log;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

  private LogRecovery() {}

  /** What its {@code end} says, if it has one. Changes nothing, since its writer may be alive. */
  static OptionalLong endOf(Path log) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - TAIL_BYTES));
      byte[] tail = new byte[TAIL_BYTES];
      int count = Math.max(0, file.read(tail));
      Matcher end = LAST_LINE.matcher(new String(tail, 0, count, StandardCharsets.ISO_8859_1));
      return end.find() ? OptionalLong.of(Long.parseLong(end.group(1))) : OptionalLong.empty();
    }
  }

  static long countEvents(Path log) throws IOException {
    removeTornLine(log);
    // Files.lines would fail on an interrupted thread.
    try (BufferedReader text = Files.newBufferedReader(log)) {
      return text.lines().filter(line -> !NO_EVENT.matcher(line).lookingAt()).count();
    }
  }

  /**
   * Restores the state and the received ids, and removes an {@code end} so that the log can go on.
   * Returns the number of events, or -1 if nothing was ever written.
   */
  static long replay(Path log, LoggedState state, ReceivedIds received) {
    try {
      if (removeTornLine(log)) {
        Files.writeString(log, "\n", StandardOpenOption.APPEND);
      }
      long events = -1;
      try (BufferedReader lines = Files.newBufferedReader(log)) {
        for (String text = lines.readLine(); text != null; text = lines.readLine()) {
          if (text.startsWith(END)) {
            truncate(log, Files.size(log) - text.length() - 1);
            break;
          }
          replayLine(MiniJsonReader.readObject(text), state, received);
          events++;
        }
      } catch (IllegalArgumentException | IndexOutOfBoundsException | ClassCastException e) {
        throw new IllegalStateException(
            log + ":" + (events + 2) + ": not a line of this library", e);
      }
      return events;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
  private static boolean removeTornLine(Path log) throws IOException {
    long length;
    byte[] last;
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
      for (length = file.length(); length > 0; length--) {
        file.seek(length - 1);
        if (file.read() == '\n') {
          break;
        }
      }
      last = new byte[Math.toIntExact(file.length() - length)];
      file.seek(length);
      file.readFully(last);
    }
    if (isTorn(new String(last, StandardCharsets.ISO_8859_1))) {
      truncate(log, length);
      return false;
    }
    return last.length > 0;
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

  private static void truncate(Path log, long length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
      file.setLength(length);
    }
  }
}
