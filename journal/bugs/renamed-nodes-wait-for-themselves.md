# Nodes that get other names as they are upgraded wait for their former selves

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open. It costs availability and room on the disks, and loses nothing.

## How it showed

On a real node of 54240ace, which was started with this version, on the same folder and another port. The deletion of any batch got 503, which named the former address.
`cluster rebuild --force`, which that answer names, ended it. By reading, nothing expires either, and both last for `--retention` otherwise.

## Cause

A node leaves [the list of older holders](older-holders-obey-a-tombstone.md) by its name, which is `HOST:PORT` unless it has an `--id`. An older version's folder does not say whose it was.

## Fix

None. To guess the former name from the replicas of the folder's runs could strike off an absent node that has a pin.

## Test

`OpenBugsTest.nodesThatAreRenamedAsTheyAreUpgradedDoNotWaitForThemselves`, which is expected to fail.

## Cost

None.
