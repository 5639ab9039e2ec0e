package io.cutcheck.check;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Json;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Makes claims that are only just false, since those are the ones that a small bug lets through. It
 * moves a query's threshold to where the verdict flips, and asks again with less order and with
 * another skew. Wherever two such neighbours differ, each is given the other's evidence.
 */
final class NearMisses {
  private static final CheckOptions WITH_PROOFS = CheckOptions.DEFAULT.withProofs(true);
  private static final Pattern THRESHOLD = Pattern.compile("(?<=[<>=] )-?[0-9]+");
  private static final Pattern SMALL_NUMBER = Pattern.compile("(?<=[\\[,:])-?[0-9]{1,6}(?=[],}])");

  /** The parts of a proof that the checker must test, and not just follow. */
  private static final Pattern HINTS =
      Pattern.compile("\"(amounts|levels|after|before|chain)\":\\[-?[0-9]");

  private static final int ALTERED_COPIES = 6;
  private static final long BUDGET = 200_000;
  private static final int FARTHEST_MOVE = 256;

  final List<Claim> claims = new ArrayList<>();
  private final Random random;

  /** {@code logs} is where it has been written, if its claims are to go through {@code verify}. */
  record Subject(RandomRun run, Trace trace, Checker checker, Optional<Path> logs) {
    static Subject of(RandomRun run, Optional<Path> logs) {
      Trace trace = run.trace();
      return new Subject(run, trace, new Checker(trace), logs);
    }
  }

  private record Answer(Subject subject, Question question, Verdict verdict) {
    Proof proof() {
      return verdict.details().get(Verifier.PROOF) instanceof Proof proof && proof.gap() == null
          ? proof
          : Proof.UNAIDED;
    }
  }

  NearMisses(Random random) {
    this.random = random;
  }

  /** The relative is a run like the subject, on which the same query may get another verdict. */
  void add(String query, ClockSkew skew, Subject subject, Subject relative) {
    List<Answer> answers = new ArrayList<>();
    for (Answer atEdge : aroundEdge(query, skew, subject)) {
      String text = atEdge.question.query().text();
      answers.add(atEdge);
      ask(text, skew, relative).ifPresent(answers::add);
      if (skew.isBounded()) {
        String wider = skew.bound().orElseThrow().intValue() + 1 + random.nextInt(3) + "";
        ask(text, ClockSkew.parse(wider), subject).ifPresent(answers::add);
      }
    }
    for (int i = 0; i < answers.size(); i++) {
      Answer target = answers.get(i);
      Optional<Answer> donor = nearestOpposite(target, answers);
      if (i == 0 || donor.isPresent()) {
        addClaim(target, target.verdict.outcome(), target.proof(), true);
        addBareForgeries(target);
        donor.ifPresent(it -> addForgery(target, it));
      }
    }
  }

  /** Prefers the same query in another order, whose proof then has only its facts wrong. */
  private static Optional<Answer> nearestOpposite(Answer target, List<Answer> answers) {
    List<Answer> opposite =
        answers.stream().filter(it -> it.verdict.status() != target.verdict.status()).toList();
    return opposite.stream()
        .filter(it -> it.verdict.query().equals(target.verdict.query()))
        .findFirst()
        .or(() -> opposite.stream().findFirst());
  }

  /** The answers on both sides of the edge, or just that to the query if there is no edge. */
  private List<Answer> aroundEdge(String query, ClockSkew skew, Subject subject) {
    Answer near = ask(query, skew, subject).orElse(null);
    List<MatchResult> thresholds = THRESHOLD.matcher(query).results().toList();
    if (near == null || thresholds.isEmpty()) {
      return near == null ? List.of() : List.of(near);
    }
    MatchResult number = thresholds.get(random.nextInt(thresholds.size()));
    for (long move : new long[] {1, -1, 4, -4, FARTHEST_MOVE, -FARTHEST_MOVE}) {
      Answer far = ask(moved(query, number, move), skew, subject).orElse(near);
      if (far.verdict.status() != near.verdict.status()) {
        for (long nearMove = 0, farMove = move; Math.abs(farMove - nearMove) > 1; ) {
          long middle = (nearMove + farMove) / 2;
          Answer answer = ask(moved(query, number, middle), skew, subject).orElse(far);
          boolean isNear = answer.verdict.status() == near.verdict.status();
          near = isNear ? answer : near;
          nearMove = isNear ? middle : nearMove;
          far = isNear ? far : answer;
          farMove = isNear ? farMove : middle;
        }
        return List.of(near, far);
      }
    }
    return List.of(near);
  }

  private static String moved(String text, MatchResult number, long move) {
    return text.substring(0, number.start())
        + (Long.parseLong(number.group()) + move)
        + text.substring(number.end());
  }

  /** Nothing, if it is not decided quickly. */
  private static Optional<Answer> ask(String query, ClockSkew skew, Subject subject) {
    Question question = Question.adHoc(query).withSkew(skew).withBudget(BUDGET);
    Verdict verdict = subject.checker.check(question, WITH_PROOFS);
    if (verdict.status() == Status.FAILED) {
      throw new AssertionError(verdict.toJson() + " on " + subject.run.recipe());
    }
    return Optional.of(new Answer(subject, question, verdict))
        .filter(_ -> verdict.status().isDecided());
  }

  private void addForgery(Answer target, Answer donor) {
    Outcome outcome = donor.verdict.outcome();
    if (outcome instanceof Outcome.Held
        && target.question.query().modality() == Modality.DEFINITELY) {
      // A good forger finds a new witness, so that only the proof is at fault.
      String possibly = target.verdict.query().replaceFirst("definitely", "possibly");
      outcome =
          ask(possibly, target.question.skew(), target.subject)
              .map(it -> it.verdict.outcome())
              .filter(Outcome.Held.class::isInstance)
              .orElse(outcome);
    }
    addClaim(target, outcome, donor.proof(), false);
    for (int i = 0; i < ALTERED_COPIES && HINTS.matcher(donor.proof().toJson()).find(); i++) {
      addClaim(target, outcome, altered(donor.proof()), false);
    }
  }

  /** Moves one number of the proof a little: an event, an amount, a level or a bound. */
  private Proof altered(Proof proof) {
    String json = proof.toJson();
    List<MatchResult> numbers = SMALL_NUMBER.matcher(json).results().toList();
    String text =
        moved(json, numbers.get(random.nextInt(numbers.size())), random.nextBoolean() ? 1 : -1);
    try {
      return Proof.parse(new Json.Raw(text).toBytes());
    } catch (IOException _) {
      return proof;
    }
  }

  /** Those that need no neighbour: no proof at all, a schedule that is none, or a witness moved. */
  private void addBareForgeries(Answer target) {
    if (!(target.verdict.outcome() instanceof Outcome.Held held)) {
      return;
    }
    Trace trace = target.subject.trace;
    int[] cut = held.witness().cut();
    if (target.question.query().modality() == Modality.DEFINITELY) {
      var schedule = new Outcome.NamedSchedule(trace.processNames(), anySchedule(trace));
      Optional<Outcome.NamedSchedule> given =
          Optional.of(schedule).filter(_ -> random.nextInt(4) > 0);
      addClaim(target, new Outcome.Avoidable("forged", given), Proof.UNAIDED, false);
      return;
    }
    // The engine offers these steps only for runs far longer than these.
    Proof lockstep = Proof.of(new Derivation.Lockstep(Derivation.BOUNDS));
    Proof repayment = Proof.of(new Derivation.Repayment(Derivation.BOUNDS));
    Proof boxes = Proof.of(new Derivation.Boxes(Derivation.BOUNDS));
    for (Proof proof :
        List.of(Proof.UNAIDED, anyShortProof(cut.length), boxes, lockstep, repayment)) {
      addClaim(target, new Outcome.NeverHeld("forged", ""), proof, false);
    }
    cut[random.nextInt(cut.length)] += random.nextBoolean() ? 1 : -1;
    var truth = new BruteForce(trace, target.question.skew());
    if (trace.events().count() < 100
        ? !truth.isWitness(target.question.query(), cut)
        : !truth.isConsistent(cut)) {
      addClaim(
          target,
          new Outcome.Held("forged", Outcome.Witness.of(trace.processNames(), cut)),
          Proof.UNAIDED,
          false);
    }
  }

  /** Steps that need no evidence can be offered for any claim. */
  private Proof anyShortProof(int processes) {
    return Proof.of(
        switch (random.nextInt(8)) {
          case 0 -> new Derivation.Induction(Derivation.BOUNDS);
          case 1 -> Derivation.JOIN_AS_WRITTEN;
          case 2 -> Derivation.BOUNDS;
          case 3 -> new Derivation.Factoring(Derivation.BOUNDS);
          case 4 -> new Derivation.CountWeakening(Derivation.BOUNDS);
          default -> new Derivation.DirectMessages(random.nextInt(processes));
        });
  }

  /** It may break the order, leave out the end of the run, or have an event too many. */
  private Schedule anySchedule(Trace trace) {
    List<Integer> steps = new ArrayList<>();
    IntStream.of(trace.order()).map(trace.events()::processOf).forEach(steps::add);
    switch (random.nextInt(4)) {
      case 0 -> steps.sort(null);
      case 1 -> steps.subList(random.nextInt(steps.size()), steps.size()).clear();
      case 2 -> steps.set(random.nextInt(steps.size()), steps.getLast());
      default -> Collections.swap(steps, random.nextInt(steps.size()), steps.size() - 1);
    }
    Schedule.Builder turns = new Schedule.Builder();
    steps.forEach(process -> turns.run(process, 1));
    return turns.build();
  }

  private void addClaim(Answer about, Outcome outcome, Proof proof, boolean isTrue) {
    Subject subject = about.subject;
    claims.add(
        new Claim(
            subject.run, subject.trace, subject.logs, about.question, outcome, proof, isTrue));
  }
}
