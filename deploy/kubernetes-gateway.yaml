# Two gateways, beside the relays of kubernetes.yaml. See docs/assistants.md. Replace the image, and relays.example.com.
# Programs in the cluster reach them at wss://brightrelay-gateway/v1/audio, so the certificate must have that name.
apiVersion: v1
kind: Service
metadata:
  name: brightrelay-gateway
spec:
  selector: {app.kubernetes.io/name: brightrelay-gateway}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: brightrelay-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: brightrelay-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: brightrelay-gateway}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: brightrelay-gateway}
      containers:
        - name: gateway
          image: brightrelay
          args: [gateway]
          env:
            - name: BRIGHTRELAY_URL
              value: https://brightrelay-0.relays.example.com,https://brightrelay-1.relays.example.com,https://brightrelay-2.relays.example.com
            - {name: BRIGHTRELAY_GATEWAY_TLS_CERT, value: /tls/tls.crt}
            - {name: BRIGHTRELAY_GATEWAY_TLS_KEY, value: /tls/tls.key}
            - {name: BRIGHTRELAY_GATEWAY_METRICS_LISTEN, value: ":7443"}
            # 25 for each processor that is requested below.
            - {name: BRIGHTRELAY_GATEWAY_MAX_PROGRAMS, value: "50"}
          ports:
            - {name: https, containerPort: 7444}
            - {name: metrics, containerPort: 7443}
          # No limit on processors: throttling would break up the speech.
          resources:
            requests: {cpu: "2", memory: 1Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          # A full gateway is not ready, so new programs go to the other.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: brightrelay-gateway-tls, defaultMode: 288}}
