package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Glob;
import io.cutcheck.verify.ground.Bindings.State;
import io.cutcheck.verify.ground.LoopPlan.Condition;
import io.cutcheck.verify.ground.LoopPlan.Loop;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.SmallSupport;
import io.cutcheck.verify.term.StepFunctions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists all that a loop's name can stand for at any cut, leaving out what its own conditions never
 * select. Messages that the aggregate can't tell apart are one member.
 */
final class DomainMembers {
  private final Grounding grounding;
  private final Run run;
  private final Expr.Aggregate aggregate;
  private final Loop loop;
  private final List<Member> members = new ArrayList<>();

  /** One value of the name. How often it is in the domain at a cut is worked out on first use. */
  static final class Member {
    final Bindings.Value value;
    final GroundTerm selected;
    private final Supplier<GroundTerm> counting;
    private GroundTerm count;

    private Member(Bindings.Value value, GroundTerm selected, Supplier<GroundTerm> counting) {
      this.value = value;
      this.selected = selected;
      this.counting = counting;
    }

    GroundTerm count() {
      if (count == null) {
        count = counting.get();
      }
      return count;
    }
  }

  private DomainMembers(Grounding grounding, Expr.Aggregate aggregate, Loop loop) {
    this.grounding = grounding;
    this.run = grounding.run;
    this.aggregate = aggregate;
    this.loop = loop;
  }

  /**
   * Whether the aggregate just adds up a field of messages in flight. Each then counts as often as
   * its field says, and the field need not divide them into groups.
   */
  static boolean weighsMessages(Expr.Aggregate aggregate) {
    return aggregate.fold() == Fold.SUM
        && aggregate.clauses().size() == 1
        && aggregate.domain() instanceof Domain.MessageSet(String name, MessageStage stage, _)
        && stage == MessageStage.IN_FLIGHT
        && aggregate.body() instanceof Expr.FieldOf field
        && field.message().equals(name);
  }

  /** {@code source} is the state that a history or a map's keys are taken from. */
  static List<Member> of(Grounding grounding, Expr.Aggregate aggregate, Loop loop, State source) {
    DomainMembers list = new DomainMembers(grounding, aggregate, loop);
    list.addAll(source);
    return list.members;
  }

  private void addAll(State source) {
    StateReader states = grounding.states;
    switch (loop.domain()) {
      case Domain.Processes it -> addProcesses(it.glob());
      case Domain.ProcessPairs it -> addProcesses(it.glob());
      case Domain.EventStates it -> {
        for (int process : run.matching(it.glob())) {
          addStates(State.current(process), 1, run.length(process));
        }
      }
      case Domain.StateHistory _ ->
          addStates(source, 0, source.isFixed() ? source.number() : run.length(source.process()));
      case Domain.AllKeys it ->
          states
              .map(it.map())
              .ifPresent(
                  map -> {
                    for (int key = 0; key < map.changes().keyCount(); key++) {
                      add(new Bindings.Key(map, key), () -> Constant.ONE);
                    }
                  });
      case Domain.PresentKeys it ->
          states
              .map(it.map().map())
              .ifPresent(
                  map -> {
                    for (int key : map.keys(source.process())) {
                      add(new Bindings.Key(map, key), () -> states.entry(map, source, key, true));
                    }
                  });
      case Domain.MessageSet it -> {
        for (IntArrayList group : messageGroups(it.stage())) {
          add(new Bindings.Message(group.getInt(0)), () -> count(group, it.stage()));
        }
      }
    }
  }

  private void add(Bindings.Value value, Supplier<GroundTerm> count) {
    grounding.meter.charge(8);
    GroundTerm selected = grounding.all(loop.own(), new Bindings(loop.name(), value, null));
    if (selected.max() != 0) {
      grounding.terms.made(2);
      members.add(new Member(value, selected, count));
    }
  }

  private void addProcesses(Glob glob) {
    for (int process : run.matching(glob)) {
      add(State.current(process), () -> Constant.ONE);
    }
  }

  /** Each of these states is a member once the source has got as far. */
  private void addStates(State source, int first, int last) {
    StateReader states = grounding.states;
    int process = source.process();
    distinctStates(process, first, last)
        .forEach(
            number ->
                add(
                    new State(process, true, number),
                    () -> states.at(source, states.hasReached(process, number))));
  }

  /**
   * Unless the aggregate counts, a state adds nothing if it reads the same as the one before, which
   * is a member whenever it is.
   */
  private IntStream distinctStates(int process, int first, int last) {
    List<Expr> reads = readsOfName(inScope());
    if (aggregate.fold() == Fold.SUM
        || aggregate.fold() == Fold.COUNT
        || isSourceOfAnotherLoop()
        || !reads.stream().allMatch(DomainMembers::isOfOneState)) {
      return IntStream.rangeClosed(first, last);
    }
    var current = new Bindings(loop.name(), State.current(process), null);
    List<Local> locals =
        reads.stream()
            .map(read -> grounding.ground(read, current))
            .filter(Local.class::isInstance)
            .map(Local.class::cast)
            .toList();
    IntStream changes =
        IntStream.of(SmallSupport.breakpoints(locals, process)).filter(state -> state > first);
    return IntStream.concat(IntStream.of(first), changes).filter(state -> state <= last);
  }

  /** Whether the value depends on the state and on nothing else. */
  private static boolean isOfOneState(Expr read) {
    return switch (read) {
      case Expr.VariableOf _, Expr.NameOf _, Expr.StateProperty _, Expr.MapSize _ -> true;
      default -> false;
    };
  }

  private boolean isSourceOfAnotherLoop() {
    return aggregate.clauses().stream()
        .anyMatch(it -> NameUses.source(it.domain()).equals(Optional.of(loop.name())));
  }

  /** Each condition drops whole groups before the groups are divided any further. */
  private List<IntArrayList> messageGroups(MessageStage stage) {
    List<Expr> reads = readsOfName(inScope());
    boolean byAttributes =
        reads.stream().allMatch(DomainMembers::isAttribute) && !isSourceOfAnotherLoop();
    MessageGroups groups = new MessageGroups(grounding.columns, grounding.meter);
    for (Condition condition : loop.own()) {
      List<Expr> own = readsOfName(List.of(condition.expr()));
      if (own.stream().allMatch(DomainMembers::isAttribute)) {
        own.forEach(groups::divideBy);
        groups.keep(
            message -> {
              var bindings = new Bindings(loop.name(), new Bindings.Message(message), null);
              return grounding.all(List.of(condition), bindings).max() != 0;
            });
      }
    }
    if (byAttributes) {
      reads.forEach(groups::divideBy);
      return groups.list();
    }
    return groups.singly(
        message -> stage != MessageStage.RECEIVED || run.receive(message) != Run.LOST);
  }

  /** The body, and the filters from this loop's clause on. */
  private List<Expr> inScope() {
    Stream<Expr> filters =
        aggregate.clauses().stream()
            .dropWhile(it -> it.domain() != loop.domain())
            .flatMap(it -> it.filter().stream());
    return Stream.concat(
            weighsMessages(aggregate) ? Stream.of() : Stream.of(aggregate.body()), filters)
        .toList();
  }

  private List<Expr> readsOfName(List<Expr> exprs) {
    return exprs.stream()
        .flatMap(expr -> NameUses.uses(expr).stream())
        .filter(use -> use.name().equals(loop.name()))
        .map(NameUses.Use::reader)
        .toList();
  }

  private static boolean isAttribute(Expr read) {
    return read instanceof Expr.FieldOf || read instanceof Expr.EnvelopeOf;
  }

  private GroundTerm count(IntArrayList messages, MessageStage stage) {
    grounding.terms.made(messages.size());
    if (stage == MessageStage.IN_FLIGHT) {
      return inFlight(
          messages,
          weighsMessages(aggregate) ? grounding.columns.attribute(aggregate.body()) : _ -> 1);
    }
    int[] events = new int[messages.size()];
    Arrays.setAll(
        events,
        i ->
            stage == MessageStage.SENT
                ? run.send(messages.getInt(i))
                : run.receive(messages.getInt(i)));
    Arrays.sort(events);
    StepFunctions pieces = new StepFunctions();
    List<Part> counts = new ArrayList<>();
    for (int i = 0, count = 0; i < events.length; i++) {
      if (events[i] == Run.LOST) {
        continue;
      }
      int process = run.processOf(events[i]);
      int next = i + 1 < events.length ? events[i + 1] : run.events();
      count++;
      if (next != events[i]) {
        pieces.change(run.number(events[i]), count);
      }
      if (next >= run.first(process + 1)) {
        counts.add(new Part(1, pieces.build(process)));
        count = 0;
      }
    }
    return grounding.terms.sum(0, counts);
  }

  private static GroundTerm inFlight(IntArrayList group, IntToLongFunction weight) {
    int[] messages = new int[group.size()];
    int size = 0;
    for (int i = 0; i < messages.length; i++) {
      messages[size] = group.getInt(i);
      size += weight.applyAsLong(messages[size]) != 0 ? 1 : 0;
    }
    long[] weights = new long[size];
    for (int i = 0; i < size; i++) {
      weights[i] = weight.applyAsLong(messages[i]);
    }
    return Traffic.of(size == messages.length ? messages : Arrays.copyOf(messages, size), weights);
  }
}
