# A picture that survives two million events

**The problem.** A witness of a full-size run is 512 numbers, and a night has 640,000 verdicts. Tools that put the whole history
into the page stop working long before our sizes. The bar was 1 MB for the witness view of 512 processes and 2 million events.

All times are from three local nodes on a busy 32-core machine. Options marked *on paper* were not built.

## Where an event goes

| time axis | why not, or why |
| --- | --- |
| the logs' `ts` (on paper) | optional, and may contradict the messages. Worse, the typical witness is an overlap that the timestamps deny |
| Lamport time from the start (on paper) | the cut is then a zigzag. When one process is far behind another, which is what many queries ask, no one window need show both at the cut |
| **Lamport time from the cut, both ways** | the cut is a straight line, and one window around it has every lane's deciding state |

The third is an honest picture: every upright line in it is a consistent cut, which `SpaceTimeDiagramTest` checks on 400 random runs and
queries. It costs two passes and four bytes an event. An avoiding schedule is the same diagram with each event's step as its
time, and the same test checks that the predicate is false at every line. The price is that distance means nothing, and that
two verdicts on one run have different pictures.

A column is a time at which an *open* lane has an event. So 500 folded processes leave no gaps, and columns depend on the lanes
but not on the window, so nothing jumps when the next window arrives. A window has at most 1,500 events and 1,500 messages.

| 512 processes, 2 million events | window | first call | next two |
| --- | --- | --- | --- |
| yardstick, a pair of processes | 41 KB | 0.94 s | 0.09 s |
| the same, 32 lanes and as wide as is allowed | 266 KB | 0.10 s | 0.11 s |
| payments, a sum of messages | 97 KB | 0.85 s | 0.11 s |
| payments, an avoiding schedule (trace in memory) | 23 KB | 0.57 s | 0.09 s |
| lopsided, a count | 49 KB | 1.48 s | 0.39 s, 0.34 s |
| lopsided, the end of its one huge log | 28 KB | 0.58 s | 0.57 s, 0.45 s |

With 64 KB of scripts and a report of 46 KB, the yardstick's witness view is about 150 KB, uncompressed. The first call is
mostly the parse. Traces keep no text, so each window decompresses its lanes' logs up to that point: that is the lopsided run's
half second. A node that holds no copy also fetches the tar again for each window, which these figures leave out.

## What the screenshots changed

The first version passed for correct and hid the violation three ways.

- It drew every message in flight that touched a lane, in full. An early cut leaves many behind: 2,146 in the pair's witness,
  and the 30 drawn covered the two values that mattered. Now only messages between open lanes and deciding ones cross the
  picture. The rest are stubs, and a count in the legend.
- It opened all lanes of a run of up to ten. For a backlog on one channel, six idle lanes and their traffic buried four arrows.
- It drew a band for every variable of the query, so the loudest thing on the screen was `role = "replica"`, in red from edge
  to edge. Variables that are only set by `init` now get no band.

## Grouping a night

Statuses are in the catalog, but a reason is in its report. Putting each verdict's key in the catalog too (on paper) would
multiply a check's record, for 14 nights, to serve one screen. Instead the counts come from the catalog and are always whole,
while the reports of troubled runs are opened for as long as the caller allows, and their keys kept in a 24 MiB cache.

For 20,000 tiny runs and 32 queries, 6,695 failing (`bench/page-load`), the digest is 6 KB. On the three nodes the counts alone
took 0.7 to 0.8 s, the first full grouping 4.8 to 5.5 s, and later ones 0.5 to 0.8 s. Full-size runs have larger reports, so
expect their first grouping to be slower; the page shows the counts meanwhile.

I had assumed that half a second was cheap. It is not when 200 people leave the page open, each call reading 20,000 records
from the keepers. With 200 calls at once to one node, three times each, alternately:

| | answered | the rest | time |
| --- | --- | --- | --- |
| each makes its own, two at a time | 75, 77, 104 | 503 | 20.5 s |
| **one is shared for twice as long as it took** (`recent=true`) | 200, 200, 200 | | 0.8, 0.6, 0.5 s |

The page polls the shared one. The Markdown digest is always made afresh.

## One page, three ways

`cutcheck view` runs a real one-node cluster in a temporary folder. A second, smaller server (on paper) would start sooner and
copy no logs, but would be a second implementation of every call. `--html` is the same scripts with the answers inside.
No framework: the page needs one helper that builds elements, and with no `innerHTML` anywhere the policy can require trusted
types, so that the browser itself refuses to turn a log's text into markup.
