package io.cutcheck.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A file that stands for a log which could not be started, since the caller may swallow the
 * exception. No process can have its name, so cutcheck rejects the run. The log itself gets no
 * {@link IncompleteMark}: it may be another writer's, or be resumed next. The Python library has
 * the same.
 */
final class UnstartedMark {
  private static final Set<Path> LEFT_BY_THIS_PROGRAM = ConcurrentHashMap.newKeySet();

  private UnstartedMark() {}

  static void leave(Path folder, String name, Throwable why) {
    Path mark = markOf(folder, name);
    try {
      Files.createDirectories(folder);
      create(mark);
      LEFT_BY_THIS_PROGRAM.add(mark);
    } catch (IOException e) {
      why.addSuppressed(e);
    }
  }

  private static void create(Path mark) throws IOException {
    try {
      Files.createFile(mark);
    } catch (IOException perhapsTooManyOpen) {
      // A link takes no file descriptor.
      Files.createSymbolicLink(mark, Path.of("nowhere"));
    }
  }

  /** For a log that has been started after all. What another program could not log stays lost. */
  static void takeBack(Path folder, String name) {
    Path mark = markOf(folder, name);
    if (LEFT_BY_THIS_PROGRAM.remove(mark)) {
      mark.toFile().delete();
    }
  }

  private static Path markOf(Path folder, String name) {
    return folder.toAbsolutePath().resolve(name + " could not be started.jsonl");
  }
}
