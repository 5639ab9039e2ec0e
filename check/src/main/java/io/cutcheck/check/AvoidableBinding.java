package io.cutcheck.check;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.RecordJson;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The binding for which a {@code for ...: definitely} is avoidable. As JSON it is the list of its
 * names.
 */
public record AvoidableBinding(List<Reason.Binding> names) implements Json {
  /** The one that a verdict carries, whether it was made here or read from JSON. */
  public static Optional<AvoidableBinding> in(Verdict verdict) {
    Json detail = verdict.details().get(Verifier.BINDINGS);
    if (detail == null || verdict.status() != Status.AVOIDABLE) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new AvoidableBinding(
              JsonReader.parse(
                  detail.toBytes(),
                  json -> json.list(name -> RecordJson.read(Reason.Binding.class, name.tree())))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As in {@code k = "t7" and m = the put from c1 to s1 (c1.jsonl:4)}. */
  public String inWords() {
    return names.stream()
        .map(
            it ->
                it.name()
                    + " = "
                    + it.value()
                    + it.place()
                        .filter(_ -> !it.kind().equals("process"))
                        .map(place -> " (" + place.inWords() + ")")
                        .orElse(""))
        .collect(Collectors.joining(" and "));
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartArray();
    for (Reason.Binding name : names) {
      RecordJson.write(name, json);
    }
    json.writeEndArray();
  }
}
