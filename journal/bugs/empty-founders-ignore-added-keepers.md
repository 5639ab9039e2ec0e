# Blank founders ignored the servers that were added later

## How it showed

Of five servers, the three in `--keepers` were replaced by empty machines. They founded a new ensemble, and all five nodes answered 404.

## Cause

Blank servers asked only each other. And a node went on serving in a new session, before it had held its files against the catalog.

## Fix

A server without a quorum leaves its address with the others twice a second. Those ask it too, and if all are blank they listen for 2 s first.
A node answers 503 from the end of its session until it has bound its store again (`Readiness`). The recipe now says to change `--keepers`.

Survivors that are down or cut off for those 2 s are not heard, and blank machines have no other way to know of them. The nodes that hold runs then ask for a rebuild.

## Test

`ForeignDiskTest.blankFoundersJoinTheServersThatWereAddedLater`, and `ReadinessTest`.

## Cost

The first start of a cluster takes up to 2 s longer. A caller of the status port may now write its address; earlier versions neither read nor write one.

## Review

The two added servers were paused while the blank founders started, and resumed, once during an election. They stopped themselves as foreign, the founders kept their
list of servers, and nodes with runs asked for a rebuild. **Found and mended:** the two stayed unready until a restart, because `--add-keeper` on the command line kept a server
from retiring. It now counts only until the server has run (`MembershipTest.anAddedServerThatLosesItsPlaceGoesOnAsAnOrdinaryNode`, which failed before).
