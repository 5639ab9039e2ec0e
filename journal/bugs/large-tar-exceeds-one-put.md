# A tar of over 5 GB could not go to S3

## Who found it

A review of the source.

## How it showed

By reading. S3 refuses a put of over 5 GB, so with a raised limit on logs such a run would get 503 for ever, and so would a snapshot of that size.

## Cause

Every file was one put.

## Fix

`MultipartPut` sends such a file in parts of 256 MiB. One pass ties each part's MD5, which the service checks, to the SHA-256. The object counts if its ETag is that of those parts, and else only if it reads back.
A failure aborts the upload. Every hour the first coordinator aborts those under `runs/` and `rows/` that are over a day old. Smaller files still go in one put, so no cluster that works needs new permissions.

## Test

`MultipartPutTest`, on S3Proxy with parts of 5 MiB. No file of 5 GB was sent, and AWS was not tried.

## Cost

Parts go one after the other. Not timed.
