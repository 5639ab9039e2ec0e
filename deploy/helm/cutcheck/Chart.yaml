apiVersion: v2
name: cutcheck
description: A cutcheck cluster, on volumes or on a bucket
type: application
version: 3.0.0
appVersion: "3.0"
kubeVersion: ">=1.27.0-0"
