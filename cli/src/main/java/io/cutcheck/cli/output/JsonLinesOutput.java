package io.cutcheck.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Json;
import io.cutcheck.query.RunResult;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/** Results for programs: one report a line. */
public record JsonLinesOutput(PrintWriter out, PrintWriter err) implements ResultPrinter.Sink {
  @Override
  public void add(RunResult result, Optional<RunSource> logs, RunOrigin origin) throws IOException {
    try (JsonGenerator json = Json.FACTORY.createGenerator(out)) {
      result.write(adding(origin, json));
    }
    out.println();
  }

  /** Appends to the outermost object, without holding a report and its proofs in memory twice. */
  private static JsonGenerator adding(RunOrigin origin, JsonGenerator json) {
    return new JsonGeneratorDelegate(json) {
      @Override
      public void writeEndObject() throws IOException {
        if (json.getOutputContext().getParent().inRoot()) {
          write(origin, json);
        }
        json.writeEndObject();
      }
    };
  }

  private static void write(RunOrigin origin, JsonGenerator json) throws IOException {
    if (!origin.tags().isEmpty()) {
      json.writeObjectFieldStart("tags");
      for (var tag : origin.tags().entrySet()) {
        json.writeStringField(tag.getKey(), tag.getValue());
      }
      json.writeEndObject();
    }
    if (origin.command().orElse(null) instanceof String command) {
      json.writeStringField("reproduce", command);
    }
  }

  @Override
  public void addStored(RunResult result) throws IOException {
    add(result, Optional.empty(), RunOrigin.NONE);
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
