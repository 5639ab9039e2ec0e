package io.cutcheck.trace.partial;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.SourceLine;
import io.cutcheck.trace.ValueType;
import java.util.Locale;

/** The rule that a name has one type across a run. Each method returns the fault, or null. */
public final class TypeConflicts {
  private TypeConflicts() {}

  /**
   * @param map the map that has the variable's name, or null
   */
  public static BadLogException ofValue(
      ColumnBuilder column, boolean isField, ValueType type, MapBuilder map) {
    if (map != null && map.firstObject != null) {
      return conflict("the variable", column.name, a(type), "a map", map.firstObject);
    }
    return ofType(isField ? "the field" : "the variable", column, type);
  }

  /**
   * @param plain the plain variable that has the map's name, or null
   */
  public static BadLogException ofPatch(ColumnBuilder plain) {
    return plain == null || plain.type == null
        ? null
        : conflict("the variable", plain.name, "a map", a(plain.type), plain.firstValue);
  }

  public static BadLogException ofPut(MapBuilder map, ValueType type) {
    return ofType("a value of the map", map.values, type);
  }

  private static BadLogException ofType(String kind, ColumnBuilder column, ValueType type) {
    return column.type == null || column.type == type
        ? null
        : conflict(kind, column.name, a(type), a(column.type), column.firstValue);
  }

  private static BadLogException conflict(
      String kind, String name, String here, String there, SourceLine where) {
    return new BadLogException(
        Problem.Code.TYPE_CONFLICT,
        "%s %s is %s here, but %s at %s"
            .formatted(kind, BadLogException.quote(name), here, there, where));
  }

  private static String a(ValueType type) {
    return (type == ValueType.INTEGER ? "an " : "a ") + type.name().toLowerCase(Locale.ROOT);
  }
}
