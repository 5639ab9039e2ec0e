package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Payments by two-phase commit, with timeouts, restarts, and banks that may forget what is over.
 * The truth is the definition of atomic commitment: one outcome, which every participant that has
 * prepared reaches, and which is a commit only after all have prepared.
 */
final class CommitSimulator {
  enum CommitBug {
    NONE,
    ABORTS_ON_TIMEOUT,
    COMMITS_ON_TIMEOUT,
    LOSES_PREPARED,
    LOSES_DECISION,
    COMMITS_ON_FIRST_YES,
    COMMITS_ON_SILENCE,
    SENDS_THE_OPPOSITE,
    STANDBY_ABORTS,
    NEVER_RESENDS,
    LOGS_OTHER_WORDS,
    APPLIES_TWICE,
    MISINFORMS_CLIENT,
    STALLS,
    ASKS_IN_OTHER_WORDS,
    ASKS_IN_ANOTHER_FIELD,
    STALLS_AND_LOSES_PREPARED
  }

  private static final String COORDINATOR = "coordinator";
  private static final List<String> BANKS = List.of("bank-a", "bank-b", "bank-c");

  private static final class Payment {
    private String id;
    private List<String> banks;
    private Boolean decision;
    private Boolean told;
    private Step asked;
    private final Map<String, Step> prepared = new HashMap<>();
    private final Set<String> votes = new HashSet<>();
    private final Map<String, Boolean> outcomes = new HashMap<>();
    private final Set<Boolean> everDecided = new HashSet<>();
  }

  private final Simulation simulation;
  private final CommitBug bug;
  private final boolean forgets;
  private final boolean twoBanks;
  private final int trouble;
  private final boolean asksWithoutFields;
  private final List<Payment> payments = new ArrayList<>();
  private final Map<String, Map<String, String>> phases = new HashMap<>();
  private final Map<String, Integer> balances = new HashMap<>();
  private boolean broken;
  private boolean appliedTwice;
  private boolean lackedVotes;
  private boolean answeredLate;
  private boolean doubtedLong;

  CommitSimulator(Simulation simulation, CommitBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    forgets = simulation.chance(50);
    twoBanks = simulation.chance(50);
    trouble = simulation.oneOf(List.of(0, 10, 30));
    asksWithoutFields = !bug.name().startsWith("ASKS_") && simulation.chance(25);
  }

  List<Truth> play() {
    for (String bank : BANKS) {
      phases.put(bank, new TreeMap<>());
      balances.put(bank, bank.equals("bank-c") ? 0 : 100);
      simulation.init(bank, "txn", fields(), "balance", balances.get(bank));
      simulation.after(simulation.below(8), () -> restart(bank));
    }
    for (int count = simulation.below(4); count >= 0; count--) {
      Payment payment = new Payment();
      payment.id = "t" + payments.size();
      payment.banks = twoBanks ? BANKS.subList(0, 2) : simulation.someOf(BANKS);
      payments.add(payment);
      payment.asked = simulation.step("client");
      payment.asked.send(COORDINATOR, about(payment, "pay"), false, step -> begin(step, payment));
    }
    simulation.settle();
    List<Truth> truths = new ArrayList<>();
    truths.add(Truth.of(broken || !payments.stream().allMatch(CommitSimulator::isAtomic), "tpc_*"));
    if (twoBanks
        && bug != CommitBug.LOGS_OTHER_WORDS
        && payments.stream().anyMatch(it -> it.outcomes.containsValue(true))) {
      truths.addAll(ofRecipes());
    }
    if (stalls()) {
      truths.add(
          Truth.of(
              doubtedLong || payments.stream().anyMatch(this::endsLongInDoubt),
              "cookbook/in_doubt_too_long"));
      truths.add(Truth.of(answeredLate, "cookbook/answered_late"));
    }
    return truths;
  }

  private boolean stalls() {
    return bug == CommitBug.STALLS || bug == CommitBug.STALLS_AND_LOSES_PREPARED;
  }

  private boolean endsLongInDoubt(Payment payment) {
    return payment.prepared.values().stream()
        .anyMatch(
            it ->
                !payment.outcomes.containsKey(it.process)
                    && isLate(it, simulation.last(it.process)));
  }

  private static boolean isAtomic(Payment payment) {
    Set<Boolean> all = new HashSet<>(payment.everDecided);
    all.addAll(payment.outcomes.values());
    return all.size() == 1 && payment.outcomes.keySet().containsAll(payment.prepared.keySet());
  }

  private List<Truth> ofRecipes() {
    boolean leftInDoubt =
        payments.stream().anyMatch(it -> !it.outcomes.keySet().containsAll(it.prepared.keySet()));
    boolean split = payments.stream().anyMatch(it -> Set.copyOf(it.outcomes.values()).size() == 2);
    return List.of(
        Truth.of(split, "cookbook/atomicity"),
        Truth.of(lackedVotes, "cookbook/commit_without_votes"),
        Truth.of(bug == CommitBug.LOSES_DECISION && broken, "cookbook/decision_changes"),
        Truth.of(leftInDoubt, "cookbook/left_in_doubt"),
        Truth.of(appliedTwice, "cookbook/applied_twice"),
        Truth.of(
            payments.stream()
                .anyMatch(
                    it ->
                        Boolean.TRUE.equals(it.told)
                            && !it.banks.stream()
                                .allMatch(bank -> it.outcomes.getOrDefault(bank, false))),
            "cookbook/acknowledged_but_lost"),
        Truth.of(
            payments.stream()
                .anyMatch(it -> Boolean.FALSE.equals(it.told) && it.outcomes.containsValue(true)),
            "cookbook/declined_but_applied"),
        Truth.of(payments.stream().anyMatch(it -> it.told == null), "cookbook/never_answered"),
        Truth.of(split || appliedTwice, "cookbook/bank_total"));
  }

  private void begin(Step step, Payment payment) {
    for (String bank : payment.banks) {
      // A run in which no bank hears of anything has nothing to check.
      boolean mayBeLost = !payment.id.equals("t0") || !bank.equals(payment.banks.getFirst());
      if (asksWithoutFields) {
        step.send(bank, about(payment, "work"), mayBeLost && simulation.chance(trouble), _ -> {});
        step.send(
            bank, fields(), mayBeLost && simulation.chance(trouble), got -> vote(got, payment));
        continue;
      }
      Map<String, Object> request =
          bug == CommitBug.ASKS_IN_ANOTHER_FIELD
              ? fields("type", "prepare", "txn", payment.id)
              : about(payment, strikes(CommitBug.ASKS_IN_OTHER_WORDS) ? "PREPARE" : "prepare");
      step.send(
          bank,
          request,
          mayBeLost && simulation.chance(trouble),
          got -> {
            vote(got, payment);
            // Only a yes shows what the message meant.
            broken |= payment.prepared.containsKey(bank) && !"prepare".equals(request.get("kind"));
          });
    }
    simulation.after(
        12,
        () -> decide(simulation.step(COORDINATOR), payment, bug == CommitBug.COMMITS_ON_SILENCE));
  }

  private void vote(Step step, Payment payment) {
    String bank = step.process;
    boolean yes = !payment.outcomes.containsKey(bank) && !simulation.chance(trouble);
    if (yes) {
      payment.prepared.put(bank, step);
      enter(step, payment, "prepared");
      if (strikes(CommitBug.ABORTS_ON_TIMEOUT) || strikes(CommitBug.COMMITS_ON_TIMEOUT)) {
        simulation.later(
            () -> finish(simulation.step(bank), payment, bug == CommitBug.COMMITS_ON_TIMEOUT));
      }
    } else {
      finish(step, payment, false);
    }
    step.send(
        COORDINATOR,
        about(payment, yes ? "yes" : "no"),
        simulation.chance(trouble),
        got -> {
          if (yes) {
            payment.votes.add(bank);
          }
          if (!yes
              || payment.votes.containsAll(payment.banks)
              || bug == CommitBug.COMMITS_ON_FIRST_YES) {
            decide(got, payment, yes);
          }
        });
  }

  private void decide(Step step, Payment payment, boolean commit) {
    if (payment.decision != null) {
      return;
    }
    payment.decision = commit;
    logDecision(step, payment, commit);
    broken |= commit && !followsAllVotes(step, payment);
    boolean order = commit != strikes(CommitBug.SENDS_THE_OPPOSITE);
    lackedVotes |= order && !payment.votes.containsAll(payment.banks);
    payment.banks.forEach(bank -> announce(step, payment, bank, order));
    boolean paid = commit != strikes(CommitBug.MISINFORMS_CLIENT);
    step.send(
        "client",
        about(payment, paid ? "paid" : "declined"),
        strikes(CommitBug.NEVER_RESENDS),
        got -> {
          payment.told = paid;
          answeredLate |= isLate(payment.asked, got);
        });
    if (strikes(CommitBug.STANDBY_ABORTS)) {
      simulation.later(() -> logDecision(simulation.step("coordinator-2"), payment, false));
    } else if (simulation.chance(20)) {
      step.send(
          "coordinator-2", about(payment, "copy"), false, got -> logDecision(got, payment, commit));
    }
    if (strikes(CommitBug.LOSES_DECISION)) {
      broken = true;
      simulation.later(() -> simulation.step(COORDINATOR).label("crash").set("decision", null));
    }
  }

  private void announce(Step step, Payment payment, String bank, boolean commit) {
    boolean lost = simulation.chance(trouble);
    step.send(
        bank,
        about(payment, commit ? "commit" : "abort"),
        lost,
        got -> finish(got, payment, commit));
    if (lost ? bug != CommitBug.NEVER_RESENDS : simulation.chance(30)) {
      simulation.later(() -> announce(simulation.step(COORDINATOR), payment, bank, commit));
    }
  }

  private void logDecision(Step step, Payment payment, boolean commit) {
    payment.everDecided.add(commit);
    step.set("decision", fields(payment.id, word(commit ? "commit" : "abort")));
  }

  private void finish(Step step, Payment payment, boolean commit) {
    String bank = step.process;
    boolean inDoubt = "prepared".equals(phases.get(bank).get(payment.id));
    boolean again = commit && payment.outcomes.containsKey(bank) && bug == CommitBug.APPLIES_TWICE;
    boolean unheardOf = !payment.prepared.containsKey(bank) && !payment.outcomes.containsKey(bank);
    if (!inDoubt && !again && (commit || !unheardOf)) {
      return;
    }
    broken |= commit && !followsAllVotes(step, payment);
    appliedTwice |= again;
    doubtedLong |= inDoubt && isLate(payment.prepared.get(bank), step);
    payment.outcomes.put(bank, commit);
    enter(step, payment, commit ? "committed" : "aborted");
    if (commit) {
      int amount = (bank.equals("bank-a") ? -1 : 1) << 4 * payments.indexOf(payment);
      step.label("apply")
          .set(
              "last_txn",
              payment.id,
              "amount",
              fields(payment.id, amount),
              "balance",
              balances.merge(bank, amount, Integer::sum));
    }
    if (forgets) {
      simulation.later(
          () -> {
            phases.get(bank).remove(payment.id);
            simulation
                .step(bank)
                .label("forget")
                .set("txn", fields(payment.id, null), "amount", fields(payment.id, null));
          });
    }
  }

  private void enter(Step step, Payment payment, String phase) {
    phases.get(step.process).put(payment.id, phase);
    step.set("txn", fields(payment.id, word(phase)));
  }

  private void restart(String bank) {
    simulation.step(bank).label("crash").set("txn", null);
    for (int ticks = stalls() ? simulation.below(40) : 0; ticks > 0; ticks--) {
      simulation.step(bank).label("replay");
    }
    if (bug == CommitBug.LOSES_PREPARED || bug == CommitBug.STALLS_AND_LOSES_PREPARED) {
      phases.get(bank).values().removeIf("prepared"::equals);
    }
    simulation.step(bank).label("recover").set("txn", new TreeMap<>(phases.get(bank)));
  }

  private static boolean followsAllVotes(Step step, Payment payment) {
    return payment.prepared.values().stream().filter(vote -> vote.happenedBefore(step)).count()
        == payment.banks.size();
  }

  private static boolean isLate(Step from, Step to) {
    return Simulation.TICK * (to.time - from.time) > 1000;
  }

  private String word(String usual) {
    boolean other = bug == CommitBug.LOGS_OTHER_WORDS && simulation.chance(10);
    broken |= other;
    return other ? "other" : usual;
  }

  private static Map<String, Object> about(Payment payment, String kind) {
    return fields("kind", kind, "txn", payment.id);
  }

  private boolean strikes(CommitBug which) {
    return bug == which && simulation.chance(60);
  }
}
