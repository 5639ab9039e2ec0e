# What was suspected of clean-up and the rebuild

- **`ReplicatedStore` adds its listener late.** True, and fixed: [joining-node-skips-the-manifest](joining-node-skips-the-manifest.md).
- **A foreign object under `issues/` fails every rebuild.** True by reading. Keys that are no hash are now passed over; there is no test.
- **A spurious `NoSuchKey` lets a second cluster take a bucket.** Fixed: [late-name-displaces-running-cluster](late-name-displaces-running-cluster.md).
- **An owner that is paused before its deletions, and displaced, deletes what its successor has adopted.** True, and fixed: the owner's name is read again between
  deleting the manifests and the files (`CopiesTest.anOwnerThatIsPausedBeforeItsDeletionsAndDisplacedLeavesItsSuccessorsRunWhole`).
- **A rebuild deletes a run that was acknowledged again after a restore, if the lost time had deleted it and reused its name.** True, and fixed:
  [rebuild-deletes-run-acknowledged-again](rebuild-deletes-run-acknowledged-again.md).
- **`sweepSetAside` ignores tombstones for files without a manifest.** True: [abandoned-upload-outlives-its-deletion](abandoned-upload-outlives-its-deletion.md).
- **`SourceBuckets` checks no checksum, and `S3Bucket.get` has no deadline in all.** True, and fixed: [source-bucket-is-believed](source-bucket-is-believed.md).
- **`POST /admin/rebuild` only looks for its client, and not for later calls.** Harmless by reading: a late rebuild does what one does that is asked for at that moment, and the node checks a backup as the command does.
