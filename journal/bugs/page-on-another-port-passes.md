# A page on another port of an allowed host could post to a node without tokens

## How it showed

By reading, and then in the test below. With `--allow-host ci.example.com`, or that as the node's own name, a page at `http://ci.example.com:8080` passed for the node's own.

## Cause

`HostGuard.isOwn` dropped the origin's port.

## Fix

An origin must equal the `Host` header, or else be an allowed name with exactly its port, as behind a proxy. Then the browser's `Sec-Fetch-Site` must say `same-origin`, and without that header the call may not go to another port of the same name.
A page at the allowed name's usual port that calls the node by its address, without TLS, can't be told from a proxy.

## Test

`ForeignHostTest.soIsOneOnAnotherPortOfAnAllowedHost`.

## Cost

A proxy on another port than 80 or 443 that rewrites `Host` must be named as `--allow-host NAME:PORT`.

## Review

Fourteen posts to a real node with `--allow-host`, with and without `Sec-Fetch-Site`. The twelve from another port, another scheme or the origin `null` got 403, and the node's own passed. No browser or proxy was used, and the code was not read.
