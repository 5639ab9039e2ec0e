"""Confirms a witness from the contract's text alone. Queries are written as in Python, so Python evaluates them."""
import collections
import fnmatch
import itertools
import json


class Values:
    """A process's variables or a message's fields; what is unset reads as its type's zero."""

    def __init__(self, values, zeros, **facts):
        self._values, self._zeros, self._facts = values, zeros, facts

    def __getitem__(self, name):
        return self._values.get(name, self._zeros[name])

    __getattr__ = __getitem__


class Processes(list):
    def __call__(self, glob):
        return [p for p in self if fnmatch.fnmatchcase(p._facts["name"], glob)]


class Run:
    def __init__(self, logs):
        """`logs` maps each process to the bytes of its log."""
        self.init, self.events = {}, {}
        self.zeros = collections.defaultdict(dict)
        for process, log in sorted(logs.items()):
            lines = [json.loads(line) for line in log.splitlines() if line.strip()]
            self.init[process] = lines[0].get("init", {})
            self.events[process] = [line for line in lines if "init" not in line and "end" not in line]
            for line in lines:
                self._note("variable", line.get("init") or line.get("set", {}))
                for message in line.get("send", ()):
                    self._note("field", message.get("data", {}))
        self.delivered = {m for log in self.events.values() for event in log for m in event.get("recv", ())}

    def _note(self, kind, values):
        self.zeros[kind].update((name, type(value)()) for name, value in values.items())

    def confirms(self, query, cut):
        """Whether `cut` names every process, is consistent, and makes the query's predicate true."""
        if set(cut) != set(self.events) or any(not 0 <= cut[p] <= len(self.events[p]) for p in cut):
            return False
        procs, sent, received = Processes(), {}, set()
        for process, log in self.events.items():
            state = dict(self.init[process])
            for event in log[: cut[process]]:
                state.update(event.get("set", {}))
                received.update(event.get("recv", ()))
                sent.update((message["id"], (process, message)) for message in event.get("send", ()))
            procs.append(Values(state, self.zeros["variable"], name=process))
        inflight = [
            Values(m.get("data", {}), self.zeros["field"], src=src, dst=m["to"], lost=id not in self.delivered)
            for id, (src, m) in sent.items()
            if id not in received
        ]
        return received <= sent.keys() and eval(query.split(None, 1)[1], _names(procs, inflight)) is True


def _names(procs, inflight):
    def extreme(pick):
        return lambda *of: pick(of) if len(of) > 1 else pick(of[0], default=0)

    return {
        "true": True,
        "false": False,
        "count": sum,
        "min": extreme(min),
        "max": extreme(max),
        "procs": procs,
        "inflight": inflight,
        "proc": lambda name: procs(name)[0],
        "pairs": lambda these: itertools.permutations(these, 2),
        **{fact: lambda of, fact=fact: of._facts[fact] for fact in ("name", "src", "dst", "lost")},
    }
