package io.cutcheck.verify.derive;

import io.cutcheck.trace.AddedColumn;
import io.cutcheck.trace.AddedColumns;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.run.Run;
import java.util.List;
import java.util.Optional;

/**
 * The columns that the checker has computed for a run. It uses a run that has them only once that
 * has passed a {@link ColumnAudit}, whether the engine made it or it was made here.
 */
public final class ComputedColumns {
  private final Run logged;
  private final List<ComputedColumn> columns;

  ComputedColumns(Run logged, List<ComputedColumn> columns) {
    this.logged = logged;
    this.columns = columns;
  }

  /** The name of what another run has otherwise than the logged one with these, if anything. */
  public Optional<String> differenceFrom(Run extended) {
    return new ColumnAudit(logged, extended).difference(columns);
  }

  /** The logged run with these columns, for a checker that has no engine beside it. */
  public Run extendedRun() {
    var added = new AddedColumns(logged.trace());
    columns.forEach(column -> copy(column, added));
    Run extended = Run.audited(added.build());
    if (differenceFrom(extended).orElse(null) instanceof String name) {
      throw new IllegalStateException("adding columns to the run has changed " + name);
    }
    return extended;
  }

  private void copy(ComputedColumn column, AddedColumns added) {
    AddedColumn copy = added.add(column.name, column.type.value(), column.type.key());
    for (int change = 0; change < column.size(); change++) {
      int process = column.processes.getInt(change);
      int state = column.states.getInt(change);
      long value = recoded(column.values.getLong(change), column.type.value(), added);
      if (!column.type.hasKeys()) {
        copy.assign(process, state, value);
        continue;
      }
      long key = recoded(column.keys.getLong(change), column.type.key(), added);
      if (column.removals.get(change)) {
        copy.remove(process, state, key);
      } else {
        copy.put(process, state, key, value);
      }
    }
  }

  private long recoded(long value, ValueType type, AddedColumns added) {
    return type == ValueType.STRING && value < 0 ? added.strings().add(logged.text(value)) : value;
  }
}
