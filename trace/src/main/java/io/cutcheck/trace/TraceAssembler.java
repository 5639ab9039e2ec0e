package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes a trace from the partial traces of a run. Whatever is numbered gets its number in process
 * order, so the trace is the same however the logs were divided.
 */
final class TraceAssembler {
  private final List<PartialTrace> parts;
  private final List<RunFiles.Log> logs;
  private final ParallelTasks tasks;
  private final Events events;
  private final StringTable strings;
  private final List<PartOffsets> offsets = new ArrayList<>();

  private final Map<String, ColumnMerger> variablePieces = new TreeMap<>();
  private final Map<String, ColumnMerger> fieldPieces = new TreeMap<>();
  private final Map<String, MapMerger> mapPieces = new TreeMap<>();

  // The tasks' results.
  private final Map<String, Variable> variables = new ConcurrentHashMap<>();
  private final Map<String, Field> fields = new ConcurrentHashMap<>();
  private final Map<String, MapVariable> maps = new ConcurrentHashMap<>();
  private Labels labels;
  private Timestamps timestamps;

  TraceAssembler(List<PartialTrace> parts, List<RunFiles.Log> logs, ParallelTasks tasks) {
    this.parts = parts;
    this.logs = logs;
    this.tasks = tasks;
    strings = parts.getFirst().strings;
    int[] firstEvent = new int[logs.size() + 1];
    int firstMessage = 0;
    for (PartialTrace part : parts) {
      int[] codes = new int[part.strings.size()];
      for (int code = 0; code < codes.length; code++) {
        codes[code] = part.strings == strings ? code : strings.intern(part.strings, code);
      }
      offsets.add(new PartOffsets(part.firstProcess, firstMessage, codes));
      offsets.getLast().copyCounts(part.eventsByProcess, firstEvent);
      collectPieces(part, offsets.getLast());
      firstMessage += part.routes.size();
    }
    events = new Events(PrefixSums.of(firstEvent));
  }

  private void collectPieces(PartialTrace part, PartOffsets at) {
    for (ColumnBuilder column : part.variables.all()) {
      variablePieces.computeIfAbsent(column.name, _ -> new ColumnMerger()).add(column, at);
    }
    for (ColumnBuilder column : part.fields.all()) {
      fieldPieces.computeIfAbsent(column.name, _ -> new ColumnMerger()).add(column, at);
    }
    for (MapBuilder map : part.maps.all()) {
      mapPieces.computeIfAbsent(map.name, _ -> new MapMerger()).add(map, at);
    }
  }

  Trace assemble(boolean sealed, List<String> warnings) throws RejectedRun {
    List<String> processNames = logs.stream().map(RunFiles.Log::process).toList();
    var lineNumbers =
        LineNumbers.merge(parts, events, logs.stream().map(RunFiles.Log::file).toList());
    Messages messages = new MessageLinker(parts, events, lineNumbers).link(tasks);

    int stringCount = strings.size();
    mapPieces.values().removeIf(MapMerger::isEmpty);
    tasks.run(mapPieces.values().stream().<Runnable>map(map -> map::numberKeys).toList());
    mapPieces.values().forEach(map -> map.internKeys(strings));
    var allStrings = new Strings(strings);

    // The sort can't be divided, so it starts first, and the columns are merged meanwhile.
    var sort = new TopologicalSort(events, messages);
    var work = new ArrayList<Runnable>();
    work.add(sort::run);
    work.add(() -> timestamps = TimestampsBuilder.merge(parts, events));
    work.add(() -> labels = mergeLabels(stringCount));
    mapPieces.forEach(
        (name, map) ->
            work.add(() -> maps.put(name, map.toVariable(logs.size(), allStrings, stringCount))));
    fieldPieces.forEach(
        (name, field) ->
            work.add(() -> fields.put(name, field.toField(messages.count(), stringCount))));
    variablePieces.forEach(
        (name, variable) ->
            work.add(() -> variables.put(name, variable.toVariable(logs.size(), stringCount))));
    tasks.run(work);

    return new Trace(
        processNames,
        events,
        messages,
        sort.result(processNames, lineNumbers),
        new TreeMap<>(variables),
        new TreeMap<>(fields),
        new TreeMap<>(maps),
        labels,
        timestamps,
        allStrings,
        lineNumbers,
        sealed,
        warnings);
  }

  private Labels mergeLabels(int stringCount) {
    int labelled = parts.stream().mapToInt(part -> part.labels.size()).sum();
    var codes = new PackedLongs(events.count(), 0, labelled == 0 ? 0 : stringCount - 1);
    long[] occurring = new long[stringCount / Long.SIZE + 1];
    occurring[0] = labelled < events.count() ? 1 : 0;
    for (int part = 0; part < parts.size(); part++) {
      int first = events.first(parts.get(part).firstProcess);
      for (var batch = parts.get(part).labels.batches(); batch.next(); ) {
        batch.translate(offsets.get(part).stringCodes());
        for (int i = 0; i < batch.count; i++) {
          codes.set(first + batch.positions[i], batch.values[i]);
          occurring[(int) batch.values[i] >>> 6] |= 1L << batch.values[i];
        }
      }
    }
    return new Labels(events, codes, BitSet.valueOf(occurring));
  }
}
