# A `helm upgrade` does not mend a cluster in which no pod is ready

**Open.** The manual now gives the way out, which is to delete the pods.

**Found by** an independent test of the chart. After an install with a wrong image, the upgrade with the right one reached one pod of five.

**Cause.** A StatefulSet's rollout waits for each new pod to be ready, and no node is ready alone.

**What stands in the way.** `maxUnavailable` is behind a feature gate on the versions that the chart accepts. A hook that deletes the pods needs a second image and the right to do so.

**Test.** `open-bugs/chart-cannot-mend-an-unready-cluster` is expected to fail. CI skips it, since it needs Kubernetes' servers.
