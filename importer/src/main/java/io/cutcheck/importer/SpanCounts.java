package io.cutcheck.importer;

import io.cutcheck.importer.CountedPeriods.CountedPeriod;
import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.resource.v1.Resource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How many spans each SDK says that it has started. A span can be dropped without a trace in any
 * queue, exporter or proxy, so only this number, held against the spans that have arrived, shows
 * that none was.
 */
final class SpanCounts {
  static final String METRIC = "otel.sdk.span.started";

  private static final int MOST_SERIES = 1 << 16;

  /** A cumulative count keeps its start and grows. Each delta has a start of its own. */
  private record Series(String process, List<?> identity, long start) {}

  private final Map<Series, Long> started = new HashMap<>();

  /** What a listener has saved, by process. It includes the files that the listener was given. */
  private final Map<String, Long> restored = new HashMap<>();

  /** By process, and then by their start. */
  private final Map<String, Map<Long, CountedPeriod>> periods = new HashMap<>();

  /** The start of each cumulative count. One SDK has one, so a second start is another SDK's. */
  private final Map<List<?>, Long> firstStarts = new HashMap<>();

  private final Set<String> shared = new TreeSet<>();

  void add(Resource resource, Metric metric) throws ImportException {
    if (!METRIC.equals(metric.getName())) {
      return;
    }
    Map<String, Object> about =
        new SpanReader(METRIC, new ImportDoubts()).attributes(resource.getAttributesList());
    String process = SpanOrigin.of(about, "").process();
    for (NumberDataPoint point : metric.getSum().getDataPointsList()) {
      if (started.size() == MOST_SERIES) {
        throw new ImportException("over " + MOST_SERIES + " counts of spans; import a shorter run");
      }
      Set<KeyValue> labels = Set.copyOf(point.getAttributesList());
      if (metric.getSum().getAggregationTemporality()
              == AggregationTemporality.AGGREGATION_TEMPORALITY_CUMULATIVE
          && firstStarts.computeIfAbsent(List.of(about, labels), _ -> point.getStartTimeUnixNano())
              != point.getStartTimeUnixNano()) {
        shared.add(process);
      }
      started.merge(
          new Series(process, List.of(about, labels), point.getStartTimeUnixNano()),
          point.hasAsDouble() ? (long) point.getAsDouble() : point.getAsInt(),
          Math::max);
      add(
          process,
          new CountedPeriod(
              point.getStartTimeUnixNano(),
              point.getTimeUnixNano(),
              metric.getSum().getAggregationTemporality()
                  == AggregationTemporality.AGGREGATION_TEMPORALITY_DELTA));
    }
  }

  private void add(String process, CountedPeriod period) {
    periods
        .computeIfAbsent(process, _ -> new TreeMap<>())
        .merge(period.from(), period, (one, other) -> one.until() > other.until() ? one : other);
  }

  private Collection<CountedPeriod> periodsOf(String process) {
    return periods.getOrDefault(process, Map.of()).values();
  }

  /** For each process its count, whether it is shared, and then the three parts of each period. */
  byte[] saved() throws IOException {
    var totals = new Properties();
    byProcess()
        .forEach(
            (process, count) -> {
              var text = new StringBuilder(count + " " + shared.contains(process));
              periodsOf(process)
                  .forEach(
                      it -> text.append(" " + it.from() + " " + it.until() + " " + it.isDelta()));
              totals.setProperty(process, text.toString());
            });
    var bytes = new ByteArrayOutputStream();
    totals.store(bytes, METRIC);
    return bytes.toByteArray();
  }

  /** Takes in what was {@link #saved}. */
  void restore(String source, byte[] saved) throws ImportException, IOException {
    var totals = new Properties();
    try {
      totals.load(new ByteArrayInputStream(saved));
      for (String process : totals.stringPropertyNames()) {
        String[] words = totals.getProperty(process).split(" ");
        restored.merge(process, Long.parseLong(words[0]), Math::max);
        if (words.length > 1 && Boolean.parseBoolean(words[1])) {
          shared.add(process);
        }
        for (int at = 2; at + 2 < words.length; at += 3) {
          add(
              process,
              new CountedPeriod(
                  Long.parseLong(words[at]),
                  Long.parseLong(words[at + 1]),
                  Boolean.parseBoolean(words[at + 2])));
        }
      }
    } catch (IllegalArgumentException e) {
      throw new ImportException(source + ": not a listener's counts of spans: " + e.getMessage());
    }
  }

  /** The processes under whose name several SDKs have counted. */
  Set<String> shared() {
    return shared;
  }

  /** Which process has sent fewer spans than it has started, if any has. */
  Optional<String> shortfall(Collection<OtlpSpan> spans) {
    Map<String, Long> arrived = arrived(spans);
    return byProcess().entrySet().stream()
        .filter(it -> arrived.getOrDefault(it.getKey(), 0L) < it.getValue())
        .findFirst()
        .map(
            it ->
                "%s has started %d spans, by its metric %s, but %d have arrived"
                    .formatted(
                        it.getKey(), it.getValue(), METRIC, arrived.getOrDefault(it.getKey(), 0L)));
  }

  /** The processes with a span that no count has counted. */
  List<String> uncounted(Collection<OtlpSpan> spans) {
    Map<String, Long> counts = byProcess();
    Map<String, NavigableSet<Long>> starts = new HashMap<>();
    spans.forEach(it -> starts.computeIfAbsent(it.process(), _ -> new TreeSet<>()).add(it.start()));
    return arrived(spans).entrySet().stream()
        .filter(
            it ->
                counts.getOrDefault(it.getKey(), 0L) < it.getValue()
                    || !CountedPeriods.cover(periodsOf(it.getKey()), starts.get(it.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<String, Long> byProcess() {
    var counts = new TreeMap<String, Long>();
    started.forEach((series, count) -> counts.merge(series.process(), count, Long::sum));
    restored.forEach((process, count) -> counts.merge(process, count, Math::max));
    return counts;
  }

  private static Map<String, Long> arrived(Collection<OtlpSpan> spans) {
    var counts = new TreeMap<String, Long>();
    spans.forEach(span -> counts.merge(span.process(), 1L, Long::sum));
    return counts;
  }
}
