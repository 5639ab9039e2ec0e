# Suspicions about the text of queries

- **`Expander.writeName` renames a bound `procs` or `inflight`.** True: once a query used a parameter, a later `for q in procs` was renamed too, and
  was a syntax error. Those two now stay as they are where they stand for a domain. Three cases of `DefinitionsTest` show it.
