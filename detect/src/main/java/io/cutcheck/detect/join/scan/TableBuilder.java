package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.OneOf;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.column.BitmapIndex;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.EntryIndex;
import io.cutcheck.detect.join.column.MessagesAtStates;
import io.cutcheck.detect.join.column.StepColumn;
import io.cutcheck.detect.join.column.Steps;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Fills a {@link Table}. A process gets a row for each stretch of its states in which its own
 * conditions may hold, cut wherever a side of an equality changes. So the cost of a variable or a
 * map follows its changes, never its keys times its states.
 */
final class TableBuilder {
  private static final int LONG_RANGE = 64;
  private static final int STEPS_PER_FALL = 4;

  private final JoinContext context;
  private final CutBounds bounds;
  private final Scope scope;
  private final Table table;
  private final BoundName name;
  private final List<Scalar> conditions;

  /** The variables of the name's states that a condition compares with other names. */
  private final List<Scalar> linkedReads;

  private final Batch batch = new Batch();
  private final int[] members;
  private int[] firstStates;
  private int[] lastStates;
  private int size;
  private Filter filter;

  /** Of the conditions, it takes those that read only these names. */
  TableBuilder(JoinContext context, List<BoundName> names, List<Scalar> all) {
    this.context = context;
    this.bounds = context.bounds;
    this.scope = Scope.of(context, names);
    this.table = new Table(scope, names);
    this.name = names.getFirst();
    this.conditions = new ArrayList<>(Lists.filter(all, table::determines));
    this.linkedReads =
        all.stream()
            .filter(it -> !table.determines(it))
            .flatMap(Scalars::parts)
            .filter(
                it ->
                    it instanceof Scalar.OfState read
                        && read.attribute() == Scalar.StateAttribute.VARIABLE
                        && read.state().equals(StateTerm.of(name)))
            .distinct()
            .toList();
    this.members = batch.column(scope.slotOf(name));
    if (name.isState()) {
      firstStates = batch.column(scope.slotOf(name) + 1);
      lastStates = batch.column(scope.slotOf(name) + 2);
    }
  }

  /** The members of the only name's domain. {@code sides} are those of its equalities. */
  Table members(boolean oneRowEach, List<Scalar> sides) {
    return switch (name.sort()) {
      case KEY -> once(List.of(), false, () -> fill(this::addKeys));
      case CURRENT_STATE, PAST_STATE ->
          once(sides, oneRowEach, () -> fillStates(oneRowEach, sides));
      default -> once(List.of(), false, this::fillMessages);
    };
  }

  /** The stretches in which a process has the entry, which is of the table's state and key. */
  Table holders(Scalar.OfEntry entry, boolean oneRowEach, List<Scalar> sides) {
    conditions.removeIf(entry.reading(true)::equals);
    List<Scalar> recipe = Lists.concat(List.of(entry), sides);
    return once(recipe, oneRowEach, () -> fillHolders(entry, oneRowEach, sides));
  }

  /** Fills the table, unless another has the rows that these conditions and scalars would give. */
  private Table once(List<Scalar> scalars, boolean oneRowEach, Runnable filling) {
    // An index merges the rows of a table that must have one for each process.
    Table known = oneRowEach ? null : context.tables.putIfAbsent(recipeOf(scalars), table);
    if (oneRowEach) {
      table.requireOneRowEach();
    }
    if (known == null) {
      filling.run();
    } else {
      table.shareRowsOf(known);
    }
    return table;
  }

  private Object recipeOf(List<Scalar> scalars) {
    int[] starts = new int[name.isState() ? name.processes().length : 0];
    for (int at = 0; at < starts.length; at++) {
      starts[at] = firstState(name.processes()[at]);
    }
    return Arrays.asList(
        name.isState() ? IntArrayList.wrap(starts) : name.sort(),
        IntArrayList.wrap(name.processes()),
        table.key().map(),
        new HashSet<>(Lists.map(conditions, table::shapeOf)),
        Lists.map(Lists.filter(scalars, table::determines), table::shapeOf));
  }

  private void fillStates(boolean oneRowEach, List<Scalar> sides) {
    boolean single = bounds.isSingleCut() && name.sort() == BoundName.Sort.CURRENT_STATE;
    List<Scalar> ofColumn =
        Lists.filter(conditions, it -> !single && ColumnStore.onlyState(it).isPresent());
    conditions.removeAll(ofColumn);
    ofColumn.forEach(table::markAsMet);
    fill(() -> addStretches(context.columns.columnOf(Scalars.and(ofColumn))));
    List<Scalar> changing =
        Lists.filter(sides, it -> table.determines(it) && !table.compile(it).isExact());
    table.joinRanges(oneRowEach && changing.isEmpty());
    changing.forEach(side -> cutAt(side, true));
    if (name.sort() == BoundName.Sort.PAST_STATE
        && name.firstState() > 0
        && table.states() > (long) LONG_RANGE * table.size()) {
      linkedReads.stream().filter(this::jumpsAbout).forEach(read -> cutAt(read, true));
    }
  }

  /**
   * Halving a range of events tells little of such a variable, where its single values could be
   * sorted.
   */
  private boolean jumpsAbout(Scalar read) {
    Steps steps = context.columns.columnOf(read).steps();
    return (long) STEPS_PER_FALL * (steps.fallCount() - context.trace.processNames().size())
        > steps.size();
  }

  private void fillHolders(Scalar.OfEntry entry, boolean oneRowEach, List<Scalar> sides) {
    Scalar value = entry.reading(false);
    table.markAsMet(entry.reading(true));
    OneOf wanted = takeOneOf(test -> test.read().equals(value));
    fill(() -> addEntries(entry.map(), entry.state().stepsBack(), wanted));
    if (!oneRowEach && sides.contains(value)) {
      table.markAsSingle(value);
    } else {
      table.joinRanges(oneRowEach);
    }
    sides.stream()
        .filter(side -> table.determines(side) && (oneRowEach || !side.equals(value)))
        .forEach(side -> cutAt(side, false));
  }

  private void fillMessages() {
    OneOf wanted = takeOneOf(test -> !test.admits(0) && indexOf(test.read()).isPresent());
    RankedBitSet carriers =
        wanted == null
            ? messagesByTheirEnds()
            : indexOf(wanted.read()).orElseThrow().carriersOf(wanted.values());
    fill(() -> addMessages(carriers));
  }

  /** Those that a condition on the variables of their sender or receiver allows, or else null. */
  private RankedBitSet messagesByTheirEnds() {
    for (Scalar condition : conditions) {
      if (ColumnStore.onlyState(condition).orElse(null) instanceof StateTerm end
          && (end.anchor() == StateTerm.Anchor.SENDER
              || name.sort() == BoundName.Sort.RECEIVED_MESSAGE)
          && !ColumnStore.isDense(condition)) {
        return MessagesAtStates.where(
            context.columns.columnOf(condition), end.anchor(), context.trace);
      }
    }
    return null;
  }

  private Optional<BitmapIndex> indexOf(Scalar read) {
    return read instanceof Scalar.OfMessage(_, _, Field field) && field != null
        ? context.indexes.indexOf(field)
        : Optional.empty();
  }

  /** Takes out the first condition that the scan can test itself. Null if there is none. */
  private OneOf takeOneOf(Predicate<OneOf> suits) {
    for (Scalar condition : conditions) {
      if (OneOf.of(condition).filter(suits).orElse(null) instanceof OneOf test) {
        conditions.remove(condition);
        table.markAsMet(condition);
        return test;
      }
    }
    return null;
  }

  /** With keys, only the entries at the row's key: anything else would be cut once for each key. */
  private void cutAt(Scalar scalar, boolean atAnyRead) {
    boolean isColumn = atAnyRead && ColumnStore.onlyState(scalar).isPresent();
    if (!isColumn) {
      scalar.operands().forEach(operand -> cutAt(operand, atAnyRead));
    }
    if (isColumn
        || scalar instanceof Scalar.OfEntry entry
            && (atAnyRead || entry.key() instanceof Scalar.OfKey)) {
      Node read = table.compile(scalar);
      if (!read.isExact()) {
        table.cutAtChanges(read);
      }
    }
  }

  private void fill(Runnable source) {
    filter = new Filter(scope, conditions);
    source.run();
    flush();
    for (int at = 0; at < conditions.size(); at++) {
      if (filter.wasAlwaysSure(at)) {
        table.markAsMet(conditions.get(at));
      }
    }
  }

  private void addKeys() {
    for (int key = 0; key < name.map().keyCount(); key++) {
      add(key);
    }
  }

  /** With null, any message is a candidate. */
  private void addMessages(RankedBitSet candidates) {
    Messages messages = context.trace.messages();
    int count = messages.count();
    boolean onlyLossMatters =
        bounds.hasFullCut()
            && (name.sort() != BoundName.Sort.IN_FLIGHT_MESSAGE || bounds.hasEmptyCut());
    for (int message = 0; message < count; ) {
      int found = candidates == null ? listFrom(message, count) : candidates.list(message, members);
      message = found < Batch.CAPACITY ? count : members[found - 1] + 1;
      context.meter.charge(found);
      size = found;
      if (!onlyLossMatters) {
        keepThoseInDomain(messages, context.trace.events());
      } else if (name.sort() == BoundName.Sort.RECEIVED_MESSAGE) {
        size = 0;
        for (int i = 0; i < found; i++) {
          members[size] = members[i];
          size += messages.receiveEvent(members[i]) == Messages.LOST ? 0 : 1;
        }
      }
      flush();
    }
  }

  private int listFrom(int first, int end) {
    int found = Math.min(Batch.CAPACITY, end - first);
    for (int row = 0; row < found; row++) {
      members[row] = first + row;
    }
    return found;
  }

  private void keepThoseInDomain(Messages messages, Events events) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int message = members[i];
      int receive = messages.receiveEvent(message);
      int receiver = messages.destination(message);
      int done = receive - events.first(receiver);
      boolean fits =
          name.sort() == BoundName.Sort.RECEIVED_MESSAGE
              ? receive != Messages.LOST && done < bounds.greatest(receiver)
              : bounds.mayHave(messages.sendEvent(message))
                  && (name.sort() == BoundName.Sort.SENT_MESSAGE
                      || receive == Messages.LOST
                      || done >= bounds.least(receiver));
      members[kept] = message;
      kept += fits ? 1 : 0;
    }
    size = kept;
  }

  private void addStretches(StepColumn holds) {
    for (int process : name.processes()) {
      for (int step = holds.stepAt(process, 0), end = holds.endStep(process); step < end; step++) {
        if (holds.steps().value(step) != 0) {
          addRange(process, holds.firstState(process, step), holds.lastState(process, step));
        }
      }
    }
  }

  private void addEntries(MapVariable map, int stepsBack, OneOf wanted) {
    if (Arrays.stream(name.processes()).noneMatch(process -> mayHaveEntries(map, process))) {
      return;
    }
    EntryIndex index = context.indexes.entriesOf(map);
    int[] origins = context.indexes.origins();
    int[] ownKeys = context.indexes.keyNumbers(map, table.key().map());
    int[] keys = batch.column(scope.slotOf(table.key()));
    boolean[] inDomain = new boolean[origins.length];
    Arrays.stream(name.processes()).forEach(process -> inDomain[process] = true);
    for (int key = 0; key < map.keyCount(); key++) {
      int ownKey = ownKeys[key];
      int end = ownKey < 0 ? 0 : index.firstOfKey(key + 1);
      for (int slot = index.firstOfKey(key); slot < end; slot++) {
        int process = index.process(slot);
        if ((wanted == null || wanted.admits(index.steps().value(slot)))
            && inDomain[process]
            && !index.isRemoval(slot)) {
          int from = index.steps().start(slot) - origins[process];
          int next = slot + 1 < end ? index.steps().start(slot + 1) : origins[process + 1];
          keys[size] = ownKey;
          addRange(
              process, from == 0 ? 0 : from + stepsBack, next - origins[process] - 1 + stepsBack);
        }
      }
    }
    context.meter.charge(map.changeCount());
  }

  private boolean mayHaveEntries(MapVariable map, int process) {
    return map.first(process) < map.first(process + 1)
        && map.state(map.first(process)) <= bounds.greatest(process);
  }

  private void addRange(int process, int from, int to) {
    firstStates[size] = Math.max(from, firstState(process));
    lastStates[size] = Math.min(to, bounds.greatest(process));
    if (firstStates[size] <= lastStates[size]) {
      add(process);
    }
  }

  private int firstState(int process) {
    return name.sort() == BoundName.Sort.CURRENT_STATE ? bounds.least(process) : name.firstState();
  }

  private void add(int member) {
    members[size++] = member;
    if (size == Batch.CAPACITY) {
      flush();
    }
  }

  private void flush() {
    batch.setSize(size);
    context.meter.charge(size);
    size = 0;
    if (filter.apply(batch)) {
      table.append(batch);
    }
  }
}
