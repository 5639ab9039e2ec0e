# A manifest's skew overruled the including suite's

**Who found it.** A check of the promises; an independent test showed the false pass.

**How it showed.** With `skew = 50` at a suite's top and 1 in the manifest, an included question was asked under 1, and a failing run passed `--strict`.

**Cause.** `IncludingFiles` allowed a question without a skew because it took that for unbounded. Later the question got the manifest's.

**Fix.** When the suite is read, such a question is marked as unbounded if any file above it states a skew.

An independent test of that found a new false pass: `timed` is false without a bound, so an included `timed and …` passed. Such a question now has its suite refused, like one with `before`.

**Test.** `SkewOptionTest` tries each top line, two depths, `--skew` and a bundle.

**Cost.** Some runs that passed now fail, also by cuts that the suite's bound would exclude. A suite that a cluster has stored must be sent again.
