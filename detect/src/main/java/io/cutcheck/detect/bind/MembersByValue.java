package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;

/** The members of a loop, by each value that some term of theirs ever has. */
final class MembersByValue {
  private static final int WORK_PER_MEMBER = 40;
  private static final int WORK_PER_VALUE = 6;
  private static final int WORDS_PER_VALUE = 8;

  private final Grouping groups;

  /** Each member's term is a constant or a step function. */
  MembersByValue(int[] members, IntFunction<Term> termOf, FormulaFactory formulas) {
    IntArrayList owners = new IntArrayList(members.length);
    LongArrayList values = new LongArrayList(members.length);
    for (int member : members) {
      Term term = termOf.apply(member);
      if (term instanceof StepFunction steps) {
        for (int step = 0; step < steps.size(); step++) {
          values.add(steps.value(step));
        }
      } else {
        values.add(((Term.Constant) term).value());
      }
      formulas
          .meter()
          .charge(WORK_PER_MEMBER + (long) WORK_PER_VALUE * (values.size() - owners.size()));
      while (owners.size() < values.size()) {
        owners.add(member);
      }
    }
    groups = new Grouping(owners.toIntArray(), values::getLong);
    formulas.memory().keep(owners.size() + (long) WORDS_PER_VALUE * groups.groups());
  }

  /** Each once, in the order in which they were given. */
  int[] with(long value) {
    int[] found = groups.membersWith(value);
    int count = 0;
    for (int member : found) {
      if (count == 0 || member != found[count - 1]) {
        found[count++] = member;
      }
    }
    return count == found.length ? found : Arrays.copyOf(found, count);
  }
}
