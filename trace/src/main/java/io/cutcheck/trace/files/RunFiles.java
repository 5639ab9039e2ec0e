package io.cutcheck.trace.files;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.OlderRuns;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.compression.Compression;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Sorts an archive's files into logs, the manifest and the ignored, whatever order they came in.
 */
public final class RunFiles implements Closeable {
  public record Log(String process, Archive.Entry entry, Compression compression) {
    /** The entry must have a log's name. */
    public static Log of(Archive.Entry entry) {
      LogName name = LogName.of(entry.name());
      return new Log(name.process(), entry, name.compression());
    }

    public boolean isColumns() {
      return LogName.isColumnLog(file());
    }

    public String file() {
      return entry.name();
    }
  }

  private Archive archive;
  private final Runnable progressHook;
  public final Runnable heapCheck;

  private final Limits limits;
  private final List<Problem> problems = new ArrayList<>();
  private final RunSource.Standing standing;
  private final List<Archive.Entry> ignored = new ArrayList<>();
  private final List<String> breaches = new ArrayList<>();
  private final TreeMap<String, Log> logs = new TreeMap<>();
  private Archive.Entry manifest;
  private String home;

  private RunFiles(Archive archive, RunSource source, Limits limits) {
    this.limits = limits;
    this.standing = source.standing;
    this.heapCheck = source.heapCheck;

    this.progressHook =
        () -> {
          source.progressHook.run();
          heapCheck.run();
        };
    this.archive = archive;
  }

  public static RunFiles open(RunSource source, Limits limits) throws IOException, RejectedRun {
    var files = new RunFiles(source.open(limits), source, limits);
    try {
      files.sort();
      return files;
    } catch (IOException | RejectedRun | RuntimeException e) {
      files.close();
      throw e;
    }
  }

  public static boolean isProcessName(String name) {
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      if (!(c < 128 && Character.isLetterOrDigit(c)) && (i == 0 || "_.:@-".indexOf(c) < 0)) {
        return false;
      }
    }
    return !name.isEmpty() && name.length() <= 128;
  }

  private void sort() throws IOException, RejectedRun {
    if (standing == RunSource.Standing.STORED) {
      archive = OlderRuns.asAccepted(archive, limits);
    }
    List<Archive.Entry> entries = new ArrayList<>();
    for (Archive.Entry entry : archive.entries()) {
      if (!AppleDouble.is(entry)) {
        entries.add(entry);
      }
    }
    home = archive.home();
    for (Archive.Entry entry : entries) {
      String shown = shown(entry.path());
      boolean isLog = LogName.isLog(entry.name());
      boolean atHome = entry.folder().equals(home);
      if (standing != RunSource.Standing.STORED && Archive.saysEventsAreMissing(entry.path())) {
        malformed(
            Archive.withoutMark(shown),
            "its log lacks an event, since a call to log one has failed");
      } else if (!isLog && !(atHome && entry.name().equals(Manifest.FILE))) {
        ignored.add(entry);
      } else if (!atHome) {
        malformed(shown, "a log must lie with the others, at the top or in a tar's one top folder");
      } else if (entry.content() == null) {
        malformed(shown, "is a link or a special file, not a regular file");
      } else if (isLog) {
        add(Log.of(entry));
      } else if (manifest != null) {
        malformed(shown, "there are two manifests");
      } else {
        manifest = entry;
      }
    }
    RejectedRun.throwIfAny(problems);
    for (Archive.Entry file : ignored) {
      if (standing != RunSource.Standing.STORED
          && Tapes.isTape(file.path())
          && file.folder().equals(home)) {
        Tapes.requireSpent(file, entries);
      }
    }
    ignored.removeIf(this::isTapeOfALog);
    if (logs.isEmpty()) {
      String message = "no logs: no file is named <process>" + LogName.ENDINGS;
      throw new RejectedRun(Problem.Code.EMPTY_RUN, message, null);
    }
    if (logs.size() > limits.processes()) {
      BadLogException fault =
          BadLogException.tooLarge(logs.size() + " logs", "on processes", limits.processes());
      throw new RejectedRun(List.of(fault.at(null, 0)));
    }
  }

  /** In a tar, a tape that is spent is passed over. */
  private boolean isTapeOfALog(Archive.Entry entry) {
    if (!Tapes.isTape(entry.path())) {
      return false;
    }
    Log log = logs.get(LogName.of(Tapes.logOf(entry.name())).process());
    return log != null && log.entry.path().equals(Tapes.logOf(entry.path()));
  }

  /** Applies the rule of {@link OtherFiles}, for which it may have to read large files. */
  public void examineOthers() throws IOException, RejectedRun {
    var files = new ArrayList<>(ignored);
    files.addAll(archive.others());
    files.sort(Comparator.comparing(Archive.Entry::path));
    for (OtherFiles.Breach breach : OtherFiles.breaches(files, archive, progressHook)) {
      String file = shown(breach.path());
      if (standing == RunSource.Standing.NEW) {
        malformed(file, breach.message());
      } else {
        breaches.add("the file " + BadLogException.quote(file) + " " + breach.message());
      }
    }
    RejectedRun.throwIfAny(problems);
  }

  private String shown(String path) {
    return path.substring(path.startsWith(home) ? home.length() : 0);
  }

  private void add(Log log) {
    if (!isProcessName(log.process())) {
      malformed(
          log.file(),
          BadLogException.quote(log.process())
              + " is no process name: one matches [A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}");
    } else if (logs.putIfAbsent(log.process(), log) instanceof Log other) {
      malformed(log.file(), "a second log of process " + log.process() + ", after " + other.file());
    }
  }

  private void malformed(String file, String message) {
    problems.add(BadLogException.malformed(message).at(file, 0));
  }

  /** In process order. */
  public List<Log> logs() {
    return List.copyOf(logs.values());
  }

  /** For reading logs on one thread. */
  public LogInput newInput() {
    return new LogInput(progressHook, limits);
  }

  /** Null if there is none. */
  public Archive.Entry manifest() {
    return manifest;
  }

  public Optional<BigDecimal> skew() throws IOException, RejectedRun {
    return manifest == null ? Optional.empty() : Manifest.read(manifest, limits).skew();
  }

  public List<String> warnings() {
    var warnings = new ArrayList<>(breaches);
    for (Archive.Entry file : ignored.subList(0, Math.min(ignored.size(), Problem.MOST))) {
      warnings.add(warningOf(shown(file.path())));
    }
    if (ignored.size() > Problem.MOST) {
      warnings.add(ignored.size() - Problem.MOST + " more such files are ignored");
    }
    return warnings;
  }

  private static String warningOf(String file) {
    if (file.endsWith(Archive.UNREADABLE)) {
      String folder = file.substring(0, file.length() - Archive.UNREADABLE.length());
      return BadLogException.quote(folder) + " can't be read, and may hold logs";
    }
    if (file.endsWith(Archive.LIKE_A_LOG)) {
      String folder = file.substring(0, file.length() - Archive.LIKE_A_LOG.length());
      return BadLogException.quote(folder)
          + " is ignored: it is a folder, where a file is expected";
    }
    String why =
        file.endsWith("/" + Manifest.FILE) || file.equals(Manifest.FILE)
            ? "a manifest lies beside the logs"
            : (file.toLowerCase(Locale.ROOT) + ".").contains(Manifest.FILE + ".")
                ? "a manifest's name is manifest.json, in lower case"
                : "a log's name ends in " + LogName.ENDINGS;
    return "the file " + BadLogException.quote(file) + " is ignored: " + why;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
