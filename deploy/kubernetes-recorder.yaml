# Two recorders, beside the relays of kubernetes.yaml. See "With Kubernetes" in docs/deploying.md.
# Replace the image, and relays.example.com.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: brightrelay-recorder
spec:
  # Erasures wait for each spool, so a recorder must come back with its own.
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: brightrelay-recorder}
  template:
    metadata:
      labels: {app.kubernetes.io/name: brightrelay-recorder}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: brightrelay-recorder}
      containers:
        - name: recorder
          # The Dockerfile's target "recorder", which has the ffmpeg that links need.
          image: brightrelay-recorder
          args: [record]
          envFrom:
            - secretRef: {name: brightrelay-archive}
          env:
            - name: BRIGHTRELAY_URL
              value: https://brightrelay-0.relays.example.com,https://brightrelay-1.relays.example.com,https://brightrelay-2.relays.example.com
            - {name: BRIGHTRELAY_KEYS, value: /keys}
            - {name: BRIGHTRELAY_SPOOL, value: /data/spool}
            # 50 for each processor that is requested below.
            - {name: BRIGHTRELAY_MAX_LESSONS, value: "100"}
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: keys
          secret:
            secretName: brightrelay-keys
            defaultMode: 288
            items: [{key: api.key, path: api.key}]
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 25Gi}
