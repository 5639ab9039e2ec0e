# Values had no single form

**Found by** an independent test of the Jepsen importer.

**How it showed.** All `#inst` values of one second were equal, and in transactions `1N` differed from `1`.

**Cause.** Some code compared the library's objects, and some their `toString`. Tags were dropped.

**Fix.** `EdnValues` gives each value one form while it is read: integers are narrowed, instants and decimals normalised, and tags kept.

**Test.** `ImportJepsenTest` has instants, tags, decimals, and `1N` as a value and as a key.

**Cost.** Nothing.
