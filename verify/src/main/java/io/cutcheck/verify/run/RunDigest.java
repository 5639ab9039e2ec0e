package io.cutcheck.verify.run;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * The hash that ties a proof's gap to one claim about one run. It guards against a mix-up and not
 * against forgery, since anyone may write a gap.
 */
public final class RunDigest {
  private final Run run;
  private final Long2LongMap hashOfCode = new Long2LongOpenHashMap();
  private long hash;

  private RunDigest(Run run) {
    this.run = run;
  }

  /** Covers the claim's text, and all events, messages and values of the run. */
  public static String of(Run run, String claim) {
    var digest = new RunDigest(run);
    claim.chars().forEach(digest::add);
    run.names().forEach(name -> digest.add(name.hashCode()));
    digest.addEvents();
    run.trace.fields().values().forEach(digest::addField);
    run.trace.variables().values().forEach(digest::addVariable);
    run.trace.maps().values().forEach(digest::addMap);
    return HexFormat.of().toHexDigits(digest.hash);
  }

  private void addEvents() {
    for (int event = 0; event < run.events(); event++) {
      add(run.processOf(event), run.hasTimestamp(event) ? run.timestampFloor(event) : -1);
      addValue(ValueType.STRING, run.label(event));
    }
    for (int message = 0; message < run.messages(); message++) {
      add(run.send(message), run.receive(message));
      add(run.destination(message), run.deliveries(message));
    }
  }

  private void addField(Field field) {
    for (int entry = 0; entry < field.size(); entry++) {
      add(field.name().hashCode(), field.message(entry));
      addValue(field.type(), field.value(entry));
    }
  }

  private void addVariable(Variable variable) {
    IntStream.range(0, run.processes()).map(variable::first).forEach(this::add);
    for (int i = 0; i < variable.first(run.processes()); i++) {
      add(variable.name().hashCode(), variable.state(i));
      addValue(variable.type(), variable.value(i));
    }
  }

  private void addMap(MapVariable map) {
    IntStream.range(0, run.processes()).map(map::first).forEach(this::add);
    for (int change = 0; change < map.first(run.processes()); change++) {
      add(map.name().hashCode(), map.isRemoval(change) ? ~map.state(change) : map.state(change));
      addValue(ValueType.STRING, map.keyCode(map.key(change)));
      addValue(map.type(), map.value(change));
    }
  }

  /** The code of a string may depend on how the logs were read, so its text is taken. */
  private void addValue(ValueType type, long value) {
    add(
        type == ValueType.STRING
            ? hashOfCode.computeIfAbsent(value, (long code) -> run.text(code).hashCode())
            : value);
  }

  private void add(long first, long second) {
    add(first);
    add(second);
  }

  private void add(long value) {
    hash = HashCommon.murmurHash3(hash + value + 1);
  }
}
