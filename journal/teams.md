# Tokens, hooks, a chart, exports and reproduction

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

A wider token may check anybody's batch against a team's suite. The list of issues leaves such batches out. A gate can't leave out their nights, or its answer would depend on who asks, so there only the names are hidden.

## Delivering events

Events are rows, written before the gate answers, and removed once the receiver has taken them. I had planned to write them with the gate's night. But a pull request has no night, and a night does not say what is gone: that takes statistics over earlier nights.

A batch has no last call, so its end is looked for. A hook in every writer of results would have put a read on the path of each verdict. Instead a declared or gated batch gets a row, and the catalog's leader looks at those once a second.

Strict order would let one event that a receiver always refuses hold up all others. So after a failure the next event has its turn.

## The restart marker in a pod

A new pod has an empty `/dev/shm`, so its keeper must hear from the others before it votes. Mounting the machine's would keep the marker. But a pod that has run elsewhere meanwhile can't revoke it, and it would then vouch for a volume that was rolled back.
So the chart has five keepers instead, and its test replaces four pods in turn while the fifth is down.

Keepers and other nodes are one StatefulSet. Two would roll out side by side, and take two copies of a run away at once.

## An export that DuckDB reads

DuckDB 1.5.1 guesses types from a file's first rows. I had expected quotes to keep a text a text. In files of 100,000 rows it instead failed on a batch `pr-1` after batches named like dates, in CSV and in JSON Lines, and on a tag that only a later row had. A small file shows none of this.

| option | why not |
| --- | --- |
| tell users to pass `sample_size = -1` | it must be read as it is |
| a column for each tag | takes a second pass, and a commit such as `1234567` would be guessed a number |
| **a row for each batch comes first, and tags are JSON text** | chosen. That row was needed anyway, to say that a batch is short. The price is `where run != '(all)'`, and `fromjson` in jq |

The node serves pages, and the command makes the rows. One streamed answer could not have gone on at another node after a crash, and a cut-off CSV looks whole.
With one node and the command on four busy cores, 100,000 runs of two questions took 5.6 s as CSV and 4.9 s as JSON Lines, in a heap of 48 MiB, and DuckDB read both. `compare` took 4.5 s in 128 MiB. Each was timed once.
`recheck` is a command of its own because `submit` already gives `--line` and `--tag` other meanings. It waits only if asked, as `submit` does.

## What counts as fixed, and as good

A rejected run has no tags in the catalog, so its seed can't be told from one that was never sent. Both are "missing". Where several runs share a seed, the missing one may be the one that failed, so a fix needs as many runs as before.
A pass with a warning is no fix either: renaming a variable would otherwise fix every seed.

The plain "last night without it" would blame a bug that fails one run in 200 on a new commit every few nights. So clean nights between two bad ones count only if chance explains them less than once in 100 times. That bound is the gate's, and was not tuned.

## Tags and `reproduce`

Tags are not in the stored report: one report serves every batch that has the run, and each batch has its own tags. The commands add them as they print, and only for a run that does not pass, so that a green night pays no further read.

Quoting a value is not enough if the suite says `"{seed}"`, since the outer quotes undo the inner. Closing and reopening them would still be wrong for `sh -c "…"`. So such a suite is refused.
My first scanner kept one open quote, and so let `"$(a "{seed}")"` through. It now keeps a stack.

## Owners

`--owner` changes only the Markdown. Filtering the digest itself would have given the gate a second input, which could have made it pass.

## A newcomer's walk

Somebody who wrote none of it, and had read only the documents, used three secure nodes, the tokens of two teams, and nights of 12 tiny runs.

| step | what was seen |
| --- | --- |
| a red gate | exit code 1, with the issue, its owner and a run |
| the webhook | `issue.reported` with the owner and the commit, and only at that team's hook. The documented four lines verified all 154 deliveries of this and the trials below, Slack's too |
| the owner | `digest --owner` and `issues --owner` listed that owner's, and said what they left out |
| the reproduction | in the terminal, the JUnit file and `issues --show`, with the last good and first bad commit. A tag with `;`, `'` and `$` was rightly quoted |
| the fix | a pull request on the base `main` passed, and `compare` named the six fixed seeds |
| across nights | DuckDB 1.5.1 read both formats as they were. `recheck` asked two nights a new suite |

| stumble | now |
| --- | --- |
| without `--run-prefix` each run was refused, and nothing named that option. Sent again with it, the batch had 24 runs, half of them rejected for good: their rejections went by names that the token can never upload | they go by their tars, as those of illegal names do, and the refusal names the option |
| a named token was told that it "takes write.token" | or a named token with that role |
| the examples for CI gave `submit` a bare folder, which is rejected if it has one run | they give `'runs/*'` |
| after the pull request, `issues` called the issue `gone`, though `main` still had it | left, and documented: that list goes by the latest batch of any kind. It has no `--line` |

**The guards,** tried after reading the code. Nothing got through.

- 436 calls made from the API's description, with a foreign name in each place of a path, foreign filters, and a reader on each route that writes. Also a tar with a foreign run, `export`, `compare`, `trail`, `--since`, and seven pages in Chromium.
- Two teams that both call their line `main`, with equal questions, excuse nothing for each other.
- A token was revoked while a node was paused. That node refused its first call, and all did after a restart.
- A backup had no token, hash, secret or hook's address.
- Four events waited for a failing receiver when the catalog's leader was killed, and came 2 s later under the same ids. Two more came after the other nodes were killed right behind the gate's answer, and restarted.

The chart was not tried, and the examples for CI were only read.
