package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Balances and payments. Outside the surge, credits in flight stay below the limit at every cut,
 * and zone a is down by less than the limit. The surge can add the limit and 1 to that loss.
 */
final class Accounts {
  static final int START_BALANCE = 100_000;

  private final LogWriter logs;
  private final int[] balances;
  private final TokenBudget inFlight;
  private final TokenBudget zoneLoss;
  private int overspent;
  private boolean overdrawn;

  Accounts(LogWriter logs, ClusterLayout layout) {
    this.logs = logs;
    balances = new int[layout.nodes()];
    Arrays.fill(balances, START_BALANCE);
    int tokens = layout.creditLimit() - 1;
    inFlight = new TokenBudget(layout.nodes(), _ -> 0, _ -> tokens);
    zoneLoss =
        new TokenBudget(
            layout.nodes(),
            node -> layout.zoneOf(node) == 0 ? 0 : TokenBudget.OUTSIDE,
            _ -> tokens);
  }

  List<TokenBudget> budgets() {
    return List.of(inFlight, zoneLoss);
  }

  int affordable(int node) {
    return Math.min(inFlight.available(node), zoneLoss.available(node));
  }

  /** Sends a payment in the open event. */
  SentMessage pay(int to, int credits) {
    change(-credits);
    return logs.send(to, Kind.PAY, credits);
  }

  /** Books a payment that the open event receives. */
  void book(SentMessage payment) {
    change(payment.value());
  }

  /**
   * A scenario for a network with nothing in flight: each node in turn pays out all its tokens to
   * one that already has, so the payments land one by one, yet one cut has them all in flight. The
   * poorest node starts, and overspends: by 1 to reach the limit exactly, by 2 to pass it.
   */
  void surge(int overspend, SplittableRandom random) {
    overspent = overspend;
    List<Integer> order =
        IntStream.range(0, balances.length)
            .boxed()
            .sorted(Comparator.comparingInt(inFlight::available))
            .toList();
    List<Integer> done = new ArrayList<>();
    for (int node : order) {
      int credits = inFlight.available(node) + (done.isEmpty() ? overspend : 0);
      if (credits > 0) {
        logs.begin(node).label("end-of-day settlement");
        SentMessage payment =
            pay(done.isEmpty() ? node : done.get(random.nextInt(done.size())), credits);
        logs.end();
        logs.begin(payment);
        book(payment);
        logs.end();
      }
      done.add(node);
    }
  }

  int surgeEvents() {
    return 2 * balances.length;
  }

  boolean reachedLimit() {
    return overspent >= 1;
  }

  boolean passedLimit() {
    return overspent >= 2;
  }

  boolean overdrawn() {
    return overdrawn;
  }

  private void change(int credits) {
    int node = logs.process();
    inFlight.earn(node, credits);
    zoneLoss.earn(node, credits);
    balances[node] += credits;
    overdrawn |= balances[node] < 0;
    logs.set("balance", balances[node]);
  }
}
