# Holds the validator's disk and key while it isn't running, for `validator init`, `validator backup` and `recover`.
apiVersion: v1
kind: Pod
metadata:
  name: chimera-shell
spec:
  restartPolicy: Never
  terminationGracePeriodSeconds: 1
  securityContext:
    runAsNonRoot: true
    runAsUser: 7400
    runAsGroup: 7400
    fsGroup: 7400
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: { type: RuntimeDefault }
  automountServiceAccountToken: false
  containers:
    - name: shell
      image: chimera:0.6.0
      command: [sleep, infinity]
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
