package io.cutcheck.verify;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.run.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The checker reads whatever the run lacks as 0. That is right for every type except where the
 * value meets a key: there a string is the key "", and an integer the key "0". This writes the
 * empty string in those places, where the question's {@code unset} declares one.
 */
public record UnsetKeys(Run run, Predicate<String> isString) {
  /** Whether the predicate's meaning depends on the type of a name that the run lacks. */
  static boolean matterTo(Expr predicate, Run run) {
    return !new UnsetKeys(run, _ -> true).resolved(predicate, false).equals(predicate);
  }

  /** Declares a string each name whose type matters to the predicate's meaning. */
  static Map<String, UnsetType> asStrings(Expr predicate, Run run) {
    Map<String, UnsetType> strings = new HashMap<>();
    Predicate<String> declare =
        name -> {
          strings.put(name, UnsetType.plain(ValueType.STRING));
          return true;
        };
    new UnsetKeys(run, declare).resolved(predicate, false);
    return strings;
  }

  /** The question as any evaluator of the checker must be given it. */
  public static Question resolved(Question question, Run run) {
    Query query = question.query();
    Map<String, UnsetType> unset = question.unset();
    if (unset.isEmpty()) {
      return question;
    }
    Predicate<String> isString =
        name -> unset.containsKey(name) && unset.get(name).value() == ValueType.STRING;
    Expr predicate = new UnsetKeys(run, isString).resolved(query.predicate(), false);
    return question.withQuery(query.asking(query.modality(), predicate));
  }

  private Expr resolved(Expr expr, boolean meetsKey) {
    if (meetsKey && isAbsentString(expr)) {
      return new Expr.StringLiteral("", expr.span());
    }
    boolean childrenMeetKey =
        switch (expr) {
          case Expr.MapEntry _, Expr.HasKey _, Tabular.Row _ -> true;
          case Expr.Comparison _ -> Lists.any(expr.children(), Expr.KeyName.class::isInstance);
          case Expr.Conditional _ -> meetsKey;
          default -> false;
        };
    return expr.mapChildren(child -> resolved(child, childrenMeetKey));
  }

  private boolean isAbsentString(Expr expr) {
    return switch (expr) {
      case Expr.VariableOf it ->
          isString.test(it.variable()) && run.variableType(it.variable()).isEmpty();
      case Expr.FieldOf it -> isString.test(it.field()) && run.fieldType(it.field()).isEmpty();
      case Expr.MapEntry it -> isString.test(it.map().map()) && run.map(it.map().map()).isEmpty();
      default -> false;
    };
  }
}
