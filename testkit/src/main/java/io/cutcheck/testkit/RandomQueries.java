package io.cutcheck.testkit;

/** A seeded stream of query texts, all of which fit every run of {@link RandomRuns}. */
public final class RandomQueries {
  private final RandomChoices random;
  private final RandomExpressions free;

  public RandomQueries(long seed) {
    random = new RandomChoices(seed);
    free = new RandomExpressions(random);
  }

  /** Any query, with either modality. */
  public String next() {
    return random.of("possibly ", "definitely ") + predicate();
  }

  /** A {@code highest} or a {@code lowest}. */
  public String peak() {
    return random.of("highest ", "lowest ")
        + random.make(this::term, () -> term() + " - " + term(), () -> free.number(3));
  }

  /** A query of one class, in one of several spellings. */
  public String next(QueryClass kind) {
    return modality(kind) + predicate(kind);
  }

  /** Any predicate: half are drawn from the grammar, half from the classes. */
  public String predicate() {
    if (random.chance(.5)) {
      return free.truth(random.between(2, 3));
    }
    String first = ofAnyClass();
    return random.make(
        () -> first,
        () -> first,
        () -> "not (" + first + ")",
        () -> "(%s) %s (%s)".formatted(first, random.of("and", "or"), ofAnyClass()));
  }

  /** A predicate of one class, without its modality. */
  public String predicate(QueryClass kind) {
    return switch (kind) {
      case LOCAL -> random.make(() -> free.local(free.named()), this::anyLocal);
      case CONJUNCTIVE, DEFINITELY_CONJUNCTIVE -> conjunction();
      case LINEAR -> random.make(this::channel, () -> conjunction() + " and " + channel());
      case DISJUNCTIVE -> conjunction() + " or " + random.make(this::conjunction, this::sum);
      case TWO_INTERVALS -> twoIntervals();
      case PAIR -> pair();
      case SUM -> sum();
      case SUM_EQUALS ->
          random.make(this::unitTerm, this::unitTerm, this::term) + " == " + random.between(0, 6);
      case SLICED ->
          regular()
              + " and "
              + random.make(this::sum, this::pair, this::twoIntervals, this::nonlinear);
      case DEFINITELY_DISJUNCTIVE -> random.make(this::anyLocal, () -> bothLocals("or"));
      case DEFINITELY_STABLE -> stable();
      case DEFINITELY_SUM -> random.make(() -> "", () -> regular() + " and ") + sum();
      case DEFINITELY_BAND -> band();
      case DEFINITELY_PAIR -> random.make(this::pair, this::twoIntervals, this::anyTwo);
      case PIVOTED -> pivoted();
      case SPANNED -> spanned();
      case SEARCH -> nonlinear();
    };
  }

  private String modality(QueryClass kind) {
    return switch (kind) {
      case SEARCH -> random.of("possibly ", "definitely ");
      default -> kind.name().startsWith("DEFINITELY") ? "definitely " : "possibly ";
    };
  }

  private String ofAnyClass() {
    return predicate(QueryClass.values()[random.between(0, QueryClass.values().length - 1)]);
  }

  private String over() {
    return " for p in " + free.group() + random.of("", "", " if p.role == \"replica\"");
  }

  private String flying() {
    return " for m in inflight" + (random.chance(.5) ? " if " + free.messageTest("m") : "");
  }

  private String anyLocal() {
    return random
        .of("any(%s)", "count(%s) > 0", "not all(not %s)")
        .formatted(free.local("p") + over());
  }

  private String bothLocals(String connective) {
    return "(%s %s %s)"
        .formatted(free.local("proc(\"n0\")"), connective, free.local("proc(\"n1\")"));
  }

  private String conjunction() {
    return random.make(
        () -> bothLocals("and"),
        () -> "all(%s%s)".formatted(free.local("p"), over()),
        () -> "all(%s for p in procs if %s)".formatted(free.local("p"), free.local("p")),
        () -> random.of("not any(%s)", "count(%s) == 0").formatted(free.local("p") + over()),
        () -> "min(p.%s%s) >= %d".formatted(random.of("x", "up"), over(), random.between(1, 2)));
  }

  private String quiet() {
    return random.of("not any(true%s)", "count(true%s) == 0", "all(false%s)").formatted(flying());
  }

  private String channel() {
    return random.make(
        this::quiet,
        () ->
            "count(src(m) == \"n0\" and dst(m) == \"n1\"%s) %s %d"
                .formatted(flying(), random.of(">=", "<="), random.between(1, 2)));
  }

  private String regular() {
    return random.make(this::conjunction, this::quiet, () -> conjunction() + " and " + quiet());
  }

  private String twoIntervals() {
    String holds = random.chance(.6) ? "@.lease" : free.local("@");
    String p = holds.replace("@", "p");
    String q = holds.replace("@", "q");
    return random.make(
        () -> "count(%s%s) %s".formatted(p, over(), random.of(">= 2", "> 1")),
        () -> "sum(1 for p in procs if %s) >= 2".formatted(p),
        () -> "any(%s and %s for p, q in pairs(%s))".formatted(p, q, free.group()),
        () ->
            "any(%s and %s and p.%3$s == q.%3$s for p, q in pairs(procs))"
                .formatted(p, q, random.of("term", "x", "mode")),
        () ->
            "any(%s and %s and name(p) != name(q) for q in procs)"
                .formatted(p, q)
                .transform(inner -> "any(" + inner + " for p in procs)"),
        () -> "any(%s for p in procs) and any(m.kind == \"lease\" for m in inflight)".formatted(p));
  }

  private String pair() {
    String relation =
        random.make(
            () -> "p.up > q.up + " + random.between(0, 3),
            () -> "p.lease and q.term > p.term",
            () ->
                "p.x %s q.x %s %d"
                    .formatted(random.of("+", "-", "*"), free.relation(), random.between(-4, 9)),
            () ->
                "%s and %s and p.x %s q.up"
                    .formatted(free.local("p"), free.local("q"), free.relation()),
            () -> "p.a and p.mode == q.mode and abs(p.x - q.x) > 2");
    return random.make(
        () -> "any(%s for p, q in pairs(%s))".formatted(relation, free.group()),
        () -> "(" + relation.replace("p.", "proc(\"n0\").").replace("q.", "proc(\"n1\").") + ")",
        () ->
            "max(p.%1$s%2$s) - min(p.%1$s%2$s) > %3$d"
                .formatted(random.of("up", "x"), over(), random.between(1, 5)));
  }

  private String sum() {
    String total =
        random.make(
            this::term,
            this::term,
            () -> "%s %s %s".formatted(term(), random.of("+", "-"), term()),
            () -> "%d * %s - %s".formatted(random.between(2, 3), term(), term()),
            () -> "sum(p.balance - 10 for p in procs) + sum(m.credits" + flying() + ")");
    return "%s %s %d"
        .formatted(total, random.of(">", ">", ">=", "<", "<=", "!="), random.between(-2, 12));
  }

  private String term() {
    return random.make(
        this::unitTerm,
        () -> "sum(m.credits" + flying() + ")",
        () -> "sum(p.x" + over() + ")",
        () -> "sum(p.x * p.up for p in procs if " + free.local("p") + ")");
  }

  private String unitTerm() {
    return random.make(
        () -> "count(" + free.local("p") + over() + ")",
        () -> "sum(p.up" + over() + ")",
        () -> "count(true" + flying() + ")");
  }

  private String stable() {
    int least = random.between(1, 4);
    return random.make(
        () -> "%s(p.up >= %d%s)".formatted(random.of("all", "any"), least, over()),
        () -> "sum(p.up%s) > %d".formatted(over(), least),
        () -> "count(lost(m)%s) >= %d".formatted(flying(), least));
  }

  private String band() {
    String value =
        random.make(
            this::unitTerm,
            this::term,
            () -> "%s(p.%s%s)".formatted(random.of("min", "max"), random.of("up", "x"), over()));
    int low = random.between(-1, 4);
    return random.make(
        () -> "%d <= %s and %2$s <= %d".formatted(low, value, low + random.between(0, 3)),
        () -> "%s in [%d, %d]".formatted(value, low, low + 1),
        () -> "%s == %d".formatted(value, low),
        () -> "%s %s %d and %s".formatted(value, random.of(">", "<"), low, anyLocal()),
        () -> "%s and %s".formatted(conjunction(), anyLocal()));
  }

  private String anyTwo() {
    return "any(p.%s %s q.%s + %d for p, q in pairs(procs))"
        .formatted(
            random.of("x", "up"), random.of(">", "=="), random.of("x", "up"), random.between(1, 4));
  }

  private String pivoted() {
    String related =
        random.make(
            () -> "q.%1$s %2$s p.%1$s".formatted(random.of("x", "up", "term"), free.relation()),
            () -> "q.%1$s == p.%1$s".formatted(random.of("a", "mode", "role")),
            () -> "abs(q.x - p.up) <= " + random.between(0, 3),
            () -> "q.role == p.role and " + free.local("q"));
    String whole =
        random.make(
            () ->
                "count(%s for q in procs) %s %d"
                    .formatted(related, free.relation(), random.between(1, 4)),
            () -> "sum(q.x for q in procs if %s) > %d".formatted(related, random.between(0, 8)),
            () -> "all(%s for q in procs)".formatted(related));
    return random.make(
        () -> "any(%s and %s for p in procs)".formatted(free.local("p"), whole),
        () -> "all(%s for p in procs) and %s".formatted(whole, anyLocal()),
        () -> "all(%s for p in procs(\"n0\")) and %s".formatted(whole, regular()));
  }

  private String spanned() {
    return random.make(() -> "", () -> "", () -> regular() + " and ")
        + random.make(
            () -> "%s * %s > %d".formatted(term(), term(), random.between(1, 40)),
            () -> "%s * %s < %d".formatted(unitTerm(), term(), random.between(-20, 0)),
            () -> "%s %% %d == %d".formatted(term(), random.between(2, 5), random.between(1, 2)));
  }

  private String nonlinear() {
    return random.make(
        () -> "%s * %s == %d".formatted(term(), term(), random.between(1, 12)),
        () ->
            "(%s + %s) %% %d == %d"
                .formatted(term(), term(), random.between(5, 11), random.between(0, 4)),
        () ->
            "abs(%s - %s) * max(p.x%s) > %d"
                .formatted(term(), term(), over(), random.between(4, 30)),
        () -> "any(p.a and count(dst(m) == name(p) for m in inflight) > p.up for p in procs)");
  }
}
