# Puts the relays of kubernetes.yaml on the fast path: see docs/deploying.md. Replace eth0 with the machines' device.
#   kubectl patch statefulset brightrelay --patch-file deploy/kubernetes-fast-path.yaml
spec:
  template:
    spec:
      containers:
        - name: relay
          env:
            - {name: BRIGHTRELAY_FAST_PATH, value: eth0}
          securityContext:
            capabilities: {add: [BPF, NET_ADMIN, NET_BIND_SERVICE, NET_RAW, SYS_NICE]}
