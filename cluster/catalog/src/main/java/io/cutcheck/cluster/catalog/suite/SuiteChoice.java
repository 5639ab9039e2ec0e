package io.cutcheck.cluster.catalog.suite;

/**
 * The suite that a call asks for.
 *
 * @param name bare or exact
 * @param altered whether the client has changed it from its file, as {@code --only} does
 */
public record SuiteChoice(String name, boolean altered) {
  public static SuiteChoice of(String name) {
    return new SuiteChoice(name, false);
  }
}
