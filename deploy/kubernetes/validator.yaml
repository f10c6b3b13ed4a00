# One key is one process, so there is never more than one replica.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: chimera-validator
spec:
  replicas: 1
  serviceName: chimera-validator
  # Delete the pod yourself, once `chimera status --stop` allows it.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: chimera-validator }
  template:
    metadata:
      labels: { app: chimera-validator }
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
        - name: validator
          image: chimera:0.6.0
          args: [validator, --config, /etc/chimera/validator.toml]
          ports:
            - { name: peers-tcp, containerPort: 7400, protocol: TCP }
            - { name: peers-udp, containerPort: 7400, protocol: UDP }
            - { name: api, containerPort: 8080 }
          resources:
            requests: { cpu: "4", memory: 8Gi }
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
            - { name: votes, mountPath: /var/lib/chimera/data.votes }
      volumes:
        - name: config
          configMap: { name: chimera-validator }
        - name: secrets
          # The mode is 0440.
          secret: { secretName: chimera-validator, defaultMode: 288 }
        - name: data
          persistentVolumeClaim: { claimName: chimera-validator }
        - name: votes
          persistentVolumeClaim: { claimName: chimera-validator-votes }
---
# Its address is the one on the validator's card.
apiVersion: v1
kind: Service
metadata:
  name: chimera-validator
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  # A validator gets ready only by talking to its peers.
  publishNotReadyAddresses: true
  selector: { app: chimera-validator }
  ports:
    - { name: peers-tcp, port: 7400, protocol: TCP }
    - { name: peers-udp, port: 7400, protocol: UDP }
