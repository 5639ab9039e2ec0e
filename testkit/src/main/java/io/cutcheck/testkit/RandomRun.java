package io.cutcheck.testkit;

import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * A valid run, as the text of each log by file name. Its {@code toString} says how to make it
 * again, so put it in an assertion's description.
 */
public record RandomRun(String recipe, Map<String, String> logs) {
  private static final int MOST_CHARACTERS_SHOWN = 6_000;

  public RunSource source() {
    return RunSource.ofLogs("random", logs);
  }

  public Trace trace() {
    try {
      return Traces.read(source());
    } catch (RejectedRun | IOException e) {
      throw new AssertionError("a valid run could not be read: " + this, e);
    }
  }

  /** Writes the logs into the folder, which is made if need be, and returns it. */
  public Path writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (Map.Entry<String, String> log : logs.entrySet()) {
      Files.writeString(folder.resolve(log.getKey()), log.getValue());
    }
    return folder;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(recipe).append('\n');
    logs.forEach((file, log) -> text.append(file).append(":\n").append(log));
    return text.length() > MOST_CHARACTERS_SHOWN ? recipe : text.toString();
  }
}
