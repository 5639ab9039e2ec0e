package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Accounts that pay each other. The truth is an audit of the books after each event. */
final class MoneySimulator {
  enum TransferBug {
    NONE,
    CREDITS_TWICE,
    FORGETS_TO_DEBIT,
    REFUNDS_ON_TIMEOUT,
    RESTARTS_FROM_OPENING_BALANCE,
    OVERDRAWS,
    LOGS_ANOTHER_KIND,
    LOGS_ANOTHER_FIELD
  }

  private static final Map<String, Integer> OPENING = Map.of("a", 100, "b", 100, "c", 0);
  private static final List<String> ACCOUNTS = List.of("a", "b", "c");

  private final Simulation simulation;
  private final TransferBug bug;
  private final Map<String, Integer> balances = new HashMap<>(OPENING);
  private int inFlight;
  private boolean unbalanced;
  private boolean overdrawn;
  private boolean paid;

  MoneySimulator(Simulation simulation, TransferBug bug) {
    this.simulation = simulation;
    this.bug = bug;
  }

  List<Truth> play() {
    for (String account : ACCOUNTS) {
      simulation.init(account, "balance", OPENING.get(account));
      simulation.after(
          2,
          () ->
              book(
                  simulation.step(account).label("restart"),
                  strikes(TransferBug.RESTARTS_FROM_OPENING_BALANCE)
                      ? OPENING.get(account) - balances.get(account)
                      : 0,
                  0));
    }
    for (int left = simulation.below(6); left > 0; left--) {
      simulation.later(() -> pay(simulation.step(simulation.oneOf(ACCOUNTS))));
    }
    simulation.settle();
    return List.of(
        Truth.of(unbalanced, "money_is_conserved"), Truth.of(overdrawn, "money_no_overdraft"));
  }

  private void pay(Step step) {
    int amount = 1 + simulation.below(90);
    if (amount > balances.get(step.process) && !strikes(TransferBug.OVERDRAWS)) {
      return;
    }
    boolean otherKind = strikes(TransferBug.LOGS_ANOTHER_KIND);
    // A run in which no transfer has the field is invalid.
    boolean otherField = paid && strikes(TransferBug.LOGS_ANOTHER_FIELD);
    paid = true;
    unbalanced |= otherKind || otherField;
    book(step, strikes(TransferBug.FORGETS_TO_DEBIT) ? 0 : -amount, amount);
    step.send(
        simulation.oneOf(ACCOUNTS),
        fields("kind", otherKind ? "pay" : "transfer", otherField ? "sum" : "amount", amount),
        simulation.chance(15),
        got -> book(got, strikes(TransferBug.CREDITS_TWICE) ? 2 * amount : amount, -amount));
    if (strikes(TransferBug.REFUNDS_ON_TIMEOUT)) {
      simulation.later(() -> book(simulation.step(step.process), amount, 0));
    }
  }

  private void book(Step step, int toBalance, int toWire) {
    int balance = balances.merge(step.process, toBalance, Integer::sum);
    step.set("balance", balance);
    inFlight += toWire;
    overdrawn |= balance < 0;
    unbalanced |= inFlight + balances.values().stream().mapToInt(it -> it).sum() != 200;
  }

  private boolean strikes(TransferBug which) {
    return bug == which && simulation.chance(50);
  }
}
