package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Logs transactions, and what is inferred of them. The suite looks for the cycles. */
record TransactionLogs(JepsenHistory history, RunFolder run, IsolationLevel level) {
  void write(boolean ofLists) throws ImportException {
    List<Transaction> transactions = new ArrayList<>();
    Map<Object, KeyVersions> keys = new LinkedHashMap<>();
    for (ClientCall call : history.calls()) {
      Transaction transaction = new Transaction(call, ofLists ? "append" : "w");
      transactions.add(transaction);
      for (Transaction.MicroOp step : transaction.steps) {
        keys.computeIfAbsent(step.key(), KeyVersions::new).add(transaction, step);
      }
    }
    if (transactions.stream().noneMatch(it -> it.tookEffect && !it.steps.isEmpty())) {
      throw new ImportException("no transaction is ok, so there is nothing to judge");
    }
    run.declare("txn", 0L, "source", 0L, "began", 0L, "ended", 0L, "anomaly", "", "about", "");
    Inferences out = new Inferences(run, level);
    if (ofLists) {
      List<ListInference> lists = new ArrayList<>();
      for (KeyVersions key : keys.values()) {
        lists.add(new ListInference(key, out));
      }
      lists.forEach(ListInference::logEdges);
      logSessions(transactions, out);
    } else {
      logRegisters(
          transactions,
          keys.values().stream().map(key -> new RegisterInference(key, out)).toList(),
          out);
    }
    logCalls(transactions);
  }

  /** Below snapshot isolation, no order of versions that the dependencies allow makes a cycle. */
  private void logRegisters(
      List<Transaction> transactions, List<RegisterInference> registers, Inferences out) {
    Optional<DependencyGraph> graph =
        level.isAtLeast(IsolationLevel.Strength.SNAPSHOT_ISOLATION)
            ? Optional.of(
                new DependencyGraph(
                    transactions.stream().filter(it -> it.tookEffect).toList(), level))
            : Optional.empty();
    graph.ifPresent(out::copyTo);
    registers.forEach(it -> it.logEdges(level));
    logSessions(transactions, out);
    int steps = transactions.stream().mapToInt(it -> it.steps.size()).sum();
    graph.ifPresent(it -> ImpliedVersionOrder.infer(it, registers, steps));
  }

  private void logSessions(List<Transaction> transactions, Inferences out) {
    Map<Long, Transaction> latest = new HashMap<>();
    for (Transaction next :
        level.order().equals("process") ? transactions : List.<Transaction>of()) {
      if (next.tookEffect && latest.get(next.call.process()) instanceof Transaction earlier) {
        out.edge("process", earlier, next);
      }
      if (next.call.isOk()) {
        latest.put(next.call.process(), next);
      }
    }
  }

  /**
   * Real time is a chain of <em>moments</em>: each run of completions with no invocation among them
   * is one. A transaction follows the last moment before it, and precedes its own.
   */
  private void logCalls(List<Transaction> transactions) throws ImportException {
    BitSet begins = new BitSet();
    BitSet ends = new BitSet();
    for (Transaction it : transactions) {
      begins.set(it.call.began() + 1);
      ends.set(it.call.ended() + 1, it.call.isOk());
    }
    long[] moments = new long[Math.max(begins.length(), ends.length()) + 1];
    boolean hasBegun = true;
    for (int time = 1; time < moments.length; time++) {
      moments[time] = moments[time - 1] + (hasBegun && ends.get(time) ? 1 : 0);
      hasBegun = hasBegun && !ends.get(time) || begins.get(time);
    }
    Iterator<Transaction> each = transactions.iterator();
    run.logCalls(
        (call, log) -> {
          boolean tookEffect = each.next().tookEffect;
          String label = call.isOk() || !tookEffect ? call.outcome().word : "seen";
          String steps = EdnValues.text(call.isOk() ? call.result() : call.argument());
          if (tookEffect) {
            log.add(
                call.ended(),
                label,
                steps,
                "txn",
                (long) call.ended(),
                "began",
                moments[call.began() + 1],
                "ended",
                call.isOk() ? moments[call.ended() + 1] : 0L);
          } else {
            log.add(call.ended(), label, steps);
          }
        });
  }
}
