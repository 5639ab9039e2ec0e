package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.interval.ColumnNode;
import io.cutcheck.detect.join.interval.EntryNode;
import io.cutcheck.detect.join.interval.FieldNode;
import io.cutcheck.detect.join.interval.FullCutNode;
import io.cutcheck.detect.join.interval.HappensBeforeNode;
import io.cutcheck.detect.join.interval.KeyHistory;
import io.cutcheck.detect.join.interval.MemberNode;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.OperatorNodes;
import io.cutcheck.detect.join.interval.PerStateNode;
import io.cutcheck.detect.join.interval.ReachedStateNode;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.StateRange;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** Compiles scalars to {@link ScalarNode}s, for the names of one scope. */
final class ScalarCompiler {
  private final JoinContext context;
  private final Map<BoundName, NameCursor> cursors;
  private final int level;
  private final Map<List<Object>, KeyHistory> histories = new HashMap<>();

  ScalarCompiler(JoinContext context, Map<BoundName, NameCursor> cursors, int level) {
    this.context = context;
    this.cursors = cursors;
    this.level = level;
  }

  /** A scope with one name, whose cursor stands for a row of a table and ignores the cut. */
  static ScalarCompiler forRows(JoinContext context, BoundName name) {
    return new ScalarCompiler(context, Map.of(name, new NameCursor(0, false)), 0);
  }

  /** This scope and these names, which belong to the given level. */
  ScalarCompiler with(Collection<BoundName> names, int newLevel) {
    Map<BoundName, NameCursor> more = new HashMap<>(cursors);
    for (BoundName name : names) {
      more.put(name, new NameCursor(newLevel, name.sort() == BoundName.Sort.CURRENT_STATE));
    }
    return new ScalarCompiler(context, more, newLevel);
  }

  JoinContext context() {
    return context;
  }

  int level() {
    return level;
  }

  /** Only the names of the join itself may narrow the cut; those of an aggregate are counted. */
  boolean isOutermost() {
    return level == 0;
  }

  NameCursor cursorOf(BoundName name) {
    return cursors.get(name);
  }

  /** The steps that one evaluation counts as, apart from the members of aggregates. */
  static int costOf(List<Scalar> scalars) {
    return 2 + (int) scalars.stream().flatMap(Scalars::parts).count();
  }

  List<ScalarNode> compile(List<Scalar> scalars) {
    return scalars.stream().map(this::compile).toList();
  }

  ScalarNode compile(Scalar scalar) {
    context.steps().charge(50);
    return switch (scalar) {
      case Scalar.Literal(long value) -> ScalarNode.fixed(value, value);
      case Scalar.Apply apply when changesSeldom(apply) -> column(apply);
      case Scalar.Apply apply -> OperatorNodes.of(apply.operator(), compile(apply.operands()));
      case Scalar.OfState read -> attribute(read);
      case Scalar.OfPosition read -> position(read);
      case Scalar.OfMessage read -> attribute(read);
      case Scalar.OfKey(BoundName key, boolean asText) ->
          new MemberNode(cursorOf(key), asText ? key.map()::keyCode : key.map()::keyInteger);
      case Scalar.OfEntry read ->
          new EntryNode(range(read.state()), compile(read.key()), historyOf(read), read.presence());
      case Scalar.HappensBefore it ->
          new HappensBeforeNode(range(it.earlier()), range(it.later()), context.reachability());
      case Scalar.AtFullCut _ -> new FullCutNode(context.trace(), context.bounds());
      case Scalar.Reduce reduce -> ReduceNode.of(reduce, this);
    };
  }

  /** The conditions under which the name's member is in its domain at the cut. */
  List<ScalarNode> membership(BoundName name) {
    return switch (name.sort()) {
      case CURRENT_STATE, KEY -> List.of();
      case PAST_STATE -> List.of(inCut(name, StateTerm.Anchor.ITSELF));
      case SENT_MESSAGE -> List.of(inCut(name, StateTerm.Anchor.SENDER));
      case RECEIVED_MESSAGE -> List.of(inCut(name, StateTerm.Anchor.RECEIVER));
      case IN_FLIGHT_MESSAGE -> {
        ScalarNode lost = compile(new Scalar.OfMessage(name, Scalar.MessageAttribute.LOST, null));
        ScalarNode waiting =
            OperatorNodes.of(ScalarOperator.NOT, List.of(inCut(name, StateTerm.Anchor.RECEIVER)));
        yield List.of(
            inCut(name, StateTerm.Anchor.SENDER),
            OperatorNodes.of(ScalarOperator.OR, List.of(lost, waiting)));
      }
    };
  }

  StateRange range(StateTerm state) {
    return new StateRange(state, cursorOf(state.name()), context.bounds(), context.trace());
  }

  KeyHistory historyOf(Scalar.OfEntry entry) {
    return histories.computeIfAbsent(
        List.of(entry.state().base(), entry.map(), entry.key(), entry.keyIsText()),
        _ -> new KeyHistory(entry.map(), entry.keyIsText()));
  }

  private ScalarNode inCut(BoundName name, StateTerm.Anchor anchor) {
    return new ReachedStateNode(range(new StateTerm(name, anchor, 0)), context.bounds());
  }

  /** A column gives exact bounds, but is not worth making for what changes at every event. */
  private static boolean changesSeldom(Scalar scalar) {
    return ColumnStore.onlyState(scalar).isPresent()
        && Scalars.parts(scalar)
            .noneMatch(
                part ->
                    part instanceof Scalar.OfState read
                        && (read.attribute() == Scalar.StateAttribute.SEQ
                            || read.attribute() == Scalar.StateAttribute.TS));
  }

  private ScalarNode column(Scalar scalar) {
    return new ColumnNode(
        range(ColumnStore.onlyState(scalar).orElseThrow()), context.columns().columnsOf(scalar));
  }

  private ScalarNode attribute(Scalar.OfState read) {
    Trace trace = context.trace();
    return switch (read.attribute()) {
      case VARIABLE, MAP_SIZE -> column(read);
      case NAME ->
          new MemberNode(cursorOf(read.state().name()), processName(read.state().anchor()));
      case SEQ -> new PerStateNode(range(read.state()), (_, state) -> state, null);
      case LABEL -> new PerStateNode(range(read.state()), trace.labels()::codeAt, column(read));
      case TS -> new PerStateNode(range(read.state()), trace.timestamps()::floorAt, column(read));
    };
  }

  private IntToLongFunction processName(StateTerm.Anchor anchor) {
    StringCodes codes = context.codes();
    Messages messages = context.trace().messages();
    Events events = context.trace().events();
    return switch (anchor) {
      case ITSELF -> codes::nameOf;
      case SENDER -> message -> codes.nameOf(events.processOf(messages.sendEvent(message)));
      case RECEIVER -> message -> codes.nameOf(messages.destination(message));
    };
  }

  private ScalarNode attribute(Scalar.OfMessage read) {
    Messages messages = context.trace().messages();
    NameCursor cursor = cursorOf(read.message());
    return switch (read.attribute()) {
      case FIELD -> new FieldNode(cursor, read.field());
      case NUMBER -> new MemberNode(cursor, message -> message);
      case LOST ->
          new MemberNode(
              cursor, message -> messages.receiveEvent(message) == Messages.LOST ? 1 : 0);
      case DELIVERIES -> new MemberNode(cursor, messages::deliveries);
    };
  }

  private ScalarNode position(Scalar.OfPosition read) {
    EventOrder order = context.order();
    IntUnaryOperator ofEvent =
        switch (read.position()) {
          case RANK -> {
            int[] ranks = order.ranks();
            yield event -> ranks[event];
          }
          case FIRST_TICK -> order.timeline()::since;
          case LAST_TICK -> order.timeline()::until;
        };
    return new PerStateNode(
        range(read.state()),
        (process, state) ->
            state == 0 ? -1 : ofEvent.applyAsInt(order.events().event(process, state)),
        null);
  }
}
