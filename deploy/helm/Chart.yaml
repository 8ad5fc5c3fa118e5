apiVersion: v2
name: pennon
description: A replicated catalog and shared cache for Lance tables in object storage
version: 0.2.0
appVersion: 0.2.0
# From 1.35 on, a pod has the zone label of its node.
kubeVersion: ">=1.35.0-0"
