# The chart's workers could not be given the bucket

**Found by** an independent test of the chart.

**How it showed.** With every bucket value set, the workers' Deployment had none, so all logs went through the nodes.

**Cause.** The template had no values for it.

**Fix.** `workers.bucketSecret` or `workers.serviceAccountName` gives them `--store`, and there is `workers.extraEnv`. They never get the nodes' secret, which can write.

**Test.** `test_workers_get_the_bucket_only_with_a_right_of_their_own`, which only renders the chart.

**Cost.** None.
