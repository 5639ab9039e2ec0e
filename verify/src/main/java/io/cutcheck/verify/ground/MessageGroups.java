package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.RunColumns;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** Some of a run's messages, in groups that agree on the attributes named so far. None is empty. */
final class MessageGroups {
  private final RunColumns columns;
  private final Meter meter;
  private final Set<Object> attributes = new HashSet<>();

  /** Null while all messages are one group. */
  private List<IntArrayList> groups;

  MessageGroups(RunColumns columns, Meter meter) {
    this.columns = columns;
    this.meter = meter;
  }

  /** Divides the groups by a field, or by a part of the envelope. */
  void divideBy(Expr read) {
    if (read instanceof Expr.FieldOf it && groups == null) {
      attributes.add(it.field());
      groups = columns.messagesBy(it.field(), meter);
    } else if (attributes.add(
        read instanceof Expr.FieldOf it ? it.field() : ((Expr.EnvelopeOf) read).part())) {
      groups = RunColumns.divide(list(), columns.attribute(read), meter);
    }
  }

  /** Keeps the groups whose first message passes the test. */
  void keep(IntPredicate test) {
    groups = list().stream().filter(group -> test.test(group.getInt(0))).toList();
  }

  List<IntArrayList> list() {
    if (groups == null) {
      IntArrayList all = columns.allMessages();
      meter.charge(all.size());
      groups = all.isEmpty() ? List.of() : List.of(all);
    }
    return groups;
  }

  /** A group for each message that passes the test. */
  List<IntArrayList> singly(IntPredicate test) {
    List<IntArrayList> single = new ArrayList<>();
    for (IntArrayList group : list()) {
      meter.charge(10L * group.size());
      group.intStream().filter(test).forEach(message -> single.add(IntArrayList.of(message)));
    }
    return single;
  }
}
