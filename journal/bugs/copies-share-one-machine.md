# All copies of a run on one machine

## How it showed

One of three machines ran three nodes, without `--zone`. Its loss destroyed 9 of 60 runs.

## Cause

Placement knew only zones, and an acknowledgement and repair counted nodes.

## Fix

`Spread` judges copies by machine, which is the host in a member's URL, and by zone. A node without a zone has its machine for one.

- Placement, and each spare that a writer asks, take the node that lies farthest from the rest.
- A majority counts only if it spans two machines and two zones, as far as the workers have two. That holds for logs, reports, manifests and the copy of the issues.
  A report alone may rest on one machine, if all the run's live replicas are there and no other takes the run.
- Repair moves a copy whenever that widens the spread, and the run counts as under-replicated until then. A run that is on one of several machines is a last copy.

That rule goes by the members. For machines that are away, see [lone-machine-acknowledges](lone-machine-acknowledges.md).

## Test

`SpreadTest`, with machines.

## Cost

With only two machines or zones, uploads get 503 while one of them is full, or silent and still a member. A machine with few nodes takes a copy of every run if there are only three. After an upgrade, runs that lie too close together are moved once. Speed was not measured.

## Review

A machine that was left alone acknowledged runs: [mended](lone-machine-acknowledges.md). The first upgraded node of a large cluster [stored no suite](first-upgraded-node-stores-no-suite.md): mended.
`audit run --short --nodes 6 --zones 3` kept all 29 promises. One machine under two host names counted as two: [mended](one-machine-under-two-names.md).
