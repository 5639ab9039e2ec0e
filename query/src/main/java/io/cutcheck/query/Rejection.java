package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.trace.Problem;
import java.io.IOException;
import java.util.List;

/** A run that breaks a rule of the log format, and so is never checked. */
public record Rejection(String run, List<Problem> problems) implements RunResult {
  public Rejection {
    problems = List.copyOf(problems);
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartObject();
    writeKeys(json);
    json.writeEndObject();
  }

  /** Writes {@code run} and {@code rejected} into an object that is already open. */
  public void writeKeys(JsonGenerator json) throws IOException {
    json.writeStringField("run", run);
    json.writeArrayFieldStart("rejected");
    for (Problem problem : problems) {
      json.writeStartObject();
      json.writeStringField("code", problem.code().toString());
      writePlace(problem.file(), problem.line(), json);
      json.writeStringField("message", problem.message());
      if (!problem.cycle().isEmpty()) {
        writeCycle(problem.cycle(), json);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeCycle(List<Problem.Event> cycle, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("cycle");
    for (Problem.Event event : cycle) {
      json.writeStartObject();
      json.writeStringField("process", event.process());
      json.writeNumberField("event", event.number());
      writePlace(event.file(), event.line(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writePlace(String file, long line, JsonGenerator json) throws IOException {
    if (file != null) {
      json.writeStringField("file", file);
    }
    if (line > 0) {
      json.writeNumberField("line", line);
    }
  }
}
