package io.cutcheck.verify.run;

import io.cutcheck.query.Expr;
import io.cutcheck.trace.ValueType;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** Tells which expressions are strings, which matters only where a value meets a map's key. */
public final class TextTypes {
  private static final int DIGITS_THAT_FIT = 18;

  private TextTypes() {}

  /**
   * What the run lacks reads as the integer 0. Where it is declared a string, it has been written
   * as "" before.
   *
   * @param mapOfKey gives the map that a name's keys come from, or null if the run lacks it
   */
  public static boolean isText(Expr expr, Run run, Function<String, MapChanges> mapOfKey) {
    return switch (expr) {
      case Expr.StringLiteral _, Expr.NameOf _ -> true;
      case Expr.StateProperty it -> it.property() == Expr.Property.LABEL;
      case Expr.EnvelopeOf it -> it.part() == Expr.Envelope.SRC || it.part() == Expr.Envelope.DST;
      case Expr.VariableOf it -> isText(run.variableType(it.variable()));
      case Expr.FieldOf it -> isText(run.fieldType(it.field()));
      case Expr.MapEntry it -> isText(run.map(it.map().map()).map(MapChanges::type));
      case Expr.KeyName it -> {
        MapChanges map = mapOfKey.apply(it.name());
        yield map == null || !map.hasIntegerKeys();
      }
      case Expr.Conditional it -> isText(it.then(), run, mapOfKey);
      default -> false;
    };
  }

  /** The integer whose plain decimal text this is, if there is one. */
  public static OptionalLong integerOf(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    if (start == text.length() || text.charAt(start) == '0' && text.length() > 1) {
      return OptionalLong.empty();
    }
    long magnitude = 0;
    for (int at = start; at < text.length(); at++) {
      if (text.charAt(at) < '0' || text.charAt(at) > '9') {
        return OptionalLong.empty();
      }
      magnitude = 10 * magnitude + text.charAt(at) - '0';
    }
    if (start == 0 && text.length() <= DIGITS_THAT_FIT) {
      return OptionalLong.of(magnitude);
    }

    try {
      return OptionalLong.of(Long.parseLong(text));
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  private static boolean isText(Optional<ValueType> type) {
    return type.orElse(null) == ValueType.STRING;
  }
}
