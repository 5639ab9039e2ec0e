package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.SentMessage;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * The background messages that will be delivered, each after a random delay, which reorders them,
 * or once a partition has healed. They carry the tokens of each {@link TokenBudget}.
 */
final class BackgroundNetwork {
  private record Packet(long due, SentMessage message, int[] tokens) implements Comparable<Packet> {
    @Override
    public int compareTo(Packet other) {
      return Long.compare(due, other.due);
    }
  }

  private final PriorityQueue<Packet> wire = new PriorityQueue<>();
  private final TokenBudget[] budgets;
  private final double meanDelay;
  private final SplittableRandom random;
  private IntPredicate side = _ -> false;
  private long healsAt;

  BackgroundNetwork(List<TokenBudget> budgets, double meanDelay, SplittableRandom random) {
    this.budgets = budgets.toArray(TokenBudget[]::new);
    this.meanDelay = meanDelay;
    this.random = random;
  }

  void partition(IntPredicate side, long healsAt) {
    this.side = side;
    this.healsAt = healsAt;
  }

  boolean separates(int from, int to, long now) {
    return now < healsAt && side.test(from) != side.test(to);
  }

  void post(SentMessage message, long now) {
    int[] tokens = new int[budgets.length];
    int coins = random.nextInt();
    for (int index = 0; index < tokens.length; index++) {
      tokens[index] = budgets[index].share(message.from(), message.to(), coins >> index & 1);
    }
    long leaves = separates(message.from(), message.to(), now) ? healsAt : now;
    wire.add(new Packet(leaves + (long) (meanDelay * random.nextExponential()), message, tokens));
  }

  int size() {
    return wire.size();
  }

  boolean hasDue(long now) {
    return !wire.isEmpty() && wire.peek().due() <= now;
  }

  /** Takes the message that is due first, whose receiver must act next. */
  SentMessage take() {
    Packet packet = wire.remove();
    for (int index = 0; index < budgets.length; index++) {
      budgets[index].earn(packet.message().to(), packet.tokens()[index]);
    }
    return packet.message();
  }
}
