package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Relation;
import java.util.HashSet;
import java.util.Set;

/** Recognises the spellings of "there is". */
final class QuantifierForms {
  private QuantifierForms() {}

  /** So many members of the aggregate, or more, have a body with this value. */
  record AtLeast(long members, Aggregate aggregate, boolean body) {}

  /** What the condition, or its negation, says in that form; or null. */
  static AtLeast atLeast(Expr expr, boolean positive) {
    if (expr instanceof Aggregate it && it.fold() == (positive ? Fold.ANY : Fold.ALL)) {
      return new AtLeast(1, it, positive);
    }
    if (expr instanceof Expr.Comparison it) {
      Relation relation = positive ? it.relation() : negated(it.relation());
      AtLeast found = counting(it.left(), relation, it.right());
      return found != null ? found : counting(it.right(), mirrored(relation), it.left());
    }
    return null;
  }

  private static AtLeast counting(Expr left, Relation relation, Expr right) {
    if (left instanceof Aggregate it
        && it.fold() == Fold.COUNT
        && right instanceof Expr.IntegerLiteral(long bound, _)) {
      long members =
          switch (relation) {
            case AT_LEAST -> bound;
            case GREATER -> bound + 1;
            case NOT_EQUAL -> bound == 0 ? 1 : 0;
            default -> 0;
          };
      return members > 0 ? new AtLeast(members, it, true) : null;
    }
    return null;
  }

  /**
   * A maximum that the comparison wants large, or a minimum that it wants small; or null. The
   * comparison is true of that extreme exactly when it is true of some member.
   */
  static Aggregate helpfulExtreme(Expr.Comparison comparison, boolean positive, NameScope scope) {
    Relation relation = positive ? comparison.relation() : negated(comparison.relation());
    if (relation == Relation.EQUAL || relation == Relation.NOT_EQUAL) {
      return null;
    }
    boolean large = relation == Relation.GREATER || relation == Relation.AT_LEAST;
    Aggregate found = extremeIn(comparison.left(), large, scope);
    return found != null ? found : extremeIn(comparison.right(), !large, scope);
  }

  private static Aggregate extremeIn(Expr expr, boolean large, NameScope scope) {
    return switch (expr) {
      case Aggregate it when it.fold() == (large ? Fold.MAX : Fold.MIN) ->
          scope.replacements().containsKey(it) ? null : it;
      case Expr.Negate it -> extremeIn(it.operand(), !large, scope);
      case Expr.Arithmetic(Expr.Operator operator, Expr left, Expr right, _) ->
          switch (operator) {
            case ADD, SUBTRACT -> {
              Aggregate found = extremeIn(left, large, scope);
              yield found != null
                  ? found
                  : extremeIn(right, large == (operator == Expr.Operator.ADD), scope);
            }
            case MULTIPLY, DIVIDE ->
                right instanceof Expr.IntegerLiteral(long factor, _)
                    ? extremeIn(left, large == factor > 0, scope)
                    : left instanceof Expr.IntegerLiteral(long factor, _)
                        ? extremeIn(right, large == factor > 0, scope)
                        : null;
            case REMAINDER -> null;
          };
      default -> null;
    };
  }

  static Relation negated(Relation relation) {
    return switch (relation) {
      case EQUAL -> Relation.NOT_EQUAL;
      case NOT_EQUAL -> Relation.EQUAL;
      case LESS -> Relation.AT_LEAST;
      case AT_MOST -> Relation.GREATER;
      case GREATER -> Relation.AT_MOST;
      case AT_LEAST -> Relation.LESS;
    };
  }

  /** The relation with its sides swapped. */
  static Relation mirrored(Relation relation) {
    return switch (relation) {
      case EQUAL, NOT_EQUAL -> relation;
      case LESS -> Relation.GREATER;
      case AT_MOST -> Relation.AT_LEAST;
      case GREATER -> Relation.LESS;
      case AT_LEAST -> Relation.AT_MOST;
    };
  }

  /** The names that the expression uses and does not bind. This only guides the choice of form. */
  static Set<String> freeNames(Expr expr) {
    Set<String> names = new HashSet<>();
    expr.children().forEach(child -> names.addAll(freeNames(child)));
    expr.states().forEach(state -> state.boundName().ifPresent(names::add));
    switch (expr) {
      case Expr.FieldOf it -> names.add(it.message());
      case Expr.EnvelopeOf it -> names.add(it.message());
      case Expr.KeyName it -> names.add(it.name());
      case Expr.SameMessage it -> {
        names.add(it.left());
        names.add(it.right());
      }
      case Aggregate it -> {
        for (Expr.Clause clause : it.clauses().reversed()) {
          clause.domain().names().forEach(names::remove);
          clause.domain().source().flatMap(Expr.StateRef::boundName).ifPresent(names::add);
        }
      }
      default -> {}
    }
    return names;
  }
}
