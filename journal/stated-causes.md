# Stated causes

**Problem.** The gate guessed which failures are one bug. On etcd's Raft one bug landed in four issues, and all failures of `linearizable` had one key,
so a known stale read excused lost writes ([the bug](bugs/gate-excuses-a-second-register-bug.md)).

## Decisions

| question | chosen | why not the other |
| --- | --- | --- |
| when is a cause fitted to the run? | only when the question fails | fitted always, a variable that only failing runs set would make every healthy run `invalid` |
| and if it does not fit then? | the default key, and a warning | `invalid` would hide a `held`. The error as the key would give all bugs one fingerprint |
| which `any` is the outermost in `ended and (any(…) or any(…))`? | each that binds the cause's names; the first that is true counts | refusing these would refuse most questions about the end |
| where is `follows_from` applied? | where a run's failures are counted, with the suite at hand | stored rows are written verdict by verdict, so a follower's row would have to change when its leader ends later |
| a value of over 150 characters | cut, with a hash of the whole | views cut keys at 200, which would merge two causes |

## The default key of a register

It now has the sorts of event that sent the anomaly's answers. On etcd's Raft, 200 runs for each bug, the keys of `possibly not linearizable`:

| bug | failing runs | keys | the commonest is served by | shared with the other |
| --- | --- | --- | --- | --- |
| stale read | 107 | 2 | `"on MsgAppResp"` and `"on get"`, 105 runs | none |
| early acknowledgement | 46 | 3 | `"on MsgAppResp"`, `"on MsgHeartbeatResp"` and `"on put"`, 38 runs | none |

With 3.1 both have one key, the same. The price is rare variants, each of which fails a gate once. It tells nothing where all events have one label,
or where two swaps replace one value, which has no answer in it.

Not tried: whether the newer value is ever read again. A stale read's newer value is often overwritten at once, so it would share a key with a lost write by chance.

## The gate on etcd's Raft

One node; three nights of 200 runs with a known bug; then 20 unchanged pull requests of 100 runs, and one with each other bug beside it. Nothing was muted. Each ran once, on new seeds.

| known bug | issues of the first night | unchanged pull requests that fail | other bugs that fail the gate |
| --- | --- | --- | --- |
| a vote that is not synced | 1, and a flaky p99 | 0 of 20 (3.1, muted: 7 of 10) | 5 of 5 |
| a stale read | 2, and a flaky p99 | 0 of 20 | 5 of 5 |

The seventh bug, a lost deletion, passes: with unique values the simulator deletes nothing, and repeated values can't be asked about yet. A passing gate printed at most 17 lines, where 3.1 printed 1,004.

The suite included `raft.toml`. Its own questions got a constant cause each, or the sender's label, and followed from Raft's. That of `linearizable` was whether the run has a get, and a put,
that the event which received it answers at once. That was written knowing the bugs. The default key was not tried through the gate; the table above has its keys.
