package io.cutcheck.detect.join.algebra;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Compares scalars up to their names. */
public final class Shapes {
  private Shapes() {}

  /**
   * An object that is equal for two scalars that are alike once each name is replaced. The scalar
   * must have no aggregate.
   */
  public static Object of(Scalar scalar, Function<BoundName, Object> rename) {
    List<Object> operands = scalar.operands().stream().map(it -> of(it, rename)).toList();
    List<?> states =
        scalar.states().stream()
            .map(it -> List.of(rename.apply(it.name()), it.anchor(), it.stepsBack()))
            .toList();
    return switch (scalar) {
      case Scalar.Apply it -> List.of(it.operator(), operands);
      case Scalar.OfState it -> Arrays.asList(it.attribute(), it.variable(), states);
      case Scalar.OfEntry it -> List.of(it.map(), it.presence(), it.keyIsText(), states, operands);
      case Scalar.OfMessage it ->
          Arrays.asList(it.attribute(), it.field(), rename.apply(it.message()));
      case Scalar.KeyNumber it -> List.of(it.map(), it.keyIsText(), operands);
      case Scalar.OfKey it -> List.of(it.asText(), rename.apply(it.key()));
      case Scalar.HappensBefore _ -> states;
      case Scalar.Literal _, Scalar.AtFullCut _ -> scalar;
      case Scalar.Reduce _ -> throw new IllegalArgumentException("an aggregate has no shape");
    };
  }
}
