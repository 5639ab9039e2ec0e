apiVersion: v2
name: cutcheck
description: A cutcheck cluster, on volumes or on a bucket
type: application
version: 4.1.0
appVersion: "4.1"
kubeVersion: ">=1.27.0-0"
