package io.cutcheck.cli.options;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a budget, which may have underscores as it does in a suite. */
public final class StepCountConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    try {
      long steps = Long.parseLong(text.replace("_", ""));
      if (steps >= 0) {
        return steps;
      }
    } catch (NumberFormatException _) {
      // Refused below, as a negative number is.
    }
    throw new TypeConversionException("'" + text + "' is not a number of steps");
  }
}
