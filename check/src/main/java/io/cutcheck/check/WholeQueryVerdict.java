package io.cutcheck.check;

import io.cutcheck.detect.SkewAwareDetector;
import io.cutcheck.detect.graph.Anomaly;
import io.cutcheck.detect.graph.KeyFailure;
import io.cutcheck.detect.graph.WholeQueryAnswer;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Fit;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Json;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.ParallelTasks;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * The way from the engine's answer of a {@code for ...: definitely} or a {@code not linearizable}
 * to its verdict.
 */
record WholeQueryVerdict(
    Checker checker,
    SkewAwareDetector detector,
    Certifier certifier,
    Question question,
    Fit fit,
    CheckOptions options) {
  private static final int FEWEST_EVENTS_FOR_A_THREAD = 1 << 16;

  Verdict verdict() {
    Trace trace = certifier.trace();
    Budget budget = options.budgetFor(question, trace);
    WholeQueryAnswer answer = judged(budget);
    Meter meter = certifier.meter(budget.remaining(), options.safePoint());
    Outcome outcome = answer.outcome();
    if (outcome instanceof Outcome.Invalid invalid) {
      if (certifier.verifier().hasValidOperations(question, invalid, meter)) {
        throw new Unconfirmed(
            question, "fitting", "its operations are valid, though " + invalid.message());
      }
      return Verdict.of(question, outcome, List.of());
    }
    List<String> warnings =
        Stream.concat(fit.warnings().stream(), answer.warnings().stream()).toList();
    Verdict verdict =
        Verdict.of(question, options.proofs() ? outcome : withoutSchedules(outcome), warnings);
    // A witness is always checked.
    if (outcome.status().isDecided()
        && (options.certify() || options.proofs() || outcome.anyWitness().isPresent())) {
      Verifier.Certificate certificate =
          certifier
              .verifier()
              .certify(
                  question,
                  outcome,
                  answer.derivation().map(Proof::of).orElse(Proof.UNAIDED),
                  meter);
      Finding finding = certificate.finding();
      if (finding.isRefused()) {
        throw new Unconfirmed(question, outcome.method(), finding.note());
      } else if (finding.isOpen() && outcome.anyWitness().isPresent()) {
        return verdict.withOutcome(Checker.unconfirmedWitness(outcome.method(), budget));
      }
      verdict = options.certify() ? Certification.add(verdict, finding) : verdict;
      verdict =
          options.proofs()
                  && (Verifier.needsProof(question.query(), outcome.status())
                      || answer.derivation().orElse(null) instanceof Derivation.OrdersSearched)
              ? verdict.withDetail(Verifier.PROOF, certificate.proof())
              : verdict;
    }
    Optional<Holds> holds =
        answer.anomaly().orElse(null) instanceof Anomaly it
                && it.kind() == Anomaly.Kind.OUT_OF_ORDER
                && question.query().modality() == Modality.POSSIBLY
                && Holds.suit(trace)
            ? Optional.of(Holds.of(trace, it.operations()))
            : Optional.empty();
    if (holds.isPresent()) {
      verdict =
          verdict.withOutcome(
              verdict
                  .outcome()
                  .withReplay(
                      verdict
                          .outcome()
                          .anyWitness()
                          .flatMap(Outcome.Witness::schedule)
                          .map(it -> it.withHolds(holds.get()))));
    }
    List<CutEvaluator.BoundMember> binding = membersOf(answer.binding());
    if (!binding.isEmpty()) {
      verdict = verdict.withDetail(Verifier.BINDINGS, described(binding));
    } else if (verdict.isUnexpected() && answer.anomaly().isPresent()) {
      GraphNode key = outcome.anyWitness().orElseThrow().key().orElseThrow();
      Reason reason =
          switch (answer.anomaly().get()) {
            case Anomaly anomaly -> new AnomalyReason(trace, question, anomaly).about(key);
            case KeyFailure.NoOrder it ->
                new DeadEndReason(trace, question, it.deadEnd()).about(key);
          };
      verdict =
          verdict.withDetail(
              Reason.DETAIL,
              holds
                  .flatMap(it -> it.inWords(trace, MessageIds.NONE))
                  .map(reason::withSentence)
                  .orElse(reason));
    }
    return checker.withCause(verdict, question, binding, options);
  }

  /** With a spare thread, the checker lists a long history meanwhile. */
  private WholeQueryAnswer judged(Budget budget) {
    Workers workers = options.workers().spillingTo(options.spill());
    var answer = new AtomicReference<WholeQueryAnswer>();
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> answer.set(detector.judge(fit.query(), question.skew(), budget, workers)));
    if (workers.ownThreads() > 1
        && options.certify()
        && question.skew().isBounded()
        && certifier.trace().events().count() > FEWEST_EVENTS_FOR_A_THREAD) {
      tasks.add(() -> certifier.verifier().prepare(question, options.safePoint()));
    }
    new ParallelTasks(tasks.size()).run(tasks);
    return answer.get();
  }

  private static Outcome withoutSchedules(Outcome outcome) {
    return outcome instanceof Outcome.Avoidable
        ? new Outcome.Avoidable(outcome.method(), Optional.empty())
        : outcome.withReplay(Optional.empty());
  }

  /** As a reason has them. */
  private Json described(List<CutEvaluator.BoundMember> binding) {
    var facts = new DecidingFacts(certifier.trace(), certifier.trace().events().fullCut());
    binding.forEach(facts::addBinding);
    return new AvoidableBinding(facts.bindings());
  }

  /** What the names of a leading {@code for} stand for at the full cut. */
  private List<CutEvaluator.BoundMember> membersOf(List<Binding> binding) {
    if (binding.isEmpty()) {
      return List.of();
    }
    int[] end = certifier.trace().events().fullCut();
    List<CutEvaluator.BoundMember> names = new ArrayList<>();
    Iterator<Binding> members = binding.iterator();
    for (Expr.Clause clause :
        ((Tabular.ForEach) question.query().predicate()).bindings().clauses()) {
      boolean isCurrent =
          clause.domain() instanceof Expr.Domain.Processes
              || clause.domain() instanceof Expr.Domain.ProcessPairs;
      for (String name : clause.domain().names()) {
        Binding next = members.next();
        names.add(
            new CutEvaluator.BoundMember(
                name,
                clause.domain(),
                next.member(),
                isCurrent ? end[next.member()] : next.state()));
      }
    }
    return names;
  }
}
