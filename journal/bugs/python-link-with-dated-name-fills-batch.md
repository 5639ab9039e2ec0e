# A link filled a short batch if runs' names did not end in their files'

## Who found it

An independent test of the clients.

## How it showed

`upload(path.name + "-0109", path)` for two seeds and `latest` made a batch of three pass.

## Cause

A run's place was its real path only if its name ended in its file's. Otherwise it was made from the name, so that a reused folder would give several runs.

## Fix

The origin no longer depends on the name. It has the real path, and the path as it was given. Two uploads are one run if different paths have led to the same place and the same logs.

## Test

`test_a_link_is_its_target_under_any_name_and_a_reused_folder_is_another_run` in `test_client.py`.

## Cost

A rejected run that is sent again from another folder beside the first no longer mends that, unless the batch declares its size.
