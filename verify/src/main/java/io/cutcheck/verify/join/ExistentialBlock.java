package io.cutcheck.verify.join;

import io.cutcheck.query.Span;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.QuantifiedName;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * "There are x1 ... xn such that c1 and ... and ck". Blocks may share names and conjuncts, so each
 * compiles its conjuncts for itself.
 */
record ExistentialBlock(List<DeclaredName> declared, List<Supplier<IntervalNode>> conjuncts) {
  static final ExistentialBlock TRUE = new ExistentialBlock(List.of(), List.of());

  /** A name, and its domain's place in the query. */
  record DeclaredName(QuantifiedName name, Span domain) {}

  static ExistentialBlock of(Supplier<IntervalNode> conjunct) {
    return new ExistentialBlock(List.of(), List.of(conjunct));
  }

  static ExistentialBlock of(QuantifiedName name, Span domain) {
    return new ExistentialBlock(List.of(new DeclaredName(name, domain)), List.of());
  }

  ExistentialBlock and(ExistentialBlock other) {
    return new ExistentialBlock(
        Stream.concat(declared.stream(), other.declared.stream()).toList(),
        Stream.concat(conjuncts.stream(), other.conjuncts.stream()).toList());
  }

  List<QuantifiedName> names() {
    return declared.stream().map(DeclaredName::name).toList();
  }

  List<IntervalNode> compile() {
    return conjuncts.stream().map(Supplier::get).toList();
  }
}
