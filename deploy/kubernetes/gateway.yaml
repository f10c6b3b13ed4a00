# Losing a gateway loses nothing, so each pod has a new key of its own and an empty disk.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: chimera-gateway
spec:
  replicas: 2
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 1 }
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
          image: chimera
          workingDir: /var/lib/chimera
          command: [sh, -c, "test -e pod.gateway.key || chimera keygen gateway pod"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/chimera }
      containers:
        - name: gateway
          image: chimera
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
        - name: data
          emptyDir: {}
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
