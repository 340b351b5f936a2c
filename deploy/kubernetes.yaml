# Three relays, each on a machine and in a zone of its own. See "With Kubernetes" in docs/deploying.md.
# Replace the image, and relays.example.com in two places.
apiVersion: v1
kind: Service
metadata:
  name: brightrelay
  labels: {app.kubernetes.io/name: brightrelay}
  annotations:
    # With external-dns, each pod gets the name POD.relays.example.com at its machine's public address.
    external-dns.alpha.kubernetes.io/hostname: relays.example.com
    external-dns.alpha.kubernetes.io/endpoints-type: NodeExternalIP
spec:
  clusterIP: None
  # A pod is ready only once the store has a quorum, and the store's members need these names to form one.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: brightrelay}
  ports:
    - {name: https, port: 443}
    - {name: metrics, port: 7443}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: brightrelay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: brightrelay}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: brightrelay
spec:
  serviceName: brightrelay
  # The first three hold the store. Any more only relay.
  replicas: 3
  # The first pod cannot be ready before the others run. An upgrade still goes one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 15
  selector:
    matchLabels: {app.kubernetes.io/name: brightrelay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: brightrelay}
    spec:
      hostNetwork: true
      # Or else the store members' names do not resolve.
      dnsPolicy: ClusterFirstWithHostNet
      # A Service called brightrelay-media would set BRIGHTRELAY_MEDIA_PORT to a URL, and no relay would start.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # It outlasts drain-timeout.
      terminationGracePeriodSeconds: 45
      # The store's three members must land in three zones, where their volumes then keep them.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {app.kubernetes.io/name: brightrelay}
      containers:
        - name: relay
          image: brightrelay
          args: [serve]
          envFrom:
            - secretRef: {name: brightrelay-archive, optional: true}
          env:
            - name: BRIGHTRELAY_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: BRIGHTRELAY_URL, value: "https://$(BRIGHTRELAY_NAME).relays.example.com"}
            # Kubernetes copies this label from the machine, from version 1.35. Without it the relays have no zones.
            - name: BRIGHTRELAY_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: BRIGHTRELAY_PEER_ADVERTISE, value: "$(BRIGHTRELAY_NAME).brightrelay:7441"}
            - name: BRIGHTRELAY_STORE_MEMBERS
              value: brightrelay-0=brightrelay-0.brightrelay:7442,brightrelay-1=brightrelay-1.brightrelay:7442,brightrelay-2=brightrelay-2.brightrelay:7442
            - {name: BRIGHTRELAY_KEYS, value: /keys}
            - {name: BRIGHTRELAY_TLS_CERT, value: /tls/tls.crt}
            - {name: BRIGHTRELAY_TLS_KEY, value: /tls/tls.key}
            - {name: BRIGHTRELAY_DATA_DIR, value: /data}
            - {name: BRIGHTRELAY_METRICS_LISTEN, value: ":7443"}
            # One for each processor that is requested below. Shard N takes UDP port 7450 + N.
            - {name: BRIGHTRELAY_SHARDS, value: "4"}
          # On the host's network, these also keep two relays off one machine.
          ports:
            - {name: https, containerPort: 443}
            - {name: metrics, containerPort: 7443}
          # No limit on processors: throttling would stall media for the rest of each period.
          resources:
            requests: {cpu: "4", memory: 4Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 3
          # Only root is given added capabilities. The deadline filter needs the first two, at the start.
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [BPF, NET_ADMIN, NET_BIND_SERVICE, SYS_NICE]}
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: keys, secret: {secretName: brightrelay-keys, defaultMode: 256}}
        - {name: tls, secret: {secretName: brightrelay-tls, defaultMode: 256}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
