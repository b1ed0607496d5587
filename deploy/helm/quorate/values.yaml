# docs/operations/kubernetes.md describes the installation.

# Required: the image that you have built from deploy/container/Containerfile.
image: ""

# Required: a name that no other cluster of yours has had. It never changes.
clusterId: ""

# True only in the `helm install` that creates the cluster. It formats the volumes and starts no node.
format: false

# One node for each entry, with the ids 1, 2 and so on. An entry is a value of the label zoneLabel.
zones: []
zoneLabel: topology.kubernetes.io/zone

# Neither changes after the installation.
groupCount: 12
replicasPerGroup: 3

# The Secret with ca.pem, and node-ID.pem and node-ID.key for every node.
certificateSecret: quorate-certificates

# Each node has two volumes with these settings: one for its data, and one for its witness file.
storage:
  size: 8Gi
  # It must have volumeBindingMode: WaitForFirstConsumer, so that each volume is in its node's zone.
  className: ""

resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}

# QUORATE_JAVA_OPTIONS, such as -Xmx8g.
javaOptions: ""

# Lines of the [runtime] and [coordinator] tables. Pods usually share their processors.
runtime: |
  busy_poll = false
coordinator: ""
