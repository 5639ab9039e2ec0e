"""The values that a log can hold, and a process's variables as its log has them."""

import enum
import uuid
from collections.abc import Mapping


def scalar(name, value):
    """Returns the value as a plain int, bool or str."""
    if type(value) in (str, bool) or type(value) is int and -(2**63) <= value < 2**63:
        return value
    if isinstance(value, enum.Enum):
        return value.name or str(value)  # Some sets of flags have no name.
    if isinstance(value, (str, uuid.UUID)):
        return "".join(str(value))  # Never a subclass.
    if isinstance(value, int) and -(2**63) <= value < 2**63:
        return int(value)
    raise TypeError(f"{name} is {value!r}; a log holds only 64-bit integers, booleans and strings")


def scalar_or_map(name, value):
    if type(value) not in (int, str, bool) and isinstance(value, Mapping):
        return {map_key(name, key): scalar(name, entry) for key, entry in value.items()}
    return scalar(name, value)


def map_key(name, key):
    key = scalar(f"a key of {name}", key)
    return str(key).lower() if isinstance(key, bool) else str(key)


class LoggedState:
    """Works out an event's changes first and applies them later, so a refused event leaves no trace."""

    def __init__(self):
        self.values = {}

    def changes(self, assignments, patches):
        """Returns the "set" of an event that assigns whole variables and patches keys of maps."""
        changes = {}
        for name, value in assignments.items():
            if name in patches:
                raise ValueError(f"{name} is in both set and put")
            value = scalar_or_map(name, value)
            if isinstance(value, dict):
                self._patch(name, {**dict.fromkeys(self._old(name, value) or {}), **value}, changes)
            elif self._old(name, value) != value:
                changes[name] = value
        for name, patch in patches.items():
            entries = {map_key(name, k): v if v is None else scalar(name, v) for k, v in patch.items()}
            self._patch(name, entries, changes)
        return changes

    def _patch(self, name, entries, changes):
        old = self._old(name, entries)
        changed = {key: value for key, value in entries.items() if (old or {}).get(key) != value}
        if changed or old is None:
            changes[name] = changed

    def _old(self, name, new):
        old = self.values.get(name)
        if old is not None and type(old) is not type(new):
            raise TypeError(f"{name} had another type, so it can't be {new!r}")
        return old

    def apply(self, changes):
        for name, value in changes.items():
            if value is None:
                self.values[name] = {}
            elif isinstance(value, dict):
                entries = self.values.setdefault(name, {})
                for key, entry in value.items():
                    if entry is None:
                        entries.pop(key, None)
                    else:
                        entries[key] = entry
            else:
                self.values[name] = value

    def zeros(self):
        return {name: type(value)() for name, value in self.values.items()}
