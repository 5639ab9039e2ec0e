package io.cutcheck.cli.output;

import java.io.Console;

/** Colours for a terminal. They only stress what the words already say. */
public record TerminalColors(boolean enabled) {
  public static TerminalColors ofStandardOutput() {
    return new TerminalColors(
        isTerminal() && System.getenv().getOrDefault("NO_COLOR", "").isEmpty());
  }

  static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
  }

  public String good(String text) {
    return paint("32", text);
  }

  public String bad(String text) {
    return paint("1;31", text);
  }

  public String doubtful(String text) {
    return paint("1;33", text);
  }

  public String strong(String text) {
    return paint("1", text);
  }

  String faint(String text) {
    return paint("2", text);
  }

  private String paint(String code, String text) {
    return enabled ? "\033[" + code + "m" + text + "\033[0m" : text;
  }
}
