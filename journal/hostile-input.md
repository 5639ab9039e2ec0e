# Input that is small on the wire and large on the heap

**The problem.** An outside check sent a 5 MB run with ten million map keys. It was within every limit, exhausted the heap, and got 503, so the client
sent it again for ever. A gzip of 260 KB did the same to the OTLP listener.

## The reader's count against the truth

The reader counts memory by fixed prices, so that a rejection depends on the logs alone. We had only ever tested that the count exceeds the size of the
*finished* trace. So we made one run for each thing that can be multiplied, with its tables just past a doubling, and bisected for the smallest heap that reads it. In MiB:

| many distinct | counted | heap needed |
| --- | --- | --- |
| strings, labels | 196, 184 | 128, 128 |
| variables, fields, maps | 204, 200, 156 | 224, 224, 200 |
| message ids: sent, received, unmatched | 120 each | 116 each |
| map keys of 1,000 bytes | 184 | 248 |
| **short map keys** | 172 | **404** |
| one id, sent four million times | 104 | **272** |
| changes that need all 64 bits; that lie far apart | 96; 100 | **212; 209** |
| a payments run; a run with many keys | 456; 632 | 422; 600 or more |

A node's heap is a third more than its limit, so only the bold rows matter. A key was in three hash tables at once: the parser's, the map's and the run's. Each
is now freed when its step is over, which brought 404 down to 227, and the two real runs to 360 and 493. Its price went from 128 to 176, at which ten million keys are over the default limit.
Nothing was added to the parser's loop.

| option for the other bold rows | |
| --- | --- |
| Double the prices of values and messages | The count of a real run is already above the truth, so small nodes would reject runs that fit |
| Count the bytes that the buffers really take | They depend on how the logs were divided among threads, and a rejection must not |
| A limit of its own on keys, strings, names and so on | Six more flags, and a run can be just under all of them |
| **When a node's heap is exhausted, read again with half the limit** | The heap is exhausted once, but the answer is 422. A run that counts as less than half was not to blame, and keeps its 503 |

Only the last was built. The check's attack, six connections for two minutes beside a night's uploads on three one-core nodes, then got 29 times 422, and no node ran out of memory.

## The OTLP listener

Two bytes of protobuf are an empty span, and 64 MiB of them were thirty million objects before our code saw the first. The listener now walks the bytes and counts
the fields before it lets the library build anything; Jackson can count tokens by itself. Looking for relatives found that nothing bounded the spans that are kept, except their number, nor
the bodies that are read at once. Those get 503 and are not queued: HTTP/2 streams share a window, so a waiting one could stall those that are being read.
