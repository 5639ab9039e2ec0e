package io.cutcheck.view.summary;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.view.summary.RunSummary.ClockRange;
import io.cutcheck.view.summary.RunSummary.VariableUse;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Writes a {@link RunSummary} as the JSON object that docs/inspecting.md describes. */
public final class RunSummaryJson {
  private interface Members<T> {
    void write(T item) throws IOException;
  }

  private final JsonGenerator json;

  public RunSummaryJson(JsonGenerator json) {
    this.json = json;
  }

  public void write(String run, RunSummary summary) throws IOException {
    json.writeStartObject();
    json.writeStringField("run", run);
    json.writeNumberField("processes", summary.processes());
    json.writeNumberField("events", summary.events());
    json.writeNumberField("messages", summary.messages());
    json.writeBooleanField("sealed", summary.sealed());
    strings("warnings", summary.warnings());
    optional("role_variable", summary.roleVariable());
    objects(
        "roles",
        summary.roles(),
        role -> {
          json.writeStringField("name", role.name());
          strings("processes", role.processes());
          json.writeNumberField("events", role.events());
        });
    objects("variables", summary.variables(), this::variable);
    objects(
        "maps",
        summary.maps(),
        map -> {
          variable(map.variable());
          range("keys", map.keys());
          json.writeNumberField("key_count", map.keyCount());
          json.writeNumberField("most_keys", map.mostKeys());
        });
    messages(summary);
    if (summary.labels().isPresent()) {
      range("labels", summary.labels().get());
    }
    if (summary.clocks().isPresent()) {
      clocks(summary.clocks().get());
    }
    json.writeEndObject();
  }

  private void messages(RunSummary summary) throws IOException {
    optional("kind_field", summary.kindField());
    objects(
        "kinds",
        summary.kinds(),
        kind -> {
          json.writeStringField("name", kind.name());
          json.writeNumberField("sent", kind.sent());
          json.writeNumberField("lost", kind.lost());
          json.writeNumberField("duplicated", kind.duplicated());
          strings("fields", kind.fields());
        });
    objects(
        "fields",
        summary.fields(),
        field -> {
          json.writeStringField("name", field.name());
          range("values", field.values());
          json.writeNumberField("messages", field.messages());
        });
  }

  private void variable(VariableUse use) throws IOException {
    json.writeStringField("name", use.name());
    range("values", use.values());
    json.writeNumberField("processes", use.processes());
    strings("roles", use.roles());
    json.writeNumberField("changes", use.changes());
  }

  private void range(String key, ValueRange range) throws IOException {
    json.writeObjectFieldStart(key);
    json.writeStringField("type", range.type().name().toLowerCase(Locale.ROOT));
    switch (range.type()) {
      case INTEGER -> {
        json.writeNumberField("min", range.least());
        json.writeNumberField("max", range.greatest());
      }
      case BOOLEAN -> {
        json.writeBooleanField("min", range.least() != 0);
        json.writeBooleanField("max", range.greatest() != 0);
      }
      case STRING -> {
        json.writeNumberField("distinct", range.distinct());
        strings("commonest", range.commonest());
      }
    }
    json.writeEndObject();
  }

  private void clocks(ClockRange clocks) throws IOException {
    json.writeObjectFieldStart("ts");
    json.writeNumberField("events", clocks.events());
    if (clocks.span().isPresent()) {
      decimal("min", clocks.span().get().first());
      decimal("max", clocks.span().get().last());
      decimal("least_skew", clocks.span().get().leastSkew());
      optional("least_skew_because", clocks.span().get().evidence());
    }
    json.writeEndObject();
  }

  private void decimal(String key, BigDecimal number) throws IOException {
    json.writeFieldName(key);
    json.writeNumber(number.toPlainString());
  }

  private void optional(String key, Optional<String> text) throws IOException {
    if (text.isPresent()) {
      json.writeStringField(key, text.get());
    }
  }

  private void strings(String key, List<String> texts) throws IOException {
    json.writeFieldName(key);
    json.writeArray(texts.toArray(String[]::new), 0, texts.size());
  }

  private <T> void objects(String key, List<T> items, Members<T> members) throws IOException {
    json.writeArrayFieldStart(key);
    for (T item : items) {
      json.writeStartObject();
      members.write(item);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
