package io.cutcheck.trace;

import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.Tapes;
import java.nio.file.FileSystems;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.PatternSyntaxException;

/**
 * The files that the user has declared to be no part of a run. As in {@code .gitignore}, a pattern
 * matches at any depth, and one that matches a folder covers all in it. No pattern hides a log or
 * the manifest.
 */
public final class IgnoredFiles {
  public static final IgnoredFiles NONE = new IgnoredFiles(List.of());

  private final List<String> globs;
  private final List<PathMatcher> matchers;

  /**
   * Takes patterns as a shell has them.
   *
   * @throws IllegalArgumentException with advice for the user
   */
  public IgnoredFiles(List<String> globs) {
    this.globs = List.copyOf(globs);
    this.matchers = globs.stream().map(IgnoredFiles::matcher).toList();
  }

  private static PathMatcher matcher(String glob) {
    try {
      return FileSystems.getDefault()
          .getPathMatcher("glob:" + glob.replaceAll("^(\\./|\\*\\*/)+|/+$", ""));
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          BadLogException.quote(glob) + " is no pattern of file names: " + e.getDescription(), e);
    }
  }

  public List<String> globs() {
    return globs;
  }

  public boolean isEmpty() {
    return globs.isEmpty();
  }

  /** The path is from the folder in which the logs lie. */
  public boolean covers(String path) {
    if (isEmpty()
        || LogName.isLog(path)
        || Tapes.isTape(path)
        || path.equals(Manifest.FILE)
        || Archive.saysEventsAreMissing(path)) {
      return false;
    }
    try {
      Path file = Path.of(Archive.withoutMark(path));
      for (int from = 0; from < file.getNameCount(); from++) {
        for (int to = from + 1; to <= file.getNameCount(); to++) {
          Path part = file.subpath(from, to);
          if (matchers.stream().anyMatch(it -> it.matches(part))) {
            return true;
          }
        }
      }
      return false;
    } catch (InvalidPathException _) {
      return false;
    }
  }
}
