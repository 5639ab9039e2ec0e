# A derived variable overflowed in a loop that never ran

**Who found it.** An independent test of the engine.

**How it showed.** `any(e.deadline + 5 < 100 for m in sends(e))` made its question `invalid` because of an event that sent nothing. `verify` then refused `check`'s own report.

**Cause.** The engine and the checker both test a condition as early as its names allow, and took an overflow there for the rule's.

**Fix.** An overflow in a moved test rules nothing out. The bindings that are left then meet all conditions in their written order. Not moving such conditions would have been simpler, but a guard like `e.n - prev(e).n > 0` is what keeps a loop over a whole map affordable.

**Test.** `RewritesKeepAnswersTest`, with rules that must and must not overflow.

**Cost.** One test of a flag for each binding.
