package io.cutcheck.query;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a misspelt string or label from a rare one, over several runs. Both earn a warning in a run
 * that lacks them, but only the misspelt one earns it in every run.
 */
public final class UnknownStrings {
  /** What follows is a hint, which differs from run to run. */
  private static final Pattern WARNING = Pattern.compile("(.* is never \".*?\") in this run");

  private static final Pattern EMPTY_FILTER =
      Pattern.compile("the filter .* never selects anything in this run");

  /** By question, the warnings that every run so far has. */
  private final Map<String, Set<Integer>> common = new LinkedHashMap<>();

  /**
   * Hashes of the verdict's warnings if each is of an unknown string, or of a filter that selects
   * nothing in a run that lacks one. Empty if it has any other, which counts by itself.
   */
  public static List<Integer> in(Verdict verdict) {
    List<String> all = verdict.warnings();
    if (all.stream().noneMatch(it -> WARNING.matcher(it).lookingAt())) {
      return List.of();
    }
    List<String> keys = all.stream().map(UnknownStrings::key).toList();
    return keys.contains("") ? List.of() : keys.stream().map(String::hashCode).toList();
  }

  private static String key(String warning) {
    Matcher unknown = WARNING.matcher(warning);
    if (unknown.lookingAt()) {
      return unknown.group(1);
    }
    return EMPTY_FILTER.matcher(warning).lookingAt() ? warning : "";
  }

  /** One run's verdict, with what {@link #in} has found in it. */
  public void add(String question, Status status, List<Integer> warnings) {
    // One that is not decided may not have been looked at, so its silence proves nothing.
    if (status.isDecided()) {
      common.computeIfAbsent(question, _ -> new HashSet<>(warnings)).retainAll(warnings);
    }
  }

  /** The questions that have the same such warning in every run. */
  public List<String> inEveryRun() {
    return common.keySet().stream().filter(it -> !common.get(it).isEmpty()).toList();
  }
}
