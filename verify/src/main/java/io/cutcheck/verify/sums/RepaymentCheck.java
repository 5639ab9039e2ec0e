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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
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

  private static final class Account {
    /** The inequality's left side at the empty cut, plus the debts. It is met from 0 on. */
    long margin;

    long looksLeft;

    // The credits, from the oldest on.
    final IntArrayList processes = new IntArrayList();
    final IntArrayList events = new IntArrayList();
    final LongArrayList amounts = new LongArrayList();

    boolean holds() {
      return margin < 0 && looksLeft >= 0;
    }
  }

  private final Run run;
  private final Meter meter;
  private final BitSet creditors = new BitSet();

  /** By event, its last entry, counted from 1. */
  private final int[] lastEntry;

  // By entry.
  private final IntArrayList earlierEntries = IntArrayList.of(0);
  private final LongArrayList changes = LongArrayList.of(0);
  private final List<Account> accounts = new ArrayList<>(List.of(new Account()));

  private RepaymentCheck(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
    meter.charge(run.events());
    this.lastEntry = new int[run.events()];
  }

  /** The disjuncts, less some that are false at every consistent cut. */
  public static List<GroundTerm> openAmong(
      List<GroundTerm> disjuncts, HappenedBefore order, LinearForms forms, Meter meter) {
    var check = new RepaymentCheck(order.run(), meter);
    List<Account> own = disjuncts.stream().map(it -> check.accountOf(it, forms)).toList();
    var sweep = new PastSweep(order, meter, check.creditors::get);
    try {
      sweep.anyEvent(event -> check.book(event, sweep));
    } catch (CheckerLimitReached _) {
      return disjuncts;
    }
    List<GroundTerm> open = new ArrayList<>();
    for (int at = 0; at < disjuncts.size(); at++) {
      if (!own.get(at).holds()) {
        open.add(disjuncts.get(at));
      }
    }
    return open;
  }

  /** That of its widest inequality. Without one, the account is closed from the start. */
  private Account accountOf(GroundTerm disjunct, LinearForms forms) {
    var account = new Account();
    disjunct.conjuncts().stream()
        .filter(Threshold.class::isInstance)
        .map(Threshold.class::cast)
        .max(Comparator.comparingInt(it -> Inequality.partsOf(it.term()).size()))
        .map(forms::marginOf)
        .filter(margin -> margin.high() < 0)
        .ifPresent(margin -> open(account, margin));
    return account;
  }

  private void open(Account account, LinearForm margin) {
    account.margin = margin.high();
    for (Part part : Inequality.partsOf(margin.weights().total(run, meter))) {
      Local weight = (Local) part.term();
      long factor = Math.multiplyExact(part.factor(), margin.unit());
      meter.charge((long) STEPS_PER_ENTRY * weight.pieces());
      for (int piece = weight.first(); piece < weight.last(); piece++) {
        long change =
            Math.multiplyExact(
                factor, Math.subtractExact(weight.values()[piece + 1], weight.values()[piece]));
        int event = run.first(weight.process()) + weight.end(piece) - 1;
        earlierEntries.add(lastEntry[event]);
        lastEntry[event] = changes.size();
        changes.add(change);
        accounts.add(account);
        account.looksLeft += LOOKS_PER_ENTRY;
        if (change < 0) {
          creditors.set(weight.process());
        }
      }
    }
  }

  /** Always false, so that the sweep goes on. */
  private boolean book(int event, PastSweep sweep) {
    for (int entry = lastEntry[event]; entry > 0; entry = earlierEntries.getInt(entry)) {
      Account account = accounts.get(entry);
      long change = changes.getLong(entry);
      if (account.holds() && change < 0) {
        account.processes.add(run.processOf(event));
        account.events.add(event);
        account.amounts.add(Math.negateExact(change));
      } else if (account.holds()) {
        account.margin += debtOf(change, account, sweep);
      }
    }
    return false;
  }

  private long debtOf(long rise, Account account, PastSweep sweep) {
    int[] processes = account.processes.elements();
    int[] events = account.events.elements();
    long[] amounts = account.amounts.elements();
    int count = account.events.size();
    int oldest = count;
    long debt = rise;
    while (debt > 0 && oldest > 0) {
      oldest--;
      if (sweep.has(processes[oldest], events[oldest])) {
        long used = Math.min(debt, amounts[oldest]);
        amounts[oldest] -= used;
        debt -= used;
      }
    }
    meter.charge(count - oldest);
    account.looksLeft -= count - oldest;
    int size = oldest;
    for (int at = oldest; at < count; at++) {
      processes[size] = processes[at];
      events[size] = events[at];
      amounts[size] = amounts[at];
      size += amounts[at] > 0 ? 1 : 0;
    }
    account.processes.size(size);
    account.events.size(size);
    account.amounts.size(size);
    return debt;
  }
}
