package io.cutcheck.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Json;
import io.cutcheck.query.RunResult;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/** Results for programs: one report a line. */
record JsonLinesOutput(PrintWriter out, PrintWriter err) implements ResultPrinter.Sink {
  @Override
  public void add(RunResult result, Optional<RunSource> logs) throws IOException {
    try (JsonGenerator json = Json.FACTORY.createGenerator(out)) {
      result.write(json);
    }
    out.println();
  }

  @Override
  public void addStored(RunResult result) throws IOException {
    add(result, Optional.empty());
  }

  @Override
  public boolean isForPeople() {
    return false;
  }

  /** No report shows this failure, so it is said beside them. */
  @Override
  public void addCoverage(List<Coverage.Count> counts) {
    for (Coverage.Count count : counts) {
      if (count.isMissed()) {
        err.println(
            TextFormat.printable(
                "cutcheck: %s is expected to hold sometimes, but %s"
                    .formatted(count.question(), count.inWords())));
      }
    }
  }
}
