# An import's doubts stay with its run

**Problem.** Public ShiViz files and OTLP exports gave nine ways for a run to pass `--strict` that should not. In most, the importer had
noticed: it printed a note or a warning, exited 0, and wrote a run that knew nothing of it. Three things were decided in separate places:
what to print, whether to seal, and what a check says. Each earlier fix had joined two of them for one case.

**Where to keep a doubt.**

| option | result |
| --- | --- |
| leave the run unsealed for every doubt | not built: the check then blames a missing `end` line, and the cause is lost |
| a key in `manifest.json` | not built: a manifest seals the run, and the worst doubts must not |
| a file beside the logs | not built: the tar, the bucket reader, the Python client and the digest would each have to learn of it, and `cp *.jsonl` drops it |
| **a string in `init`, `cutcheck.doubt.KIND`** | is part of the logs, so it goes wherever they go, and `verify` audits it like any value |

`ImportDoubts` is now the one source of the warnings, the stored text and the seal. `verify` refuses a report that lacks one.

**Guesses are doubts too.** [span-order](span-order.md) kept them out of verdicts, since nearly every recording from the JavaScript SDK has some.
But a guess can hide an overlap, so that was a pass that nobody had chosen. Now somebody chooses: `--accept guessed-order`, once, at the import.
The recording of a correct lock then passes `--strict` as before. Lost events can't be accepted.

**Any missing parent unseals the run,** not only one that its flags call local. A caller that hangs never exports its span either, and older SDKs
set no flags. But a caller may also be a load balancer that nobody traces, so a remote one is a kind of its own, which can be accepted.

**Doubting less.** A service with no instance id would always be doubted. If only one span enters its process there can't be two instances, so
that is spared. Where resources differ in pid, pod or host, no doubt is needed: they become separate processes. A key that only some of the
resources have separates nothing, since an SDK may detect it late; that stays a doubt.

**The price.** Skipped text is a doubt, so of five real ShiViz logs one now needs `--accept skipped-input`, for a line of Akka's own. `ts` keeps its
fraction, so `ts()` warns of rounding; `--ts-unit ns` avoids that. Nanoseconds as the default would have changed the meaning of every existing `skew`.

**A last line without a line break** may be whole, or cut inside an event's text, which passed `--strict`. Doubting every such file would
fail whole ones for nothing, and `lost-events` could not be accepted. Sparing a text that an earlier event has too would pass `enter` for `enter twice`.
So `unended-line` is raised where the matcher touched the end of the input, unless the pattern's last group is the clock, which is whole if it parses;
and where an unmatched last line may be the start of one more event. All five real logs end with a line break.
