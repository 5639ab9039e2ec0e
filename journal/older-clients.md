# Refusing older clients

## The problem

Clients up to 3.1 have false passes that no node can see: 3.0 leaves `c.json` out of the tar. They send no version, and their `User-Agent` is that of every Java or Python program. Programs that follow 3.1's manual must keep working.

## Options

| option | why not |
| --- | --- |
| demand a header of everybody | breaks `curl` |
| refuse Java's and Python's default agents | breaks users' programs, and our own black-box tests |
| refuse a Java request that has no header of its own | the same for any such program on Java 25 behind TLS or a proxy |
| refuse a tar that cutcheck has packed | `generate` and `GET /v1/runs/{run}/logs` give such tars, and a program may upload them. Only [a narrower class](#the-client-of-10) is refused |
| refuse `?wait=0`, which `submit` spells out | tried. With `--wait`, the only case that passes anything, it is `wait=30` |
| **refuse habits that the manual never asked for** | chosen |

The habits come from the requests of five releases' `submit` and `digest`, recorded by a proxy, and from their Python clients' source. `docs/http.md` lists them. Those releases can't change, so the list is closed.
A program that shares a habit gets a message that names the header which lets it in.

An upload is refused by its route and not by the filter, so that its batch lists it as rejected. Otherwise a newer gate would pass the batch without an older shard's runs.

## The client of 1.0

Its requests have no habit. Take a Java 25 program that stores a suite, uploads a tar from `GET …/logs`, and waits for the report. Its requests are 1.0's, byte for byte, and the tar that lacks a log is that of a sound, smaller run.
A node stores both or neither.

| option | result |
| --- | --- |
| know it by three calls in a row on one connection: the suite, the cores, the upload | built, and removed. With `--parallel` it leaves out the second call, and with several servers the calls go to different nodes |
| make its reports unreadable to it | the command exits with 4, but the runs are stored, and a later gate passed their batch |
| refuse only tars without a manifest | a column log that the manifest does not name is `truncated`, and 1.0 leaves it out |
| pack 4.0's tars differently | a tar's hash names stored runs, and `GET …/logs` returns older tars byte for byte |
| **refuse each upload that 1.0 could have packed** | chosen. It breaks that one program, which needs one more header |

Such an upload has all of these:

- the agent of Java 25 or later, and none of `Accept`, `Content-Type`, `Expect`, `Upgrade` and `Cutcheck-Api`;
- the parameter `suite`, then perhaps `batch`, and no other;
- in every entry of its tar the mode 0100644, the owner 0 and the time 0, and a name that has `.jsonl` or is `manifest.json`.

So `curl`, Python, and a tar from `tar` are let in. So is one from `generate`, which also has `suite.toml` and `expected.json`; that is why the whole tar is read, and not only its first header.
The black-box tests' own client had 1.0's headers, and now sends `Accept`, as `curl` does.

### The statistic stays

A report that is asked for as an older `submit` does has `"api": 4.0` among its `stats`, and the command fails on it with "expected an integer". Reports may have more statistics, and `4.0` is an integer to a JSON schema.
We expected the rule above to replace that. But `submit --batch B --wait` with no runs uploads nothing. On a batch with one sound run and one rejection, the real clients exited with:

| client | without the statistic | with it |
| --- | --- | --- |
| 1.0, and both builds of 2.0 | **0** | 4 |
| 2.1, 3.0 and 3.1 | 2 | 4 |

A puzzling failure is better than a false pass, and the manual names it.

## What is left

- A ready-made tar from 1.0 to 3.0 is stored, and so is a folder from the Python client of 2.0, which packs every file. The node sees all that the user has, so no log is left out.
- The `digest --fail-on-new` of 2.0 and 2.1 is served. On the batch above both exited with 2. A digest still shows a short batch's missing runs as unchecked, for the gate of 2.1.
- A proxy that sorts headers hides the Python client of 2.1 and 3.0, and that of 3.1 outside a batch. Those can leave a log out. Their tars are those of any program that uses `tarfile`, so the rule above can't tell them. A proxy that adds `Accept` or changes the agent hides the Java clients too.

## Older nodes

Every answer of 4.0 has `Cutcheck-Api`. Refusing any answer without it would also refuse gateways that drop headers, so the client then reads the version in `/openapi.json`, which every release serves. A write asks for its position first, so none reaches an older node.
