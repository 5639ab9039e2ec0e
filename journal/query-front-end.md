# Parsing queries, and fitting them to a run

## A parser by hand

The design allowed ANTLR "if its errors can be made good". I did not try it. The grammar is nine levels of precedence; what
takes the room is the errors that users will meet (`&&`, `'a'`, `True`, `a < b < c`, `m.from`, `p == q`), and those are
hand-written either way. One thing is not context-free: in `any(x.a for x in inflight)` the body comes before the `for` that
says what `x` is. With brackets matched beforehand, the parser jumps to the `for`, reads the domain, and comes back, so
every name is resolved in one pass.

Trees are at most 200 deep, so that every later stage may recurse. But a generated query may well add up 512 terms, which
as written is 512 deep. `and` and `or` are flat lists, and a long sum is regrouped in halves. That is safe because the
overflow rule bounds |a| + |b|, which no grouping changes.

Jazzer ran 1.3 million inputs through the parser and the fit, and 1.8 million through suites, three minutes each, and found
nothing. A plain test of extreme values did: Jackson 2.22's TOML reader turns the budget 9223372036854775807 into 6854775807,
and 10^18 into 0. Version 2.23 is right, and the test stays.

## Overflow

The contract allows `invalid` only if this run's magnitudes could overflow a term. "Largest value times number of
processes" is quick, but refuses `sum(p.big for p in procs)` when one process has 2^62 and the others 0. So that bound goes
first, and only if it fails are the domains walked member by member. Ordinary queries never reach the second pass.

## Warnings

A false alarm is not harmless: with `--strict` it fails a healthy run, and without it people learn to ignore warnings.

- **A string never equalled** is judged over the whole domain, not under the conditions around it. My first plan was to
  narrow it by them, but then `p.holds_lease and p.role == "client"` would warn in exactly the runs where all is well.
- **An integer never set** is the opposite: `p.role == "replica" and p.committed < 7` is how people leave clients out, so
  the conditions must count. A `sum` is exempt, since a 0 adds nothing.
- **A filter that never selects** is in general as hard as the query. For one process or one message it is easy, because
  every local state, and every message in flight, occurs in some consistent cut.

The last two share one small backtracking solver that prunes by ranges and ignores causality, and stops at the first
member that passes. The yardstick's suite gets no warning.

## Reasons

A reason walks the predicate as the user wrote it, at the witness, with the independent checker's evaluator. Having each
method explain itself would have given a dozen explanations, of rewritten formulas that the user never saw. It is made only
for verdicts that held against expectation, and from the trace alone, so a passing night pays nothing and a cluster's
report equals the local one. The text of log lines is fetched only by whoever displays it.

## What 2.0 added

- **States, messages and maps are references, not values.** The parser knows from the `for` clause which of them a name is, so
  `p == m` or `p + 1` is a syntax error with advice, and every later stage sees only integers, booleans and strings.
- **Names that 1.0 had are not hidden** by a bound name: `any(name(name) == "a" for name in procs)` was legal, and stays so. The new
  ones are hidden, as in Python.
- **What the run lacks becomes a literal.** `p.txn[p.mood]` reads the key `""` or `"0"`, depending on a type that only the suite's
  `unset` knows. Fitting replaces such reads by their zeros, so the engine needs only the run. The checker read all such names as 0, and so
  refused a true witness; it now has its own small rule for this. The test for that also found a wrong `never_held`: the join took
  `p.m[""]` and `p.m[0]` for one entry, because the string's code is 0.
- **"No value yet" is a warning only in imported runs.** In our own format a missing value is its type's zero by definition, and
  many healthy logs rely on that. An import can't know.
- **"True at the empty cut" costs nothing.** The first rule for `definitely` evaluates that cut anyway, and makes it the witness.
- **Time.** The search for a member that passes a filter is bounded by 8 terms for each event and message. Messages are numbered by
  sender, so it visits them with a large stride: otherwise a kind that only the last processes send is found last. A column is scanned
  for a string only until the string shows. The 49 payments questions are fitted to 2 million events in 0.33 to 0.45 s of CPU in a cold JVM
  (four tries on a busy machine), of which about 0.11 s is the one pass that checks `skew`; the aim was 0.2 s. They get no warning, and neither does the yardstick's suite.

Jazzer ran 1.5 million inputs through the new parser and fit in three minutes, and found nothing.

## Records as JSON

Proofs, reasons and diagnoses each had a writer and a reader by hand, 750 lines, and every new step of a proof had to be added to both. `RecordJson` binds
them by their components (4d99da89), in 300. Jackson's data binding would need fewer still, but I did not try it: starting it takes longer than a small
check, and every failure has a reason to write. A verdict's own keys stay by hand, since every check writes them and a schedule must be streamed. On a payments run with
bugs the reports were the same but for a join's `loops`, which are now plain lists.

I looked for more to delete in the parser, the warnings and the reasons, and found little. The interval evaluator serves both the overflow check and the warnings
already, and the walks in `check` are parts of one walk. What went: the cache of partly scanned columns, which gained nothing, and the simulation behind a diagnosis's
timestamp order, which is a sort by the greatest `ts` in each event's past.
