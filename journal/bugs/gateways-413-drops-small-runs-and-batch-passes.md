# Runs that a gateway refused were missing from a batch that passed

## Who found it

An independent test behind nginx.

## How it showed

A joint upload of small runs got 413. They were neither sent singly nor reported, and the gate passed without the failing one.

## Cause

Each error path had to remember to tell the batch, by a list of statuses.

## Fix

One place in each client settles a run. A node tells the batch of what it refuses, which its `Cutcheck-Api` header shows. After any other failure the client does. A joint upload that fails in any way falls back on single ones.

## Test

`BatchUploaderTest`, and `test_client.py`: `test_a_batch_hears_of_a_run_whatever_a_proxy_answers_or_packing_raises`. They inject each status and each kind of error.

## Cost

Behind such a limit small runs go one by one. If an upload was stored and only its answer was lost for good, the batch has a rejection until the run is sent again.
