package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Writes out an aggregate over the keys of a map. Over the keys that a state has, it visits only
 * those that its process ever changes, so the cost follows the changes.
 */
final class KeyAggregate {
  private static final int WORK_PER_KEY = 40;
  private static final int WORDS_PER_BUCKET = 8;

  private final FormulaFactory formulas;
  private final MapVariable map;
  private final MapReads presence;

  /** The state whose keys these are; null for all keys of the run. */
  private final Supplier<BoundState> source;

  private final BindingScope.Slot slot;
  private final MemberValue member;

  /** The sides of a required equality such as {@code r // 1000 == k}; null if there is none. */
  private final Supplier<Term> bucketOfKey;

  private final Supplier<Term> wantedBucket;

  /** By process, or -1 for all keys: the keys that have each value of {@link #bucketOfKey}. */
  private final Int2ObjectMap<Long2ObjectMap<IntList>> buckets = new Int2ObjectOpenHashMap<>(0);

  /** The run has the map. */
  KeyAggregate(ExpressionTranslator translator, Expr.Aggregate aggregate) {
    this.formulas = translator.formulas;
    this.map = translator.trace.maps().get(RunSchema.mapOf(aggregate.domain()));
    this.presence = new MapReads(map, true, translator.trace.events(), formulas);
    this.source = aggregate.domain().source().map(translator.reads::state).orElse(null);
    this.slot = translator.scope.enter(aggregate.domain()).getFirst();
    this.member = new MemberValue(translator, aggregate);
    RequiredEquality lookup =
        RequiredEquality.forLookup(
                aggregate, side -> OuterReads.keyBehind(side).equals(Optional.of(slot.name)))
            .orElse(null);
    this.bucketOfKey = lookup == null ? null : translator.operand(lookup.side(), lookup.other());
    this.wantedBucket = lookup == null ? null : translator.operand(lookup.other(), lookup.side());
    translator.scope.leave(aggregate.domain());
  }

  Accumulator fold() {
    Accumulator result = new Accumulator(member.fold, formulas);
    BoundState state = source == null ? null : source.get();
    int[] keys = candidates(state);
    formulas
        .terms()
        .forgettingSmallResults(
            () -> {
              for (int at = 0; at < keys.length && !result.isSettled(); at++) {
                add(keys[at], state, result);
              }
            });
    return result;
  }

  private int[] candidates(BoundState state) {
    if (bucketOfKey == null || !(wantedBucket.get() instanceof Term.Constant(long wanted))) {
      return keysOf(state);
    }
    return buckets
        .computeIfAbsent(state == null ? -1 : state.process(), _ -> byBucket(keysOf(state)))
        .getOrDefault(wanted, IntList.of())
        .toIntArray();
  }

  private Long2ObjectMap<IntList> byBucket(int[] keys) {
    formulas.meter().charge((long) WORK_PER_KEY * keys.length);
    Long2ObjectMap<IntList> index = new Long2ObjectOpenHashMap<>();
    for (int key : keys) {
      slot.bind(key);
      long bucket = ((Term.Constant) bucketOfKey.get()).value();
      index.computeIfAbsent(bucket, _ -> new IntArrayList(1)).add(key);
    }
    formulas.memory().keep(keys.length + (long) WORDS_PER_BUCKET * index.size());
    return index;
  }

  private int[] keysOf(BoundState state) {
    if (state == null) {
      formulas.meter().charge(map.keyCount());
      return IntStream.range(0, map.keyCount()).toArray();
    }
    int first = map.first(state.process());
    int end = map.first(state.process() + 1);
    formulas.meter().charge(4L * (end - first));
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

  private void add(int key, BoundState state, Accumulator result) {
    formulas.meter().charge(WORK_PER_KEY);
    Formula present = state == null ? Formula.TRUE : FormulaFactory.of(presence.atKey(state, key));
    if (!MemberValue.isFalse(present)) {
      slot.bind(key);
      Term.Option option = member.get();
      if (!MemberValue.isFalse(option.guard())) {
        result.add(formulas.and(present, option.guard()), option.value());
      }
    }
  }
}
