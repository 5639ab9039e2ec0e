package io.cutcheck.detect.loops;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Mail;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The loops of one generator, in the order in which they are written. Each condition is tested as
 * soon as its names are bound. An inner loop over a fixed domain goes by a hash of its equalities
 * with outer names, so a request finds its answer in constant time.
 *
 * <p>A condition that overflows may have been tested where, as written, it is never reached. So it
 * then rules nothing out, and from then on each binding meets all conditions in their written
 * order.
 */
final class NestedLoops {
  private static final int STEPS_PER_MEMBER = 4;
  private static final int STEPS_PER_PART = 2;

  /** Shows the test each member, until it is true of one. */
  private interface Members {
    boolean anyMatch(LongPredicate test);
  }

  /**
   * @param waiting the conditions whose last name is this one
   */
  private record Level(Slot slot, Optional<Mail> mail, List<Condition> waiting) {}

  /** Under the names that are in reach where it is written. */
  private record Condition(Expr expr, Slot scope) {}

  private final ValueCompiler compiler;
  private final List<Level> levels = new ArrayList<>();
  private final List<Condition> ofOuterNames = new ArrayList<>();
  private final List<Condition> asWritten = new ArrayList<>();
  private final Map<Condition, LongSupplier> compiled = new IdentityHashMap<>();
  private Slot scope;
  private boolean hasOverflowed;

  NestedLoops(ValueCompiler compiler, List<Expr.Clause> clauses, Slot outer) {
    this.compiler = compiler;
    this.scope = outer;
    for (Expr.Clause clause : clauses) {
      Optional<Mail> mail = Mail.of(clause);
      for (String name : clause.domain().names()) {
        scope = new Slot(name, clause.domain(), scope);
        levels.add(new Level(scope, mail, new ArrayList<>()));
      }
      if (clause.domain()
          instanceof Domain.ProcessPairs(String first, String second, _, Span span)) {
        require(
            new Expr.SameState(
                new Expr.StateRef.Bound(first), new Expr.StateRef.Bound(second), true, span));
      }
      mail.map(Mail::filter).orElse(clause.filter()).ifPresent(this::require);
    }
  }

  /** With all its names. */
  Slot scope() {
    return scope;
  }

  /** Keeps only the bindings at which this is true. */
  void require(Expr condition) {
    if (condition instanceof Expr.And and) {
      and.operands().forEach(this::require);
      return;
    }
    Set<String> names = UnboundNames.of(condition);
    asWritten.add(new Condition(condition, scope));
    levels.reversed().stream()
        .filter(it -> names.contains(it.slot.name))
        .findFirst()
        .map(Level::waiting)
        .orElse(ofOuterNames)
        .add(asWritten.getLast());
  }

  /**
   * Runs the body for each binding, until it is true for one.
   *
   * @param work what the body evaluates, for its price
   */
  BooleanSupplier around(BooleanSupplier body, List<Expr> work) {
    BooleanSupplier inner = () -> (!hasOverflowed || allHold()) && body.getAsBoolean();
    long parts = work.stream().flatMap(Expr::descendants).count();
    for (Level level : levels.reversed()) {
      parts += level.waiting.stream().flatMap(it -> it.expr.descendants()).count();
      inner = loop(level, STEPS_PER_MEMBER + STEPS_PER_PART * parts, inner);
      parts = 0;
    }
    return guarded(ofOuterNames, inner);
  }

  private boolean allHold() {
    return asWritten.stream().allMatch(it -> compiled.get(it).getAsLong() != 0);
  }

  private BooleanSupplier guarded(List<Condition> conditions, BooleanSupplier body) {
    conditions.forEach(it -> compiled.put(it, compiler.compile(it.expr, it.scope)));
    LongSupplier[] tests = conditions.stream().map(compiled::get).toArray(LongSupplier[]::new);
    return tests.length == 0
        ? body
        : () -> {
          for (LongSupplier test : tests) {
            if (isFalse(test)) {
              return false;
            }
          }
          return body.getAsBoolean();
        };
  }

  private boolean isFalse(LongSupplier test) {
    try {
      return test.getAsLong() == 0;
    } catch (ArithmeticException _) {
      hasOverflowed = true;
      return false;
    }
  }

  private BooleanSupplier loop(Level level, long steps, BooleanSupplier inner) {
    Slot slot = level.slot;
    Members members = level.mail.map(it -> mailOf(it, slot)).orElseGet(() -> membersOf(slot));
    if (slot.outer == null || level.mail.isPresent() || slot.domain.source().isPresent()) {
      LongPredicate each = binding(slot, steps, guarded(level.waiting, inner));
      return () -> members.anyMatch(each);
    }
    List<Condition> own =
        Lists.filter(level.waiting, it -> Set.of(slot.name).equals(UnboundNames.of(it.expr)));
    List<Condition> joining = Lists.filter(level.waiting, it -> !own.contains(it));
    List<LongSupplier> ownSides = new ArrayList<>();
    List<LongSupplier> outerSides = new ArrayList<>();
    for (Condition condition : joining) {
      List<Expr> sides =
          condition.expr instanceof Expr.Comparison it && it.relation() == Relation.EQUAL
              ? it.children()
              : List.of();
      for (int at = 0; at < sides.size(); at++) {
        Expr side = sides.get(at);
        Expr other = sides.get(1 - at);
        if (Set.of(slot.name).equals(UnboundNames.of(side))
            && !UnboundNames.of(other).contains(slot.name)) {
          ownSides.add(compiler.side(side, other, condition.scope));
          outerSides.add(compiler.side(other, side, condition.scope));
        }
      }
    }
    LongPredicate isOwn = binding(slot, steps, guarded(own, () -> true));
    Supplier<MemberIndex> index =
        compiler.onceAtEachCut(
            () -> {
              var made = new MemberIndex();
              members.anyMatch(
                  member -> {
                    if (isOwn.test(member)) {
                      made.add(hash(ownSides), member);
                    }
                    return false;
                  });
              return made;
            });
    LongPredicate each = binding(slot, steps, guarded(joining, inner));
    return () -> {
      MemberIndex indexed = index.get();
      long sought = hash(outerSides);
      return hasOverflowed ? members.anyMatch(each) : indexed.anyMatch(sought, each);
    };
  }

  private LongPredicate binding(Slot slot, long steps, BooleanSupplier body) {

    return member -> {
      compiler.charge(steps);
      slot.member = member;
      return body.getAsBoolean();
    };
  }

  /** A collision only makes a bucket larger. */
  private long hash(List<LongSupplier> sides) {
    long hash = 0;
    try {
      for (int at = 0; at < sides.size(); at++) {
        hash = HashCommon.mix(hash) + sides.get(at).getAsLong();
      }
    } catch (ArithmeticException _) {
      hasOverflowed = true;
    }
    return hash;
  }

  private Members mailOf(Mail mail, Slot slot) {
    LongSupplier of = compiler.state(mail.state(), slot.outer);
    Messages messages = compiler.trace.messages();
    boolean isSent = mail.isSent();
    return test -> {
      long state = of.getAsLong();
      if (Slot.number(state) == 0) {
        return false;
      }
      int event = compiler.events.event(Slot.process(state), Slot.number(state));
      int end = isSent ? messages.firstSent(event + 1) : messages.firstReceipt(event + 1);
      for (int at = isSent ? messages.firstSent(event) : messages.firstReceipt(event);
          at < end;
          at++) {
        if (test.test(isSent ? at : messages.received(at))) {
          return true;
        }
      }
      return false;
    };
  }

  private Members membersOf(Slot slot) {
    Messages messages = compiler.trace.messages();
    return switch (slot.domain) {
      case Domain.Processes it -> statesOf(it.glob(), true);
      case Domain.ProcessPairs it -> statesOf(it.glob(), true);
      case Domain.EventStates it -> statesOf(it.glob(), false);
      case Domain.StateHistory it -> {
        LongSupplier of = compiler.state(it.state(), slot.outer);
        yield test -> anyIn(Slot.state(Slot.process(of.getAsLong()), 0), of.getAsLong(), test);
      }
      case Domain.MessageSet(_, Expr.MessageStage stage, _) ->
          test -> {
            compiler.charge(messages.count());
            return anyIn(0, messages.count() - 1L, it -> has(stage, (int) it) && test.test(it));
          };
      case Domain.AllKeys it ->
          compiler.map(it.map()) instanceof LoggedMap all
              ? test ->
                  anyIn(0, all.map().keyCount() - 1L, key -> test.test(all.memberOf((int) key)))
              : _ -> false;
      case Domain.PresentKeys(_, Expr.MapRef map, _) -> {
        LongSupplier of = compiler.state(map.state(), slot.outer);
        MapView.Keys keys =
            compiler.map(map.map()) instanceof MapView view
                ? view.keys(map.state())
                : (_, _) -> false;
        yield test -> keys.anyMatch(of.getAsLong(), test);
      }
    };
  }

  private boolean has(Expr.MessageStage stage, int message) {
    Messages messages = compiler.trace.messages();
    int receive = messages.receiveEvent(message);
    boolean isReceived = receive != Messages.LOST && compiler.has(receive);
    return stage == Expr.MessageStage.RECEIVED
        ? isReceived
        : compiler.has(messages.sendEvent(message))
            && (stage == Expr.MessageStage.SENT || !isReceived);
  }

  private Members statesOf(Glob glob, boolean onlyLast) {
    int[] processes = compiler.schema.matching(glob);
    return test -> {
      for (int process : processes) {
        long last = compiler.lastStateOf(process);
        if (anyIn(onlyLast ? last : Slot.state(process, 1), last, test)) {
          return true;
        }
      }
      return false;
    };
  }

  private static boolean anyIn(long first, long last, LongPredicate test) {
    for (long member = first; member <= last; member++) {
      if (test.test(member)) {
        return true;
      }
    }
    return false;
  }
}
