package io.cutcheck.verify.history;

import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** A register that nothing appends to. Its state is its value. */
final class RegisterSemantics implements Semantics {
  private final LongPredicate isSought;

  RegisterSemantics(LongPredicate isSought) {
    this.isSought = isSought;
  }

  static RegisterSemantics of(List<Invocation> operations) {
    LongSet sought = new LongOpenHashSet();
    for (Invocation operation : operations) {
      if (operation.kind() != RowKind.WRITE) {
        sought.add(operation.arguments()[0]);
        sought.add(operation.alsoFinds());
      }
    }
    return new RegisterSemantics(sought::contains);
  }

  private Object holding(long value) {
    return isSought.test(value) ? (Object) value : UNSOUGHT;
  }

  @Override
  public Object initial() {
    return holding(0);
  }

  @Override
  public Object apply(Invocation operation, Object state) {
    boolean isFound =
        state instanceof Long value
            && (value == operation.arguments()[0] || value == operation.alsoFinds());
    if (operation.kind() != RowKind.WRITE && isFound == (operation.kind() == RowKind.DIFFERS)) {
      return null;
    }
    return operation.stores() ? holding(operation.value()) : state;
  }

  @Override
  public boolean isReadOnly(Invocation operation) {
    return !operation.stores()
        || operation.kind() == RowKind.SWAP && operation.arguments()[0] == operation.value();
  }

  @Override
  public Optional<Object> onlyOutcome(Invocation operation) {
    return operation.kind() == RowKind.DIFFERS
        ? Optional.empty()
        : Optional.of(holding(operation.value()));
  }

  @Override
  public Object kindOf(Invocation operation) {
    return operation.kind() == RowKind.WRITE
        ? holding(operation.value())
        : Semantics.super.kindOf(operation);
  }

  @Override
  public boolean isBounded() {
    return true;
  }
}
