package io.cutcheck.testkit;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A node as a real process with a data folder, which a test can kill, pause or wipe. */
public final class Machine implements AutoCloseable {
  private final List<String> command;
  private final Path data;
  private final Path log;
  private ProcessHandle process;

  /** A machine that is not running yet. */
  public Machine(List<String> command, Path data, Path log) {
    this.command = List.copyOf(command);
    this.data = data;
    this.log = log;
  }

  /** Takes charge of a process that was started elsewhere. */
  public Machine adopt(long pid) {
    process = ProcessHandle.of(pid).orElseThrow();
    return this;
  }

  /** The same machine, not running, with more on its command line. */
  public Machine withFlags(String... flags) {
    return new Machine(Stream.concat(command.stream(), Stream.of(flags)).toList(), data, log);
  }

  /** The same machine, not running, without an option and its value. */
  public Machine without(String option) {
    var rest = new ArrayList<>(command);
    int at = rest.indexOf(option);
    rest.subList(at, at + 2).clear();
    return new Machine(rest, data, log);
  }

  public Path data() {
    return data;
  }

  public String log() throws IOException {
    return Files.exists(log) ? new String(Files.readAllBytes(log)) : "";
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  public void start() throws IOException {
    start(Map.of());
  }

  /** Starts it with these further variables in its environment. */
  public void start(Map<String, String> environment) throws IOException {
    if (isRunning()) {
      throw new IllegalStateException(data + " is in use by " + process);
    }
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start()
            .toHandle();
  }

  /** As kill -9. Returns when the process is gone. */
  public void kill() {
    if (process != null) {
      process.destroyForcibly();
      Eventually.holds("the end of " + process, Duration.ofSeconds(30), () -> !process.isAlive());
    }
  }

  /** As a plain kill, which lets it shut down. Returns when the process is gone. */
  public void stop() {
    process.destroy();
    Eventually.holds("the end of " + process, () -> !process.isAlive());
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** Copies the data folder, as a backup would: while the process runs, if it does. */
  public Path copyDisk() throws IOException {
    Path copy = Files.createTempDirectory(data.getParent(), "copy");
    copy(data, copy);
    return copy;
  }

  public void restoreDisk(Path copy) throws IOException {
    wipeDisk();
    copy(copy, data);
  }

  public void wipeDisk() throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try {
      if (!Files.isDirectory(from)) {
        Files.copy(from, to);
        return;
      }
      Files.createDirectories(to);
      try (Stream<Path> children = Files.list(from)) {
        for (Path child : children.toList()) {
          copy(child, to.resolve(child.getFileName()));
        }
      }
    } catch (NoSuchFileException e) {
      Files.deleteIfExists(to); // The process removed it meanwhile.
    }
  }

  private void signal(String name) throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor()
        != 0) {
      throw new IOException("could not send " + name + " to " + process);
    }
  }

  @Override
  public void close() {
    kill();
  }
}
