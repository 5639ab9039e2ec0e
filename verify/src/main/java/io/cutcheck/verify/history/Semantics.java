package io.cutcheck.verify.history;

import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;

/** What one key's operations do. A state is a value that is never changed. */
public interface Semantics {
  /** Stands for all the values that no operation of the key looks for. */
  Object UNSOUGHT = Optional.empty();

  static Semantics of(Tabular.NotLinearizable form, List<Invocation> ofKey, Run run, Meter meter) {
    if (!form.models().isEmpty()) {
      return new ModelSemantics(form.models().getFirst(), run, meter);
    } else if (ofKey.getFirst().kind().isOfQueue()) {
      return new QueueSemantics(ofKey, meter);
    }
    return isOfPlainRegisters(form)
        ? RegisterSemantics.of(ofKey)
        : new TextSemantics(ofKey, run, meter);
  }

  /** For one order alone, where it gains nothing to merge states. */
  static Semantics forReplay(
      Tabular.NotLinearizable form, List<Invocation> ofKey, Run run, Meter meter) {
    return isOfPlainRegisters(form)
        ? new RegisterSemantics(_ -> true)
        : of(form, ofKey, run, meter);
  }

  private static boolean isOfPlainRegisters(Tabular.NotLinearizable form) {
    return Lists.none(
        form.operations(),
        it -> it.kind().isOfQueue() || it.kind() == RowKind.APPEND || it.kind() == RowKind.STEP);
  }

  Object initial();

  /** Null if it can't take effect. */
  Object apply(Invocation operation, Object state);

  /** Whether it leaves every state as it is. */
  boolean isReadOnly(Invocation operation);

  /** What it leaves, if that does not depend on what it finds. */
  default Optional<Object> onlyOutcome(Invocation operation) {
    return Optional.empty();
  }

  /** Equal only for operations that do the same. */
  default Object kindOf(Invocation operation) {
    return List.of(operation.shape().name(), LongList.of(operation.arguments()));
  }

  /** The steps that it takes to hash a state. */
  default int sizeOf(Object state) {
    return 0;
  }

  /** Whether repeating operations leads to only finitely many states. */
  boolean isBounded();
}
