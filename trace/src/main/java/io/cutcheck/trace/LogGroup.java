package io.cutcheck.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The logs of some consecutive processes, which one thread parses into a {@link PartialTrace}. */
final class LogGroup {
  final PartialTrace partial;

  /** The first problem of each log that has one. */
  final List<Problem> problems = new ArrayList<>();

  /** The files with an {@code end} line, and those without. */
  final List<String> withEnd = new ArrayList<>();

  final List<String> withoutEnd = new ArrayList<>();

  private final List<RunFiles.Log> logs;

  private LogGroup(List<RunFiles.Log> logs, PartialTrace partial) {
    this.logs = logs;
    this.partial = partial;
  }

  /** Divides the logs into at most so many groups, of about the same size on disk. */
  static List<LogGroup> divide(List<RunFiles.Log> logs, int count, Limits limits) {
    var processes = StringTable.of(logs.stream().map(RunFiles.Log::process).toList());
    var pool = new AtomicLong(limits.memoryBytes());
    long left = storedBytes(logs);
    var groups = new ArrayList<LogGroup>();
    for (int from = 0, to = 0; from < logs.size(); from = to) {
      long share = left / (count - groups.size());
      long size = 0;
      do {
        size += logs.get(to++).entry().size();
      } while (to < logs.size() && (size < share || groups.size() == count - 1));
      left -= size;
      var memory = new MemoryAccount(pool, limits.memoryBytes());
      var partial = new PartialTrace(processes, from, to - from, limits.events(), memory);
      groups.add(new LogGroup(logs.subList(from, to), partial));
    }
    return groups;
  }

  static long storedBytes(List<RunFiles.Log> logs) {
    long bytes = 0;
    for (RunFiles.Log log : logs) {
      bytes += log.entry().size();
    }
    return bytes;
  }

  long storedBytes() {
    return storedBytes(logs);
  }

  /**
   * @param manifest null if the run has none
   * @param textBytes counts the decompressed bytes of all groups
   */
  void parse(RunFiles files, Manifest manifest, Limits limits, AtomicLong textBytes) {
    var reader = new LogReader(partial, new LineBuffer(limits, textBytes));
    try (LogInput input = files.newInput()) {
      for (RunFiles.Log log : logs) {
        input.start(log);
        LogReader.Result result = reader.read(log, input);
        Problem problem =
            result.problem() == null && manifest != null
                ? manifest.compare(log, result.events())
                : result.problem();
        if (problem == null) {
          (result.hasEnd() ? withEnd : withoutEnd).add(log.file());
          continue;
        }
        problems.add(problem);
        if (problem.code() == Problem.Code.TOO_LARGE || problems.size() == Problem.MOST) {
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
