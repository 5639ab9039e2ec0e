# `import jepsen` ignored `:index`

**Found by** an independent test of the Jepsen importer.

**How it showed.** Clients' files that were joined with `cat` passed a stale read, and failed its healthy twin.

**Cause.** The index was read only to drop a repeated entry.

**Fix.** An index that does not rise refuses the history. Where there is only `:time`, a call that ends before an earlier one began is a doubt: the times may come from several clocks, so they can't refuse it.

**Test.** `ImportJepsenTest` has a falling index, and the doubt `odd-times`.

**Cost.** Such files must be sorted first. Sorting them in the importer would also interleave two histories that were joined by mistake.
