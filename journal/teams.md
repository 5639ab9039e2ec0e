# Tokens, hooks and a chart

**Problem.** One write token could delete or mute anything, and nothing said who had. Nobody was told of a red night. And a default StatefulSet hung.

## Revoking a token

| option | why not |
| --- | --- |
| read the token's row for each call | one more barrier for every upload, and a stranger's guesses would load the catalog |
| keep a copy, and watch the table | a node that is cut off would go on taking a revoked token |
| **keep a copy for a second, and let a change wait that long before it answers** | chosen. It costs an admin 1.2 s, and the catalog one read a second for each node that is shown such a token |

None of them was timed. The client makes the token and sends its hash. Had the node made it, a repeated call could not have returned the same one.

**Prefixes are checked where routes are dispatched**, from the names in the URL, and a route that names nothing is refused unless it is listed as filtering. So a new route is closed by default.
The exceptions are names in a body, and uploads. My first version refused a foreign run before its route, and then its batch would have passed without it.

A run's name needs the prefix too. I had thought of letting `RUN@BATCH` belong to the batch's owner, but then `pay-1@shop-2` would be two teams'.

## Delivering events

Events are rows, written before the gate answers, and removed once the receiver has taken them. I had planned to write them with the gate's night. But a pull request has no night, and a night does not say what is gone: that takes statistics over earlier nights.

A batch has no last call, so its end is looked for. A hook in every writer of results would have put a read on the path of each verdict. Instead a declared or gated batch gets a row, and the catalog's leader looks at those once a second.

Strict order would let one event that a receiver always refuses hold up all others. So after a failure the next event has its turn.

## The restart marker in a pod

A new pod has an empty `/dev/shm`, so its keeper must hear from the others before it votes. Mounting the machine's would keep the marker. But a pod that has run elsewhere meanwhile can't revoke it, and it would then vouch for a volume that was rolled back.
So the chart has five keepers instead, and its test replaces four pods in turn while the fifth is down.

Keepers and other nodes are one StatefulSet. Two would roll out side by side, and take two copies of a run away at once.
