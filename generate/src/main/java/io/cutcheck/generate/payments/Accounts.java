package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.Logs;
import io.cutcheck.generate.log.Message;
import io.cutcheck.generate.log.Message.Kind;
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

  private final Logs logs;
  private final int[] balances;
  private final Allowance inFlight;
  private final Allowance zoneLoss;
  private int overspent;
  private boolean overdrawn;

  Accounts(Logs logs, Layout layout) {
    this.logs = logs;
    balances = new int[layout.nodes()];
    Arrays.fill(balances, START_BALANCE);
    int tokens = layout.creditLimit() - 1;
    inFlight = new Allowance(layout.nodes(), _ -> 0, _ -> tokens);
    zoneLoss =
        new Allowance(
            layout.nodes(), node -> layout.zoneOf(node) == 0 ? 0 : Allowance.OUTSIDE, _ -> tokens);
  }

  List<Allowance> allowances() {
    return List.of(inFlight, zoneLoss);
  }

  int affordable(int node) {
    return Math.min(inFlight.available(node), zoneLoss.available(node));
  }

  /** Sends a payment in the open event. */
  Message pay(int to, int credits) {
    change(-credits);
    return logs.send(to, Kind.PAY, credits);
  }

  /** Books a payment that the open event receives. */
  void book(Message payment) {
    change(payment.value());
  }

  /**
   * A scene for a silent network: each node in turn pays out all its tokens to one that already
   * has, so the payments land one by one, yet one cut has them all in flight. The poorest node
   * starts, and overspends: by 1 to reach the limit exactly, by 2 to pass it.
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
        Message payment =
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
