package io.cutcheck.verify.history;

import io.cutcheck.query.Tabular;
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
    boolean appends =
        form.operations().stream().anyMatch(it -> it.kind() == Tabular.RowKind.APPEND);
    return appends ? new TextSemantics(ofKey, run, meter) : new RegisterSemantics(ofKey);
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
