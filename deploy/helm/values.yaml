# Required. It must have `pennon` on its PATH.
image: ""
# Set it for the first install only. See docs/deployment.md.
createCluster: false
# Required. A Secret with the variables of secrets.env in docs/deployment.md.
secretName: ""
# A Secret with tls.crt, tls.key and ca.crt, valid for *.RELEASE-catalog.NAMESPACE.svc,
# *.RELEASE-cache.NAMESPACE.svc and RELEASE.NAMESPACE.svc. Required unless allowPlaintext is set.
tlsSecretName: ""
allowPlaintext: false
serviceAccountName: default
# The zones over which each role's pods must spread evenly.
zoneCount: 3

# The [store] section. endpoint and bucket are required.
store:
  endpoint: ""
  bucket: ""
  region: us-east-1

catalog:
  # Changing it changes no voter: use `pennon membership` too.
  replicas: 3
  storage: 100Gi
  storageClassName: ""
  resources:
    requests: {cpu: "4", memory: 16Gi}
  nodeSelector: {}
  tolerations: []
  # Further keys of docs/configuration.md. Write a size or a large number as a string.
  config: {}

cache:
  replicas: 3
  storage: 1900Gi
  storageClassName: ""
  resources:
    requests: {cpu: "14", memory: 60Gi}
  nodeSelector: {}
  tolerations: []
  config:
    memory_bytes: 54 GiB
    disk_bytes: 1700 GiB
