package io.cutcheck.detect.join.algebra;

import java.util.ArrayList;
import java.util.Collections;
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
    List<Object> tokens = new ArrayList<>(24);
    write(scalar, rename, tokens);
    return tokens;
  }

  /** Each node comes before its operands, and its class or a count says how many follow. */
  private static void write(
      Scalar scalar, Function<BoundName, Object> rename, List<Object> tokens) {
    tokens.add(scalar.getClass());
    switch (scalar) {
      case Scalar.Apply it -> Collections.addAll(tokens, it.operator(), it.operands().size());
      case Scalar.OfState it -> Collections.addAll(tokens, it.attribute(), it.variable());
      case Scalar.Literal it -> tokens.add(it.value());
      case Scalar.OfEntry it -> Collections.addAll(tokens, it.map(), it.presence(), it.keyIsText());
      case Scalar.OfMessage it ->
          Collections.addAll(tokens, it.attribute(), it.field(), rename.apply(it.message()));
      case Scalar.KeyNumber it -> Collections.addAll(tokens, it.map(), it.keyIsText());
      case Scalar.OfKey it -> Collections.addAll(tokens, it.asText(), rename.apply(it.key()));
      case Scalar.Running it -> tokens.add(it.reduce());
      case Scalar.HappensBefore _, Scalar.AtFullCut _ -> {}
      case Scalar.Reduce _ -> throw new IllegalArgumentException("an aggregate has no shape");
    }
    for (StateTerm state : scalar.states()) {
      Collections.addAll(tokens, rename.apply(state.name()), state.anchor(), state.stepsBack());
    }
    for (Scalar operand : scalar.operands()) {
      write(operand, rename, tokens);
    }
  }
}
