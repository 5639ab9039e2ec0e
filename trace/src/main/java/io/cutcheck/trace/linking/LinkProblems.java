package io.cutcheck.trace.linking;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.LineNumbers;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.Problem.Code;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.partial.MessageIds;
import io.cutcheck.trace.text.StringTable;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Collects what is wrong with a run's sends and receipts. It keeps the earliest of each kind, so
 * the order in which threads find them does not show.
 */
final class LinkProblems {
  /** Where a message's id can be looked up, which is slow, and is put off until it is reported. */
  record Id(MessageIds ids, int number) {}

  private final LineNumbers lines;
  private final StringTable processes;
  private final TreeMap<Long, Supplier<Problem>> sends = new TreeMap<>();
  private final TreeMap<Long, Supplier<Problem>> receipts = new TreeMap<>();
  private final TreeMap<Long, Supplier<Problem>> redeliveries = new TreeMap<>();

  LinkProblems(LineNumbers lines, StringTable processes) {
    this.lines = lines;
    this.processes = processes;
  }

  void sentTwice(int event, Id id, int earlier) {
    add(
        sends,
        event,
        id,
        Code.DUPLICATE_SEND,
        () -> ", which is also sent at " + lines.of(earlier));
  }

  void neverSent(int event, Id id) {
    add(receipts, event, id, Code.UNMATCHED_RECEIVE, () -> ", which no process sends");
  }

  void sentElsewhere(int event, Id id, int send, int destination) {
    Supplier<String> why =
        () -> ", which " + lines.of(send) + " sends to " + processes.get(destination);
    add(receipts, event, id, Code.WRONG_RECEIVER, why);
  }

  void receivedTwice(int event, Id id, int earlier) {
    Supplier<String> why =
        () ->
            ", as "
                + lines.of(earlier)
                + " already does; log a duplicate delivery as \"recv_again\"";
    add(receipts, event, id, Code.DUPLICATE_RECEIVE, why);
  }

  void neverReceivedBefore(int event, Id id) {
    Supplier<String> why = () -> " again, which no earlier event of this process received";
    add(redeliveries, event, id, Code.UNMATCHED_RECEIVE, why);
  }

  /** With an id sent twice, or a receipt refused, later problems may be only its consequences. */
  void throwIfAny() throws RejectedRun {
    for (var earliest : List.of(sends, receipts, redeliveries)) {
      var problems = new ArrayList<Problem>();
      for (Supplier<Problem> problem : earliest.values()) {
        problems.add(problem.get());
      }
      RejectedRun.throwIfAny(problems);
    }
  }

  private synchronized void add(
      TreeMap<Long, Supplier<Problem>> earliest,
      int event,
      Id id,
      Code code,
      Supplier<String> why) {
    earliest.put(
        (long) event << 32 | id.number,
        () -> {
          String verb = code == Code.DUPLICATE_SEND ? "sends " : "receives ";
          String message =
              verb + BadLogException.quote(id.ids.spelledOut().textOf(id.number)) + why.get();
          return new Problem(code, message, lines.of(event).file(), lines.of(event).line());
        });
    if (earliest.size() > Problem.MOST) {
      earliest.pollLastEntry();
    }
  }
}
