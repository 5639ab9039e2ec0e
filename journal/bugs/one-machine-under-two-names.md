# One machine under two host names counted as two

## How it showed

By reading [copies-share-one-machine](copies-share-one-machine.md). The nodes of one machine, in containers or under aliases, had different hosts, so a 201 could rest on that machine alone.

## Cause

A machine was the host in a member's URL.

## Fix

A member also tells its kernel's boot id, which containers share and the clones of an image don't, and the address that its name resolves to (`OwnMachine`). `Member.machinesOf` goes by kernels.
If the nodes have only one, it goes by addresses, so that several machines can still be rehearsed on one. `KnownMachines` remembers both kinds, and nothing while there is only one machine, whose reboot or new name would make it a second.

While a member is of an older version, or not on Linux, names decide as before. Virtual machines of one host have nothing to tell it by, and need a `--zone`.

Zones still go by the members, on purpose: a cluster has two zones so as to outlast one. What is promised is one *machine's* loss, and a zone that is left alone takes a run only on two of its machines.

## Test

`SpreadTest` with `KERNEL`, its `aZoneThatIsLeftAlone…` and `theOnlyMachineIsNotTaken…`, and `OwnMachineTest`.
By hand, five real nodes were given three boot ids, with three addresses under the first. Each of 60 runs was on a second machine at its 201, and none was lost with the first.

## Cost

Two more parts in the name of a member's znode, which older nodes ignore; one that is rolled back to them can't remove its last session, which then lasts for its timeout. `kernels` in `/terms`. Speed was not measured.

## Review

Real nodes were given boot ids in mount namespaces. Two attacks worked, and both are mended.

- **Containers with a boot id each** and one `--host` counted as several machines: 6 of 40 runs had all three copies on one. Nodes that share a kernel *or* a name are now one machine.
  Where they differ only in their names, as when each name means loopback to its own machine, the names decide again. `SpreadTest` with `HOST`, and `OwnMachineTest`.
- **The only machine refused uploads after its reboot**, if one of its nodes stayed down. That node's session had outlasted the reboot, and its kernel was remembered as a second machine.
  A second kernel now counts once it has answered, for which a starting node asks up to three members. `SpreadTest.norWhileASessionFromBeforeItsRebootLasts`.
