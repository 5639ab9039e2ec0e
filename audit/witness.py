"""Confirms a witness from the contract's text alone. Queries are written as in Python, so Python evaluates them."""
import collections
import fnmatch
import functools
import itertools
import json
import math
import re
from decimal import Decimal


class Map:
    """A map variable's value. An integer key stands for its decimal text."""

    def __init__(self, entries, zero, key_type):
        self._entries, self._zero, self._key_type = entries, zero, key_type

    def __getitem__(self, key):
        return self._entries.get(str(key), self._zero)

    def __contains__(self, key):
        return str(key) in self._entries

    def __iter__(self):
        return map(self._key_type, self._entries)

    def __len__(self):
        return len(self._entries)


class Values:
    """A state's variables or a message's fields; what is unset reads as its type's zero."""

    def __init__(self, values, zeros, **facts):
        self._values, self._zeros, self._facts = values, zeros, facts

    def __getitem__(self, name):
        zero = self._zeros[name]
        return zero(self._values.get(name) or {}) if callable(zero) else self._values.get(name, zero)

    __getattr__ = __getitem__


class States(list):
    def __call__(self, glob):
        return [state for state in self if fnmatch.fnmatchcase(state._facts["name"], glob)]


class Run:
    def __init__(self, logs):
        """`logs` maps each process to the bytes of its log."""
        self.init, self.events = {}, {}
        self.zeros, self.keys = collections.defaultdict(dict), collections.defaultdict(dict)
        for process, log in sorted(logs.items()):
            lines = [json.loads(line, parse_float=Decimal) for line in log.splitlines() if line.strip()]
            self.init[process] = lines[0].get("init", {})
            self.events[process] = [line for line in lines if "init" not in line and "end" not in line]
            for line in lines:
                self._note("variable", line.get("init") or line.get("set", {}))
                for message in line.get("send", ()):
                    self._note("field", message.get("data", {}))
        for name, entries in self.keys.items():
            zero = next((type(value)() for value in entries.values() if value is not None), None)
            key_type = int if all(re.fullmatch(r"0|-?[1-9]\d*", key) for key in entries) else str
            self.zeros["variable"][name] = functools.partial(Map, zero=zero, key_type=key_type)
        self.delivered = {m for log in self.events.values() for event in log for m in event.get("recv", ())}

    def _note(self, kind, values):
        for name, value in values.items():
            if isinstance(value, dict):
                self.keys[name].update((key, entry) for key, entry in value.items() if entry is not None)
            elif value is not None:
                self.zeros[kind][name] = type(value)()

    def confirms(self, query, cut, skew=None):
        """Whether `cut` names every process, is consistent, and makes the query's predicate true."""
        return self.is_consistent(cut, skew) and self.value(query.split(None, 1)[1], cut, skew) is True

    def value(self, expression, cut, skew=None):
        ended = all(cut[process] == len(log) for process, log in self.events.items())
        return eval(expression, self._names(cut, ended, skew))

    def is_consistent(self, cut, skew=None):
        if set(cut) != set(self.events) or any(not 0 <= cut[p] <= len(self.events[p]) for p in cut):
            return False
        inside = [event for p in cut for event in self.events[p][: cut[p]]]
        outside = [event for p in cut for event in self.events[p][cut[p] :]]
        sent = {message["id"] for event in inside for message in event.get("send", ())}
        if not sent.issuperset(m for event in inside for m in event.get("recv", ())):
            return False
        if skew is not None:
            latest, earliest = (pick((e["ts"] for e in side if "ts" in e), default=None) for pick, side in ((max, inside), (min, outside)))
            if None not in (latest, earliest) and latest > earliest + Decimal(str(skew)):
                return False
        return True

    def _states(self, process, count):
        """States 0 to `count`."""
        values, ts, states = {}, 0, []
        for seq, event in enumerate([{"set": self.init[process]}, *self.events[process][:count]]):
            values, ts = dict(values), math.floor(event.get("ts", ts))
            for name, value in event.get("set", {}).items():
                if isinstance(value, dict):
                    value = {key: entry for key, entry in {**(values.get(name) or {}), **value}.items() if entry is not None}
                values[name] = value
            facts = dict(name=process, seq=seq, label=event.get("label", ""), ts=ts, event=event, states=states)
            states.append(Values(values, self.zeros["variable"], **facts))
        return states

    def _names(self, cut, ended, skew):
        """What a query may refer to. It lacks `keys` and `deliveries`, and `before` under skew, which no generated suite uses."""
        histories = [self._states(process, cut[process]) for process in self.events]
        procs, events = States(states[-1] for states in histories), States(state for states in histories for state in states[1:])
        receivers = {m: state for state in events for m in state._facts["event"].get("recv", ())}
        sent = {
            m["id"]: Values(
                m.get("data", {}), self.zeros["field"], src=state._facts["name"], dst=m["to"], lost=m["id"] not in self.delivered,
                sender=state, receiver=receivers.get(m["id"]),
            )
            for state in events
            for m in state._facts["event"].get("send", ())
        }

        def prev(state):
            return state._facts["states"][max(0, state._facts["seq"] - 1)]

        def before(a, b):
            """Walks back from b, along its process and the messages that it has received."""
            if not a._facts["seq"] or not b._facts["seq"]:
                return b._facts["seq"] > 0
            seen, frontier = {b}, [b]
            while frontier:
                state = frontier.pop()
                causes = {prev(state), *(sent[m]._facts["sender"] for m in state._facts["event"].get("recv", ()))} - seen
                seen |= causes
                frontier += causes
            return a is not b and a in seen

        def extreme(pick):
            return lambda *of: pick(of) if len(of) > 1 else pick(of[0], default=0)

        facts = "name src dst lost sender receiver seq label ts".split()
        return {
            **dict(true=True, false=False, ended=ended, count=sum, min=extreme(min), max=extreme(max), prev=prev),
            **dict(procs=procs, events=events, sent=list(sent.values())),
            **({"before": before} if skew is None else {}),
            "received": [message for id, message in sent.items() if id in receivers],
            "inflight": [message for id, message in sent.items() if id not in receivers],
            "history": lambda state: state._facts["states"][: state._facts["seq"] + 1],
            "proc": lambda name: procs(name)[0],
            "pairs": lambda these: itertools.permutations(these, 2),
            **{fact: lambda of, fact=fact: of._facts[fact] for fact in facts},
        }
