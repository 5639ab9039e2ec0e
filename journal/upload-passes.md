# How often an upload is read and hashed

**Problem.** 3.1 cost 1.28 times what 3.0 did for a payments run. It decompressed every upload to a batch a second time, for the digest that notices one run under two names.
It also hashed a tar nine times on its way to three copies, since every check of a scratch file was another SHA-256.

## Measurements

Nodes' CPU for a run with one trivial question. Each build had three one-core nodes with TLS, and the clusters took turns of six uploads, three at a time, after one turn to warm up.
The runs were `payments.py generate --processes 200 --events 2000000`, with new seeds 7101 and 7102: 76 MB as a tar, and 576 MB of text. The machine was busy, with a load of 11 at the start and 45 at the end, on 32 cores, so compare within a turn.
[`turns.py`](trials/upload-passes/turns.py) is the script. Each row adds one change to the row above.

| | s a run, in five turns | mean | gain by itself, worst to best turn | MB read, from files and sockets |
| --- | --- | --- | --- | --- |
| 3.1 | 4.41, 4.29, 4.27, 4.77, 5.03 | 4.55 | | 1,181 |
| 4.0 before these changes | 4.51, 4.68, 4.34, 4.79, 5.39 | 4.74 | | 1,181 |
| the digest in the parser's pass | 3.94, 3.77, 4.15, 4.07, 3.83 | 3.95 | 0.79 (0.19 to 1.56) | 1,029 |
| reading back by CRC | 3.61, 3.38, 3.81, 4.02, 3.29 | 3.62 | 0.33 (0.05 to 0.54) | 1,029 |
| two checks fewer | 3.53, 3.42, 3.65, 3.82, 3.40 | **3.56** | 0.06 (−0.11 to 0.20) | 877 |

That is **0.78 of 3.1**, and 0.68 to 0.85 by turn. The last gain is within the noise; only its bytes are certain. 3.0 was not in these turns, and small runs, which take the first change too, were not timed.
The client does nothing new.

## What was chosen

**The digest is still SHA-256 of the text,** now taken from the parser's buffers. A trial had used two CRCs, at 0.06 s where SHA-256 takes 0.40. But catalogs hold 3.1's digests, some of runs
whose logs have expired, so they can't be computed again. And an equal digest lets an upload take another's place in a batch, which a checksum that anybody can match must not decide.
A repeated upload is not parsed, so it still gets a pass of its own.

**Each node hashes a new file once,** and takes two CRCs, 64 bits in all, from the same buffers. Later checks of the scratch file, and the read-back after its sync, use those.
They ask whether this node's disk has changed some bytes, which the same CRCs already answered for an upload that had just arrived. A replica still holds what it receives against the SHA-256, and so does every read of a stored file.

**One check covers parsing and choosing the stored form,** and the guess at a run's memory is checked only if it fails. A wrong guess costs time at worst, since only the full limit can reject a run.

| passes over a tar that is not passed on | 3.1 | now |
| --- | --- | --- |
| decompressed | 2 | 1 |
| SHA-256 | 9 | 3 |
| read from a file | 12 | 8 |

The aim had been three reads as well. The eight are the owner's hash, the parse, the check after it, two sends, and three read-backs. The sends and read-backs are what three sound copies take,
and the last row of the measurements puts a pass with CRCs at about 0.03 s.

`disk-faults`, which flips a bit in each scratch file and fails each sync, passes unchanged.

## What is left, largest first

1. Decompressing and parsing JSON, which is most of the 3.56 s. See [column-reader](column-reader.md).
2. The text's SHA-256, 0.40 s at this machine's 1.45 GB/s. Column logs have an eighth of the bytes.
3. A job that moves to another node, or a new question about a stored run, hashes the stored file before and after parsing it (`ReplicaReader.read`). The second could be a CRC, for about 0.05 s.
4. The owner's hash could be the check after the parse, for one read fewer.
