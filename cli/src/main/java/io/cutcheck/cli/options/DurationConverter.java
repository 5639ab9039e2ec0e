package io.cutcheck.cli.options;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code 90s}, {@code 30m}, {@code 12h} or {@code 14d}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    Matcher match = Pattern.compile("([0-9]{1,6})([smhd])").matcher(text);
    if (!match.matches()) {
      throw new TypeConversionException("write a time as 90s, 30m, 12h or 14d");
    }
    ChronoUnit unit =
        switch (match.group(2)) {
          case "s" -> ChronoUnit.SECONDS;
          case "m" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        };
    return Duration.of(Long.parseLong(match.group(1)), unit);
  }
}
