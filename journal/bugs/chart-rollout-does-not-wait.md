# Before Kubernetes 1.34 a rollout did not wait between pods

**Found by** an independent test of the chart.

**How it showed.** On 1.33 five pods were replaced within 10 s, and not 90 s apart.

**Cause.** That controller ignores `minReadySeconds` under `podManagementPolicy: Parallel`.

**Fix.** There each pod has a `preStop` hook of 90 s, during which it goes on as a member. **That is untried:** it takes a real kubelet, and the reproduction, which stands in for one, runs no hooks.

**Test.** `test_pods_pause_by_themselves_where_the_controller_does_not_wait`, which only renders the chart.

**Cost.** On those versions an eviction takes 90 s longer.
