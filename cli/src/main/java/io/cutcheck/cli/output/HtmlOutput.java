package io.cutcheck.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.query.RunResult;
import io.cutcheck.trace.RunSource;
import io.cutcheck.view.SavedPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Writes the results as one self-contained page, once all are in. */
record HtmlOutput(Path file, SavedPage attachment) implements ResultPrinter.Sink {
  /** Makes the file at once, so that a bad path fails before the work and no stale page stays. */
  static HtmlOutput create(Path file, SavedPage attachment) throws IOException {
    Files.writeString(file, "");
    return new HtmlOutput(file, attachment);
  }

  @Override
  public void add(RunResult result, Optional<RunSource> logs, RunOrigin origin) {
    attachment.add(result, logs);
  }

  @Override
  public void addFailure(String run, Throwable failure) {
    attachment.addFailure(run);
  }

  @Override
  public void addStored(RunResult result) {
    attachment.addUnawaited(result.run());
  }

  @Override
  public void addGate(GateAnswer gate) {
    attachment.addGate(gate.digest());
  }

  @Override
  public void end(ExitCode code) throws IOException {
    attachment.addExit(code.number());
    Files.write(file, attachment.html().getBytes(UTF_8));
  }
}
