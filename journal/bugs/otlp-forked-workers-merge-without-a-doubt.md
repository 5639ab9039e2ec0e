# Forked workers were one process, with no doubt

**Found by** an independent test of the connectors.

**How it showed.** Python workers that inherited their parent's resource were merged, and their race passed `--strict`.

**Cause.** A resource with a host and a pid was trusted, and the SDKs' counts were added up.

**Fix.** Two cumulative counts with one resource and the same labels, but different starts, are the doubt `merged-instances`.

**Test.** `SpanCountsTest`.

**Cost.** An instance that restarts under its id has the doubt too. Forks that export deltas still don't show.
