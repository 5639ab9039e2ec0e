# The files beside a run's logs

## The problem

A log under a wrong name is left out, and the run passes without it. Up to 3.1 the reader guessed from each other file's content whether it was such a log, a copy,
a quotation or a bystander. That took 1,040 lines (`StrayLogs`, `EmbeddedLines`, `Envelope`, `FileContent`), and some twenty entries in [bugs](bugs) are about them. Each fix for a
log that was left out rejected some sound run, and the other way round. Three such bugs were open, and no list of compressions could close the fourth.

## Options

| option | why not, or why |
| --- | --- |
| more formats and more signs | Brotli has no magic, and a failed assertion looks exactly like a log between words |
| reject every other file | breaks each generated run, which has `suite.toml` and `expected.json` |
| a manifest, or else text with no key of a log | chosen. The user states what was guessed, and the rule fits in one sentence |

## Decisions

- **The key may be escaped, spaced or coloured.** Taken literally, `"set":` misses Docker's `\"set\":`, a CSV's `""set"":` and the output of `jq -C`. 3.1 rejected the first and coloured lines, so those would have become false passes.
- **A client sends a stand-in.** In place of a file that breaks the rule, a packed folder has a few bytes under the same path that break it in the same way. The node applies the one rule and gives the same message, and no core dump travels. The Python client sends the files themselves, so it has no copy of the rule.
- **`--ignore` never hides a log,** a manifest or a library's mark of a lost event. `--ignore '*'` is then safe to type.
- **Logs that are acknowledged get a warning.** That holds for stored runs, and for the same logs sent again under their name. Clients up to 3.1 left harmless binary files out of the tar, so a node can't tell a file that is new from one that it never saw. With no warning, a run that 2.1 stored with a misnamed log would pass `--strict`.
- **`verify` needs `--ignore` repeated,** and its refusal names that option. Letting it check any report with a mere note was built and dropped: it then exited 0 for a pass of a run that has a misnamed log.
- **Files among runs are still told by their first bytes** (`FileSignature`), since `submit 'night/*'` must pass over a chart or a report, and no manifest speaks for that folder.

## The libraries' manifest

`RunLog` always wrote one. Logs that separate programs open had none unless somebody sealed the folder.

| option | why not, or why |
| --- | --- |
| write it when a log opens | its counts are wrong until the end, so a killed run is rejected, or sealed with no event |
| each log adds its own count when it closes | needs a lock across languages and machines |
| the last log to close writes all the counts | chosen. It says no more than the `end` lines, so it seals no run that was unsealed |

Whoever has written looks at the logs again, and writes again if they differ, so a stale writer mends what it has overwritten. Each close reads the tails of the logs up to the first that has not ended.

## A manifest's skew

A question now tells a skew that nobody has stated from a stated `inf`, and `Question.on` resolves it against the run. The digest of a run takes the skew in only if there is one, so stored digests stay.
A night's wording of a question is `inf` for both, as it was stored.

## What it costs

An empty file named like an archive is text, and no longer rejects a run. Neither does an archive in base64. A manifest catches both.

Without a manifest the other files are read whole. A check of a tiny run beside 500 MB of JSON output took 18.3, 19.2 and 19.3 s in 3.1, on four cores of a busy machine. The rule's pattern alone took 10.7, 11.2 and 12.1 s,
timed alternately with that. With a plain search for the keys before it, it took 6.7, 7.2 and 7.8 s. That is far from the disk's speed, and left so: a manifest or `--ignore` makes it nothing.
