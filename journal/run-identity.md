# How a batch knows a run

**Problem.** A batch must count a run once, though it comes as a folder, a tar or a link, and though the first form has expired. It knew runs by the SHA-256 of their text.
Column logs have another text, so `submit` stated its JSON's hash in the converted file, and a node compared events with the stored run. That was the second bug in one place:
a run that `convert` had made counted twice once the JSON had expired, and the stated hash was only the sender's word.

| option | |
| --- | --- |
| `convert` states the hash too | it is still the sender's word, and does nothing for the way back, or for a library that writes both |
| hash each log as its JSON would be spelled | spelling a full-size run takes some 3 s, three times what reading its columns does |
| a sum of mixed facts, in any order | independent of the layout, and perhaps twice as quick. But anybody can match it, and an equal digest lets an upload take an expired run's place. Not built |
| **SHA-256 of the trace's columns** | chosen |

Both readers were already held to giving the same trace, down to its numbering, so `EventDigest` is one function that knows no encoding. `ColumnsAgainstJsonTest` now compares digests too.
That numbering was my mistake: it follows the order of the keys in a patch, so the first version took a run and its `jq -S` for two. The digest now sorts each patch, and numbers keys and strings as it meets them.
It covers what a question can see. Ids and `meta` are not in a trace, so two runs from one place that differ only in those are one run to a batch; the second gets 409 while the first is stored.

**It ties the catalog to the trace's layout.** `EventDigestTest` pins one digest. Whoever changes the layout must give the digest a new prefix, and treat the old one as 3.1's is treated here.

## What it costs and gains

Timed by itself on a warm, busy core, beside [the earlier profile](column-reader.md#on-nodes):

| | before | now |
| --- | --- | --- |
| a job, payments as JSON | 470 ms | 140 ms |
| a job, columns: payments; Tollgate | 50 ms | **140 ms; 250 ms**, and 130 for Tollgate before the patches were sorted |
| `submit` | about 400 ms, never timed | nothing |
| an upload that its batch has already | decompressed and hashed, on the storing node | nothing |
| a stored run that joins another batch | the same | **parsed** |

The nodes' CPU for a run, by [`turns.py`](trials/column-logs/turns.py) with seeds 9101 and 9102, after one turn to warm up, at a load of 40 to 64:

| | 3.1 | JSON under zstd | columns |
| --- | --- | --- | --- |
| payments | 5.49, 5.08, 5.57 | 3.73, 4.05, 3.54: 0.70, from 0.71 | 1.43, 1.62, 1.34: **0.27, from 0.23** |
| Tollgate | 4.87, 6.02, 5.37 | 3.99, 4.18, 4.17: 0.76, from 0.78 | 1.78, 2.05, 1.88: **0.35, from 0.30** |

**All four bars are now missed.** I had expected JSON to reach about 0.63, and the gain does not show. The earlier ratios are from other turns, and the two builds of 4.0 were not timed against each other.

A profile of Tollgate, half of it in each encoding, has no large part left that is ours. SHA-256 is 14% of all samples, and over a third of that is the scrubber's, which goes by the clock. zstd is 12%, reads and writes 8%, and the compiler 6%. No method of the readers has over 2%.

## Next

- Only an upload with an `origin`, or one that meets an expired member, is ever compared. The digest could be taken when a run expires or a second form comes, and so leave the path of a verdict.
- Hashing states as differences, and keys in two bytes, would save perhaps a third. After the release that needs a new prefix.

## Batches of 3.1

Their rows have digests of text, some of runs that are gone. Such a member is matched as before: by the upload's text, or by its events while it is stored. If it is gone, and column logs come from its place under another name, nothing can tell them apart.
That upload is rejected, with the way out. Counting it could pass a short batch, and taking it for the same could hide a run that had not been asked every suite. `upgrade/test_older_batches.py` has the three cases.
