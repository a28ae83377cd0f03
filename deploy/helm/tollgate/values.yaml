# Required: an image that you have built from deploy/Dockerfile, with its tag.
image: ""

# Every node and witness, as in cluster.toml: { name: east-1, zone: east }.
# Each needs a Secret called RELEASE-NAME, and has the host RELEASE-NAME.NAMESPACE.svc.
nodes: []
witnesses: []

# The label whose value is a machine's zone. Only a trial should leave it empty, or turn oneToAMachine off.
zoneLabel: topology.kubernetes.io/zone
oneToAMachine: true

node:
  storage: 80Gi
  storageClass: ""
  resources:
    requests: { cpu: 8, memory: 32Gi }
    limits: { memory: 32Gi }

witness:
  storage: 1Gi
  storageClass: ""
  resources:
    requests: { cpu: 1, memory: 512Mi }
    limits: { memory: 512Mi }

# It needs a Secret called RELEASE-export, with admin/shared.toml.
exporter:
  resources:
    requests: { cpu: 1, memory: 4Gi }
    limits: { memory: 4Gi }

# It needs a Secret called RELEASE-index, with ca.pem, token, index.pem and index.key, and has the host RELEASE-index.NAMESPACE.svc.
index:
  enabled: false
  # A Secret with TOLLGATE_INDEX_DATABASES, for PostgreSQL. Without one, the index keeps SQLite files on a volume.
  databasesSecret: ""
  storage: 100Gi
  storageClass: ""
  # Further flags, such as [--allow-origin, "https://pay-east-1.default.svc:7400"].
  args: []
  resources:
    requests: { cpu: 4, memory: 8Gi }
    limits: { memory: 8Gi }

archive:
  # For S3: a service account that has a role, or a Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  serviceAccount: ""
  credentialsSecret: ""
  # For directories: the path of each, and its ReadWriteMany claim, as in { /mnt/archive: payments }.
  claims: {}

tolerations: []
imagePullSecrets: []
