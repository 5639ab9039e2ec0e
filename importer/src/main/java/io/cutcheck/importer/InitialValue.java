package io.cutcheck.importer;

import java.util.List;
import java.util.Optional;

/**
 * A variable's value before the first event, which other tools' logs seldom record.
 *
 * @param process the one process that it is for, or empty for all
 */
public record InitialValue(Optional<String> process, String variable, String value) {
  /** Parses {@code NAME=VALUE} or {@code PROCESS:NAME=VALUE}. */
  public static InitialValue parse(String text) throws ImportException {
    int equals = text.indexOf('=');
    int colon = text.lastIndexOf(':', equals);
    if (equals <= colon + 1 || colon == 0) {
      throw new ImportException(
          "the initial value \"" + text + "\" is neither NAME=VALUE nor PROCESS:NAME=VALUE");
    }
    return new InitialValue(
        colon < 0 ? Optional.empty() : Optional.of(text.substring(0, colon)),
        text.substring(colon + 1, equals),
        text.substring(equals + 1));
  }

  /** Refuses a value for a process that none of the finished runs has, which is likely a typo. */
  static void requireProcesses(List<InitialValue> values, List<RunBuilder> runs)
      throws ImportException {
    for (String process : values.stream().flatMap(value -> value.process.stream()).toList()) {
      if (runs.stream().noneMatch(run -> run.hasProcess(process))) {
        throw new ImportException(
            "an initial value is given for \"" + process + "\", but there is no such process");
      }
    }
  }
}
