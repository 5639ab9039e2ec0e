package io.cutcheck.verify.ground;

import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets an inner loop skip the members that can't match the names around it. An equality is a hash
 * join. A process is looked up by its keys, and a key by its processes.
 */
final class MemberLookup {
  private static final int ABSENT = -1;

  /** Trying so many costs less than another lookup. */
  private static final int FEW_MEMBERS = 2;

  private static final long SALT_OF_A_PROCESS = 1L << 44;

  private record EntryRead(StepTable table, Template key, LongUnaryOperator numberOfKey) {}

  private final Grounding grounding;
  private final Loop loop;
  private final Set<Name> scope;

  /** Each gives the places of all members that can match, or null if it can't tell. */
  private final List<Supplier<IntList>> lookups = new ArrayList<>();

  private IntList everyPlace;
  private int[] placeOfProcess;

  MemberLookup(Grounding grounding, Loop loop, Set<Name> scope) {
    this.grounding = grounding;
    this.loop = loop;
    this.scope = scope;
  }

  /** The shortest list that has the place of every member that can match. */
  IntList candidates() {
    if (everyPlace == null) {
      everyPlace = IntArrayList.wrap(IntStream.range(0, loop.members.size()).toArray());
    }
    IntList fewest = everyPlace;
    for (int i = 0; i < lookups.size() && fewest.size() > FEW_MEMBERS; i++) {
      IntList found = lookups.get(i).get();
      fewest = found != null && found.size() < fewest.size() ? found : fewest;
    }
    return fewest;
  }

  void addConjunct(JoinFormula conjunct) {
    if (conjunct instanceof JoinFormula.Operation it && it.operator() == Operator.EQUAL) {
      addHashJoin(it.operands().getFirst(), it.operands().getLast());
      addHashJoin(it.operands().getLast(), it.operands().getFirst());
    }
    if (conjunct instanceof Read it && it.isAt(loop.name)) {
      addKeysOfProcess(it);
    }
    addHolders(conjunct, false);
  }

  /** For the innermost loop. Only a member that is always selected can stand for others. */
  void addValue(Aggregate aggregate, boolean hasOnlyOwnConjuncts) {
    if (aggregate.fold() == Fold.SUM
        && aggregate.value() instanceof Read it
        && it.isAt(loop.name)) {
      addKeysOfProcess(it);
    }
    if (aggregate.fold() == Fold.SUM || hasOnlyOwnConjuncts) {
      addHolders(aggregate.value(), aggregate.fold() != Fold.SUM);
    }
  }

  /** It serves only if each member's side is a constant or a local. */
  private void addHashJoin(JoinFormula side, JoinFormula other) {
    if (other.names().contains(loop.name) || !grounding.names.of(side).equals(Set.of(loop.name))) {
      return;
    }
    Template ownSide = grounding.compile(side, scope);
    Template otherSide = grounding.compile(other, scope);
    addIndex(
        index -> {
          // Two values that both change mostly meet at some time.
          boolean isFixed = otherSide.term() instanceof Constant;
          for (int place = 0; place < loop.members.size(); place++) {
            loop.variable.member = loop.members.getLong(place);
            GroundTerm own = ownSide.term();
            if (isFixed && own instanceof Local it) {
              file(place, 0, it.values(), it.first(), it.last() + 1, index);
            } else if (own instanceof Constant it) {
              index.computeIfAbsent(it.value(), _ -> new IntArrayList(2)).add(place);
            } else {
              return false;
            }
          }
          return true;
        },
        otherSide);
  }

  /**
   * Files a place under each of a range of values, plus the salt. Places come in ascending order.
   */
  private void file(
      int place, long salt, long[] values, int from, int to, Long2ObjectMap<IntList> index) {
    grounding.meter.charge(6L * (to - from));
    for (int at = from; at < to; at++) {
      IntList places = index.computeIfAbsent(values[at] + salt, _ -> new IntArrayList(2));
      if (places.isEmpty() || places.getInt(places.size() - 1) != place) {
        places.add(place);
      }
    }
  }

  /**
   * For any conjunct of the aggregate. If an entry at this loop's key must equal an outer value
   * other than 0, only the keys that have that value somewhere are visited.
   */
  void addKeysWithValue(JoinFormula conjunct) {
    if (!(conjunct instanceof JoinFormula.Operation(Operator operator, List<JoinFormula> sides))
        || operator != Operator.EQUAL) {
      return;
    }
    for (int side = 0; side < 2; side++) {
      JoinFormula other = sides.get(1 - side);
      if (sides.get(side) instanceof Read read
          && read.isAt(loop.name)
          && !other.hasAggregate()
          && !other.names().contains(loop.name)
          && scope.containsAll(other.names())) {
        Template key = grounding.compile(read.key(), scope);
        Template wanted = grounding.compile(other, scope);
        // Where the process is known, only its own entries matter.
        long factor = scope.contains(read.state().name()) ? SALT_OF_A_PROCESS : 0;
        LongSupplier state = factor == 0 ? () -> 0 : grounding.states.state(read.state());
        Supplier<IntList> lookup =
            indexed(
                index -> fileKeys(key, factor, read.table(), index),
                () ->
                    new Constant(
                        wanted.term().min() + factor * LoopVariable.processOf(state.getAsLong())));
        lookups.add(
            () -> wanted.term() instanceof Constant it && it.value() != 0 ? lookup.get() : null);
      }
    }
  }

  private boolean fileKeys(
      Template key, long factor, StepTable table, Long2ObjectMap<IntList> index) {
    for (int place = 0; place < loop.members.size(); place++) {
      loop.variable.member = loop.members.getLong(place);
      int number = (int) key.term().min();
      for (int series = number < 0 ? 0 : table.firstSeries[number];
          number >= 0 && series < table.firstSeries[number + 1];
          series++) {
        file(
            place,
            factor * table.processes[series],
            table.values,
            table.firstStep[series],
            table.firstStep[series + 1],
            index);
      }
    }
    return true;
  }

  /**
   * A member counts for nothing without this entry of an outer name's process, at this loop's key.
   */
  private void addKeysOfProcess(Read read) {
    Template key = grounding.compile(read.key(), scope);
    StepTable table = read.table();
    LongSupplier state = grounding.states.state(read.state());
    addIndex(
        index -> {
          for (int place = 0; place < loop.members.size(); place++) {
            loop.variable.member = loop.members.getLong(place);
            int number = (int) key.term().min();
            for (int series = number < 0 ? 0 : table.firstSeries[number];
                number >= 0 && series < table.firstSeries[number + 1];
                series++) {
              index.computeIfAbsent(table.processes[series], _ -> new IntArrayList()).add(place);
            }
          }
          return true;
        },
        () -> new Constant(LoopVariable.processOf(state.getAsLong())));
  }

  private void addIndex(Predicate<Long2ObjectMap<IntList>> fill, Template wanted) {
    lookups.add(indexed(fill, wanted));
  }

  /** The index is filled on first use. {@code wanted} gives the values to look up in it. */
  private Supplier<IntList> indexed(Predicate<Long2ObjectMap<IntList>> fill, Template wanted) {
    Long2ObjectMap<IntList> index = new Long2ObjectOpenHashMap<>();
    Boolean[] isUsable = {null};
    return () -> {
      if (isUsable[0] == null) {
        grounding.meter.charge(20L * loop.members.size());
        isUsable[0] = fill.test(index);
      }
      GroundTerm value = isUsable[0] ? wanted.term() : null;
      if (value instanceof Local local) {
        return withAnyValueOf(local, index);
      }
      return value instanceof Constant it ? index.getOrDefault(it.value(), IntList.of()) : null;
    };
  }

  /** Null if it meets more places than there are. */
  private IntList withAnyValueOf(Local local, Long2ObjectMap<IntList> index) {
    grounding.meter.charge(4L * local.pieces());
    IntList found = new IntArrayList();
    for (long value :
        new LongOpenHashSet(local.values(), local.first(), local.pieces()).toLongArray()) {
      found.addAll(index.getOrDefault(value, IntList.of()));
      if (found.size() > loop.members.size()) {
        return null;
      }
    }
    return new IntArrayList(new IntLinkedOpenHashSet(found));
  }

  /**
   * A formula that reads a process only at some keys is the same on all processes that never have
   * them. If it is 0 on one of those, only the keys' holders are visited.
   *
   * @param keepsOne whether one of the others is visited too, in which case it need not be 0
   */
  private void addHolders(JoinFormula formula, boolean keepsOne) {
    List<JoinFormula> reads = FreeNames.reads(loop.name, Stream.of(formula));
    if (!(loop.name instanceof Name.States states && states.isCurrent())
        || reads.isEmpty()
        || formula.hasAggregate()
        || !reads.stream()
            .allMatch(
                it ->
                    it instanceof Read read
                        && read.isEntry()
                        && !read.key().names().contains(loop.name))) {
      return;
    }
    List<EntryRead> entries = reads.stream().map(it -> entryRead((Read) it)).toList();
    Template whole =
        reads.contains(formula) ? () -> Constant.ZERO : grounding.compile(formula, scope);
    lookups.add(
        () -> {
          IntList holders = holders(entries);
          if (holders == null || holders.size() == loop.members.size()) {
            return holders;
          }
          int other = 0;
          while (holders.contains(other)) {
            other++;
          }
          loop.variable.member = loop.members.getLong(other);
          if (keepsOne) {
            return loop.selected.get(other).min() == 1 && holders.add(other) ? holders : null;
          }
          return Constant.ZERO.equals(whole.term()) ? holders : null;
        });
  }

  private EntryRead entryRead(Read read) {
    return read.key() instanceof JoinFormula.Apply it
        ? new EntryRead(read.table(), grounding.compile(it.operand(), scope), it.function())
        : new EntryRead(read.table(), grounding.compile(read.key(), scope), number -> number);
  }

  /** Null if a key depends on the cut. */
  private IntList holders(List<EntryRead> entries) {
    if (placeOfProcess == null) {
      placeOfProcess = new int[grounding.columns.run().processes()];
      Arrays.fill(placeOfProcess, ABSENT);
      everyPlace.forEach(
          it -> placeOfProcess[LoopVariable.processOf(loop.members.getLong(it))] = it);
    }
    IntList holders = new IntArrayList(4);
    for (int i = 0; i < entries.size(); i++) {
      if (!(entries.get(i).key().term() instanceof Constant it)) {
        return null;
      }
      StepTable table = entries.get(i).table();
      int key = (int) entries.get(i).numberOfKey().applyAsLong(it.value());
      int first = key < 0 ? 0 : table.firstSeries[key];
      int end = key < 0 ? 0 : table.firstSeries[key + 1];
      grounding.meter.charge((4L + holders.size() / 4) * (end - first));
      for (int series = first; series < end; series++) {
        int place = placeOfProcess[table.processes[series]];
        if (place != ABSENT && (i == 0 || !holders.contains(place))) {
          holders.add(place);
        }
      }
    }
    return holders;
  }
}
