package io.cutcheck.verify.ground;

import io.cutcheck.verify.run.Run;

/** A bound name with what it stands for, and the names outside it. No names at all is null. */
record Bindings(String name, Value value, Bindings outer) {
  sealed interface Value {}

  /** A fixed state of a process, or its state so many events before the cut. */
  record State(int process, boolean isFixed, int number) implements Value {
    static State current(int process) {
      return new State(process, false, 0);
    }

    static State after(int event, Run run) {
      return new State(run.processOf(event), true, run.number(event));
    }

    State previous() {
      return new State(process, isFixed, isFixed ? Math.max(0, number - 1) : number + 1);
    }
  }

  record Message(int number) implements Value {}

  record Key(ChangesByKey map, int number) implements Value {}

  Value get(String wanted) {
    Bindings binding = this;
    while (!binding.name.equals(wanted)) {
      binding = binding.outer;
    }
    return binding.value;
  }

  int message(String wanted) {
    return ((Message) get(wanted)).number();
  }
}
