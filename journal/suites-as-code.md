# Suites as code

**The problem.** Tollgate's suite needed a template engine for 11 parameters, and spelt `sum(a.captured_sum for a in procs("az-*"))` three times.
Nobody could share Raft's properties, and nothing showed that a question could fail at all.

## Where to expand

| option | for | against |
| --- | --- | --- |
| in the text, by search and replace | 20 lines | captures names, and errors point into text that nobody wrote |
| in the syntax tree | the usual way | a glob, a list, a divisor and a variable's name are not expressions here, so each needs its own case. The parser must know whether an argument is a state, a message or a key before it can parse a body. And `verify` needs text, so the tree would need a printer |
| on tokens, before parsing | a parameter stands wherever a literal may, for free. The parser, the engine and the checker do not change | it must know the scope of `for`, a second time, and keep a source map |

I chose tokens. The parser already allowed spare parentheses around states, globs and lists, so "as if in parentheses" needed nothing.

- **Hygiene** is one rule: in the expanded text no bound name hides another, or a built-in one. One that would gets a suffix. A query that uses
  no parameter or definition is left exactly as written, so the suites of 1.0 never meet any of this.
- **An unused definition can't be parsed**, since only a use says what its arguments are. Trying every kind for every argument is exponential,
  and guessing could refuse a legal suite. So it gets the checks that are sure: brackets, operands and operators in turn, known names, the
  number of arguments, and no cycle. `a < b < c` in a definition showed only once it was used, until [the parser learnt of unknown names](bugs/unused-definition-syntax-error.md).
- **The source map** gives each token a chain of frames, like a compiler's notes on macros. The same map serves errors (each definition on the
  way), reasons (`credits is 140`), and the warning about `x != x`, which must go by what is written: `low < high` is no slip when both are 5.
- **A stored suite keeps its definitions.** `submit` merges the files, but does not send expanded queries, or the cluster's verdicts would not
  speak in the user's words.
- **Two included files that disagree on a parameter are refused.** Letting the last one win would silently point one file's questions at the other's
  processes. The suites that we ship prefix their names for the same reason.

Tollgate's suite, rewritten with 16 parameters and 11 definitions, gave the same 60 statuses, methods and witnesses at full size. It took 60, 73 and 71 CPU
seconds, against 60, 73 and 66 for the original, side by side on a busy machine. Jazzer ran 1.1 million sets of definitions through expansion,
fitting and the source map in three minutes, and found nothing.

## Empty passes

An outside check showed that a wrong glob, `p.x != p.x` and a run with no events all passed with `--strict`.

- **Filters count, and other conditions don't.** `p.leads for p in procs if p.role == "gateway"` warns if no gateway has `leads`. But in
  `p.role == "gateway" and p.leads` that absence is the very thing that is being asked.
- **The reader had to change.** It kept only changes to maps, so a process that logged `{}` looked like one that had never heard of the map.
- **The 3.6 s warning was also false.** On one question about the quorum store, the search for a process that reads an unset integer used up
  its allowance, and "maybe" was reported as "yes". Running out now says nothing. And most guards on a message start with its kind, which is
  now read straight from the column: that question's warnings take 59 ms, and a question of the message queue went from 497 ms to 60.

The healthy runs get no warning. The share of a whole check's profile samples that is spent on warnings:

| payments | Tollgate | message queue | quorum store | yardstick |
| --- | --- | --- | --- | --- |
| 1.0% | 0.1% | 0.8% | 0.4% | 0.9% |
