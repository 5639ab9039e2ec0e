package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Writes out an aggregate over the keys of a map. Over the keys that a state has, it visits only
 * those that its process ever changes, so the cost follows the changes.
 */
final class KeyLoop extends AggregateLoop {
  private static final int WORK_PER_KEY = 40;
  private static final int FEW_KEYS = 8;

  /** Sorting one change takes as long as passing so many keys in a bit set. */
  private static final int KEYS_PER_SORTED = 1024;

  private final MapVariable map;

  /** Null if an absent key would add nothing anyway. */
  private final MapReads presence;

  private final int[] block = new int[EntryFinder.BLOCK];
  private final long sign;

  /**
   * The sides of a required equality such as {@code r // 1000 == k} or {@code p.owner[r] == t};
   * null if there is none.
   */
  private final Supplier<Term> bucketOfKey;

  private final Supplier<Term> wantedBucket;

  /** The process whose entry that side reads; null if it reads only the key. */
  private final Supplier<BoundState> owner;

  /**
   * By the processes of the source and the owner: the keys by their values of {@link #bucketOfKey}.
   */
  private final Map<IntList, MembersByValue> buckets = new HashMap<>();

  /** Over all keys: two states, of which one must have the key. Or none. */
  private final List<Supplier<BoundState>> differing;

  /** The run has the map. */
  KeyLoop(ExpressionTranslator translator, Expr.Aggregate aggregate, long sign) {
    super(translator, aggregate, 0);
    this.sign = sign;
    this.map = translator.trace.maps().get(RunSchema.mapOf(aggregate.domain()));
    this.presence =
        source == null || needsOwnEntry(aggregate)
            ? null
            : new MapReads(translator.values.finderOf(map), true, translator.values.box, formulas);
    RequiredEquality lookup =
        RequiredEquality.forLookup(
                aggregate, side -> OuterReads.keyBehind(side).equals(Optional.of(slot.name)))
            .or(() -> RequiredEquality.byValue(aggregate, this::isEntryAtCut))
            .orElse(null);
    this.differing =
        source == null ? Lists.map(differingStates(aggregate), translator.reads::state) : List.of();
    this.owner =
        lookup != null && lookup.side() instanceof Expr.MapEntry it
            ? translator.reads.state(it.map().state())
            : null;
    this.bucketOfKey = lookup == null ? null : translator.operand(lookup.side(), lookup.other());
    this.wantedBucket = lookup == null ? null : translator.operand(lookup.other(), lookup.side());
  }

  @Override
  void addMembers(Accumulator result) {
    BoundState state = source == null ? null : source.get();
    formulas
        .terms()
        .forgettingSmallResults(
            () -> {
              int[] keys = candidates(state);
              for (int at = 0; at < keys.length && !result.isSettled(); at++) {
                if (at % EntryFinder.BLOCK == 0 && keys.length - at > FEW_KEYS) {
                  fetch(keys, at, state == null ? 0 : state.process());
                }
                add(keys[at], state, result);
              }
            });
  }

  private int[] candidates(BoundState state) {
    if (bucketOfKey == null || !(wantedBucket.get() instanceof Term.Constant(long wanted))) {
      return differing.isEmpty() ? keysOf(state) : keysOfEither();
    }
    IntFunction<Term> bucket =
        key -> {
          slot.bind(key);
          return bucketOfKey.get();
        };
    return buckets
        .computeIfAbsent(
            IntList.of(
                state == null ? -1 : state.process(), owner == null ? -1 : owner.get().process()),
            _ -> new MembersByValue(keysOf(state), bucket, formulas))
        .with(wanted);
  }

  /**
   * Whether it reads this key, in the state at the cut whose keys these are or, for all keys, in
   * any.
   */
  private boolean isEntryAtCut(Expr side) {
    return side
            instanceof
            Expr.MapEntry(Expr.MapRef(Expr.StateRef.Bound state, _, _), Expr.KeyName key, _)
        && key.name().equals(slot.name)
        && translator.scope.find(state.name()).isCurrentState()
        && slot.domain.source().orElse(state).equals(state);
  }

  /** The two states whose entries at this key must differ, which two zeros don't. Or none. */
  private List<Expr.StateRef> differingStates(Expr.Aggregate aggregate) {
    for (Expr condition : Conjuncts.requiredBy(aggregate)) {
      if (condition
              instanceof
              Expr.Comparison(Relation relation, Expr.MapEntry one, Expr.MapEntry other, _)
          && Operation.of(relation).applyAsLong(0, 0) == 0
          && isAtKey(one)
          && isAtKey(other)) {
        return List.of(one.map().state(), other.map().state());
      }
    }
    return List.of();
  }

  private boolean isAtKey(Expr.MapEntry entry) {
    return entry.map().map().equals(map.name()) && isEntryAtCut(entry);
  }

  private int[] keysOfEither() {
    return differing.stream()
        .flatMapToInt(it -> IntStream.of(keysOf(it.get())))
        .sorted()
        .distinct()
        .toArray();
  }

  private int[] keysOf(BoundState state) {
    if (state == null) {
      formulas.meter().charge(map.keyCount());
      return IntStream.range(0, map.keyCount()).toArray();
    }
    int first = map.first(state.process());
    int end = map.first(state.process() + 1);
    formulas.meter().charge(4L * (end - first));
    if (end - first > map.keyCount() / KEYS_PER_SORTED) {
      RankedBitSet changed = new RankedBitSet(map.keyCount());
      for (int change = first; change < end; change++) {
        changed.add(map.key(change));
      }
      return changed.toArray();
    }
    int[] keys = new int[end - first];
    Arrays.setAll(keys, at -> map.key(first + at));
    IntArrays.radixSort(keys);
    int count = 0;
    for (int key : keys) {
      if (count == 0 || key != keys[count - 1]) {
        keys[count++] = key;
      }
    }
    return Arrays.copyOf(keys, count);
  }

  private void fetch(int[] keys, int from, int process) {
    int count = Math.min(block.length, keys.length - from);
    slot.mapsRead.forEach(
        (finder, numbers) -> {
          for (int at = 0; at < count; at++) {
            block[at] = Math.max(0, numbers[keys[from + at]]);
          }
          finder.fetch(block, count, process);
        });
  }

  /** Whether it sums the member's entry, or compares that so that its zero fails. */
  private boolean needsOwnEntry(Expr.Aggregate aggregate) {
    return aggregate.fold() == Expr.Fold.SUM && isOwnEntry(aggregate.body())
        || Lists.any(
            Conjuncts.requiredBy(aggregate),
            it ->
                it instanceof Expr.Comparison(Relation relation, Expr left, Expr right, _)
                    && isOwnEntry(left)
                    && failsAtZero(relation, right));
  }

  private boolean isOwnEntry(Expr expr) {
    return expr instanceof Expr.MapEntry entry
        && entry.map().map().equals(map.name())
        && slot.domain.source().equals(Optional.of(entry.map().state()))
        && entry.key() instanceof Expr.KeyName key
        && key.name().equals(slot.name);
  }

  private static boolean failsAtZero(Relation relation, Expr right) {
    return switch (right) {
      case Expr.IntegerLiteral it -> Operation.of(relation).applyAsLong(0, it.value()) == 0;
      case Expr.StringLiteral it ->
          relation == (it.value().isEmpty() ? Relation.NOT_EQUAL : Relation.EQUAL);
      default -> false;
    };
  }

  private void add(int key, BoundState state, Accumulator result) {
    formulas.meter().charge(WORK_PER_KEY);
    Formula present =
        presence == null ? Formula.TRUE : FormulaFactory.of(presence.atKey(state, key));
    if (!isFalse(present)) {
      slot.bind(key);
      Term.Option member = member();
      if (member != NOTHING
          && (sign == 0
              || translator.sink == null
              || !translator.sink.add(present, member.guard(), member.value(), sign))) {
        result.add(formulas.and(present, member.guard()), member.value());
      }
    }
  }
}
