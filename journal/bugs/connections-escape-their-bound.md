# Connections ended a node without TLS, and the read token shut everybody out of one with it

## How it showed

About 4,000 connections that each sent 1,600 short headers, and no end, ended a node with 300 MB and no credentials.
On a node with credentials, 150 connections of the read token that kept making small calls let no new connection in, and three of four uploads got no answer.

## Cause

The [bound on strangers](stranger-exhausts-node-heap.md) was only on the TLS port, and headers were counted only once they were all in the heap.
A reader's connection became the youngest stranger after each call, so none was ever old enough to be closed. By reading, calls for `/metrics` were trusted and counted against nothing,
and Jetty quoted a stranger's malformed headers in the log.

## Fix

`FewHeadersFactory` counts headers and trailers as they arrive. `GuardedConnector` guards both kinds of port. It trusts a client's connection only during a call that is counted.
Half as many as there may be strangers stay open between calls, and the others end with their answer. Jetty's parser no longer warns.

## Test

`ManyConnectionsTest`, and `ForeignHostTest.aMalformedRequestIsNotQuotedInTheLog`.

## Cost

Beyond 256 clients on a node with 1 GiB and TLS, or 2,048 without, each call takes a new connection; not measured. `FewHeadersFactory` extends a class of Jetty's that has no stable API.

## Review

2,000 honest keep-alive clients made two calls each on a real node without TLS. All were answered, 800 kept their connections, and an upload went through meanwhile. `ManyConnectionsTest` passed six times on a loaded machine.

With TLS and 256 MB, 3,400 connections were opened in each of six ways: silent; with half a hello of 32 KB; with endless headers; with those after a call of the read token; and, with that token, stopping within a body or within its trailers.
No heap ran out, and every upload meanwhile was acknowledged. Behind the first two kinds an upload took 8 s, since a stranger keeps its place for a second.
