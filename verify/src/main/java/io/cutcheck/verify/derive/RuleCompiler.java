package io.cutcheck.verify.derive;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Mail;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TextTypes;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives the expressions of derived variables their meaning at the event that is being replayed.
 * Arithmetic throws where it would pass 64 bits.
 *
 * @param scope the messages and keys in reach
 */
record RuleCompiler(LogReplay replay, Meter meter, Map<String, Name> scope) {
  private static final int STEPS_PER_MEMBER = 4;

  /** A boolean is 0 or 1, and a string is its code. */
  record Value(LongSupplier code, boolean isText) {}

  /** A bound name's member just now. */
  static final class Name {
    long member;
    boolean isText;
  }

  private long code(String text) {
    return replay.run.code(text);
  }

  LongSupplier number(Expr expr) {
    return compile(expr).code;
  }

  /** An integer stands for its decimal text. */
  LongSupplier text(Expr expr) {
    Value value = compile(expr);
    return value.isText ? value.code : () -> code(Long.toString(value.code.getAsLong()));
  }

  private static Value plain(LongSupplier code) {
    return new Value(code, false);
  }

  private static Value truth(BooleanSupplier test) {
    return plain(() -> test.getAsBoolean() ? 1 : 0);
  }

  private static boolean isPrevious(Expr.StateRef state) {
    return state instanceof Expr.StateRef.Previous;
  }

  Value compile(Expr expr) {
    Run run = replay.run;
    return switch (expr) {
      case Expr.IntegerLiteral(long value, _) -> plain(() -> value);
      case Expr.BooleanLiteral(boolean value, _) -> plain(() -> value ? 1 : 0);
      case Expr.StringLiteral it -> {
        long code = code(it.value());
        yield new Value(() -> code, true);
      }
      case Expr.VariableOf it -> {
        ReplayedValue variable = replay.named(it.variable());
        yield new Value(
            isPrevious(it.state()) ? () -> variable.before : () -> variable.after, variable.isText);
      }
      case Expr.NameOf _ -> nameOf(() -> replay.process);
      case Expr.StateProperty it -> property(it.property(), isPrevious(it.state()) ? 1 : 0);
      case Expr.FieldOf it -> {
        Name message = scope.get(it.message());
        IntToLongFunction field = run.field(it.field());
        yield new Value(
            () -> field.applyAsLong((int) message.member),
            run.fieldType(it.field())
                .map(ValueType.STRING::equals)
                .orElse(replay.isAbsentText(it.field())));
      }
      case Expr.EnvelopeOf it -> {
        Name message = scope.get(it.message());
        yield nameOf(
            it.part() == Expr.Envelope.SRC
                ? () -> run.processOf(run.send((int) message.member))
                : () -> run.destination((int) message.member));
      }
      case Expr.KeyName it -> {
        Name key = scope.get(it.name());
        yield new Value(() -> key.member, key.isText);
      }
      case Expr.SameMessage it -> {
        Name one = scope.get(it.left());
        Name other = scope.get(it.right());
        yield truth(() -> one.member == other.member != it.negated());
      }
      case Expr.MapEntry it ->
          new Value(lookUp(it.map(), it.key(), false), replay.named(it.map().map()).isText);
      case Expr.HasKey it -> {
        LongSupplier has = lookUp(it.map(), it.key(), true);
        yield it.negated() ? plain(() -> 1 - has.getAsLong()) : plain(has);
      }
      case Expr.MapSize it -> {
        Supplier<Long2LongMap> entries = entries(it.map());
        yield plain(() -> entries.get().size());
      }
      case Expr.Not it -> {
        LongSupplier operand = number(it.operand());
        yield plain(() -> 1 - operand.getAsLong());
      }
      case Expr.And _ ->
          joined(expr.children(), (a, b) -> () -> a.getAsLong() == 0 ? 0 : b.getAsLong());
      case Expr.Or _ ->
          joined(expr.children(), (a, b) -> () -> a.getAsLong() == 0 ? b.getAsLong() : 1);
      case Expr.Extreme it ->
          joined(
              it.operands(),
              (a, b) ->
                  it.greatest()
                      ? () -> Math.max(a.getAsLong(), b.getAsLong())
                      : () -> Math.min(a.getAsLong(), b.getAsLong()));
      case Expr.Conditional it -> {
        LongSupplier test = number(it.condition());
        Value then = compile(it.then());
        LongSupplier otherwise = number(it.otherwise());
        yield new Value(
            () -> (test.getAsLong() == 0 ? otherwise : then.code).getAsLong(), then.isText);
      }
      case Expr.Comparison it -> compare(it.relation(), compile(it.left()), compile(it.right()));
      case Expr.InList it -> among(it);
      case Expr.Arithmetic it ->
          joined(
              it.children(),
              (a, b) ->
                  switch (it.operator()) {
                    case ADD -> () -> Math.addExact(a.getAsLong(), b.getAsLong());
                    case SUBTRACT -> () -> Math.subtractExact(a.getAsLong(), b.getAsLong());
                    case MULTIPLY -> () -> Math.multiplyExact(a.getAsLong(), b.getAsLong());
                    case DIVIDE -> () -> Math.floorDiv(a.getAsLong(), b.getAsLong());
                    case REMAINDER -> () -> Math.floorMod(a.getAsLong(), b.getAsLong());
                  });
      case Expr.Negate it -> {
        LongSupplier operand = number(it.operand());
        yield plain(() -> Math.negateExact(operand.getAsLong()));
      }
      case Expr.Abs it -> {
        LongSupplier operand = number(it.operand());
        yield plain(() -> Math.absExact(operand.getAsLong()));
      }
      case Expr.Aggregate it -> fold(it);
      case Tabular.Statistic it -> statistic(it);
      case Expr.Before _, Expr.SameState _, Expr.Ended _, Tabular _ ->
          throw new IllegalArgumentException(
              "a derived variable can't read what is at " + expr.span());
    };
  }

  private Value joined(List<Expr> operands, BinaryOperator<LongSupplier> join) {
    int half = operands.size() / 2;
    return half == 0
        ? compile(operands.getFirst())
        : plain(
            join.apply(
                joined(operands.subList(0, half), join).code,
                joined(operands.subList(half, operands.size()), join).code));
  }

  private Value nameOf(IntSupplier process) {
    long[] codes = replay.run.names().stream().mapToLong(this::code).toArray();
    return new Value(() -> codes[process.getAsInt()], true);
  }

  private Value property(Expr.Property property, int back) {
    Run run = replay.run;
    return switch (property) {
      case SEQ -> plain(() -> replay.state - back);
      case TS -> plain(() -> run.timestampAt(replay.process, replay.state - back));
      case LABEL ->
          new Value(() -> replay.state == back ? 0 : run.label(replay.event() - back), true);
      case STAMPED -> truth(() -> replay.state > back && run.hasTimestamp(replay.event() - back));
    };
  }

  private Supplier<Long2LongMap> entries(Expr.MapRef map) {
    return replay.named(map.map()).entries(isPrevious(map.state()));
  }

  private LongSupplier lookUp(Expr.MapRef map, Expr key, boolean presence) {
    Supplier<Long2LongMap> entries = entries(map);
    LongUnaryOperator read =
        presence ? it -> entries.get().containsKey(it) ? 1 : 0 : it -> entries.get().get(it);
    Value sought = compile(key);
    if (sought.isText == replay.named(map.map()).hasTextKeys) {
      return () -> read.applyAsLong(sought.code.getAsLong());
    }
    if (!sought.isText) {
      return () -> read.applyAsLong(code(Long.toString(sought.code.getAsLong())));
    }
    return () -> {
      OptionalLong integer = TextTypes.integerOf(replay.run.text(sought.code.getAsLong()));
      return integer.isPresent() ? read.applyAsLong(integer.getAsLong()) : 0;
    };
  }

  /** Only a key meets a value of the other type, and is then its text. */
  private Value compare(Relation relation, Value left, Value right) {
    if (left.isText != right.isText) {
      return truth(() -> spelt(left).equals(spelt(right)) == (relation == Relation.EQUAL));
    }
    LongSupplier a = left.code;
    LongSupplier b = right.code;
    return plain(
        switch (relation) {
          case EQUAL -> () -> a.getAsLong() == b.getAsLong() ? 1 : 0;
          case NOT_EQUAL -> () -> a.getAsLong() == b.getAsLong() ? 0 : 1;
          case LESS -> () -> a.getAsLong() < b.getAsLong() ? 1 : 0;
          case AT_LEAST -> () -> a.getAsLong() < b.getAsLong() ? 0 : 1;
          case GREATER -> () -> a.getAsLong() > b.getAsLong() ? 1 : 0;
          case AT_MOST -> () -> a.getAsLong() > b.getAsLong() ? 0 : 1;
        });
  }

  private String spelt(Value value) {
    return value.isText
        ? replay.run.text(value.code.getAsLong())
        : Long.toString(value.code.getAsLong());
  }

  private Value among(Expr.InList list) {
    Value sought = compile(list.value());
    LongSet listed = new LongOpenHashSet();
    for (Value literal : Lists.map(list.literals(), this::compile)) {
      if (literal.isText == sought.isText) {
        listed.add(literal.code.getAsLong());
      } else if (sought.isText) {
        listed.add(code(spelt(literal)));
      } else {
        TextTypes.integerOf(spelt(literal)).ifPresent(listed::add);
      }
    }
    return truth(() -> listed.contains(sought.code.getAsLong()) != list.negated());
  }

  private Value fold(Expr.Aggregate aggregate) {
    Expr.Fold fold = aggregate.fold();
    if (fold == Expr.Fold.ANY || fold == Expr.Fold.ALL) {
      long settling = fold == Expr.Fold.ANY ? 1 : 0;
      BooleanSupplier some =
          loops(
              aggregate.clauses(),
              inner -> {
                LongSupplier body = inner.number(aggregate.body());
                return () -> body.getAsLong() == settling;
              });
      return plain(() -> some.getAsBoolean() ? settling : 1 - settling);
    }
    var terms = new LongArrayList();
    BooleanSupplier listing =
        loops(
            aggregate.clauses(),
            inner -> {
              LongSupplier body = inner.number(aggregate.body());
              return () -> !terms.add(body.getAsLong());
            });
    LongBinaryOperator join =
        fold == Expr.Fold.MIN ? Math::min : fold == Expr.Fold.MAX ? Math::max : Math::addExact;
    return plain(
        () -> {
          terms.clear();
          listing.getAsBoolean();
          long result = terms.isEmpty() ? 0 : terms.getLong(0);
          for (int at = 1; at < terms.size(); at++) {
            result = join.applyAsLong(result, terms.getLong(at));
          }
          return result;
        });
  }

  private Value statistic(Tabular.Statistic statistic) {
    List<LongList> rows = new ArrayList<>();
    BooleanSupplier listing =
        loops(
            statistic.generator().clauses(),
            inner -> {
              List<LongSupplier> values = Lists.map(statistic.values(), inner::number);
              return () ->
                  !rows.add(
                      LongArrayList.toList(values.stream().mapToLong(LongSupplier::getAsLong)));
            });
    return plain(
        () -> {
          rows.clear();
          listing.getAsBoolean();
          rows.sort(null);
          return statistic instanceof Tabular.Percentile it && !rows.isEmpty()
              ? rows.get((int) ((it.percent() * (long) rows.size() - 1) / 100)).getLong(0)
              : new HashSet<>(rows).size();
        });
  }

  /**
   * Runs the body for each binding, until it is true for one. A condition that does not read a
   * loop's name is tested before that loop. If it overflows there, each member meets all conditions
   * as they are written.
   */
  BooleanSupplier loops(List<Expr.Clause> clauses, Function<RuleCompiler, BooleanSupplier> body) {
    if (clauses.isEmpty()) {
      return body.apply(this);
    }
    Expr.Clause clause = clauses.getFirst();
    String text = clause.domain().names().getFirst();
    var name = new Name();
    Predicate<BooleanSupplier> members =
        clause.domain() instanceof Expr.Domain.PresentKeys keys
            ? keysOf(keys.map(), name)
            : mail(Mail.of(clause).orElseThrow().isSent(), name);
    Map<String, Name> more = new HashMap<>(scope);
    more.put(text, name);
    var inner = new RuleCompiler(replay, meter, more);
    List<Expr> conditions =
        Mail.of(clause).map(Mail::filter).orElse(clause.filter()).stream()
            .flatMap(RuleCompiler::conjuncts)
            .toList();
    List<LongSupplier> written = Lists.map(conditions, inner::number);
    List<LongSupplier> outer = new ArrayList<>();
    List<LongSupplier> own = new ArrayList<>();
    for (int at = 0; at < written.size(); at++) {
      (UnboundNames.of(conditions.get(at)).contains(text) ? own : outer).add(written.get(at));
    }
    BooleanSupplier rest = inner.loops(clauses.subList(1, clauses.size()), body);
    BooleanSupplier first = all(outer);
    BooleanSupplier usual = step(all(own), rest);
    BooleanSupplier careful = step(all(written), rest);
    return () -> {
      try {
        if (!first.getAsBoolean()) {
          return false;
        }
      } catch (ArithmeticException _) {
        return members.test(careful);
      }
      return members.test(usual);
    };
  }

  private BooleanSupplier step(BooleanSupplier filter, BooleanSupplier rest) {
    return () -> {
      meter.charge(STEPS_PER_MEMBER);
      return filter.getAsBoolean() && rest.getAsBoolean();
    };
  }

  private static Stream<Expr> conjuncts(Expr expr) {
    return expr instanceof Expr.And and
        ? and.operands().stream().flatMap(RuleCompiler::conjuncts)
        : Stream.of(expr);
  }

  private static BooleanSupplier all(List<LongSupplier> conditions) {
    LongSupplier[] tests = conditions.toArray(LongSupplier[]::new);
    return () -> {
      for (LongSupplier test : tests) {
        if (test.getAsLong() == 0) {
          return false;
        }
      }
      return true;
    };
  }

  private Predicate<BooleanSupplier> keysOf(Expr.MapRef map, Name name) {
    Supplier<Long2LongMap> entries = entries(map);
    name.isText = replay.named(map.map()).hasTextKeys;
    return step -> {
      for (LongIterator keys = entries.get().keySet().iterator(); keys.hasNext(); ) {
        name.member = keys.nextLong();
        if (step.getAsBoolean()) {
          return true;
        }
      }
      return false;
    };
  }

  private Predicate<BooleanSupplier> mail(boolean isSent, Name name) {
    Run run = replay.run;
    IntUnaryOperator first = isSent ? run::firstSent : event -> run.firstReceipts()[event];
    return step -> {
      for (int at = first.applyAsInt(replay.event()), end = first.applyAsInt(replay.event() + 1);
          at < end;
          at++) {
        name.member = isSent ? at : run.received(at);
        if (step.getAsBoolean()) {
          return true;
        }
      }
      return false;
    };
  }
}
