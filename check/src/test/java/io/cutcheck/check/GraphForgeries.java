package io.cutcheck.check;

import io.cutcheck.detect.order.CutSchedules;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomGraphQueries;
import io.cutcheck.testkit.RandomGraphRuns;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomServices;
import io.cutcheck.verify.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * True and false claims about the forms with generators. A false one has the opposite status, with
 * no evidence or with that of the same query under another skew or on a run like it; or the right
 * status, with a key or a schedule that brute force rejects.
 */
final class GraphForgeries {
  private static final CheckOptions WITH_PROOFS = CheckOptions.DEFAULT.withProofs(true);
  private static final List<GraphNode> KEYS =
      Stream.of("x", "y").map(key -> new GraphNode(List.of(key), false)).toList();

  private final List<Claim> claims = new ArrayList<>();
  private final NearMisses.Subject subject;
  private final NearMisses.Subject relative;
  private final boolean isSmall;

  private GraphForgeries(RandomRun run, RandomRun relative, boolean isSmall) {
    this.subject = NearMisses.Subject.of(run, Optional.empty());
    this.relative = NearMisses.Subject.of(relative, Optional.empty());
    this.isSmall = isSmall;
  }

  /**
   * @param loosen gives a run with the same events and less order
   */
  static List<Claim> of(int seed, UnaryOperator<RandomRun> loosen) {
    List<Claim> claims = new ArrayList<>();
    RandomGraphQueries queries = new RandomGraphQueries(seed);
    for (int part = 0; part < 3; part++) {
      RandomRun run =
          part < 2 ? RandomGraphRuns.small(2L * seed + part) : RandomGraphRuns.of(seed, 6, 36);
      RandomRun looser = loosen.apply(run);
      GraphForgeries forgeries =
          part == 1
              ? new GraphForgeries(looser, run, true)
              : new GraphForgeries(run, looser, part == 0);
      Stream.generate(part < 2 ? queries::next : queries::fast).limit(8).forEach(forgeries::add);
      claims.addAll(forgeries.claims);
    }
    RandomServices questions = new RandomServices(~seed);
    for (int part = 0; part < 2; part++) {
      RandomRun run = RandomServices.run(2L * seed + part, 3, part == 0 ? 10 : 14);
      GraphForgeries forgeries = new GraphForgeries(run, loosen.apply(run), part == 0);
      Stream.generate(questions::next)
          .limit(6)
          .forEach(it -> forgeries.addWithOrders(it, new Random(seed)));
      claims.addAll(forgeries.claims);
    }
    return claims;
  }

  /** Besides, the opposite status with orders, anchors and excerpts that are made up. */
  private void addWithOrders(Question question, Random random) {
    add(question);
    Verdict verdict = subject.checker().check(question, WITH_PROOFS);
    int events = subject.trace().events().count();
    if (verdict.status() == Status.HELD
        || verdict.status() == Status.INVALID && !question.skew().isBounded()) {
      addWithOrdersThatWork(question);
    }
    for (Outcome outcome :
        verdict.status().isDecided()
            ? opposites(question, verdict).limit(2).toList()
            : List.<Outcome>of()) {
      for (int tries = 0; tries < 3; tries++) {
        int[] places = random.ints(random.nextInt(3 * events), 0, events).toArray();
        Derivation steps =
            outcome instanceof Outcome.Held
                ? new Derivation.OrdersSearched(
                    Derivation.Repeats.values()[(tries + events) % 3],
                    random.nextInt(events),
                    Arrays.copyOf(places, tries))
                : new Derivation.OperationOrders(
                    new long[0], tries == 0 ? IntStream.range(0, events).toArray() : places);
        claim(question, outcome, Proof.of(steps), false);
      }
    }
  }

  /**
   * A pass by the timestamps, with orders that do in some other schedule, or with parts of those.
   */
  private void addWithOrdersThatWork(Question question) {
    Question lenient =
        question.withQuery(
            question.query().asking(Modality.DEFINITELY, question.query().predicate()));
    Outcome pass =
        question.query().modality() == Modality.POSSIBLY
            ? new Outcome.NeverHeld("forged", "")
            : new Outcome.Avoidable("forged", Optional.empty());
    int[] inTurn = IntStream.range(0, subject.trace().events().count()).toArray();
    List<int[]> orders = new ArrayList<>();
    IntStream.range(0, inTurn.length).forEach(length -> orders.add(Arrays.copyOf(inTurn, length)));
    for (String skew : List.of("0", "inf")) {
      Verdict donor =
          relative.checker().check(lenient.withSkew(ClockSkew.parse(skew)), WITH_PROOFS);
      switch (proofOf(donor).derivation()) {
        case Derivation.OperationOrders it -> orders.add(it.operations());
        case Derivation.TimestampOrders it -> orders.add(it.operations());
        case null, default -> orders.add(new int[] {0, 0, 0});
      }
    }
    orders.forEach(
        order -> claim(question, pass, Proof.of(new Derivation.TimestampOrders(order)), false));
  }

  private void add(Question question) {
    Verdict verdict = subject.checker().check(question, WITH_PROOFS);
    if (verdict.status() == Status.INVALID
        && question.query().judgesSchedules()
        && !question.skew().isBounded()) {
      claim(
          question,
          question.query().modality() == Modality.POSSIBLY
              ? new Outcome.NeverHeld("forged", "")
              : new Outcome.Avoidable("forged", Optional.empty()),
          Proof.UNAIDED,
          false);
    }
    if (!verdict.status().isDecided()) {
      return;
    }
    claim(question, verdict.outcome(), proofOf(verdict), true);
    Stream.of(
            relative.checker().check(question, WITH_PROOFS),
            subject
                .checker()
                .check(
                    question.withSkew(ClockSkew.parse(question.skew().isBounded() ? "inf" : "1")),
                    WITH_PROOFS))
        .filter(donor -> donor.status().isDecided() && donor.status() != verdict.status())
        .forEach(donor -> claim(question, donor.outcome(), proofOf(donor), false));
    opposites(question, verdict)
        .forEach(outcome -> claim(question, outcome, bareProof(question, outcome), false));
    if (verdict.status() == Status.HELD
        && question.query().modality() == Modality.POSSIBLY
        && question.query().predicate() instanceof Expr.And and) {
      for (int place = -1; place <= and.operands().size(); place++) {
        Proof proof = Proof.of(new Derivation.FalseOperand(place, Derivation.BOUNDS));
        claim(question, new Outcome.NeverHeld("forged", ""), proof, false);
      }
    }
    if (isSmall) {
      verdict.outcome().anyWitness().ifPresent(witness -> addWithOtherSchedule(question, witness));
    }
  }

  private Stream<Outcome> opposites(Question question, Verdict verdict) {
    Expr predicate = question.query().predicate();
    Optional<Outcome.NamedSchedule> own = Optional.of(CutSchedules.through(subject.trace()));
    if (verdict.status() == Status.HELD) {
      return Stream.of(
          question.query().modality() == Modality.POSSIBLY
              ? new Outcome.NeverHeld("forged", "")
              : new Outcome.Avoidable(
                  "forged", own.filter(_ -> !(predicate instanceof Tabular.NotLinearizable))));
    }
    Outcome.Witness end =
        Outcome.Witness.of(subject.trace().processNames(), subject.trace().events().fullCut());
    Stream<Outcome.Witness> witnesses =
        switch (predicate) {
          case Tabular.NotLinearizable _ ->
              KEYS.stream().map(end::withKey).flatMap(it -> Stream.of(it, it.withSchedule(own)));
          case Tabular.ForEach _ -> Stream.of(Outcome.Witness.NONE);
          default ->
              Stream.of(
                  subject
                      .checker()
                      .check(
                          question.withQuery(question.query().asking(Modality.POSSIBLY, predicate)),
                          CheckOptions.DEFAULT)
                      .outcome()
                      .anyWitness()
                      .orElse(end));
        };
    return witnesses.map(witness -> new Outcome.Held("forged", witness));
  }

  /**
   * The steps that need no knowledge of the run: that no graph is ever true, or that every event is
   * before every other.
   */
  private Proof bareProof(Question question, Outcome outcome) {
    Expr predicate = question.query().predicate();
    if (predicate instanceof Tabular.NotLinearizable && outcome instanceof Outcome.Held) {
      int events = subject.trace().events().count();
      return Proof.of(
          new Derivation.AnsweredBefore(
              IntStream.range(0, events * events).map(it -> it / events).toArray(),
              IntStream.range(0, events * events).map(it -> it % events).toArray()));
    }
    return question.query().judgesSchedules()
        ? Proof.UNAIDED
        : Proof.of(
            new Derivation.NoPath(
                predicate
                    .descendants()
                    .filter(Tabular.Graph.class::isInstance)
                    .map(Expr::span)
                    .toList(),
                Derivation.BOUNDS));
  }

  private void addWithOtherSchedule(Question question, Outcome.Witness witness) {
    if (witness.schedule().isEmpty()) {
      return;
    }
    BruteForce truth = new BruteForce(subject.trace(), question);
    Outcome.NamedSchedule own = CutSchedules.through(subject.trace());
    boolean isTrue =
        witness
            .key()
            .map(key -> truth.fails(question.query(), key, Optional.of(own.turns())))
            .orElseGet(
                () ->
                    truth.cutsOf(own.turns()).orElse(List.of()).stream()
                        .anyMatch(cut -> Arrays.equals(cut, witness.cut())));
    claim(
        question,
        new Outcome.Held("forged", witness.withSchedule(Optional.of(own))),
        Proof.UNAIDED,
        isTrue);
  }

  private static Proof proofOf(Verdict verdict) {
    return verdict.details().get(Verifier.PROOF) instanceof Proof proof ? proof : Proof.UNAIDED;
  }

  private void claim(Question question, Outcome outcome, Proof proof, boolean isTrue) {
    claims.add(
        new Claim(
            subject.run(), subject.trace(), Optional.empty(), question, outcome, proof, isTrue));
  }
}
