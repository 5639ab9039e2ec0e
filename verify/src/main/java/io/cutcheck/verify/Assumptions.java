package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.DeclaredAbsences;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Without the suite, a verdict says itself under what terms it was asked. This names those, and
 * holds its skew against the one that the user or the run states.
 */
record Assumptions(
    Trace trace,
    Optional<ClockSkew> chosen,
    QueryValidator validator,
    Optional<ReportVerifier.Engine> engine) {

  /** To a finding that is no refusal. */
  Finding added(Verdict verdict, Finding finding) {
    String note =
        finding.note() + (verdict.query().equals(verdict.expanded()) ? "" : " (as expanded)");
    if (!verdict.status().isFinal()) {
      return new Finding(finding.level(), note);
    }
    Question question;
    try {
      question = validator.questionOf(verdict);
    } catch (QueryError _) {
      return new Finding(finding.level(), note);
    }
    ClockSkew stated = chosen.orElse(ClockSkew.UNSTATED.in(trace));
    boolean differs =
        (chosen.isPresent() || stated.isBounded())
            && !stated.bound().equals(verdict.skew().bound());
    List<String> terms = termsOf(question, verdict, differs);
    var named =
        new Finding(
            finding.level(),
            terms.isEmpty() ? note : note + " (assuming " + String.join(", ", terms) + ")");
    return differs && !verdict.isUnexpected()
        ? under(stated, question.withExpect(verdict.expect()), verdict, named)
        : named;
  }

  private static List<String> termsOf(Question question, Verdict verdict, boolean skewDiffers) {
    List<String> terms = new ArrayList<>();
    if (skewDiffers || verdict.skew().isBounded()) {
      terms.add("skew = " + verdict.skew());
    }
    DeclaredAbsences.of(question)
        .unset()
        .keySet()
        .forEach(name -> terms.add(name + " may be unset"));
    if (verdict.expect() != Question.of(question.name(), question.query()).expect()) {
      terms.add("expect = " + verdict.expect().word());
    }
    return terms;
  }

  /** A pass under another skew, or no answer, may hide a failure under the stated one. */
  private Finding under(ClockSkew stated, Question question, Verdict verdict, Finding finding) {
    Optional<Verdict> again = engine.map(it -> it.decide(question.withSkew(stated), false));
    String advice = "if its skew is meant, give the --suite or --skew that check had";
    if (again.filter(Verdict::isUnexpected).isPresent()) {
      return Finding.unanswered(
          "it is for skew = %s, but under %s skew = %s it is %s; %s"
              .formatted(
                  verdict.skew(),
                  chosen.isPresent() ? "the given" : "the run's own",
                  stated,
                  again.get().status().word(),
                  advice));
    }
    boolean isTheSame =
        verdict.status() != Status.MEASURED
            && again.filter(it -> it.status() == verdict.status()).isPresent();
    return isTheSame || finding.level() != Finding.Level.IN_FULL
        ? finding
        : Finding.inPart("%s; not for skew = %s; %s".formatted(finding.note(), stated, advice));
  }
}
