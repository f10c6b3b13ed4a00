# Choose a class of local SSDs that honour flushes. Never restore this volume from a snapshot: see docs/backups.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: chimera-validator
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: { storage: 100Gi }
---
# The validator's last votes, which show it that the other volume is an old copy. Never back this one up, or replace it.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: chimera-validator-votes
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: { storage: 1Gi }
