# Refusing older clients

## The problem

Clients up to 3.1 have false passes that no node can see: 3.0 leaves `c.json` out of the tar. They send no version, and their `User-Agent` is that of every Java or Python program. Programs that follow 3.1's manual must keep working.

## Options

| option | why not |
| --- | --- |
| demand a header of everybody | breaks `curl` |
| refuse Java's and Python's default agents | breaks users' programs, and our own black-box tests |
| refuse a Java request that has no header of its own | the same for any such program on Java 25 behind TLS or a proxy |
| refuse a tar that cutcheck has packed | `GET /v1/runs/{run}/logs` returns such tars, and a program may upload them again |
| refuse `?wait=0`, which `submit` spells out | tried. With `--wait`, the only case that passes anything, it is `wait=30` |
| **refuse habits that the manual never asked for** | chosen |

The habits come from the requests of five releases' `submit` and `digest`, recorded by a proxy, and from their Python clients' source. `docs/http.md` lists them. Those releases can't change, so the list is closed.
A program that shares a habit gets a message that names the header which lets it in.

An upload is refused by its route and not by the filter, so that its batch lists it as rejected. Otherwise a newer gate would pass the batch without an older shard's runs.

## The client of 1.0

No single request tells it. Its upload is that of a Java program on HTTP/1.1 that sends a tar from `generate` or from `GET …/logs`, and the black-box tests' own client has the same headers. So it is known by three calls in a row on one connection.
Its first upload is refused, so the command fails and the batch lists a rejection. Uploads that it makes at the same time on other connections are stored.

With `--parallel` it leaves out the second call, and with several servers the calls go to different nodes. **No node can refuse those uploads without breaking a program that follows the manual.**
Take a Java 25 program that stores a suite, uploads a tar from `GET …/logs` or one that Commons Compress has packed without times, and waits for the report. Its requests are 1.0's, byte for byte, and the tar that lacks a log is that of a sound, smaller run.
A node's answers depend only on requests, so it stores both or neither. `curl` is not at stake, since it has a name of its own.

The two differ only in how they read an answer. 1.0's `submit` reads every run's report, with or without `--wait`, and fails on a statistic that is no integer token. Reports may have more statistics, and `4.0` is an integer to a JSON schema.
So a report that is asked for as 1.0 does has `"api": 4.0` among its `stats`, and the command exits with 4. That had been turned down for its message, "expected an integer". A puzzling failure is better than a false pass, and the manual names it.
Every text that 1.0 would print is under a key that means something to other programs.

What remains is that such a run is stored, and a later gate on its batch can pass.

## What is left

A ready-made tar from 2.x or 3.0, the Python client before 2.1, and the `digest` of releases before 3.0 have no such habit. A proxy that sorts headers hides the Python client of 2.1 and 3.0, and that of 3.1 outside a batch.
So a digest still shows a short batch's missing runs as unchecked, for the gate of 2.1.

## Older nodes

Every answer of 4.0 has `Cutcheck-Api`. Refusing any answer without it would also refuse gateways that drop headers, so the client then reads the version in `/openapi.json`, which every release serves. A write asks for its position first, so none reaches an older node.
