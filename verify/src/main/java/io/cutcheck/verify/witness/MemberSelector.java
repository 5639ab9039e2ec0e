package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.witness.CompiledExpr.NameRead;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Finds the members of one loop that meet its conditions. The first time, it scans the domain. A
 * loop that runs again looks them up in one of two ways, and tests each that it finds.
 *
 * <ul>
 *   <li><b>A hash table</b> of the members that meet their own conditions, by their sides of the
 *       equalities with outer names. Except in a sum, a member is left out if it reads exactly as
 *       the one before it in its bucket.
 *   <li><b>The holders of a key.</b> If a condition reads a process only at some keys, it has one
 *       value on all processes that never have them. If that is false, only the holders are left.
 *       The same goes for the body: the others add nothing to a sum if it is 0, and one of them
 *       stands for all in a minimum or maximum.
 * </ul>
 */
final class MemberSelector {
  private static final int SMALL_BUCKET = 8;

  private final LoopName name;
  private final DomainScan scan;
  private final List<CompiledExpr> conditions;
  private final Fold fold;
  private final Meter meter;
  private final long stepsPerMember;

  /** All that this loop and those inside it read of a member. */
  private final List<NameRead> reads;

  private final List<CompiledExpr> ownConditions = new ArrayList<>();
  private final List<CompiledExpr> joiningConditions = new ArrayList<>();
  private final List<CompiledExpr> ownSides = new ArrayList<>();
  private final List<CompiledExpr> outerSides = new ArrayList<>();
  private final List<CompiledExpr> keyedConditions;

  /** Null, unless this is the innermost loop and its body reads a process only at some keys. */
  private final CompiledExpr keyedBody;

  /** The members of the names that the domain depends on, when the loop last ran. */
  private LongList lastSource;

  private final List<LoopName> sourceNames;
  private Long2ObjectMap<LongList> table;
  private final BitSet inDomain = new BitSet();

  /**
   * @param body null for a loop that has others inside it
   * @param ahead reads all that this loop and those inside it do
   */
  MemberSelector(
      LoopName name,
      DomainScan scan,
      List<CompiledExpr> conditions,
      Fold fold,
      CompiledExpr body,
      CompiledExpr ahead,
      Meter meter) {
    this.name = name;
    this.scan = scan;
    this.conditions = conditions;
    this.fold = fold;
    this.meter = meter;
    IntStream.of(scan.processes).forEach(inDomain::set);
    reads = readsOfName(ahead);
    stepsPerMember = 4 + Math.max(2L * reads.size(), ahead.stepsForLength() / 4);
    sourceNames = Lists.map(scan.source.reads(), NameRead::name);
    List<LoopName> own = new ArrayList<>(sourceNames);
    own.add(name);
    for (CompiledExpr condition : conditions) {
      List<CompiledExpr> sides = condition.equalSides();
      if (condition.usesOnly(own)) {
        ownConditions.add(condition);
        continue;
      }
      joiningConditions.add(condition);
      for (int side = 0; side < sides.size(); side++) {
        if (sides.get(side).usesOnly(own) && !sides.get(1 - side).usesAny(List.of(name))) {
          ownSides.add(sides.get(side));
          outerSides.add(sides.get(1 - side));
        }
      }
    }
    keyedConditions = Lists.filter(conditions, this::readsOnlyKeys);
    keyedBody = body != null && fold != Fold.ANY && readsOnlyKeys(body) ? body : null;
  }

  private List<NameRead> readsOfName(CompiledExpr expr) {
    return Lists.filter(expr.reads(), read -> read.name() == name);
  }

  private boolean readsOnlyKeys(CompiledExpr expr) {
    return name.isProcess()
        && expr.usesAny(List.of(name))
        && Lists.all(
            readsOfName(expr), it -> it.key() != null && !it.key().number().usesAny(List.of(name)));
  }

  /** Whether the domain has this member, and it meets the conditions. If so it is now bound. */
  boolean selects(long member) {
    return scan.anyMatch(it -> it == member) && bind(member, conditions);
  }

  /** Binds the name to each selected member in turn, until the action says that it is done. */
  void forEachSelected(BooleanSupplier action) {
    LongList source = new LongArrayList(sourceNames.size());
    for (LoopName outer : sourceNames) {
      source.add(outer.member);
    }
    if (!source.equals(lastSource)) {
      lastSource = source;
      table = null;
      scan.anyMatch(member -> bind(member, conditions) && action.getAsBoolean());
      return;
    }
    if (table == null) {
      fillTable();
    }
    LongList bucket = table.getOrDefault(hash(outerSides), LongList.of());
    if (bucket.size() <= SMALL_BUCKET || !visitedHolders(bucket.size(), action)) {
      for (int i = 0; i < bucket.size(); i++) {
        if (bind(bucket.getLong(i), joiningConditions) && action.getAsBoolean()) {
          return;
        }
      }
    }
  }

  private boolean bind(long member, List<CompiledExpr> tests) {
    meter.charge(stepsPerMember);
    name.member = member;
    return AggregateLoop.allTrue(tests);
  }

  private void fillTable() {
    table = new Long2ObjectOpenHashMap<>();
    scan.anyMatch(
        member -> {
          if (bind(member, ownConditions)) {
            LongList bucket = table.computeIfAbsent(hash(ownSides), _ -> new LongArrayList(2));
            if (fold == Fold.SUM || bucket.isEmpty() || !readAlike(member, bucket.getLast())) {
              bucket.add(member);
            }
          }
          return false;
        });
  }

  /** A collision only makes a bucket larger. */
  private static long hash(List<CompiledExpr> sides) {
    long hash = 0;
    for (int i = 0; i < sides.size(); i++) {
      hash = HashCommon.mix(hash) + sides.get(i).value();
    }
    return hash;
  }

  private boolean readAlike(long one, long other) {
    for (NameRead read : reads) {
      name.member = one;
      long seen = read.seen().getAsLong();
      name.member = other;
      if (read.seen().getAsLong() != seen) {
        return false;
      }
    }
    return true;
  }

  /** Does the loop's work through the holders of some keys, unless that would not be enough. */
  private boolean visitedHolders(int limit, BooleanSupplier action) {
    for (CompiledExpr condition : keyedConditions) {
      BitSet holders = holders(condition);
      if (holders.cardinality() < limit && isZeroWithoutKeys(condition, holders)) {
        visit(holders, action);
        return true;
      }
    }
    if (keyedBody == null) {
      return false;
    }
    BitSet holders = holders(keyedBody);
    if (holders.cardinality() >= limit
        || fold == Fold.SUM && !isZeroWithoutKeys(keyedBody, holders)) {
      return false;
    }
    visit(holders, action);
    for (int i = 0; fold != Fold.SUM && i < scan.processes.length; i++) {
      if (!holders.get(scan.processes[i]) && bind(scan.stateAtCut(scan.processes[i]), conditions)) {
        action.getAsBoolean();
        break;
      }
    }
    return true;
  }

  /** The processes of the domain that ever have one of the keys that the expression reads. */
  private BitSet holders(CompiledExpr expr) {
    BitSet holders = new BitSet();
    for (NameRead read : expr.reads()) {
      if (read.name() == name) {
        read.key().map().addHolders((int) read.key().number().value(), holders);
      }
    }
    meter.charge(8L * holders.cardinality());
    holders.and(inDomain);
    return holders;
  }

  /** Some process of the domain must be no holder. */
  private boolean isZeroWithoutKeys(CompiledExpr expr, BitSet holders) {
    int at = 0;
    while (holders.get(scan.processes[at])) {
      at++;
    }
    name.member = scan.stateAtCut(scan.processes[at]);
    return expr.value() == 0;
  }

  private void visit(BitSet processes, BooleanSupplier action) {
    for (int p = processes.nextSetBit(0); p >= 0; p = processes.nextSetBit(p + 1)) {
      if (bind(scan.stateAtCut(p), conditions) && action.getAsBoolean()) {
        return;
      }
    }
  }
}
