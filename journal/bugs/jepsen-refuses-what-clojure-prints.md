# `import jepsen` refused what Clojure prints

**Found by** an independent test of the Jepsen importer.

**How it showed.** Keywords such as `:50ms`, ratios, `##Inf` and `#object[…]` refused the file, in any field. So did an unsigned 64-bit number in JSON.

**Cause.** edn-java reads strict EDN, and Jepsen writes with Clojure's printer.

**Fix.** `EdnReader` needs only brackets and strings to be well formed, and keeps any form that it does not know as text. Clojure's own reader of EDN was not tried: it would bring the whole runtime, and by its documentation reads no patterns or vars.

**Test.** `ImportJepsenTest` has an entry with each such form.

**Cost.** 170 lines of our own, for one dependency fewer.
