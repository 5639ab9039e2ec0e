package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;

/** A detail of an incomplete peak: a cut at which it reaches the nearer of its bounds. */
public record BoundWitness(Outcome.Witness cut) implements Json {
  public static final String KEY = "witness";

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeFieldName("cut");
    cut.write(json);
    json.writeEndObject();
  }
}
