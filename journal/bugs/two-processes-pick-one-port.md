# Two processes picked the same free port

PROMISE. It made tests fail now and then.

## How it showed
`RepairTest` once could not bind its port on a busy machine. `view`, `demo` and `cluster up` choose ports in the same way.

## Cause
`FreePorts` remembered only what its own process had handed out. A port whose node had not started yet, or was down, looked free to every other.

## Fix
A process claims each slice of eight ports that it hands out, by holding the UDP port of the slice's first number. The Python scripts that run beside the Java tests now use ports below all of those.
A claim ends with its process, so the ports of a node that `cluster up` left behind are unprotected while that node is down.

## Test
`FreePortsTest.norDoThoseOfTwoProcesses`, which fails without the fix.

## Cost
One idle socket on loopback for each slice.

## Review

Its test was run, and five `cluster up` at once, which all started, with different ports. So few would seldom clash without the fix, so that shows little.
