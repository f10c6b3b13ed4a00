# Choose a class of local SSDs that honour flushes. Never restore this volume from a snapshot: see docs/recovery.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: chimera-validator
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: { storage: 100Gi }
