package io.cutcheck.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A file that stands for a log which could not be started, since the caller may swallow the
 * exception. No process can have its name, so cutcheck rejects the run. The log itself gets no
 * {@link IncompleteMark}: it may be another writer's, or be resumed next. The Python library has
 * the same.
 */
final class UnstartedMark {
  private static final String SUFFIX = " could not be started.jsonl";

  /** By a log's folder and name. */
  private static final Map<Path, Path> LEFT_BY_THIS_PROGRAM = new ConcurrentHashMap<>();

  /** To link to, when there is no descriptor to list a folder with. */
  private static volatile Path lastStarted;

  private UnstartedMark() {}

  static void leave(Path folder, String name, Throwable why) {
    Path stem = folder.toAbsolutePath().resolve(name);
    Path own = LEFT_BY_THIS_PROGRAM.get(stem);
    if (own != null && Marks.exists(own)) {
      return;
    }
    Optional<Path> other = anyLogIn(folder);
    for (String token : List.of("", " (" + Marks.token() + ")")) {
      try {
        Path mark = stem.resolveSibling(name + token + SUFFIX);
        Files.createDirectories(folder);
        Marks.make(mark, other.orElse(stem));
        LEFT_BY_THIS_PROGRAM.put(stem, mark);
        return;
      } catch (IOException perhapsAnothersMark) {
        why.addSuppressed(perhapsAnothersMark);
      }
    }
    try {
      if (other.isPresent()) {
        IncompleteMark.leave(other.get());
      }
    } catch (IOException e) {
      why.addSuppressed(e);
    }
  }

  /** For a log that has been started. What another program could not log stays lost. */
  static void takeBack(Path log, String name) {
    lastStarted = log;
    Path mark = LEFT_BY_THIS_PROGRAM.remove(log.toAbsolutePath().resolveSibling(name));
    if (mark != null) {
      mark.toFile().delete();
    }
  }

  private static Optional<Path> anyLogIn(Path folder) {
    String[] names = folder.toFile().list();
    if (names == null) {
      return Optional.ofNullable(lastStarted).filter(log -> folder.equals(log.getParent()));
    }
    return Stream.of(names)
        .map(folder::resolve)
        .filter(file -> file.toString().endsWith(LogEncoding.of(file).suffix))
        .findAny();
  }
}
