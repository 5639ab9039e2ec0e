# A read error was taken for damage

## How it showed

Two servers could not open their files for some seconds. They set their sound folders aside, and copied the stale third.

## Cause

Every `IOException` counted as damage, the folder was never read again, and a damaged majority followed whichever disk was left.

## Fix

An error that the system raised is no damage. ZooKeeper swallows some, so a verdict of damage must come twice, between two readings of every byte (`DataDirectory.open`).
A server that can't read says nothing to the others, and tries again. A damaged folder is read again every 5 s, and just before it is set aside.
If half of the servers or more are damaged, all wait for the operator. A folder that stays unreadable for five minutes is given up only while the others
work without it, and is kept in `keeper.unreadable`; no test waits for that.

## Test

`UnreadableDiskTest`.

## Cost

A bad sector keeps its server out for five minutes, where it used to be replaced at once. Meanwhile another that reboots waits for it. Two damaged disks of three now need the operator.

## Review

With real nodes under uploads, one server's newest log failed every read. After five minutes its folder went to `keeper.unreadable`, and it caught up.
Two and three damaged disks waited for the operator, and the recipes brought back every run. Nothing was found.
