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
It covers what a question can see. Ids and `meta` are not in a trace, so two runs from one place that differ only in those are one run to a batch; the second gets 409 while the first is stored.

**It ties the catalog to the trace's layout.** `EventDigestTest` pins one digest. Whoever changes the layout must give the digest a new prefix, and treat the old one as 3.1's is treated here.

## What it costs and gains

From one profile of three nodes with Tollgate runs, on a busy machine, beside [the earlier one](column-reader.md#on-nodes):

| | before | now |
| --- | --- | --- |
| a job, JSON | 470 ms (payments) | 130 ms |
| a job, columns | 50 ms | **130 ms** |
| `submit` | about 400 ms | nothing |
| an upload that its batch has already | decompressed and hashed, on the storing node | nothing |
| a stored run that joins another batch | the same | **parsed** |

So columns pay about 5% more. Hashing states as differences would win back perhaps 40 ms, and was not tried.

## Batches of 3.1

Their rows have digests of text, some of runs that are gone. Such a member is matched as before: by the upload's text, or by its events while it is stored. If it is gone, and column logs come from its place under another name, nothing can tell them apart.
That upload is rejected, with the way out. Counting it could pass a short batch, and taking it for the same could hide a run that had not been asked every suite. `upgrade/test_older_batches.py` has the three cases.
