package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.KeyTranslation;
import io.cutcheck.verify.formula.MessageField;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.run.MapChanges;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Where the candidates for the next one or two names come from: all members of a domain, or the
 * processes and keys that a map ever has together. If only one of those two is still to be bound,
 * the table has a <em>twin</em> of the other, which must match it.
 *
 * @param names those of the table, twins included, and a state before its key
 * @param inTable writes a formula in terms of those names
 * @param links equalities between the table's names and the known ones, which hold for all bindings
 * @param guards other such conditions
 * @param proves whether what is true in terms of the table is true of the binding. It is not for a
 *     state's twin, whose range only overlaps the state's
 * @param given a condition, in terms of the table, that is true throughout each row of the scan
 * @param restriction a condition on the bindings, which the table does not see to
 */
record Access(
    List<Name> names,
    UnaryOperator<Sink> scan,
    UnaryOperator<JoinFormula> inTable,
    List<JoinFormula> links,
    List<JoinFormula> guards,
    boolean proves,
    JoinFormula given,
    JoinFormula restriction) {

  /**
   * Messages come from an index, if a conjunct tests a field that is a string, such as a kind; or
   * else from the states that pass a test of their senders or receivers.
   */
  static Access members(BlockContext context, Name name, Block block) {
    for (JoinFormula conjunct : block.conjuncts()) {
      if (conjunct instanceof Apply(LongUnaryOperator test, Attribute read, _, _)
          && read.name().equals(name)
          && read.function() instanceof MessageField field
          && context.run.fieldType(field.name()).orElse(null) == ValueType.STRING) {
        UnaryOperator<Sink> scan =
            next -> Scans.messages(context, (Name.Messages) name, field, test, next);
        return of(List.of(name), scan, it -> it, conjunct, Constant.TRUE);
      }
    }
    for (JoinFormula conjunct :
        name instanceof Name.Messages ? block.conjuncts() : List.<JoinFormula>of()) {
      if (new Conjunct(conjunct, 0).soleRead().orElse(null) instanceof Read read
          && isAtAnEnd(read, (Name.Messages) name)) {
        return of(
            List.of(name),
            next -> Scans.messagesAt(context, read, read != conjunct, next),
            it -> it,
            conjunct,
            Constant.TRUE);
      }
    }
    return of(
        List.of(name),
        next -> Scans.members(context, name, next),
        it -> it,
        Constant.TRUE,
        Constant.TRUE);
  }

  private static boolean isAtAnEnd(Read read, Name.Messages message) {
    return read.table().isVariable()
        && read.state().name().equals(message)
        && read.state().back() == 0
        && (read.state().source() == StatePath.Source.SENDER
            || message.stage() == Expr.MessageStage.RECEIVED);
  }

  private static Access of(
      List<Name> names,
      UnaryOperator<Sink> scan,
      UnaryOperator<JoinFormula> inTable,
      JoinFormula given,
      JoinFormula only) {
    return new Access(names, scan, inTable, List.of(), List.of(), true, given, only);
  }

  /** The entry's state and key together. It is a conjunct, so it is not 0 in any binding. */
  static Access entries(BlockContext context, Read entry, Name key, boolean trimmed) {
    var state = (Name.States) entry.state().name();
    return of(
        List.of(state, key),
        next ->
            Scans.holders(
                context, entry.table(), entry.state(), key, keyOf(entry), extent(trimmed), next),
        it -> it,
        trimmed ? entry : Constant.TRUE,
        Constant.TRUE);
  }

  /** From a key of the entry's map to the name's own number for it. */
  private static IntToLongFunction keyOf(Read entry) {
    KeyTranslation translation = (KeyTranslation) ((Attribute) entry.key()).function();
    return translation.from() == null ? _ -> MapChanges.ABSENT : translation.inverse();
  }

  private static Scans.Extent extent(boolean trimmed) {
    return trimmed ? Scans.Extent.STRETCHES : Scans.Extent.WHOLE;
  }

  /**
   * The keys at which the entry, a conjunct, is ever true on the process of its known state. Only
   * the key is bound, so it must have one row, or it would be counted twice.
   */
  static Access keysOf(BlockContext context, Read entry, Name key) {
    int[] all = context.run.matching(Glob.ALL);
    var twin = new Name.States(context.newSlot(), null, Name.Tense.HISTORY, all);
    StatePath term = StatePath.of(twin);
    return new Access(
        List.of(twin, key),
        next ->
            Scans.holders(context, entry.table(), term, key, keyOf(entry), Scans.Extent.HULL, next),
        formula ->
            formula.rewritten(
                it ->
                    it instanceof Read read
                            && read.state().equals(entry.state())
                            && read.key().names().equals(Set.of(key))
                        ? new Read(term, read.table(), read.key())
                        : it),
        List.of(JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, term, entry.state())),
        List.of(JoinFormula.compare(Operator.EQUAL, Axis.STATE, term, entry.state())),
        false,
        Constant.TRUE,
        Constant.TRUE);
  }

  /**
   * The states of the processes on which the entry, whose key is known, is ever other than 0.
   *
   * @param trimmed whether it may leave out states in which the entry is 0
   */
  static Access holders(BlockContext context, Read entry, boolean trimmed) {
    var state = (Name.States) entry.state().name();
    Name twin = new Name.Keys(context.newSlot(), null, null);
    JoinFormula key = JoinFormula.member(twin);
    return new Access(
        List.of(state, twin),
        next ->
            Scans.holders(
                context,
                entry.table(),
                entry.state(),
                twin,
                JoinFormula.ITSELF,
                extent(trimmed),
                next),
        formula ->
            formula.rewritten(
                it ->
                    it instanceof Read read && read.state().name().equals(state)
                        ? atTwin(read, entry.key(), twin)
                        : it),
        List.of(JoinFormula.of(Operator.EQUAL, key, entry.key())),
        List.of(),
        true,
        trimmed ? new Read(entry.state(), entry.table(), key) : Constant.TRUE,
        Constant.TRUE);
  }

  /** The read with the twin in place of the key, if it is at that key of any map. */
  private static Read atTwin(Read read, JoinFormula key, Name twin) {
    if (read.key().equals(key)) {
      return new Read(read.state(), read.table(), JoinFormula.member(twin));
    }
    if (read.key() instanceof Attribute(Name name, KeyTranslation other)
        && key instanceof Attribute(Name same, KeyTranslation own)
        && name.equals(same)) {
      var translation = new KeyTranslation(own.to(), other.to());
      return new Read(read.state(), read.table(), new Attribute(twin, translation));
    }
    return read;
  }

  /** The states of all other processes, in which the entry is always 0. */
  static Access nonHolders(BlockContext context, Read entry) {
    Name state = entry.state().name();
    return of(
        List.of(state),
        next -> Scans.members(context, state, next),
        formula -> formula.rewritten(it -> it.equals(entry) ? Constant.FALSE : it),
        Constant.TRUE,
        new Read(entry.state(), entry.table().everHeld(), entry.key()).negated());
  }
}
