# With Debian's hosts file, a keeper did not know itself

## Who found it

An independent test of the operator's tools.

## How it showed

With the line `127.0.1.1 FQDN short`, the documented unit's flags and full names in `--keepers`, no node started a ZooKeeper server, and the cluster never became ready.

## Cause

A node that listens on all addresses looked for an interface with its name's address. None lists 127.0.1.1.

## Fix

Every loopback address is the machine's own.

## Test

`ServerAddressTest`.

## Cost

None.
