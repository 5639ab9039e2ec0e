# `default=`, `timed`, and a report that is enough

**Problem.** Over nothing a `min` is 0, so "a leader within a second" passed when none was ever elected ([the bug](bugs/min-of-nothing-passes.md)).
The register suite needed to know whether a skew applies. And `verify` asked for `--suite` for true reports, and checked warnings only with it.

## The two forms

| option | cost |
| --- | --- |
| a default in `Expr.Aggregate`, and a node for `timed` | `Fold.MIN` or `Fold.MAX` is named in 21 files of the engine and the checker, many of which use "0 over nothing" in a rewrite. Each one that is missed is a wrong verdict. Counted, not built |
| **the parser writes both in older forms** | no evaluator changes. The generator's clauses are walked twice, unless the default is the literal 0 |

`min(G, default=X)` is `min(G) if any(true for G's clauses) else X`. `timed` is a boolean literal, whose value `Question` sets from its skew whenever one is made,
so a question with another skew can't keep the old value. The parser is shared by both opinions, so this rewrite has one opinion only; `DefaultAndTimedTest` has its values.

The copy doubles the filters, and those may have a default again: 50 levels are 2^50 parts. So a syntax tree may have eight parts for each token.

A bare `min` is `invalid` when it is fitted, and no syntax error, so that a stored suite opens. An earlier engine's final verdict on one is still proved, drawn and verified with the old meaning.

**A wrong guess:** that `timed` is enough for the suites' premise. A skew orders only events that have a `ts`, so clients that logged none passed as ordered, which 3.1 had failed.
`ts(…)` can't ask that, since it is `invalid` on a run without any. So `stamped(s)` is a fourth property of a state, in both opinions.

## The report

A verdict carries those names of `unset` and `unseen` that its query mentions. All of them would have been a file's whole list in each verdict.
An `invalid` verdict carries none, since the check for a misnamed map also reads names that the query does not mention.

Fitting alone does not give all warnings: the engine settles some, and gives those of `linearizable` and of the empty cut. So `verify` has each decided question
asked again with a budget of 0, and takes only the warnings. That costs one more pass of the fast methods, and can only add objections.
Their texts quote the query as written, so without the suite an expanded query is only held to having some warning.
