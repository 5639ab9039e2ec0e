# Compressing plain logs

Plain logs took six times the disk and the network, and on a real cluster cut 1,694 runs an hour a core to 312.

| option | why not |
| --- | --- |
| compress each log, and store a tar of `.jsonl.zst` | reports would name `n1.jsonl.zst` where a local check names `n1.jsonl`, and the tar that comes back is not the one that was sent |
| `Content-Encoding` on the wire | saves only the client's link. The node must decompress, and then compress again for its disk |
| one zstd stream of the whole tar | the reader opens logs in any order, and in parallel, so each load would first unpack to disk |
| **the whole tar in zstd's seekable format** | chosen. Only this one was built |

A frame has at most 256 KiB, and each log starts a new one. The reader opens the file directly, `zstd -d` gives back the tar byte for
byte, and `submit` and the node write the same bytes, so a repeated upload is recognised by its hash. A node compresses only after the run
has proved valid, on the node that keeps it, and as part of the upload's share. Tars with under 4 MiB of plain logs are left alone.

One run of a payment cluster, 512 processes and 2 million events. CPU seconds of one thread, three tries after a first, on a busy machine:

| | bytes | compress | read |
| --- | --- | --- | --- |
| plain tar | 561 MB | | 1.2, 1.3, 1.3 |
| **seekable, level 1** | 65 MB | 0.9, 1.0, 0.9 | 1.7, 1.5, 2.9 |
| a tar of the harness's own `.zst` logs | 74 MB | | 1.8, 1.8, 1.5 |

A client can send this format too, so its table is distrusted: frames and their number are bounded, and damage is `malformed`.
