# One disk counted as two replicas

## How it showed

A node was killed and started on the same port with another `--id`. While its former session lasted, an upload got 201 with one copy, and a cluster of one node removed the only copy of its runs.

## Cause

A call between nodes went to the member's URL, and neither call nor answer said which node was meant.

## Fix

`HttpTransport` names the member in each call, and takes an answer only from that node. `PeerGuard` refuses a call for another with 421, before any handler runs. The caller treats that like a closed port.

Older versions name nobody. Their call is answered only if its `Host` is this node's own address and no other member has that address. Their answer is believed only if no other member has the address.
Two nodes of older versions that one host reaches under different names can't be told apart.

A node that starts is not ready while another member has its address. It does not remove that member: three machines with one host name would remove each other without end.

## Test

`OwnNameTest`.

## Cost

Two headers on each call between nodes. A node that is renamed after a kill is ready only when its former session has ended.

## Review

Read for two nodes with one `--id`, a copied folder and two nodes in one folder; none lets a disk count twice. `scripts/test-upgrade` passed from 1.0 and from 54240ace, once each.
At the first and second upgraded node among three and two older ones, suites, uploads, checks, pins and deletions all worked.
