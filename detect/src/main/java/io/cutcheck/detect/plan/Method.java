package io.cutcheck.detect.plan;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The ways to decide a query short of a search, each with what it does. */
enum Method {
  SHALLOW("leaves out the conditions that need a third nested process"),
  SLICE("keeps only the cuts at which the regular part is true"),
  PIVOT("takes in turn each value of a process that many others are compared with"),
  SPAN("finds the least and the greatest value of each sum by a flow"),
  BOUNDS("looks at which values occur in this run, in whatever order"),
  ENDS("looks at the start and the end, which every schedule passes"),
  LOCAL("looks at each state of each process, and at each message, alone"),
  LINEAR("moves each process past the states that can't be part of a true cut"),
  CHAIN("checks that each interval ends before the next begins"),
  PAIR("compares every two intervals that can hold at once"),
  SUM("bounds the sum at all consistent cuts by a flow"),
  BLEND("weighs several sums against each other, and bounds their blend by a flow"),
  CROSSING("shows that a value which moves by 1 must pass the one asked for"),
  INTERVAL("looks for true intervals, one a process, that overlap in every schedule"),
  GATE("finds a stretch that every schedule passes, and in which it can't be false"),
  FEW("follows every schedule of the few processes that block the way"),
  FIRST("shows that it is true as soon as an unavoidable part of it is"),
  VALLEY("leads a schedule through cuts at which a flow finds the sum lowest"),
  SCHEDULE("tries a few schedules");

  final String what;

  Method(String what) {
    this.what = what;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  static String names(Set<Method> methods) {
    return methods.stream().sorted().map(Method::toString).collect(Collectors.joining("+"));
  }

  static String coverage(Set<Method> methods) {
    return methods.stream()
        .sorted()
        .map(method -> method + " " + method.what)
        .collect(Collectors.joining("; ", "all cuts: ", ""));
  }
}
