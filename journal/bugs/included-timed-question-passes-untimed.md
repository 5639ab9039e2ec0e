# An included question that read `timed` passed without its bound

**Who found it.** An independent test of the fix of [manifest-skew-beats-including-suites-skew](manifest-skew-beats-including-suites-skew.md), which caused it. It was never released.

**How it showed.** With `skew = 5` in both the including suite and the manifest, `possibly timed and …` was `never_held`.

**Cause.** The question had become unbounded, and `IncludingFiles` did not know that `timed` depends on the bound. Without a manifest's skew, 4.0 had that hole too.

**Fix.** Such a suite is refused, with the way out.

**Test.** `SkewOptionTest.anIncludedQuestionThatReadsTimedIsNotLeftWithoutABound`.

**Cost.** Such suites need `--skew`, or the line in the included file.
