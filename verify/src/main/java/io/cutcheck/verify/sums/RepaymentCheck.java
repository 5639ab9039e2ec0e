package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.PastSweep;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Checks the step {@code repayment}. An inequality of a sum has an account, in which each event
 * that lowers the sum leaves a credit. One that raises it uses up credits from its own past, the
 * latest first, and what they don't cover is a debt. A cut has the credits that its events have
 * used, so the sum there is at most its first value plus all debts.
 */
public final class RepaymentCheck {
  /** An account is closed once it has looked at so many credits for each of its entries. */
  private static final int LOOKS_PER_ENTRY = 2048;

  private static final int STEPS_PER_ENTRY = 10;
  private static final int LOOKS_PER_CHARGE = 1024;

  private static final class Account {
    /** The inequality's left side at the empty cut, plus the debts. It is met from 0 on. */
    long margin;

    long looksLeft;

    /** The credits, from the oldest on: the process and the event in one long, then the amount. */
    long[] credits = LongArrays.EMPTY_ARRAY;

    int size;

    boolean holds() {
      return margin < 0 && looksLeft >= 0;
    }
  }

  private final Run run;
  private final Meter meter;

  /** By process, how many of its entries lower a sum. */
  private final int[] falls;

  private final List<Account> accounts = new ArrayList<>();

  /** By event, the place of its last entry, or 0. */
  private final int[] lastEntry;

  /** For each entry, the event's earlier one and the account in one long, and then the change. */
  private final LongArrayList entries = LongArrayList.of(0, 0);

  private long looksUncharged;

  private RepaymentCheck(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
    meter.charge(run.events());
    this.falls = new int[run.processes()];
    this.lastEntry = new int[run.events()];
  }

  /** The disjuncts, less some that are false at every consistent cut. */
  public static List<GroundTerm> openAmong(
      List<GroundTerm> disjuncts, HappenedBefore order, Meter meter) {
    var check = new RepaymentCheck(order.run(), meter);
    disjuncts.forEach(check::addAccount);
    var sweep = new PastSweep(order, meter, it -> check.falls[it] > 0);
    try {
      sweep.anyEvent(event -> check.book(event, sweep));
    } catch (CheckerLimitReached _) {
      return disjuncts;
    }
    meter.charge(check.looksUncharged);
    List<GroundTerm> open = new ArrayList<>();
    for (int at = 0; at < disjuncts.size(); at++) {
      if (!check.accounts.get(at).holds()) {
        open.add(disjuncts.get(at));
      }
    }
    return open;
  }

  /** That of its widest inequality. Without one, the account is closed from the start. */
  private void addAccount(GroundTerm disjunct) {
    accounts.add(new Account());
    disjunct.conjuncts().stream()
        .filter(Threshold.class::isInstance)
        .map(Threshold.class::cast)
        .max(Comparator.comparingInt(it -> Inequality.partsOf(it.term()).size()))
        .map(Inequality::of)
        .ifPresent(it -> open(accounts.getLast(), it));
  }

  private void open(Account account, Inequality inequality) {
    account.margin = inequality.constant();
    for (Part part : inequality.parts()) {
      long first =
          switch (part.term()) {
            case Local it -> Math.multiplyExact(part.factor(), it.values()[it.first()]);
            case Traffic _ -> 0;
            default -> part.max();
          };
      account.margin = Math.addExact(account.margin, first);
    }
    if (account.margin < 0) {
      int before = entries.size();
      inequality.parts().forEach(this::enter);
      account.looksLeft = (long) LOOKS_PER_ENTRY * (entries.size() - before) / 2;
    }
  }

  /** Enters the part's changes for the last account. */
  private void enter(Part part) {
    if (part.term() instanceof Local local) {
      meter.charge((long) STEPS_PER_ENTRY * local.pieces());
      long[] values = local.values();
      int before = run.first(local.process()) - 1;
      for (int piece = local.first(); piece < local.last(); piece++) {
        long change = Math.subtractExact(values[piece + 1], values[piece]);
        enter(before + local.end(piece), Math.multiplyExact(part.factor(), change));
      }
    } else if (part.term() instanceof Traffic(int[] messages, long[] weights, _, _)) {
      meter.charge((long) STEPS_PER_ENTRY * messages.length);
      for (int at = 0; at < messages.length; at++) {
        long weight = Math.multiplyExact(part.factor(), weights[at]);
        enter(run.send(messages[at]), weight);
        if (run.receive(messages[at]) != Run.LOST) {
          enter(run.receive(messages[at]), Math.negateExact(weight));
        }
      }
    }
  }

  /** An event has one entry in an account, so one that passes an amount on leaves no credit. */
  private void enter(int event, long change) {
    int entry = lastEntry[event];
    if (entry == 0 || (int) entries.getLong(entry) != accounts.size() - 1) {
      lastEntry[event] = entries.size();
      entries.add((long) entry << Integer.SIZE | accounts.size() - 1);
      entries.add(0);
    }
    int place = lastEntry[event] + 1;
    long before = entries.getLong(place);
    long after = Math.addExact(before, change);
    entries.set(place, after);
    falls[run.processOf(event)] += (after < 0 ? 1 : 0) - (before < 0 ? 1 : 0);
  }

  /** Always false, so that the sweep goes on. */
  private boolean book(int event, PastSweep sweep) {
    long[] all = entries.elements();
    for (int entry = lastEntry[event]; entry > 0; entry = (int) (all[entry] >> Integer.SIZE)) {
      Account account = accounts.get((int) all[entry]);
      long change = all[entry + 1];
      if (account.holds() && change < 0) {
        account.credits = LongArrays.grow(account.credits, account.size + 2);
        account.credits[account.size++] = (long) run.processOf(event) << Integer.SIZE | event;
        account.credits[account.size++] = Math.negateExact(change);
      } else if (account.holds()) {
        account.margin += debtOf(change, account, sweep);
      }
    }
    return false;
  }

  private long debtOf(long rise, Account account, PastSweep sweep) {
    long[] credits = account.credits;
    int oldest = account.size;
    long debt = rise;
    while (debt > 0 && oldest > 0) {
      oldest -= 2;
      if (sweep.has((int) (credits[oldest] >> Integer.SIZE), (int) credits[oldest])) {
        long used = Math.min(debt, credits[oldest + 1]);
        credits[oldest + 1] -= used;
        debt -= used;
      }
    }
    int looks = (account.size - oldest) / 2;
    account.looksLeft -= looks;
    looksUncharged += looks;
    if (looksUncharged >= LOOKS_PER_CHARGE) {
      meter.charge(looksUncharged);
      looksUncharged = 0;
    }
    int size = oldest;
    for (int at = oldest; at < account.size; at += 2) {
      credits[size] = credits[at];
      credits[size + 1] = credits[at + 1];
      size += credits[at + 1] > 0 ? 2 : 0;
    }
    account.size = size;
    return debt;
  }
}
