apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "exactsplit.labels" . }}
spec:
  replicas: {{ toJson .Values.replicas }}
  serviceName: {{ .Release.Name | quote }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "exactsplit.labels" . }}
  template:
    metadata:
      labels: {{ include "exactsplit.labels" . }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      # A worker drains for at most 20 s after SIGTERM.
      terminationGracePeriodSeconds: 45
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "exactsplit.labels" . }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # Otherwise each start would open the cache's private directories to the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: {{ .Values.image | quote }}
          args:
            - worker
            # The kubelet expands $(NAME), and reduces $$ to $.
            - {{ print "--store=" .Values.store | replace "$" "$$" | quote }}
            - --credentials=/etc/exactsplit/credentials
            - {{ printf "--listen=[%s]:7400" .Values.listenHost | quote }}
            - --peer-port=7401
            - --advertise=$(POD_IP)
            - --cache-directory=/var/cache/exactsplit
            # 80% of the volume. Some provisioners show a volume the free space of the node's whole disk.
            - --disk-limit={{ div (mul .Values.cache.sizeGiB 1024 4) 5 }}MiB
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - {name: TMPDIR, value: /var/cache/exactsplit}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: api, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          # Only readiness depends on the store, because a restart does not help while that is unavailable.
          startupProbe:
            tcpSocket: {port: api}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            tcpSocket: {port: api}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 5
            timeoutSeconds: 10
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/exactsplit, readOnly: true}
            - {name: cache, mountPath: /var/cache/exactsplit}
            {{- range .Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret | quote }}
            defaultMode: 288  # 0440
        {{- range .Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.cache.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ int64 .Values.cache.sizeGiB }}Gi
