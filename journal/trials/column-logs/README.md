# Trials of column logs

[The specification](../../column-logs.md) has their results. Nothing here is part of the product.

| | |
| --- | --- |
| `codec.py` | an encoder and a decoder for the specification as it stands |
| `try_codec.py` | round trips, damaged files, and sizes |
| `try_tape.py` | a model of the tape's protocol, killed at every step |
| `turns.py` | nodes' CPU for each encoding and build, in turns; [column-reader](../../column-reader.md) has its results |
| `Turns.java` | the same for loading alone, in one JVM |
| [`prototype/`](prototype/README.md) | fast writers and a loader in Java, C++ and Python, against `7c4b92d1`. They follow an earlier draft, `prototype/SPEC.md`, and gave all the timings |
