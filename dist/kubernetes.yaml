# NOT RUN in Kubernetes. It fits the API's schemas, and its command was run in three imitated pods.
#
#   ringstream init --dir keys --set data=/var/lib/ringstream/data --set listen=0.0.0.0 \
#     --balancer ringstream,ringstream.default,ringstream.default.svc,ringstream.default.svc.cluster.local \
#     ringstream-{0,1,2}.ringstream.default.svc
#   tar -czf nodes.tar.gz --exclude new-cluster -C keys node-0 node-1 node-2
#   kubectl create secret generic ringstream-nodes --from-file=nodes.tar.gz
#   kubectl apply -f kubernetes.yaml
#
# When the pods run, let them found the cluster. Do this only once:
#
#   for n in 0 1 2; do kubectl exec ringstream-$n -- touch /var/lib/ringstream/data/new-cluster; done
#
# The data is a folder inside the volume, since a node must own its folder, and root owns the volume.
# Pod N is node N, and every pod can read every node's key. To grow: "init --add", the secret again,
# more replicas, and "ringstream nodes add". Drain and remove a node before lowering the replicas.
apiVersion: v1
kind: Service
metadata: {name: ringstream}
spec:
  clusterIP: None
  # The nodes must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {app: ringstream}
  ports:
    - {name: https, port: 7400}
    - {name: peers, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: ringstream}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: ringstream}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ringstream}
spec:
  serviceName: ringstream
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: ringstream}}
  template:
    metadata: {labels: {app: ringstream}}
    spec:
      securityContext: {runAsUser: 7400, runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: ringstream}}
      containers:
        - name: node
          image: registry.example/ringstream:0.4.0 # Build the Containerfile, and name your own registry.
          command:
            - bash
            - -ec
            - |
              tar -xzf /secret/nodes.tar.gz -C /tmp "node-${HOSTNAME##*-}"
              exec ringstream node --config "/tmp/node-${HOSTNAME##*-}/node.conf"
          # Keep the memory equal to the memory setting.
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: 7400, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7400, scheme: HTTPS}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/ringstream}
            - {name: nodes, mountPath: /secret, readOnly: true}
      volumes:
        - {name: nodes, secret: {secretName: ringstream-nodes}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
