package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.RecordJson;
import java.io.IOException;
import java.util.List;

/** The tuple that makes a witness true. Without it, confirming one may take quadratic time. */
public record Bindings(List<Binding> members) implements Json {
  /** Reads what {@link #toBytes} wrote. */
  public static Bindings parse(byte[] json) throws IOException {
    return JsonReader.parse(json, reader -> RecordJson.read(Bindings.class, reader.tree()));
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    RecordJson.write(this, json);
  }
}
