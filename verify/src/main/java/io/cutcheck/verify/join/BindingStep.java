package io.cutcheck.verify.join;

import io.cutcheck.query.Relation;
import io.cutcheck.verify.interval.BeforeNode;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.InCutNode;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.KeysByValue;
import io.cutcheck.verify.interval.LogicNodes.ComparisonNode;
import io.cutcheck.verify.interval.MapRead;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SeriesRead;
import io.cutcheck.verify.interval.SplitHint;
import io.cutcheck.verify.join.JoinLink.HashEquality;
import io.cutcheck.verify.join.JoinLink.RequiredKey;
import io.cutcheck.verify.join.JoinLink.ValueEquality;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where the candidates for one name come from: a table that is hashed on its equalities with the
 * names bound before it, or the index of a map. The table is built when it is first needed.
 */
final class BindingStep {
  /** With more processes than this in a bucket, it is quicker to skip rows than to try each one. */
  private static final int MOST_PROCESSES_TRIED = 16;

  final QuantifiedName name;

  /** The conjuncts whose last name this is. */
  final long placed;

  /** The conjunct that says that the name is in the cut, if there is one. */
  long inCut;

  /** A conjunct that leads to the candidates through a map's index, or null. */
  MapRead byKey;

  /** Failing that: an entry of this name's state, without which one conjunct may be false. */
  MapRead optionalKey;

  /** For a key: an equality that leads to it from a value, and the index for that; or null. */
  ValueEquality byValue;

  KeysByValue keysByValue;

  /** Null until {@link #probe}, and after it if all candidates come through the map. */
  CandidateTable table;

  /** The placed conjuncts that the table does not settle. */
  long openInTable;

  /** After a failed {@link #probe}, where to split. */
  long hint;

  private final CaseContext context;
  private final BindingPlan plan;
  private final int level;
  private final Map<HashEquality, Long> equalities = new LinkedHashMap<>();
  private final BitSet processes = new BitSet();
  private final BitSet visited = new BitSet();
  private final Int2ObjectOpenHashMap<SlicedBucket> sliced = new Int2ObjectOpenHashMap<>();
  private long own;
  private IntervalNode needingKey;
  private IntervalNode[] probes;

  /** The first of the unbound names is this step's. */
  BindingStep(CaseContext context, BindingPlan plan, int level, List<QuantifiedName> unbound) {
    this.context = context;
    this.plan = plan;
    this.level = level;
    this.name = unbound.getFirst();
    this.placed = plan.notReading(unbound.subList(1, unbound.size())) & ~plan.notReading(unbound);
    for (long rest = placed; rest != 0; rest &= rest - 1) {
      long bit = Long.lowestOneBit(rest);
      IntervalNode conjunct = conjunct(bit);
      JoinLink link = JoinLink.of(conjunct, name, unbound);
      if (conjunct instanceof InCutNode) {
        inCut = bit;
      } else if (conjunct.owner() == name) {
        own = bit;
      } else if (link instanceof HashEquality equality) {
        equalities.put(equality, bit);
      } else if (link instanceof RequiredKey(MapRead read) && byKey == null) {
        byKey = read;
      } else if (link instanceof ValueEquality equality) {
        byValue = equality;
        keysByValue = new KeysByValue(context, equality.entry().map);
      } else if (optionalKey == null) {
        optionalKey = JoinLink.soleEntry(conjunct, name, unbound);
        needingKey = conjunct;
      }
    }
    if (name.isState()) {
      IntStream.of(name.processes).forEach(processes::set);
    } else if (!equalities.isEmpty()) {
      byKey = null;
      byValue = null;
    }
  }

  private IntervalNode conjunct(long bit) {
    return bit == 0 ? null : plan.conjuncts[Long.numberOfTrailingZeros(bit)];
  }

  private Stream<IntervalNode> conjuncts(long mask) {
    return IntStream.range(0, plan.conjuncts.length)
        .filter(i -> (mask >> i & 1) != 0)
        .mapToObj(i -> plan.conjuncts[i]);
  }

  boolean allows(int process) {
    return processes.get(process);
  }

  /**
   * Evaluates what the candidates depend on. False if that is not one value throughout the case.
   */
  boolean probe() {
    if (probes == null) {
      prepare();
    }
    hint = SplitHint.NONE;
    boolean known = byKey == null || !name.isState() || byKey.evaluateKey();
    if (!known) {
      hint = byKey.key.hint;
    }
    for (int i = 0; i < probes.length; i++) {
      probes[i].evaluate();
      table.tuple[i] = probes[i].min;
      known &= probes[i].min == probes[i].max;
      hint = Math.max(hint, probes[i].hint);
    }
    return known;
  }

  /** After a probe: whether the key's holders will do, and are fewer than so many rows. */
  boolean prefersMap(int rows) {
    if (byKey != null) {
      return byKey.holders() < rows;
    }
    return optionalKey != null
        && optionalKey.evaluateKey()
        && optionalKey.holders() < rows
        && optionalKey.isNeededBy(needingKey);
  }

  private void prepare() {
    boolean wholeMembers = !name.isState() || needsWholeProcesses();
    if (name.isState() && wholeMembers) {
      equalities.keySet().removeIf(equality -> distinctValues(equality.own()) == 0);
    }
    probes = equalities.keySet().stream().map(HashEquality::probe).toArray(IntervalNode[]::new);
    if (byKey != null && equalities.isEmpty()) {
      return;
    }
    List<IntervalNode> keys = equalities.keySet().stream().map(HashEquality::own).toList();
    long related = placed & ~own & ~inCut;
    for (long bit : equalities.values()) {
      related &= ~bit;
    }
    var filler = new TableFiller(context, name, conjunct(own), conjunct(inCut), keys);
    if (wholeMembers) {
      filler.addWholeMembers();
    } else {
      filler.addStretches(hasWideBuckets(keys) ? valuesRead(related) : List.of());
    }
    table = filler.table;
    openInTable = related | (filler.allPassCondition ? 0 : own) | (filler.allInCut ? 0 : inCut);
  }

  /**
   * A process is one member of an inner aggregate, whatever its states. And if a state's keys were
   * listed for each stretch, the cost would be keys times states.
   */
  private boolean needsWholeProcesses() {
    return name.kind == QuantifiedName.NameKind.CURRENT_STATE && !plan.outermost
        || Stream.of(plan.steps)
            .skip(level + 1)
            .anyMatch(later -> later.byKey != null && later.byKey.state.name == name);
  }

  private boolean hasWideBuckets(List<IntervalNode> keys) {
    int buckets = keys.stream().mapToInt(this::distinctValues).max().orElse(0);
    return byKey == null && name.processes.length > MOST_PROCESSES_TRIED * Math.max(1, buckets);
  }

  /** How many values the expression has on the processes; 0 if it changes on one. */
  private int distinctValues(IntervalNode node) {
    var values = new LongOpenHashSet();
    name.borrow(
        () -> {
          for (int process : name.processes) {
            int last = context.box.startUpper(process);
            name.bind(
                process, Math.min(last, TableFiller.firstState(context, name, process)), last);
            node.evaluate();
            if (node.min != node.max) {
              values.clear();
              return;
            }
            values.add(node.min);
          }
        });
    return values.size();
  }

  /** The series that the conjuncts read from this name's states. */
  private List<IntervalNode> valuesRead(long mask) {
    return conjuncts(mask)
        .flatMap(BindingStep::parts)
        .filter(node -> node instanceof SeriesRead && node.owner() == name)
        .toList();
  }

  private static Stream<IntervalNode> parts(IntervalNode node) {
    return Stream.concat(Stream.of(node), node.operands().stream().flatMap(BindingStep::parts));
  }

  /** The bucket in slices, or null if this is the first visit and slices may never pay. */
  SlicedBucket slices(int bucket) {
    if (!visited.get(bucket) && !(plan.outermost && level > 0)) {
      visited.set(bucket);
      return null;
    }
    SlicedBucket found = sliced.get(bucket);
    if (found == null) {
      found = new SlicedBucket(context, name, table, bucket, sortKey());
      sliced.put(bucket, found);
    }
    return found;
  }

  /** Rows are sorted by time where order matters, and otherwise by a side of an inequality. */
  private LongSupplier sortKey() {
    List<IntervalNode> parts = conjuncts(openInTable).flatMap(BindingStep::parts).toList();
    if (name.kind != QuantifiedName.NameKind.KEY
        && parts.stream().anyMatch(it -> it instanceof InCutNode || it instanceof BeforeNode)) {
      var row = new InCutNode(context, name);
      return () -> {
        int event = row.entering(name.from);
        return event < 0 ? 0 : context.precedence.lamportTimes()[event];
      };
    }
    return parts.stream()
        .filter(it -> it instanceof ComparisonNode c && c.relation != Relation.NOT_EQUAL)
        .flatMap(BindingStep::parts)
        .filter(side -> side.owner() == name)
        .findFirst()
        .<LongSupplier>map(
            side ->
                () -> {
                  side.evaluate();
                  return side.min;
                })
        .orElse(null);
  }
}
