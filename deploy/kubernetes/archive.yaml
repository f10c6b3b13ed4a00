# One ledger's archive. Run it in another cluster and at another site than the validators, so that it outlives them.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: chimera-archive
spec:
  replicas: 1
  serviceName: chimera-archive
  selector:
    matchLabels: { app: chimera-archive }
  template:
    metadata:
      labels: { app: chimera-archive }
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      automountServiceAccountToken: false
      containers:
        - name: archive
          image: chimera:0.6.0
          args: [archive, --config, /etc/chimera/archive.toml]
          ports:
            - { name: api, containerPort: 8080 }
          resources:
            requests: { cpu: "4", memory: 8Gi }
          livenessProbe:
            httpGet: { path: /healthz, port: api }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: api }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/chimera, readOnly: true }
            - { name: secrets, mountPath: /run/chimera/secrets, readOnly: true }
            - { name: data, mountPath: /var/lib/chimera }
      volumes:
        - name: config
          configMap: { name: chimera-archive }
        - name: secrets
          # The mode is 0440.
          secret: { secretName: chimera-archive, defaultMode: 288 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 100Gi }
---
# Its metrics matter most while it isn't ready.
apiVersion: v1
kind: Service
metadata:
  name: chimera-archive
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: chimera-archive }
  ports:
    - { name: api, port: 8080 }
