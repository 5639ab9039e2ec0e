package io.cutcheck.trace.reader;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Labels;
import io.cutcheck.trace.LineNumbers;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.ParallelTasks;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.StoredDoubts;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.TopologicalSort;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.linking.MessageLinker;
import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.ColumnMerger;
import io.cutcheck.trace.partial.MapBuilder;
import io.cutcheck.trace.partial.MapMerger;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.partial.StringNumbering;
import io.cutcheck.trace.partial.TimestampsBuilder;
import io.cutcheck.trace.text.NameTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Makes a trace from the partial traces of a run. Whatever is numbered gets its number in process
 * order, so the trace is the same however the logs were divided.
 */
public final class TraceAssembler {
  private final List<PartialTrace> parts;
  private final List<RunFiles.Log> logs;
  private final Events events;
  private final Strings strings;
  private final StringNumbering numbering;
  private final Runnable heapCheck;
  private final List<Runnable> work = new ArrayList<>();
  private final List<Runnable> workOnStrings = new ArrayList<>();
  private Labels labels;
  private Timestamps timestamps;

  TraceAssembler(List<PartialTrace> parts, List<RunFiles.Log> logs, Runnable heapCheck) {
    this.heapCheck = heapCheck;
    this.parts = parts;
    this.logs = logs;
    strings = new Strings(parts.getFirst().strings);
    int[] firstEvent = new int[logs.size() + 1];
    int messages = 0;
    for (PartialTrace part : parts) {

      part.firstEvent = firstEvent[part.firstProcess];
      part.firstMessage = messages;
      messages += part.routes.size();
      int process = part.firstProcess;
      for (int count : part.eventsByProcess) {
        firstEvent[process + 1] = firstEvent[process] + count;
        process++;
      }
    }
    numbering = new StringNumbering(parts);
    events = new Events(firstEvent);
  }

  Trace assemble(
      ParallelTasks tasks, boolean sealed, Optional<BigDecimal> skew, List<String> warnings)
      throws RejectedRun {
    List<String> processNames = logs.stream().map(RunFiles.Log::process).toList();
    var lineNumbers =
        new LineNumbers(
            parts.stream().flatMap(part -> Arrays.stream(part.files)).toList(),
            events,
            merger(ofEachPart(part -> part.otherLines)).toVariable());
    Messages messages = new MessageLinker(parts, events, lineNumbers).link(tasks);
    var mapMerger = new MapMerger(parts, strings);

    // The sort can't be divided, so it starts first, and the columns are merged meanwhile.
    var sort = new TopologicalSort(events, messages);
    work.add(sort::run);
    work.add(() -> workOnStrings.forEach(Runnable::run));
    work.add(() -> timestamps = TimestampsBuilder.merge(ofEachPart(it -> it.timestamps), events));
    workOnStrings.add(
        () -> labels = new Labels(events, merger(ofEachPart(it -> it.labels)).byEvent(null)));
    var mapPieces = piecesByName(parts, part -> part.maps);
    var mapNames = Set.copyOf(mapPieces.keySet());
    mapPieces.values().removeIf(pieces -> valuesOf(pieces).isEmpty());
    var maps =
        later(
            mapPieces,
            TraceAssembler::valuesOf,
            (it, values) -> mapMerger.merge(it, values.toVariable()));
    var fields =
        later(
            piecesByName(parts, part -> part.fields),
            it -> it,
            (_, values) -> values.toField(messages.count()));
    var variables =
        later(
            piecesByName(parts, part -> part.variables),
            it -> it,
            (_, values) -> values.toVariable());
    tasks.run(work);
    numbering.finish();
    mapMerger.codeKeys(maps.values());
    var variablesByName = new TreeMap<>(variables);
    var allWarnings = new ArrayList<>(warnings);
    allWarnings.addAll(StoredDoubts.of(variablesByName, strings, logs.size()));
    return new Trace(
        processNames,
        events,
        messages,
        sort.result(processNames, lineNumbers),
        variablesByName,
        new TreeMap<>(fields),
        new TreeMap<>(maps),
        mapNames,
        labels,
        timestamps,
        strings,
        lineNumbers,
        sealed,
        skew,
        allWarnings,
        parts.stream().mapToLong(part -> part.memory.spent()).sum());
  }

  /** For each name, what the parts have under it, in process order. */
  static <T> SortedMap<String, List<T>> piecesByName(
      List<PartialTrace> parts, Function<PartialTrace, NameTable<T>> table) {
    var pieces = new TreeMap<String, List<T>>();
    for (PartialTrace part : parts) {
      table
          .apply(part)
          .forEach((name, it) -> pieces.computeIfAbsent(name, _ -> new ArrayList<>()).add(it));
    }
    return pieces;
  }

  /** Those of a map's pieces that have a value. A run counts as not having a map without any. */
  static List<ColumnBuilder> valuesOf(List<MapBuilder> pieces) {
    return pieces.stream().map(map -> map.values).filter(values -> values.type != null).toList();
  }

  /** Adds a task for each name. The result fills as they run. */
  private <P, T> SortedMap<String, T> later(
      SortedMap<String, P> pieces,
      Function<P, List<ColumnBuilder>> valuesOf,
      BiFunction<P, ColumnMerger, T> merge) {
    SortedMap<String, T> merged = Collections.synchronizedSortedMap(new TreeMap<>());
    pieces.forEach(
        (name, ofName) -> {
          List<ColumnBuilder> values = valuesOf.apply(ofName);
          (values.getFirst().type == ValueType.STRING ? workOnStrings : work)
              .add(
                  () -> {
                    heapCheck.run();
                    merged.put(name, merge.apply(ofName, merger(values)));
                  });
        });
    return merged;
  }

  private <T> List<T> ofEachPart(Function<PartialTrace, T> piece) {
    return parts.stream().map(piece).toList();
  }

  private ColumnMerger merger(List<ColumnBuilder> pieces) {
    return new ColumnMerger(pieces, events, numbering);
  }
}
