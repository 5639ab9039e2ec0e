package io.cutcheck.cluster.reports;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Json;
import io.cutcheck.query.Question;
import io.cutcheck.query.SelectRequest;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * What {@code select} has found in one run.
 *
 * @param rows a JSON array of arrays
 * @param incomplete why there are more, if there may be
 */
public record SelectedRows(
    List<String> columns, String rows, List<String> warnings, Optional<String> incomplete)
    implements Json {
  private static final int MOST_CHARACTERS = 4 << 20;

  /** Ends the listing. */
  private static final class Full extends RuntimeException {
    Full() {
      super(null, null, false, false);
    }
  }

  static SelectedRows of(Trace trace, Question selection, CheckOptions options) {
    var rows = new StringJoiner(",", "[", "]");
    List<String> warnings = List.of();
    Optional<String> incomplete = Optional.empty();
    try {
      warnings =
          new Checker(trace)
              .select(
                  selection,
                  options,
                  row -> {
                    long texts =
                        row.stream()
                            .mapToLong(it -> it instanceof String text ? text.length() : 0)
                            .sum();
                    if (rows.length() + texts > MOST_CHARACTERS) {
                      throw new Full();
                    }
                    rows.add(SelectRequest.toJson(row));
                  });
    } catch (OutOfSteps | TooManyRows _) {
      incomplete = Optional.of(Checker.TOO_MUCH_TO_SELECT);
    } catch (Full _) {
      incomplete =
          Optional.of(
              "its rows are NOT all there: a cluster sends %d characters of a run's; filter them, or \"get\" the run"
                  .formatted(MOST_CHARACTERS));
    }
    return new SelectedRows(
        SelectRequest.columnsOf(selection), rows.toString(), warnings, incomplete);
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeFieldName("columns");
    Json.strings(columns).write(json);
    json.writeFieldName("rows");
    json.writeRawValue(rows);
    json.writeFieldName("warnings");
    Json.strings(warnings).write(json);
    if (incomplete.isPresent()) {
      json.writeStringField("incomplete", incomplete.get());
    }
    json.writeEndObject();
  }
}
