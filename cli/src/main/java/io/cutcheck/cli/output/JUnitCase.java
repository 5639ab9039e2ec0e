package io.cutcheck.cli.output;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.view.issues.Fingerprint;
import java.util.List;
import java.util.stream.Stream;

/**
 * One test case of a JUnit file.
 *
 * @param code what it would make the command exit with
 * @param prints the ways in which it has failed, if the gate may excuse those
 * @param ifExcused the code that is left then
 * @param excuse why it is skipped, or null
 */
public record JUnitCase(
    String run,
    String name,
    long millis,
    ExitCode code,
    String message,
    List<String> text,
    List<Fingerprint> prints,
    ExitCode ifExcused,
    String excuse) {

  static JUnitCase of(String run, String name, ExitCode code, String message, List<String> text) {
    return new JUnitCase(run, name, 0, code, message, text, List.of(), code, null);
  }

  /** In the text, and not as properties, which few CI servers show. */
  JUnitCase from(RunOrigin origin) {
    if (code == ExitCode.OK) {
      return this;
    }
    List<String> lines = Stream.concat(text.stream(), origin.lines().stream()).toList();
    return new JUnitCase(run, name, millis, code, message, lines, prints, ifExcused, excuse);
  }

  JUnitCase excusedBy(String why) {
    String reason = ifExcused == ExitCode.OK ? why : null;
    return new JUnitCase(run, name, millis, ifExcused, message, text, List.of(), ifExcused, reason);
  }

  JUnitCase withOtherReasons() {
    return failingAs(prints.stream().map(Fingerprint::withOtherReasons).distinct().toList());
  }

  JUnitCase failingAs(List<Fingerprint> others) {
    return new JUnitCase(run, name, millis, code, message, text, others, ifExcused, excuse);
  }

  /** As one case that stands for those of several runs. */
  JUnitCase standingFor(String suite, String title, long allMillis, List<String> lines) {
    return new JUnitCase(suite, title, allMillis, code, message, lines, prints, ifExcused, excuse);
  }

  /** The XML element that says how it went. */
  String outcome() {
    if (excuse != null) {
      return "skipped";
    }
    return code == ExitCode.OK ? "system-out" : code == ExitCode.UNEXPECTED ? "failure" : "error";
  }

  /** What it takes in the file, roughly. */
  int bytes() {
    return 400 + 2 * run.length() + text.stream().mapToInt(String::length).sum();
  }
}
