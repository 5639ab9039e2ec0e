package io.cutcheck.detect.join.algebra;

import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Codes for a query's strings: the run's own codes, and new ones for strings that it lacks. */
public final class StringCodes {
  private final Strings strings;
  private final Map<String, Integer> added = new HashMap<>();
  private final List<String> addedTexts = new ArrayList<>();
  private final long[] processNames;

  public StringCodes(Trace trace) {
    this.strings = trace.strings();
    this.processNames = trace.processNames().stream().mapToLong(this::codeOf).toArray();
  }

  public long codeOf(String text) {
    int code = strings.codeOf(text);
    return code != Strings.ABSENT ? code : added.computeIfAbsent(text, this::add);
  }

  public String textOf(long code) {
    return code < strings.size() ? strings.get(code) : addedTexts.get((int) code - strings.size());
  }

  private int add(String text) {
    addedTexts.add(text);
    return strings.size() + addedTexts.size() - 1;
  }

  public long nameOf(int process) {
    return processNames[process];
  }
}
