package io.cutcheck.detect.join.algebra;

import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Codes for a query's strings: the run's own codes, and new ones for strings that it lacks. */
public final class StringCodes {
  private final Trace trace;
  private final Strings strings;
  private final Map<String, Integer> added = new HashMap<>();
  private final List<String> addedTexts = new ArrayList<>();

  /** After the run's codes comes one for each process, should its name be no string of the run. */
  private final int firstAdded;

  /** Each is 0, the code of no name, until it is asked for. */
  private final long[] processNames;

  public StringCodes(Trace trace) {
    this.trace = trace;
    this.strings = trace.strings();
    this.processNames = new long[trace.processNames().size()];
    this.firstAdded = strings.size() + processNames.length;
  }

  public long codeOf(String text) {
    int code = strings.codeOf(text);
    if (code != Strings.ABSENT) {
      return code;
    }
    int process = trace.processNamed(text);
    return process >= 0 ? strings.size() + process : added.computeIfAbsent(text, this::add);
  }

  public String textOf(long code) {
    if (code < strings.size()) {
      return strings.get(code);
    }
    return code < firstAdded
        ? trace.processNames().get((int) code - strings.size())
        : addedTexts.get((int) code - firstAdded);
  }

  private int add(String text) {
    addedTexts.add(text);
    return firstAdded + addedTexts.size() - 1;
  }

  public long nameOf(int process) {
    if (processNames[process] == 0) {
      processNames[process] = codeOf(trace.processNames().get(process));
    }
    return processNames[process];
  }
}
