# A Folkring cluster. docs/deployment.md describes its installation, which also creates the Secret folkring-bundle.
# This file may stay applied and be applied again at any time.
apiVersion: v1
kind: Service
metadata:
  name: folkring
spec:
  clusterIP: None
  # No machine is ready before a quorum runs, and the machines find each other by these names.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: folkring
    app.kubernetes.io/component: machine
  ports:
    - name: api
      port: 7400
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: folkring
spec:
  serviceName: folkring
  # Keep it a multiple of the number of zones, so that a pod with a new volume returns to its zone.
  replicas: 3
  # The first start and the start after an outage need all pods at once. An update still replaces one at a time.
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
  minReadySeconds: 5
  selector:
    matchLabels: &machine_labels
      app.kubernetes.io/name: folkring
      app.kubernetes.io/component: machine
  template:
    metadata:
      labels: *machine_labels
    spec:
      automountServiceAccountToken: false
      # These variables would begin with FOLKRING_, like the command line's options.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: *machine_labels
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: *machine_labels
      containers:
        - name: machine
          image: registry.example/folkring:0.3.0
          args:
            - machine
            - --bundle=/etc/folkring/bundle
            - --data-directory=/var/lib/folkring/data
            - --host=$(POD_NAME).folkring.$(POD_NAMESPACE).svc
            - --await-bootstrap
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
          ports:
            - name: api
              containerPort: 7400
          # Not every machine has a gateway, so the probe is a command. There is no liveness probe: the supervisor restarts
          # its nodes, and a restart would not help a machine that waits for a quorum or copies its data.
          readinessProbe:
            exec:
              command:
                - /bin/sh
                - -c
                - >-
                  exec folkring machine --bundle=/etc/folkring/bundle --data-directory=/var/lib/folkring/data
                  --host="$POD_NAME.folkring.$POD_NAMESPACE.svc" --check-ready
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
          # State the same number of cores in the host list. The caches adapt to the memory limit. A CPU limit would
          # pause all nodes of the pod at once.
          resources:
            requests:
              cpu: "2"
              memory: 8Gi
            limits:
              memory: 8Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: bundle
              mountPath: /etc/folkring/bundle
              readOnly: true
            - name: data
              mountPath: /var/lib/folkring
      volumes:
        - name: bundle
          secret:
            secretName: folkring-bundle
            defaultMode: 288 # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 100Gi
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: folkring
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: folkring
      app.kubernetes.io/component: machine
---
# Holds the cluster's directory: the signing keys, and the record that the first start has happened.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: folkring-admin
spec:
  serviceName: folkring-admin
  replicas: 1
  selector:
    matchLabels: &admin_labels
      app.kubernetes.io/name: folkring
      app.kubernetes.io/component: admin
  template:
    metadata:
      labels: *admin_labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The shell ignores SIGTERM, and has nothing to finish.
      terminationGracePeriodSeconds: 1
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: admin
          image: registry.example/folkring:0.3.0
          command:
            - /bin/sh
            - -c
            - until folkring cluster bootstrap; do sleep 2; done; exec sleep infinity
          env:
            - name: FOLKRING_DIRECTORY
              value: /var/lib/folkring/cluster
            - name: HOME
              value: /var/lib/folkring
          resources:
            requests:
              cpu: 100m
              memory: 256Mi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: directory
              mountPath: /var/lib/folkring
  volumeClaimTemplates:
    - metadata:
        name: directory
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 1Gi
