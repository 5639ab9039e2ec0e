package io.cutcheck.log;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Reads back a log that this library wrote, after the process that wrote it has ended or died. */
final class LogRecovery {
  private static final String INIT = "{\"init\"";
  private static final String END = "{\"end\"";

  private LogRecovery() {}

  static long countEvents(Path log) throws IOException {
    removeTornLine(log);
    try (Stream<String> lines = Files.lines(log)) {
      return lines
          .filter(line -> !line.isBlank() && !line.startsWith(INIT) && !line.startsWith(END))
          .count();
    }
  }

  /**
   * Restores the state and the received ids, and removes an {@code end} so that the log can go on.
   * Returns the number of events, or -1 if nothing was ever written.
   */
  static long replay(Path log, LoggedState state, Set<String> received) {
    if (!Files.exists(log)) {
      return -1;
    }
    try {
      removeTornLine(log);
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
      Map<String, Object> line, LoggedState state, Set<String> received) {
    state.replay((Map<?, ?>) line.getOrDefault("init", line.getOrDefault("set", Map.of())));
    ((List<?>) line.getOrDefault("recv", List.of())).forEach(id -> received.add((String) id));
  }

  /** The call that wrote half a line never returned, so nobody has seen that event's effects. */
  private static void removeTornLine(Path log) throws IOException {
    long length;
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
      for (length = file.length(); length > 0; length--) {
        file.seek(length - 1);
        if (file.read() == '\n') {
          break;
        }
      }
    }
    if (length < Files.size(log)) {
      truncate(log, length);
    }
  }

  private static void truncate(Path log, long length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
      file.setLength(length);
    }
  }
}
