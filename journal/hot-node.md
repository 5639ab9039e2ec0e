# The hot node

**Problem.** With 80% of the uploads sent to one node of 12, throughput must stay at 80% of the even one. It had fallen to
0.87, 0.77 and 0.79. We blamed the hot node's ciphers and hashes, without a profile.

## The benchmark first

The clients were not the limit: they use 0.3 to 0.5 of a core. But a window opened five seconds after 36 uploads had
started at once, so it mostly saw that burst; and it was compared with one earlier window, in which the compilers were
still at work. `bench/cluster.py` now waits until the first wave is through, goes even, skewed, skewed, even, and says how
idle the nodes were. That last figure is the steady one: rates move by a tenth with the machine's neighbours.
`--suite` with one cheap query stands in for a future in which checking is faster.

## What the profile said

At 7.5 runs a second, the hot node's core went on:

| checking | SHA-256 | receiving | sending | the scratch file | handshakes | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 34% | 13% | 12% | 13% | 10% | 4% | 14% |

So it was not full of forwarding: a third went on runs that it had kept. I first took the hashing off it, and **things got
worse**, 8.3 runs a second against 10.1 with the cheap suite. A log of its decisions said why. Of a burst of 29 uploads it
had kept 25, and worked on them for 30 s while its peers idled. Each upload looked at the backlog, saw none, and only then
joined it. That race had always been there, and hashing between the two steps widened it.

## What changed

1. **An upload counts as soon as its place is chosen**: here, and in the bids of the peer that it is sent to (`Choice`), so a
   burst neither stays nor goes to one peer. The node's own backlog is read again after the bids, and their time limit starts
   with the first answer, since a node that hears from nobody is itself the slow one.
2. **Passing on counts as load** (`Strain`). Above one full-size run a second and core, a node's backlog is stretched, so it
   checks only when its peers have plenty. Below that nothing changes.
3. **The node that keeps a run hashes it.** Until then two CRCs, taken as the client's bytes come in, guard it, and are
   checked in the same pass that makes the SHA-256. It costs a run that stays one more read from the page cache.
4. **A strained node comes last for new copies**, unless that would cost a copy or a zone. They were 15% of its time.

Skewed against even, with TLS, fresh seeds and windows of 10 s, on an AMD EPYC. The first two rows took turns; the third
ran later. The two suites ran at once, on 16 cores each, and the cheap one ends sooner, which may flatter the full one's last even window.

| | full suite | nodes idle | one cheap query | nodes idle |
| --- | --- | --- | --- | --- |
| before (`65b5350`) | 0.99, 0.91, 0.86 | 1 to 4% | 0.75, 0.72, 0.74 | 11 to 26% |
| 1 to 3 | 0.93, 1.03, 0.99 | 0 to 1% | 0.75, 0.92, 0.84 | 11 to 26% |
| **all four** (`80d7135`) | 0.98, 0.91, 0.86 | 0 to 1% | **0.93, 0.88, 0.90** | 4 to 14% |

With the full suite the old code passes the mended benchmark too, and the rows differ by no more than the noise. What the
changes bought is room for faster checks, and bursts: the whole benchmark, with its first waves and last stragglers, took
151 to 165 s with 1 to 3, and 174 to 190 s before.

With windows of 20 s and the full suite alone, on a busy Xeon and older seeds, all four gave **0.94, 0.97 and 0.95**, with no
node idle. What is missing from 1 is about what the extra copy costs.

Elsewhere nothing was lost: even traffic made 6.9 to 7.8 runs a second with 1 to 3 against 5.7 to 7.0 before; with all four
the CPU ratio was 1.02 to 1.22 (before: 1.00 to 1.23), and an ad-hoc query took 2.6 to 3.0 times `zstd -t`, and 1.7 to 1.8 times
that under load. Plain `curl -T`, 120 uploads and 36 at a time, took 18 and 19 s skewed against 22 and 20 even; with TLS 24
and 21 against 21 and 21.

**The limit** is now about 0.1 s of the hot core for 28 MB with TLS: nine or ten uploads a second, or 2 Gbit/s each way. More
than half of it is the kernel's copying. Beyond that, clients must be given more than one address.

## What lost

| design | result |
| --- | --- |
| streaming through the hot node, with no file (`8c987ba`, removed by `57b5af8`) | an eighth less CPU an upload, and 12.1 and 11.1 runs a second against 11.2 and 10.4. But the bytes are gone once sent, so a peer's death becomes the client's 503, and a slow client holds a peer's place. Change 4 gained as much for nothing |
| four to eight TLS records to a system call, by subclassing Jetty's connection | nothing: 34 ms to receive 28 MB and 34 to send, against 32 to 37 and 30 to 36. The cost is by the byte. Never committed |
| AES-128 for AES-256 | not tried: the cipher's rounds are 5% of the hot node |
| copies checked by CRC, and not hashed again | not tried. It would save 3% of a run, but one wrong hash on the first node would then spoil all three copies of an acknowledged run |
| redirecting the client | plain `curl` does not follow |

## A node's CPU under even traffic

Reading and checking take 68%, moving and writing the three copies 13%, compiling 5%, SHA-256 4.5%, the collector 4%,
handshakes 1.3%, and the catalog 0.3% on a node that is no keeper. The one waste was G1's refinement thread, which spun for 1%
on a lock; nodes now run without it.

## Cold nodes

A new node's first six full-size runs, in CPU seconds, three trials side by side. Six warm ones take 7.7.

| | first six runs | spent beforehand |
| --- | --- | --- |
| as it is | 14.0, 11.4, 11.6 | |
| after a generated run of 100,000 events | 10.7, 11.0, 11.7 | 1.4 |
| after one of 500,000 | 9.9, 11.1, 11.3 | 2.1 |
| `AlwaysPreTouch` | 11.9, 11.2, 11.2 | a slower start |
| `-Xbatch` | 12.3, 12.5, 13.0 | |
| the JVM's own thresholds for the optimising compiler | 14.0, 14.2, 14.5 | |

The first trial made a warm-up look like a bargain, and the other two took that back. Being cold costs about 4 s once in a
node's life, and nothing cheap reliably wins more than half a second of it. **Left as it is.**

## The race had two more gaps

On a busy machine `aBusyNodePassesUploadsOn` then failed once: the node kept all twelve uploads. We did not replay it, but the code
had two gaps that allow it. An upload looked at the backlog and joined it in two steps, and it left the backlog after hashing, a moment
before it stood in line at the gate. In a new JVM a whole burst can wait in either gap for one class to load. Since `9471d6b` each is one step.
