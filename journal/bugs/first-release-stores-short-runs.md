# Runs from 1.0 were stored without one of their logs

## Who found it

A review of how older clients are refused.

## How it showed

With `--parallel` or several servers, 1.0's `submit` left `c.json` out of its tar. The command failed, but the run was stored, and a later gate passed its batch.

## Cause

The node knew 1.0 only by three calls in a row on one connection.

## Fix

It refuses [each upload that 1.0 could have packed](../older-clients.md#the-client-of-10), and the batch lists the rejection.

## Test

`test_no_folder_from_the_first_release_is_stored_and_its_batch_does_not_pass` in `upgrade/test_older_clients.py`, with the real 1.0. It failed before: none of three uploads was refused.

## Cost

A Java program with 1.0's headers must add `Cutcheck-Api: 4` or a `Content-Type` to upload what `GET …/logs` gave it.
