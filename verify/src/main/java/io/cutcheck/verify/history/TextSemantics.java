package io.cutcheck.verify.history;

import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** A register of strings with appends. A string that starts no sought one never will. */
final class TextSemantics implements Semantics {
  private static final int CHARACTERS_PER_STEP = 16;

  private final NavigableSet<String> sought = new TreeSet<>();
  private final Long2ObjectMap<String> texts = new Long2ObjectOpenHashMap<>();
  private final Meter meter;

  TextSemantics(List<Invocation> operations, Run run, Meter meter) {
    this.meter = meter;
    for (Invocation operation : operations) {
      for (long code : operation.arguments()) {
        texts.computeIfAbsent(code, run::text);
      }
      if (operation.kind() != RowKind.WRITE && operation.kind() != RowKind.APPEND) {
        sought.add(texts.get(operation.arguments()[0]));
        sought.add(texts.get(operation.alsoFinds()));
      }
    }
  }

  private Object holding(String text) {
    meter.charge(8 + text.length() / CHARACTERS_PER_STEP);
    return sought.ceiling(text) instanceof String next && next.startsWith(text) ? text : UNSOUGHT;
  }

  @Override
  public Object initial() {
    return holding("");
  }

  @Override
  public Object apply(Invocation operation, Object state) {
    String first = texts.get(operation.arguments()[0]);
    if (operation.kind() == RowKind.APPEND) {
      return state instanceof String text ? holding(text + first) : state;
    } else if (operation.kind() != RowKind.WRITE
        && (first.equals(state) || texts.get(operation.alsoFinds()).equals(state))
            == (operation.kind() == RowKind.DIFFERS)) {
      return null;
    }
    return operation.stores() ? holding(texts.get(operation.value())) : state;
  }

  @Override
  public boolean isReadOnly(Invocation operation) {
    return operation.kind() == RowKind.READ || operation.kind() == RowKind.DIFFERS;
  }

  @Override
  public Optional<Object> onlyOutcome(Invocation operation) {
    return operation.stores() || operation.kind() == RowKind.READ
        ? Optional.of(holding(texts.get(operation.value())))
        : Optional.empty();
  }

  @Override
  public boolean isBounded() {
    return true;
  }
}
