package io.cutcheck.trace.reader;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.columns.BlockInput;
import io.cutcheck.trace.columns.ColumnLogReader;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogOutcome;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.json.LogReader;
import io.cutcheck.trace.partial.LineSink;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.text.StringTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The logs of some consecutive processes, which one thread parses into a {@link PartialTrace}. */
final class LogGroup {
  /** The share that the launcher gives a node. */
  private static final double HEAP_OF_MACHINE = 0.6;

  final PartialTrace partial;

  /** The first problem of each log that has one. */
  final List<Problem> problems = new ArrayList<>();

  /** The files with an {@code end} line, and those without. */
  final List<String> withEnd = new ArrayList<>();

  final List<String> withoutEnd = new ArrayList<>();

  private final List<RunFiles.Log> logs;
  private final AtomicLong memoryLeft;

  private LogGroup(List<RunFiles.Log> logs, PartialTrace partial, AtomicLong memoryLeft) {
    this.memoryLeft = memoryLeft;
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
      groups.add(new LogGroup(logs.subList(from, to), partial, pool));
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
  void parse(
      LineSink sink, RunFiles files, Manifest manifest, Limits limits, AtomicLong textBytes) {
    var reader = new LogReader(partial, sink, new LineBuffer(limits, textBytes));
    var columns =
        new ColumnLogReader(partial, new BlockInput(limits, textBytes, partial.memory::borrow));
    try (LogInput input = files.newInput()) {
      for (RunFiles.Log log : logs) {
        input.start(log);
        LogOutcome result = log.isColumns() ? columns.read(log, input) : reader.read(log, input);
        Problem problem =
            result.problem() == null && manifest != null
                ? manifest.compare(log.process(), result)
                : result.problem();
        if (problem == null) {
          (result.hasEnd() ? withEnd : withoutEnd).add(result.file());

          continue;
        }
        problems.add(withNeed(problem, log, limits, textBytes.get()));
        if (problem.code() == Problem.Code.TOO_LARGE || problems.size() == Problem.MOST) {
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** If the run is just long, adds what it would take, should its other logs be like those read. */
  private Problem withNeed(Problem problem, RunFiles.Log last, Limits limits, long textBytes) {
    long memory = limits.memoryBytes() - Math.max(0, memoryLeft.get());
    boolean isLong =
        partial.event() >= limits.events() || textBytes > limits.logBytes() || memoryLeft.get() < 0;
    double share =
        (1.0 + storedBytes(logs.subList(0, logs.indexOf(last) + 1))) / (1 + storedBytes());
    double gibibytes = Limits.heapFor(partial.event(), textBytes, memory) / share / (1 << 30);
    if (problem.code() != Problem.Code.TOO_LARGE || !isLong || gibibytes < 1) {
      return problem;
    }
    String need =
        "; unless they are set, the limits follow the heap, and this run seems to need %s GiB of it or more, which a machine of %s GiB gives"
            .formatted((long) Math.ceil(gibibytes), (long) Math.ceil(gibibytes / HEAP_OF_MACHINE));
    return new Problem(problem.code(), problem.message() + need, problem.file(), problem.line());
  }
}
