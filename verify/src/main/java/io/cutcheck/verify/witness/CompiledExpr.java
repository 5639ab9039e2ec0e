package io.cutcheck.verify.witness;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.run.MapChanges;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * An expression that is ready to be evaluated, for the members that its names stand for just now. A
 * boolean is 0 or 1, a string is its code, and a state is a {@link PackedState}.
 *
 * @param reads all that it sees of its free names: while each of these keeps its value, so does the
 *     expression
 * @param equalSides if it says that two values are equal, those two; else empty
 * @param size its operators and operands
 */
record CompiledExpr(
    LongSupplier code,
    boolean isText,
    List<NameRead> reads,
    List<CompiledExpr> equalSides,
    long size) {
  /** The usual prices pay for an expression of this size. */
  private static final long USUAL_SIZE = 128;

  /**
   * One thing that is read through a name.
   *
   * @param seen depends on that name alone
   * @param key null, unless only one key of one map is read
   */
  record NameRead(LoopName name, LongSupplier seen, MapKey key) {}

  /** An expression for the number of a key in this map. */
  record MapKey(MapChanges map, CompiledExpr number) {}

  /** A value that depends on the names only through these parts. */
  static CompiledExpr of(LongSupplier code, List<CompiledExpr> parts) {
    List<NameRead> reads = Lists.flatMap(parts, part -> part.reads);
    long size = 1;
    for (CompiledExpr part : parts) {
      size += part.size;
    }
    return new CompiledExpr(code, false, reads, List.of(), size);
  }

  static CompiledExpr of(LongSupplier code, CompiledExpr... parts) {
    return of(code, List.of(parts));
  }

  static CompiledExpr constant(long value) {
    return of(() -> value);
  }

  static CompiledExpr memberOf(LoopName name) {
    LongSupplier code = () -> name.member;
    return new CompiledExpr(code, false, List.of(new NameRead(name, code, null)), List.of(), 1);
  }

  static CompiledExpr equality(CompiledExpr a, CompiledExpr b) {
    LongSupplier code = () -> a.value() == b.value() ? 1 : 0;
    return new CompiledExpr(code, false, of(code, a, b).reads, List.of(a, b), 1 + a.size + b.size);
  }

  /** The steps that its length adds to each use of it. */
  long stepsForLength() {
    return Math.max(0, size - USUAL_SIZE);
  }

  long value() {
    return code.getAsLong();
  }

  boolean isTrue() {
    return code.getAsLong() != 0;
  }

  CompiledExpr asText(boolean text) {
    return new CompiledExpr(code, text, reads, List.of(), size);
  }

  CompiledExpr negatedIf(boolean negated) {
    return negated ? of(() -> 1 - value(), this) : this;
  }

  /** Of a state, message or key: one attribute, which is then all that is seen of it. */
  CompiledExpr attribute(LongUnaryOperator attribute) {
    LongSupplier read = () -> attribute.applyAsLong(value());
    return new CompiledExpr(
        read,
        false,
        Lists.map(reads, it -> new NameRead(it.name, read, null)),
        List.of(),
        size + 1);
  }

  /** Of a state: itself, where only this map will be read, and only at this key if one is given. */
  CompiledExpr forMap(MapChanges map, MapKey key) {
    // The map is the same in two states of a process that have seen the same changes.
    LongSupplier version =
        () -> PackedState.of(PackedState.process(value()), PackedState.endOfChanges(value(), map));
    return new CompiledExpr(
        code, false, Lists.map(reads, it -> new NameRead(it.name, version, key)), List.of(), size);
  }

  /** The same, as seen from outside the aggregate that binds these names. */
  CompiledExpr binding(Collection<LoopName> names) {
    Stream<NameRead> outer =
        reads.stream()
            .filter(it -> !names.contains(it.name))
            .map(
                it ->
                    it.key != null && it.key.number.usesAny(names)
                        ? new NameRead(it.name, it.seen, null)
                        : it);
    return new CompiledExpr(code, isText, outer.toList(), List.of(), size);
  }

  boolean usesAny(Collection<LoopName> names) {
    return Lists.any(reads, it -> names.contains(it.name));
  }

  boolean usesOnly(Collection<LoopName> names) {
    return Lists.all(reads, it -> names.contains(it.name));
  }
}
