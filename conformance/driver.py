"""Drives the Python library. See README.md."""

import itertools
import os
import sys
from typing import Any

from cutcheck import ProcessLog, seal  # type: ignore[import-not-found]


def value(word: str) -> Any:
    if word[0] == "s":
        return bytes.fromhex(word[1:]).decode()
    return word == "b1" if word[0] == "b" else int(word.removeprefix("i"))


def arguments_of(parts: list[list[Any]]) -> dict[str, Any]:
    event: dict[str, Any] = {"label": None, "set": {}, "put": {}, "receive": [], "send": []}
    for command, first, *rest in parts:
        if command == "label":
            event["label"] = first
        elif command == "set":
            event["set"][first] = rest[0]
        elif command in ("put", "remove", "declare"):
            event["put"].setdefault(first, {}).update([(rest + [None])[:2]] if rest else [])
        elif command in ("recv", "again"):
            event["receive"].append(first)
        elif command == "send":
            event["send"].append((rest[0], {}, first))
        elif command == "field":
            event["send"][-1][1][first] = rest[0]
    return event


def main(folder: str) -> None:
    log: Any = None
    time = 0
    parts = []
    for line in sys.stdin:
        command, *words = line.split()
        values = list(map(value, words))
        if command not in ("open", "resume", "event", "close", "seal", "spin", "ping", "fork", "exit"):
            time = values[0] if command == "at" else time
            parts.append([command, *values])
            continue
        event, parts = arguments_of(parts), []
        try:
            if command in ("open", "resume"):
                state = {**event["set"], **event["put"]}
                log = ProcessLog(folder, values[0], state, resume=command == "resume", durable=["x"], clock=lambda: time)
            elif command == "spin":
                for n in itertools.count(values[0]):
                    log.event("l" * (300_000 if n % 4000 == 1 else n % 50), set={"x": n})
                    os.write(1, b".")
            elif command == "event":
                log.event(**event)
            elif command == "close":
                log.close()
            elif command == "fork":
                if child := os.fork():
                    os.waitpid(child, 0)
            elif command == "exit":
                return
            elif command == "seal":
                seal(folder)
            print("ok", flush=True)
        except (OSError, TypeError, ValueError) as error:
            print("error", error, flush=True)


main(sys.argv[1])
