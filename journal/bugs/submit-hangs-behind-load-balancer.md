# Behind a load balancer, one frozen node held `submit` for 30 minutes

## Who found it

An independent test of the clients, on real nodes.

## How it showed

A node froze with an upload on it. The client had one address, and exited 4 after 1,804 s, without a second attempt.

## Cause

An attempt was given up only if probes went unanswered, and the other nodes answered them.

## Fix

Each attempt has an `AttemptDeadline`: 35 s and its `wait`, counted from the last byte that moved. Each further attempt gets four times as long, so a call that is only slow still ends. The Python client's timeout starts at 35 s too, and grows alike.

## Test

`RetryingSenderTest`, against a server that answers probes and leaves the first attempt unanswered. Without the fix it times out.

## Cost

A call that rightly takes over 35 s, such as an upload in a long queue, is sent a second time.
