package io.cutcheck.trace.files;

import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The files of a folder or a tar, readable in any order.
 *
 * @param entries those whose names {@link #matters matter}, in order of path
 * @param others the other files, but for those that are {@link OtherFiles#isBlank blank}, in order
 *     of path
 * @param tar the open file, or null if they are in none. In a tar the logs may lie one folder down
 */
public record Archive(List<Entry> entries, List<Entry> others, Closeable tar) implements Closeable {
  /** The most entries that are kept, whatever the limit on processes. */
  static final int MOST_ENTRIES = 1 << 17;

  /**
   * After a folder's path, an empty file that stands for it, so that a tar of the run warns too.
   */
  public static final String UNREADABLE = "/unreadable.jsonl.folder";

  /** The same for one that is named like a log or a manifest. */
  public static final String LIKE_A_LOG = "/misnamed.jsonl.folder";

  /** The name's ending of the file that a logging library leaves beside a faulty log. */
  public static final String LACKS_AN_EVENT = ".jsonl.lacks-an-event";

  /** The same, in place of a log. */
  static final String UNSTARTED = " could not be started.jsonl";

  private static final Pattern LIKE_COLUMNS = Pattern.compile("(?i)\\.cut(?![a-z])[^/]*\\z");

  /** That of a link equals its target's. */
  public interface Content {
    InputStream open() throws IOException;
  }

  private record LocalFile(Path real) implements Content {
    @Override
    public InputStream open() throws IOException {
      return Files.newInputStream(real);
    }
  }

  /**
   * @param path from the top, with {@code /} between its parts
   * @param content null for what is no regular file, such as a link in a tar
   */
  public record Entry(String path, long size, Content content) {
    public static Entry of(String path, byte[] bytes) {
      return new Entry(path, bytes.length, () -> new ByteArrayInputStream(bytes));
    }

    public String name() {
      return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Empty at the top; otherwise it ends in {@code /}. */
    public String folder() {
      return path.substring(0, path.lastIndexOf('/') + 1);
    }
  }

  public Archive {
    entries = entries.stream().sorted(Comparator.comparing(Entry::path)).toList();
    others = others.stream().sorted(Comparator.comparing(Entry::path)).toList();
  }

  public static Archive of(List<Entry> files, Closeable tar) {
    return new Archive(
        files.stream().filter(file -> matters(file.path)).toList(),
        files.stream()
            .filter(file -> !matters(file.path) && !OtherFiles.isBlank(file.path, file.size))
            .toList(),
        tar);
  }

  /** Where the logs lie: the top if any does, or else in a tar the top folder of the first. */
  public String home() {
    String home = "";
    for (Entry entry : tar == null ? List.<Entry>of() : entries) {
      String folder = entry.folder();
      if (!LogName.isLog(entry.name()) || entry.name().startsWith(AppleDouble.PREFIX)) {
        continue;
      }
      if (folder.isEmpty()) {
        return "";
      }
      int slash = folder.indexOf('/');
      if (home.isEmpty() && slash > 0 && slash == folder.length() - 1 && !folder.equals("../")) {
        home = folder;
      }
    }
    return home;
  }

  boolean hasManifest() {
    String manifest = home() + Manifest.FILE;
    return entries.stream().anyMatch(entry -> entry.path.equals(manifest));
  }

  public Archive without(IgnoredFiles ignored) {
    if (ignored.isEmpty()) {
      return this;
    }
    String home = home();
    Predicate<Entry> kept =
        file ->
            !ignored.covers(file.path.substring(file.path.startsWith(home) ? home.length() : 0));
    return new Archive(
        entries.stream().filter(kept).toList(), others.stream().filter(kept).toList(), tar);
  }

  /** The path of the folder or file that a mark stands for. Any other path stays as it is. */
  public static String withoutMark(String path) {
    return path.endsWith(UNREADABLE) || path.endsWith(LIKE_A_LOG)
        ? path.substring(0, path.lastIndexOf('/'))
        : path;
  }

  /** What a tar must have to get the same report. */
  public List<Entry> packed(Runnable progressHook) throws IOException {
    var files = new ArrayList<>(entries);
    OtherFiles.breaches(others, this, progressHook).forEach(it -> files.add(it.standIn()));
    return files;
  }

  /** The other files are judged first, since a link to a log would no longer be known as one. */
  public Archive replacing(UnaryOperator<Entry> replacement, Runnable progressHook)
      throws IOException {
    try {
      return of(packed(progressHook).stream().map(replacement).toList(), tar);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public static Archive inMemory(Map<String, byte[]> files) throws IOException, RejectedRun {
    var entries = new ArrayList<Entry>();
    files.forEach((path, bytes) -> entries.add(Entry.of(path, bytes)));
    return of(Tapes.joined(entries), null);
  }

  /** Files on this machine, by the paths that they have in the run. */
  public static Archive ofFiles(Map<String, Path> files) throws IOException, RejectedRun {
    var entries = new ArrayList<Entry>();
    for (var file : files.entrySet()) {
      Path place = file.getValue();
      entries.add(new Entry(file.getKey(), Files.size(place), () -> Files.newInputStream(place)));
    }
    return of(Tapes.joined(entries), null);
  }

  /** Links are followed: they are on the user's own disk. */
  public static Archive ofFolder(Path folder) throws IOException, RejectedRun {
    var entries = new ArrayList<Entry>();
    // A link to the run's folder, or to one that has it, adds no log to the run.
    var seen = new HashSet<Path>();
    for (Path above = folder.toRealPath(); above != null; above = above.getParent()) {
      seen.add(above);
    }
    boolean hasManifest = Files.isRegularFile(folder.resolve(Manifest.FILE));
    list(folder.toRealPath(), "", entries, seen, hasManifest);
    return of(Tapes.joined(entries), null);
  }

  private static void list(
      Path folder, String prefix, List<Entry> entries, Set<Path> seen, boolean hasManifest)
      throws IOException, RejectedRun {
    var subfolders = new TreeMap<String, Path>();
    try (var children = Files.newDirectoryStream(folder)) {
      for (Path child : children) {
        String path = prefix + child.getFileName();
        boolean isFolder =
            matters(path)
                ? Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)
                : Files.isDirectory(child);
        boolean isFile = Files.isRegularFile(child);
        if (isFile && hasManifest && !matters(path)) {
          continue;
        }
        if (isFile && (isNameOfAPart(path) || Files.isReadable(child))) {
          entries.add(
              new Entry(
                  path,
                  Files.size(child),
                  new LocalFile(Files.isSymbolicLink(child) ? child.toRealPath() : child)));
        } else if (isFolder && Files.isReadable(child)) {
          subfolders.put(path + "/", child);
          if (prefix.isEmpty() && isNoNameForAFolder(path)) {
            entries.add(new Entry(path + LIKE_A_LOG, 0, InputStream::nullInputStream));
          }
        } else if (matters(path)) {
          entries.add(new Entry(path, 0, null));
        } else if (isFile || isFolder || isOutOfReach(child)) {
          entries.add(new Entry(path + UNREADABLE, 0, InputStream::nullInputStream));
        }
        requireFew(entries);
      }
    }
    // In order, so that a folder with two names always goes by the same.
    for (var subfolder : subfolders.entrySet()) {
      if (seen.add(subfolder.getValue().toRealPath())) {
        list(subfolder.getValue(), subfolder.getKey(), entries, seen, hasManifest);
      }
    }
  }

  private static boolean isOutOfReach(Path file) {
    try {
      Files.readAttributes(file, BasicFileAttributes.class);
      return false;
    } catch (IOException e) {
      return e instanceof AccessDeniedException;
    }
  }

  /** Whether a folder at this path is noted, by {@link #LIKE_A_LOG}. */
  public static boolean isNoNameForAFolder(String path) {
    return isNameOfAPart(path) || saysEventsAreMissing(path);
  }

  /** Whether a logging library has left it. That is a folder if it could make no file. */
  public static boolean saysEventsAreMissing(String path) {
    String left = withoutMark(path);
    return left.endsWith(LACKS_AN_EVENT) || left.endsWith(UNSTARTED);
  }

  /** Whether a file at this path would be a log or a manifest. */
  public static boolean isNameOfAPart(String path) {
    return LogName.isLog(path) || ("/" + path).endsWith("/" + Manifest.FILE);
  }

  /** Whether the file is, or may have been meant as, a log or a manifest. */
  public static boolean matters(String path) {
    return isJsonLike(path) || LIKE_COLUMNS.matcher(path).find();
  }

  /** Whether its name is like that of a JSON log or a manifest. */
  public static boolean isJsonLike(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    return name.contains(".jsonl")
        || name.contains(".ndjson")
        || name.contains(".ldjson")
        || (name + ".").startsWith(Manifest.FILE + ".");
  }

  static void requireFew(List<Entry> entries) throws RejectedRun {
    if (entries.size() > MOST_ENTRIES) {
      throw new RejectedRun(Problem.Code.TOO_LARGE, "more than " + MOST_ENTRIES + " files", null);
    }
  }

  @Override
  public void close() throws IOException {
    if (tar != null) {
      tar.close();
    }
  }
}
