#!/usr/bin/env python3
"""Writes a folder of .jsonl.zst logs again in another spelling, to time the reader on more than one.

  respell.py STYLE RUN OUT

spaced: a space after every comma and colon.  shuffled: every line's keys in a random order.
uuid: 36-byte message ids, and a label on every event.  keyed: 1,000 variables in place of "balance".
"""
import hashlib, json, pathlib, random, subprocess, sys, uuid

style, run, out = sys.argv[1], pathlib.Path(sys.argv[2]), pathlib.Path(sys.argv[3])
rng = random.Random(1)


def long_id(text):
    return str(uuid.UUID(bytes=hashlib.md5(text.encode()).digest()))


def respell(line):
    if style == "shuffled":
        line = dict(rng.sample(list(line.items()), len(line)))
    elif style == "uuid" and "seq" in line:
        line["label"] = f"handled request {rng.randrange(10**6)}"
        if "recv" in line:
            line["recv"] = [long_id(text) for text in line["recv"]]
        for message in line.get("send", []):
            message["id"] = long_id(message["id"])
    elif style == "keyed" and "balance" in line.get("set", {}):
        line["set"][f"account_{rng.randrange(1000)}"] = line["set"].pop("balance")
    return json.dumps(line, separators=None if style == "spaced" else (",", ":")) + "\n"


out.mkdir(parents=True)
for log in sorted(run.glob("*.jsonl.zst")):
    lines = subprocess.run(["zstd", "-dc", log], check=True, capture_output=True).stdout.splitlines()
    text = "".join(respell(json.loads(line)) for line in lines)
    subprocess.run(["zstd", "-q", "-1", "-o", out / log.name], input=text.encode(), check=True)
