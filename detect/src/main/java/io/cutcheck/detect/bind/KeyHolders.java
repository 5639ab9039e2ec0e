package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.join.column.EntryIndex;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Lets a loop over processes visit only the <em>holders</em>: those that ever have a key which its
 * body looks up. For all the others each such entry is absent. So the body is also translated with
 * those entries replaced by their zeros, and is bound that way once for all of them.
 */
final class KeyHolders {
  private record Lookup(EntryFinder finder, IntSupplier key) {}

  private final ExpressionTranslator translator;
  private final String name;
  private final BitSet members = new BitSet();
  private final List<Lookup> lookups = new ArrayList<>();
  private final IntArrayList found = new IntArrayList();

  /** What a process that is no holder must satisfy to take part. It may have to satisfy more. */
  private final Supplier<Formula> condition;

  private final boolean conditionIsExact;

  /** What it then adds; null if that depends on the process. */
  private final Supplier<Term> value;

  /** The aggregate has one clause, over these processes. */
  KeyHolders(ExpressionTranslator translator, Expr.Aggregate aggregate, int[] processes) {
    this.translator = translator;
    this.name = aggregate.domain().names().getFirst();
    Arrays.stream(processes).forEach(members::set);
    var bare = (Expr.Aggregate) aggregate.mapChildren(this::withoutEntries);
    Expr required = Conjuncts.all(Conjuncts.requiredBy(bare), bare.span());
    boolean logical = bare.fold() == Fold.ANY || bare.fold() == Fold.COUNT;
    conditionIsExact = isShared(required);
    condition = lookups.isEmpty() ? null : translator.formula(weakened(required));
    if (logical) {
      value = () -> TermFactory.ONE;
    } else {
      value = !lookups.isEmpty() && isShared(bare.body()) ? translator.term(bare.body()) : null;
    }
  }

  /** The holders, ascending, as the outer names now stand; none if the keys are not fixed. */
  Optional<int[]> find() {
    found.clear();
    for (Lookup lookup : lookups) {
      int key = lookup.key.getAsInt();
      if (key == ReadTranslator.VARYING_KEY) {
        return Optional.empty();
      }
      addHolders(lookup.finder, key);
    }
    return lookups.isEmpty() ? Optional.empty() : Optional.of(found.toIntArray());
  }

  private void addHolders(EntryFinder finder, int key) {
    EntryIndex index = finder.index;
    int end = key < 0 ? 0 : index.firstOfKey(key + 1);
    for (int slot = key < 0 ? 0 : index.firstOfKey(key); slot < end; ) {
      int holder = index.process(slot);
      int place =
          members.get(holder) ? Arrays.binarySearch(found.elements(), 0, found.size(), holder) : 0;
      if (place < 0) {
        found.add(~place, holder);
      }
      slot = finder.endSlot(key, holder, slot + 1);
    }
  }

  /**
   * What each process that is no holder adds, and when; none if they differ.
   *
   * @param zeroIsIdle whether a member whose value is 0 can be left out
   */
  Optional<Term.Option> ofOthers(BooleanSupplier zeroIsIdle) {
    Formula guard = condition.get();
    Term added = value == null || AggregateLoop.isFalse(guard) ? null : value.get();
    if (AggregateLoop.isFalse(guard)
        || TermFactory.ZERO.equals(added) && zeroIsIdle.getAsBoolean()) {
      return Optional.of(AggregateLoop.NOTHING);
    }
    return conditionIsExact && added != null
        ? Optional.of(new Term.Option(guard, added))
        : Optional.empty();
  }

  private Expr withoutEntries(Expr expr) {
    return switch (expr) {
      case Expr.Aggregate _ -> expr;
      case Expr.HasKey has when isLookup(has.map(), has.key()) ->
          new Expr.BooleanLiteral(has.negated(), has.span());
      case Expr.MapEntry entry when isLookup(entry.map(), entry.key()) ->
          switch (translator.trace.maps().get(entry.map().map()).type()) {
            case STRING -> new Expr.StringLiteral("", entry.span());
            case BOOLEAN -> new Expr.BooleanLiteral(false, entry.span());
            case INTEGER -> new Expr.IntegerLiteral(0, entry.span());
          };
      default -> zeroIfFactorIs(expr.mapChildren(this::withoutEntries));
    };
  }

  private static Expr zeroIfFactorIs(Expr expr) {
    boolean zero =
        expr instanceof Expr.Arithmetic product
            && product.operator() == Expr.Operator.MULTIPLY
            && product.children().stream()
                .anyMatch(it -> it instanceof Expr.IntegerLiteral factor && factor.value() == 0);
    return zero ? new Expr.IntegerLiteral(0, expr.span()) : expr;
  }

  /** Notes the entry if it is the member's, and its key is the same for all members. */
  private boolean isLookup(Expr.MapRef read, Expr key) {
    MapVariable map = translator.trace.maps().get(read.map());
    return map != null
        && read.state().boundName().equals(Optional.of(name))
        && isShared(key)
        && lookups.add(
            new Lookup(translator.values.finderOf(map), translator.reads.keyNumber(map, key)));
  }

  /** A condition that follows from this one, and is the same for all members. */
  private Expr weakened(Expr required) {
    if (isShared(required)) {
      return required;
    }
    return switch (required) {
      case Expr.And _, Expr.Or _ -> required.mapChildren(this::weakened);

      default -> new Expr.BooleanLiteral(true, required.span());
    };
  }

  /** Inner aggregates don't count, since translating them twice at each level would multiply. */
  private boolean isShared(Expr expr) {
    return !OuterReads.hasAggregate(expr) && !FreeNames.mention(expr, name);
  }
}
