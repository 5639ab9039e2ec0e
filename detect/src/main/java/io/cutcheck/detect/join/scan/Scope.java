package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.OneOf;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.interval.ColumnNode;
import io.cutcheck.detect.join.interval.EntryNode;
import io.cutcheck.detect.join.interval.FieldNode;
import io.cutcheck.detect.join.interval.HappensBeforeNode;
import io.cutcheck.detect.join.interval.KeyNumberNode;
import io.cutcheck.detect.join.interval.MemberNode;
import io.cutcheck.detect.join.interval.NameSlot;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.OperatorNode;
import io.cutcheck.detect.join.interval.PerStateNode;
import io.cutcheck.detect.join.interval.ReachedStateNode;
import io.cutcheck.detect.join.interval.StateRange;
import io.cutcheck.detect.join.interval.WithinRowNode;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Some names with their slots. It compiles the scalars that read them to {@link Node}s. */
final class Scope {
  private static final int STEPS_PER_NODE = 100;

  final JoinContext context;

  /** 0 for the join itself, and one more in each aggregate inside. */
  final int level;

  private final Map<BoundName, NameSlot> slots;

  private Scope(JoinContext context, int level, Map<BoundName, NameSlot> outer) {
    this.context = context;
    this.level = level;
    this.slots = new HashMap<>(outer);
  }

  /** The scope of a join, or of a table. */
  static Scope of(JoinContext context, Collection<BoundName> names) {
    return new Scope(context, 0, Map.of()).adding(names);
  }

  /** The scope of an aggregate in this one. */
  Scope inner(Collection<BoundName> names) {
    return new Scope(context, level + 1, slots).adding(names);
  }

  /** This scope, in which other names stand for the same as these. */
  Scope withAliases(List<BoundName> aliases, List<BoundName> names) {
    Scope aliased = new Scope(context, level, slots);
    for (int i = 0; i < names.size(); i++) {
      aliased.slots.put(aliases.get(i), slots.get(names.get(i)));
    }
    return aliased;
  }

  private Scope adding(Collection<BoundName> names) {
    for (BoundName name : names) {
      slots.put(
          name,
          switch (name.sort()) {
            case CURRENT_STATE ->
                new NameSlot(
                    level > 0
                        ? context.newSlots(WithinRowNode.ROW_OFFSET + 2)
                        : context.newWindow(JoinContext.Window.CURRENT_STATE),
                    0,
                    level > 0,
                    context.bounds.isSingleCut());
            case PAST_STATE -> {
              int range = context.newSlots(3);
              context.newWindow(JoinContext.Window.PAST_STATE);
              yield new NameSlot(range, level, false, false);
            }
            default -> new NameSlot(context.newSlots(1), level, false, true);
          });
    }
    return this;
  }

  /** Only the names of the join itself may narrow the cuts; those of an aggregate are counted. */
  boolean isOutermost() {
    return level == 0;
  }

  int slotOf(BoundName name) {
    return slots.get(name).slot();
  }

  /** The steps that one row counts as, apart from the members of aggregates. */
  static int costOf(Scalar scalar) {
    return 1 + Scalars.size(scalar) / 2;
  }

  List<Node> compile(List<Scalar> scalars) {
    return Lists.map(scalars, this::compile);
  }

  Node compile(Scalar scalar) {
    context.meter.charge(STEPS_PER_NODE);
    return switch (scalar) {
      case Scalar.Literal(long value) -> Node.fixed(value, value);
      case Scalar.Apply apply when isWorthAColumn(apply) -> column(apply);
      case Scalar.Apply apply -> operator(apply);
      case Scalar.OfState read -> attribute(read);
      case Scalar.OfMessage read -> attribute(read);
      case Scalar.OfKey(BoundName key, boolean asText) ->
          new MemberNode(slots.get(key), asText ? key.map()::keyCode : key.map()::keyInteger);
      case Scalar.KeyNumber number -> keyNumber(number);
      case Scalar.OfEntry read -> entry(read, null);
      case Scalar.HappensBefore it ->
          new HappensBeforeNode(range(it.earlier()), range(it.later()), context.reachability);
      case Scalar.Running it ->
          new ColumnNode(range(it.state()), context.columns.runningColumnOf(it.reduce()));
      case Scalar.AtFullCut _ -> compile(Scalars.allDone(context.trace.processNames().size()));
      case Scalar.Reduce reduce -> ReduceNode.of(reduce, this);
    };
  }

  /** The conditions under which a member of the name's table is in its domain at the cut. */
  List<Node> membership(BoundName name, boolean counted) {
    if (context.bounds.isSingleCut()) {
      return List.of();
    }
    return switch (name.sort()) {
      case KEY -> List.of();
      case CURRENT_STATE -> List.of(new WithinRowNode(slots.get(name)));
      case PAST_STATE ->
          List.of(
              new ReachedStateNode(
                  slots.get(name),
                  range(StateTerm.of(name)),
                  counted,
                  context.bounds,
                  Optional.of(context.reachability)));
      case SENT_MESSAGE -> List.of(inCut(name, StateTerm.Anchor.SENDER));
      case RECEIVED_MESSAGE -> List.of(inCut(name, StateTerm.Anchor.RECEIVER));
      case IN_FLIGHT_MESSAGE -> {
        Node lost = compile(new Scalar.OfMessage(name, Scalar.MessageAttribute.LOST, null));
        Node waiting =
            new OperatorNode(ScalarOperator.NOT, List.of(inCut(name, StateTerm.Anchor.RECEIVER)));
        yield List.of(
            inCut(name, StateTerm.Anchor.SENDER),
            new OperatorNode(ScalarOperator.OR, List.of(lost, waiting)));
      }
    };
  }

  /** Reads a scalar of one state from its column, which bounds it exactly. */
  Node column(Scalar scalar) {
    return new ColumnNode(
        range(ColumnStore.onlyState(scalar).orElseThrow()), context.columns.columnOf(scalar));
  }

  /** Whether the term stands for one state in every row. */
  boolean isSingle(StateTerm state) {
    return state.anchor() != StateTerm.Anchor.ITSELF || slots.get(state.name()).single();
  }

  private StateRange range(StateTerm state) {
    return new StateRange(state, slots.get(state.name()), context.trace);
  }

  private Node operator(Scalar.Apply apply) {
    return OneOf.of(apply).orElse(null) instanceof OneOf test
            && test.read() instanceof Scalar.OfEntry read
            && !read.presence()
        ? entry(read, test)
        : new OperatorNode(apply.operator(), compile(apply.operands()));
  }

  private Node entry(Scalar.OfEntry read, OneOf test) {
    Node key = compile(new Scalar.KeyNumber(read.map(), read.key(), read.keyIsText()));
    return new EntryNode(read, test, range(read.state()), key, context.indexes);
  }

  /** A name's key has a number already, so it needs no lookup by its text. */
  private Node keyNumber(Scalar.KeyNumber number) {
    if (number.key() instanceof Scalar.OfKey(BoundName name, _)) {
      int[] numbers = context.indexes.keyNumbers(name.map(), number.map());
      return MemberNode.lookingUp(slots.get(name), numbers);
    }
    return new KeyNumberNode(compile(number.key()), number.map(), number.keyIsText());
  }

  private Node inCut(BoundName name, StateTerm.Anchor anchor) {
    return new ReachedStateNode(
        slots.get(name),
        range(new StateTerm(name, anchor, 0)),
        true,
        context.bounds,
        Optional.of(context.reachability)
            .filter(_ -> name.sort() != BoundName.Sort.IN_FLIGHT_MESSAGE));
  }

  /** Not for a single state, which is exact anyway, nor for what changes at every event. */
  private boolean isWorthAColumn(Scalar scalar) {
    return ColumnStore.onlyState(scalar).filter(state -> !isSingle(state)).isPresent()
        && !Scalars.contains(
            scalar,
            part ->
                part instanceof Scalar.OfState(_, Scalar.StateAttribute attribute, _)
                    && (attribute == Scalar.StateAttribute.SEQ
                        || attribute == Scalar.StateAttribute.TS));
  }

  private Node attribute(Scalar.OfState read) {
    StateRange range = range(read.state());
    return switch (read.attribute()) {
      case SEQ -> new PerStateNode(range, (_, state) -> state);
      case LABEL ->
          range.isSingle() ? new PerStateNode(range, context.trace.labels()::codeAt) : column(read);
      case TS ->
          range.isSingle() || context.indexes.timestampsNeverFall()
              ? PerStateNode.ofTimestamps(range, context.trace.timestamps())
              : column(read);
      case RANK -> ofEvent(range, event -> context.ranks[event]);
      case FIRST_TICK -> ofEvent(range, context.order.timeline()::since);
      case LAST_TICK -> ofEvent(range, context.order.timeline()::until);
      case NAME, VARIABLE, MAP_SIZE, LAST_SEQ, STAMPED -> column(read);
    };
  }

  private Node attribute(Scalar.OfMessage read) {
    Messages messages = context.trace.messages();
    NameSlot name = slots.get(read.message());
    return switch (read.attribute()) {
      case FIELD -> new FieldNode(name, read.field());
      case NUMBER -> new MemberNode(name, message -> message);
      case LOST ->
          new MemberNode(name, message -> messages.receiveEvent(message) == Messages.LOST ? 1 : 0);
      case DELIVERIES -> new MemberNode(name, messages::deliveries);
    };
  }

  private Node ofEvent(StateRange range, IntUnaryOperator value) {
    Events events = context.order.events();
    return new PerStateNode(
        range,
        (process, state) -> state == 0 ? -1 : value.applyAsInt(events.event(process, state)));
  }
}
