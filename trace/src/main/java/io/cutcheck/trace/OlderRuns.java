package io.cutcheck.trace;

import io.cutcheck.trace.columns.BlockInput;
import io.cutcheck.trace.files.AppleDouble;
import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.Archive.Entry;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.RunFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Before 4.0 a file named {@code x.cut} was no log, and a run that was stored with one must open as
 * it did. Such a run has JSON logs, and its {@code .cut} files could not have been accepted as
 * logs. Every run that 4.0 has accepted passes the same test, so none of its logs is ever left out.
 */
public final class OlderRuns {
  private OlderRuns() {}

  /** A stored run, with those files among the others if it is such a run. */
  public static Archive asAccepted(Archive run, Limits limits) throws IOException, RejectedRun {
    var logs = new ArrayList<Entry>();
    for (Entry entry : run.entries()) {
      if (LogName.isLog(entry.name()) && !AppleDouble.is(entry)) {
        logs.add(entry);
      }
    }
    List<Entry> columns = logs.stream().filter(it -> LogName.isColumnLog(it.name())).toList();
    if (columns.size() == logs.size()
        || !columns.isEmpty() && fitTogether(logs, run, limits) && haveMagic(columns, limits)) {
      return run;
    }
    var entries = new ArrayList<Entry>();
    var others = new ArrayList<>(run.others());
    for (Entry entry : run.entries()) {
      String path = entry.path();
      boolean isMark = path.endsWith(Archive.LIKE_A_LOG);
      if (isMark ? !LogName.isColumnLog(Archive.withoutMark(path)) : Archive.isJsonLike(path)) {
        entries.add(entry);
      } else if (!isMark && entry.size() > 0) {
        others.add(entry);
      }
    }
    return new Archive(entries, others, run.tar());
  }

  /** Whether {@link #asAccepted} would leave out files that are logs by today's rules. */
  public static boolean losesLogs(RunSource source, Limits limits) throws IOException, RejectedRun {
    try (Archive run = source.open(limits)) {
      return countLogs(asAccepted(run, limits)) < countLogs(run);
    }
  }

  private static long countLogs(Archive run) {
    return run.entries().stream().filter(entry -> LogName.isLog(entry.name())).count();
  }

  private static boolean fitTogether(List<Entry> logs, Archive run, Limits limits)
      throws IOException, RejectedRun {
    String home = run.home();
    Set<String> processes = new HashSet<>();
    for (Entry log : logs) {
      if (!log.folder().equals(home)
          || log.content() == null
          || !processes.add(LogName.of(log.name()).process())) {
        return false;
      }
    }
    for (Entry entry : run.entries()) {
      if (entry.path().equals(home + Manifest.FILE)) {
        return Manifest.read(entry, limits).events().keySet().equals(processes);
      }
    }
    return true;
  }

  private static boolean haveMagic(List<Entry> logs, Limits limits) throws IOException {
    try (var input = new LogInput(() -> {}, limits)) {
      for (Entry log : logs) {
        input.start(RunFiles.Log.of(log));
        if (!BlockInput.startsWithMagic(input)) {
          return false;
        }
      }
      return true;
    } catch (BadLogException _) {
      return false;
    }
  }
}
