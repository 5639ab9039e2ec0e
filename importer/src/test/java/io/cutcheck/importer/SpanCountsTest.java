package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two spans of web have reached a listener. */
class SpanCountsTest {
  private static final String RESOURCE =
      """
      "resource":{"attributes":[{"key":"service.name","value":{"stringValue":"%s"}},
        {"key":"service.instance.id","value":{"stringValue":"1"}}]}
      """;
  private static final String SPANS =
      """
      {"resourceSpans":[{%s,"scopeSpans":[{"spans":[
        {"spanId":"1","startTimeUnixNano":"1790000010000000001","endTimeUnixNano":"1790000010000000002"},
        {"spanId":"2","startTimeUnixNano":"1790000020000000003","endTimeUnixNano":"1790000020000000004"}]}]}]}
      """;
  private static final String COUNT =
      """
      {"resourceMetrics":[{%s,"scopeMetrics":[{"metrics":[{"name":"otel.sdk.span.started",
        "sum":{"aggregationTemporality":%d,"dataPoints":[{"startTimeUnixNano":"%d","timeUnixNano":"%d","asInt":"%s"}]}}]}]}]}
      """;

  /**
   * Each count is a service, the start of its series, a number, and perhaps its time and that it is
   * a delta. Times are seconds, and the spans begin at 10 and at 20.
   */
  @ParameterizedTest
  @CsvSource({
    "web 5 2,",
    "web 5 1; web 5 2; web 5 2; idle 5 0,",
    "web 5 1 6 delta; web 6 1 30 delta,",
    "web 5 1 15 delta; web 15 1 25 delta,",
    "web 5 1; web 6 1, merged-instances",
    "web 5 1 15; web 18 1 25, merged-instances",
    "web 5 2 15, uncounted-spans",
    "web 5 1 12 delta; web 18 1 25 delta, uncounted-spans",
    "web 15 2 25, uncounted-spans",
    "web 15 2 25 delta, uncounted-spans",
    "web 5 1 8; web 18 1 25, uncounted-spans merged-instances",
    "web 5 3, lost-events",
    "web 5 2; db 5 1, lost-events",
    "web 5 1, uncounted-spans",
    "idle 5 0, uncounted-spans"
  })
  void theRunIsSealedOnlyIfEveryCountIsMet(String counts, String doubt, @TempDir Path folder)
      throws Exception {
    var listener = new OtlpImporter();
    SavedExports saved = SavedExports.beside(folder.resolve("run"));
    listener.saveTo(saved);
    listener.add("spans", SPANS.formatted(RESOURCE.formatted("web")).getBytes(UTF_8));
    var ofFiles = new OtlpImporter();
    ofFiles.add("traces.json", SPANS.formatted(RESOURCE.formatted("web")).getBytes(UTF_8));
    for (String count : counts.split("; ")) {
      String[] parts = count.split(" ");
      String export =
          COUNT.formatted(
              RESOURCE.formatted(parts[0]),
              parts.length > 4 ? 1 : 2,
              nanoseconds(parts[1]),
              nanoseconds(parts.length > 3 ? parts[3] : "30"),
              parts[2]);
      listener.addMetrics("metrics", export.getBytes(UTF_8));
      ofFiles.add("metrics.json", export.getBytes(UTF_8));
    }
    listener.endListening();
    var later = new OtlpImporter();
    try (Stream<Path> files = Files.list(saved.folder())) {
      for (Path file : files.toList()) {
        later.add(file);
      }
    }

    for (OtlpImporter importer : List.of(listener, later, ofFiles)) {
      ImportResult result = importer.finish(ImportOptions.NONE, TimestampUnit.MS);
      String log = result.runs().getFirst().logs().get("web@1.jsonl");
      List<String> doubts = doubt == null ? List.of() : List.of(doubt.split(" "));
      assertThat(result.warnings())
          .map(it -> it.replaceFirst(".*\\((.*)\\)$", "$1"))
          .isEqualTo(doubts);
      if (List.of("merged-instances").containsAll(doubts)) {
        assertThat(log).contains("{\"end\":4}");
      } else {
        assertThat(log).doesNotContain("{\"end\":");
      }
    }
  }

  private static long nanoseconds(String seconds) {
    return (1_790_000_000 + Long.parseLong(seconds)) * 1_000_000_000;
  }

  @Test
  void aFileWithoutACountIsNotSealed() throws Exception {
    var importer = new OtlpImporter();
    importer.add("traces.json", SPANS.formatted(RESOURCE.formatted("web")).getBytes(UTF_8));

    ImportResult result = importer.finish(ImportOptions.NONE, TimestampUnit.MS);

    assertThat(result.runs().getFirst().logs().get("web@1.jsonl")).doesNotContain("{\"end\":");
    assertThat(result.warnings()).singleElement().asString().contains("--accept uncounted-spans");
  }
}
