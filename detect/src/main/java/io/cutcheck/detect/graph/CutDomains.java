package io.cutcheck.detect.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The members that each domain has at a cut, and the states that references stand for. */
final class CutDomains {
  private static final int STEPS_PER_MEMBER = 4;

  private final Trace trace;
  private final Events events;
  private final Messages messages;
  private final Meter meter;
  private final RunSchema schema;

  /** A process after so many events. */
  record ProcessState(int process, int number) {}

  CutDomains(Trace trace, Meter meter) {
    this.trace = trace;
    this.events = trace.events();
    this.messages = trace.messages();
    this.meter = meter;
    this.schema = new RunSchema(trace, Map.of());
  }

  ProcessState state(Expr.StateRef reference, Members scope, int[] cut) {
    return switch (reference) {
      case Expr.StateRef.Bound it -> {
        Members name = Members.find(scope, it.name());
        yield new ProcessState(name.member(), name.isProcess() ? cut[name.member()] : name.state());
      }
      case Expr.StateRef.Named it ->
          new ProcessState(trace.processNamed(it.process()), cut[trace.processNamed(it.process())]);
      case Expr.StateRef.Previous it -> {
        ProcessState later = state(it.state(), scope, cut);
        yield new ProcessState(later.process, Math.max(0, later.number - 1));
      }
      case Expr.StateRef.Sender it ->
          after(messages.sendEvent(Members.find(scope, it.message()).member()));
      case Expr.StateRef.Receiver it ->
          after(messages.receiveEvent(Members.find(scope, it.message()).member()));
    };
  }

  private ProcessState after(int event) {
    return new ProcessState(events.processOf(event), events.numberOf(event));
  }

  /** Shows the test the scope with each member in turn, until it is true of one. */
  boolean anyMember(Expr.Domain domain, Members scope, int[] cut, Predicate<Members> test) {
    BiPredicate<Integer, Integer> bind =
        (member, state) -> {
          meter.charge(STEPS_PER_MEMBER);
          return test.test(new Members(domain.names().getFirst(), domain, member, state, scope));
        };
    return switch (domain) {
      case Expr.Domain.Processes it ->
          processes(it.glob()).anyMatch(process -> bind.test(process, 0));
      case Expr.Domain.ProcessPairs it ->
          processes(it.glob())
              .anyMatch(
                  first ->
                      processes(it.glob())
                          .anyMatch(
                              second ->
                                  second != first
                                      && test.test(
                                          new Members(
                                              it.second(),
                                              it,
                                              second,
                                              0,
                                              new Members(it.first(), it, first, 0, scope)))));
      case Expr.Domain.EventStates it ->
          processes(it.glob())
              .anyMatch(
                  process ->
                      IntStream.rangeClosed(1, cut[process])
                          .anyMatch(state -> bind.test(process, state)));
      case Expr.Domain.StateHistory it -> {
        ProcessState last = state(it.state(), scope, cut);
        yield IntStream.rangeClosed(0, last.number)
            .anyMatch(state -> bind.test(last.process, state));
      }
      case Expr.Domain.MessageSet it ->
          IntStream.range(0, messages.count())
              .anyMatch(message -> has(it.stage(), message, cut) && bind.test(message, 0));
      case Expr.Domain.AllKeys it ->
          trace.maps().get(it.map()) instanceof MapVariable map
              && IntStream.range(0, map.keyCount()).anyMatch(key -> bind.test(key, 0));
      case Expr.Domain.PresentKeys it ->
          trace.maps().get(it.map().map()) instanceof MapVariable map
              && keysOf(map, state(it.map().state(), scope, cut))
                  .intStream()
                  .anyMatch(key -> bind.test(key, 0));
    };
  }

  private IntStream processes(Glob glob) {
    meter.charge(schema.matching(glob).length);
    return IntStream.of(schema.matching(glob));
  }

  private boolean has(Expr.MessageStage stage, int message, int[] cut) {
    meter.charge(2);
    int receive = messages.receiveEvent(message);
    boolean isReceived = receive != Messages.LOST && events.isIn(receive, cut);
    return stage == Expr.MessageStage.RECEIVED
        ? isReceived
        : events.isIn(messages.sendEvent(message), cut)
            && (stage == Expr.MessageStage.SENT || !isReceived);
  }

  private IntSet keysOf(MapVariable map, ProcessState state) {
    IntSet present = new IntLinkedOpenHashSet();
    for (int change = map.first(state.process);
        change < map.first(state.process + 1) && map.state(change) <= state.number;
        change++) {
      meter.charge(STEPS_PER_MEMBER);
      if (map.isRemoval(change)) {
        present.remove(map.key(change));
      } else {
        present.add(map.key(change));
      }
    }
    return present;
  }
}
