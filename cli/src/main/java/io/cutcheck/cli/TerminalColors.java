package io.cutcheck.cli;

import java.io.Console;

/** Colours for a terminal. They only stress what the words already say. */
record TerminalColors(boolean enabled) {
  static TerminalColors ofStandardOutput() {
    return new TerminalColors(
        isTerminal() && System.getenv().getOrDefault("NO_COLOR", "").isEmpty());
  }

  static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
  }

  String good(String text) {
    return paint("32", text);
  }

  String bad(String text) {
    return paint("1;31", text);
  }

  String doubtful(String text) {
    return paint("1;33", text);
  }

  String strong(String text) {
    return paint("1", text);
  }

  String faint(String text) {
    return paint("2", text);
  }

  private String paint(String code, String text) {
    return enabled ? "\033[" + code + "m" + text + "\033[0m" : text;
  }
}
