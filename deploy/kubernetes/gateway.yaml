# Each pod has a key and a disk of its own. The disk outlives the pod, since it is evidence for a ledger's recovery.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: chimera-gateway
spec:
  replicas: 2
  serviceName: chimera-gateway
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: chimera-gateway }
  template:
    metadata:
      labels: { app: chimera-gateway }
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      automountServiceAccountToken: false
      initContainers:
        - name: keygen
          image: chimera:0.6.0
          workingDir: /var/lib/chimera
          # Whenever the kubelet applies fsGroup, it lets the group write to the key.
          command: [sh, -c, "test -e pod.gateway.key || chimera keygen gateway pod && chmod 600 pod.gateway.key"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/chimera }
      containers:
        - name: gateway
          image: chimera:0.6.0
          args: [gateway, --config, /etc/chimera/gateway.toml]
          ports:
            - { name: api, containerPort: 8080 }
          resources:
            requests: { cpu: "4", memory: 8Gi }
          lifecycle:
            # The Service needs a moment to stop sending new connections.
            preStop:
              exec: { command: [sleep, "5"] }
          livenessProbe:
            httpGet: { path: /healthz, port: api }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: api }
            periodSeconds: 2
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
          configMap: { name: chimera-gateway }
        - name: secrets
          # The mode is 0440.
          secret: { secretName: chimera-gateway, defaultMode: 288 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 100Gi }
---
# Tokens travel in the clear here, so put a proxy that ends TLS before any client outside the cluster.
apiVersion: v1
kind: Service
metadata:
  name: chimera-gateway
spec:
  selector: { app: chimera-gateway }
  ports:
    - { name: api, port: 8080 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: chimera-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: chimera-gateway }
