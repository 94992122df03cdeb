openapi: 3.1.0
info:
  title: exactsplit worker API
  version: "1"
  description: Every worker serves this API and answers for any job. Clients off loopback need TLS, and with the workers' token also their certificate.
security:
  - token: []
paths:
  /v1/jobs:
    post:
      operationId: submit_job
      summary: Validate a job and make it durable
      parameters:
        - name: listing
          in: query
          description: The first line that `exactsplit listing` prints. Without it, this worker lists the plain paths
          schema: {type: string, pattern: "^[0-9a-f]+$"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Submission"}
      responses:
        "201": {$ref: "#/components/responses/Status"}
        "200": {$ref: "#/components/responses/Status", description: The request id was seen before}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_jobs
      summary: List jobs, the newest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: Statuses without progress
          content:
            application/json:
              schema:
                type: object
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}:
    get:
      operationId: get_status
      summary: Return the status when the outcome is durable, or after wait_ms
      parameters:
        - $ref: "#/components/parameters/JobId"
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
        - {name: allow_unconfirmed, in: query, description: "Only without wait_ms: answer with store_error during a store outage", schema: {type: integer, minimum: 0, maximum: 1, default: 0}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/result:
    get:
      operationId: get_result
      summary: Return the exact result bytes, such as the policy
      parameters: [$ref: "#/components/parameters/JobId"]
      responses:
        "200":
          description: A JSON document or, for a freeze job, the manifest's digest and a newline
          content:
            application/json:
              schema: {type: object}
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/outcome:
    get:
      operationId: get_outcome
      summary: Return the stored outcome without the result bytes
      parameters: [$ref: "#/components/parameters/JobId"]
      responses:
        "200":
          description: The outcome
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/report:
    get:
      operationId: get_report
      summary: Return the run report
      parameters: [$ref: "#/components/parameters/JobId"]
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/trace:
    get:
      operationId: get_trace
      summary: Return a running or recent job's trace, in Chrome's trace event format
      parameters: [$ref: "#/components/parameters/JobId"]
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/cancel:
    post:
      operationId: cancel_job
      summary: Cancel a job unless it has an outcome
      parameters: [$ref: "#/components/parameters/JobId"]
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/manifests:
    get:
      operationId: list_manifests
      summary: List the stored manifests
      responses:
        "200":
          description: The manifests in order of digest
          content:
            application/json:
              schema:
                type: object
                properties:
                  manifests:
                    type: array
                    items:
                      type: object
                      properties:
                        digest: {$ref: "#/components/schemas/Digest"}
                        creation_time_ms: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: import_manifest
      summary: Store an exported manifest
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object}
      responses:
        "200":
          description: The manifest is durable
          content:
            application/json:
              schema:
                type: object
                properties:
                  digest: {$ref: "#/components/schemas/Digest"}
        default: {$ref: "#/components/responses/Error"}
  /v1/manifests/{digest}:
    get:
      operationId: show_manifest
      summary: Describe a manifest's columns without their edges
      parameters: [$ref: "#/components/parameters/Digest"]
      responses:
        "200":
          description: The summary
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ManifestSummary"}
        default: {$ref: "#/components/responses/Error"}
  /v1/manifests/{digest}/export:
    get:
      operationId: export_manifest
      summary: Return a manifest with all edges
      parameters: [$ref: "#/components/parameters/Digest"]
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/manifests/{digest}/encoded:
    get:
      operationId: export_encoded_manifest
      summary: Return a manifest in its stored binary encoding
      parameters: [$ref: "#/components/parameters/Digest"]
      responses:
        "200":
          description: The encoded manifest
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/manifests/encoded:
    post:
      operationId: import_encoded_manifest
      summary: Store a manifest from its binary encoding
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/listings:
    post:
      operationId: store_listing
      summary: Store the bytes that `exactsplit listing` prints after its first line
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/inventories:
    post:
      operationId: create_inventory
      summary: Store the file list of a job's input, with every worker's local:// files
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [job]
              additionalProperties: false
              properties:
                job: {$ref: "#/components/schemas/Job"}
      responses:
        "200":
          description: The inventory is durable
          content:
            application/json:
              schema: {$ref: "#/components/schemas/InventorySummary"}
        default: {$ref: "#/components/responses/Error"}
  /v1/replications:
    post:
      operationId: replicate_files
      summary: Start or poll the copying of a job's local:// files. Repeat the request until the state is succeeded
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [job, copy_count, request_id]
              additionalProperties: false
              properties:
                job: {$ref: "#/components/schemas/Job"}
                copy_count: {type: integer, minimum: 1, maximum: 1000}
                request_id: {type: string, description: "The same in all requests of one run, and new in the next"}
      responses:
        "200":
          description: The progress, after at most 0.5 s
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Replication"}
        default: {$ref: "#/components/responses/Error"}
  /v1/inventories/{digest}:
    get:
      operationId: get_inventory
      summary: Return a stored inventory
      parameters: [$ref: "#/components/parameters/Digest"]
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/prepared:
    get:
      operationId: list_prepared_data
      summary: List the prepared data of the pool's workers by input, largest first
      responses:
        "200": {$ref: "#/components/responses/PreparedData"}
        default: {$ref: "#/components/responses/Error"}
  /v1/prepared/drop:
    post:
      operationId: drop_prepared_data
      summary: Remove the prepared data of one input or of all, and list what was removed. Objects in outputs remain
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              additionalProperties: false
              properties:
                id: {type: string, pattern: "^(all|[0-9a-f]{16})$"}
      responses:
        "200": {$ref: "#/components/responses/PreparedData"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    post:
      operationId: create_token
      summary: Register a user's token. Needs the workers' credentials
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [digest, name, role, input_prefixes, output_prefixes, expiry_time_ms]
              additionalProperties: false
              properties:
                digest: {$ref: "#/components/schemas/Digest", description: "Of the secret: exactsplit_ and 64 random hexadecimal digits"}
                name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$"}
                role: {enum: [reader, analyst, admin]}
                input_prefixes: {type: array, items: {type: string, maxLength: 1023}, minItems: 1, maxItems: 64}
                output_prefixes: {type: array, items: {type: string, maxLength: 1023}, maxItems: 64}
                expiry_time_ms: {type: integer}
      responses:
        "201":
          description: The token
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_tokens
      summary: List all tokens
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/revoke:
    post:
      operationId: revoke_tokens
      summary: Revoke all tokens with a name, or one of them
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: {type: string}
                id: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit-log:
    get:
      operationId: list_audit_entries
      summary: List entries of the audit log, the oldest first
      parameters:
        - {name: after, in: query, description: "An entry's id, or a time_ms of 13 digits", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/gc:
    post:
      operationId: collect_garbage
      summary: Remove old objects from the store
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [older_than_ms]
              additionalProperties: false
              properties:
                older_than_ms: {type: integer, minimum: 1}
                dry_run: {type: boolean, default: false}
                include:
                  type: array
                  items: {type: string, enum: [succeeded-jobs, manifests, inventories, audit-log, interrupted-runs]}
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/policies:
    get:
      operationId: list_policy_results
      summary: List the results with a policy's counts digest, and tell whether the store has its manifest
      parameters:
        - {name: digest, in: query, required: true, schema: {type: string}}
        - {name: counts_digest, in: query, required: true, schema: {type: string}}
        - {name: manifest, in: query, required: true, schema: {type: string}}
        - {name: job, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers:
    get:
      operationId: list_workers
      summary: List the workers with a fresh lease, as of at most max_age_ms ago
      parameters:
        - {name: max_age_ms, in: query, schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
      responses:
        "200":
          description: The workers in order of address
          content:
            application/json:
              schema:
                type: object
                properties:
                  workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/data-directories:
    get:
      operationId: list_data_directories
      summary: List each data directory that a worker of this store has had
      responses:
        "200":
          description: The directories and their hosts
          content:
            application/json:
              schema:
                type: object
                properties:
                  data_directories:
                    type: array
                    items:
                      type: object
                      properties:
                        host: {type: string}
                        path: {type: string}
                        device_and_inode: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers/self:
    get:
      operationId: describe_self
      summary: Describe the worker that serves the request
      responses:
        "200":
          description: The worker, with all optional properties
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Worker"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: check_health
      summary: Respond with 200, or with 503 while the worker drains or cannot use its store
      security: []
      responses:
        "200": {$ref: "#/components/responses/Document"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: get_metrics
      summary: Return this worker's metrics
      responses:
        "200":
          description: Prometheus text format
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The token in the first line of the credentials file}
  parameters:
    JobId: {name: id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{24}$"}}
    Digest: {name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Digest"}}
  responses:
    PreparedData:
      description: Prepared data by input
      content:
        application/json:
          schema:
            type: object
            required: [inputs, unreachable_workers]
            properties:
              unreachable_workers: {type: array, items: {type: string}}
              inputs:
                type: array
                items:
                  type: object
                  required: [id, input, size_bytes, block_count, worker_count, use_time_ms, outputs]
                  properties:
                    id: {type: string}
                    input: {type: string, description: The input.paths of the job that wrote the blocks}
                    size_bytes: {type: integer, description: On the workers' disks}
                    block_count: {type: integer}
                    worker_count: {type: integer}
                    use_time_ms: {type: [integer, "null"]}
                    outputs:
                      type: array
                      items:
                        type: object
                        required: [uri, manifest, size_bytes]
                        properties:
                          uri: {type: string}
                          manifest: {type: string}
                          size_bytes: {type: integer}
    Status:
      description: The job's status
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Status"}
    Tokens:
      description: Tokens, by name
      content:
        application/json:
          schema:
            type: object
            required: [tokens]
            properties:
              tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
              unreadable_ids: {type: array, items: {type: string}, description: Absent if every token is intact}
    Document:
      description: A JSON document
      content:
        application/json:
          schema: {type: object}
    Error:
      description: An error. Retry if the status is 503
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Digest: {type: string, pattern: "^[0-9a-f]{64}$"}
    Job: {type: object, description: A job file whose input paths are absolute or URIs}
    Error:
      type: object
      required: [error, kind]
      properties:
        error: {type: string}
        kind: {enum: [refused, unavailable, mismatch, internal]}
    Token:
      type: object
      required: [id, name, role, state, input_prefixes, output_prefixes, expiry_time_ms]
      properties:
        id: {type: string}
        name: {type: string}
        role: {enum: [reader, analyst, admin]}
        state: {enum: [valid, expired, revoked]}
        input_prefixes: {type: array, items: {type: string}}
        output_prefixes: {type: array, items: {type: string}}
        expiry_time_ms: {type: integer}
    Submission:
      type: object
      required: [job]
      additionalProperties: false
      properties:
        job: {$ref: "#/components/schemas/Job"}
        kind: {enum: [train, freeze, prepare, describe, profile, evaluate, apply, diff], default: train}
        parameters:
          type: object
          default: {}
          properties:
            treatment_column: {type: string, description: "describe: also list this column's values"}
            policy: {type: object, description: "evaluate, apply and diff, required: the saved policy"}
            old_policy: {type: object, description: "diff, required: the policy that `policy` replaces"}
            distinct_spellings: {type: boolean, default: false, description: "evaluate, apply and diff: accept other spellings of a category"}
            groups: {type: array, items: {type: string}, description: "evaluate: columns whose values' rates to compare"}
            check_balance: {type: boolean, default: true, description: "evaluate, and diff with value: refuse confounded rows"}
            independent_rows: {type: boolean, default: false, description: "evaluate, and diff with value: accept repeated customers"}
            excluded_columns: {type: array, items: {type: string}, description: "evaluate, and diff with value: columns that the checks skip, like those of treatment.after_columns. Features and scores are always checked"}
            outcome: {type: object, description: "evaluate, and diff with value: {column, resolution}, which replaces the policy's label or outcome"}
            costs: {type: object, description: "evaluate, and diff with value: each treatment's cost, for an outcome"}
            propensity_column: {type: string, description: "evaluate, and diff with value: the probability of each row's treatment"}
            subject_column: {type: string, description: "evaluate, and diff with value: identifies customers with several rows. It replaces the policy's"}
            weight_column: {type: string, description: "evaluate, and diff with value: each row's sampling weight"}
            value: {type: boolean, default: false, description: "diff: also estimate the difference in value"}
            curves: {type: boolean, default: false, description: "evaluate: add each cutoff's curve"}
            reasons: {type: boolean, default: false, description: "apply: add each decision's conditions"}
            max_psi: {type: number, minimum: 0, description: "apply: refuse a greater population stability index"}
            allow_drift: {type: boolean, default: false, description: "apply: accept severe drift"}
            fail_on_violation: {type: boolean, default: false, description: "apply: refuse a violated fraction constraint"}
            keys: {type: array, minItems: 1, items: {type: string}, description: "apply, required: columns to copy"}
            output: {type: string, description: "apply, required, and prepare: an absolute directory or an s3:// prefix"}
        priority: {enum: [high, normal, low], default: normal}
        request_id: {type: string, minLength: 1, maxLength: 256}
        worker_count: {type: integer, minimum: 0, maximum: 65536, default: 0}
    Status:
      type: object
      required: [id, kind, request_id, submission_time_ms, state]
      properties:
        id: {type: string}
        kind: {type: string}
        priority: {enum: [high, normal, low]}
        request_id: {type: string}
        submitter: {type: string, description: "The name of the submitter's token, or empty for the cluster's own credentials"}
        is_repeated: {type: boolean, description: Only in the response to a repeated submission}
        submission_time_ms: {type: integer}
        state: {enum: [queued, running, waiting, succeeded, refused, cancelled, failed, unreadable]}
        progress: {$ref: "#/components/schemas/Progress"}
        store_error: {type: string, description: Only with allow_unconfirmed. Why the store did not confirm this unfinished state}
        completion_time_ms: {type: integer}
        result_digest: {$ref: "#/components/schemas/Digest"}
        details: {type: object}
        error: {type: string}
        cause: {$ref: "#/components/schemas/Cause"}
    Cause:
      type: string
      description: input_content, access_denied, newer_format, forbidden, or empty for any other cause
    Progress:
      type: object
      required: [phase, detail, fraction, step_index, finished_tile_count, tile_count, activity_count, epoch, worker_count, row_count]
      properties:
        phase: {type: string}
        detail: {type: string}
        cause: {$ref: "#/components/schemas/Cause"}
        fraction: {type: number}
        step_index: {type: integer}
        finished_tile_count: {type: integer}
        tile_count: {type: integer}
        activity_count: {type: integer}
        epoch: {type: integer}
        worker_count: {type: integer}
        row_count: {type: integer}
        queue_position: {type: integer, description: "From 1 while the job waits for busy workers, or else 0"}
        seconds_left: {type: number, description: "An estimate of the time until the job ends, or 0"}
    Outcome:
      type: object
      required: [format, state, result_digest, error, details, job, inventory, release, report, completion_time_ms]
      properties:
        format: {const: 1}
        state: {enum: [succeeded, refused, cancelled, failed]}
        result_digest: {type: string}
        error: {type: string}
        cause: {$ref: "#/components/schemas/Cause"}
        details: {type: object}
        job: {$ref: "#/components/schemas/Job"}
        submitter: {type: string, description: Only if a token submitted the job}
        inventory: {type: string}
        release: {type: string}
        report: {type: object}
        completion_time_ms: {type: integer}
    ManifestSummary:
      type: object
      required: [digest, format, columns]
      properties:
        digest: {$ref: "#/components/schemas/Digest"}
        format: {const: 1}
        columns:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              kind: {enum: [numeric, categorical]}
              edge_count: {type: integer}
              sha256: {$ref: "#/components/schemas/Digest"}
    InventorySummary:
      type: object
      required: [digest, file_count, row_count]
      properties:
        digest: {$ref: "#/components/schemas/Digest"}
        file_count: {type: integer}
        row_count: {type: integer}
    Replication:
      type: object
      required: [state, copied_file_count, copied_bytes, total_bytes]
      properties:
        state: {type: string, enum: [hashing, copying, interrupted, succeeded]}
        error: {type: string, description: Why it was interrupted. The next request resumes it}
        copied_file_count: {type: integer}
        copied_bytes: {type: integer}
        total_bytes: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        file_count: {type: integer}
        row_count: {type: integer}
    Worker:
      type: object
      required: [address, peer_address, incarnation]
      properties:
        address: {type: string}
        peer_address: {type: string}
        incarnation: {type: string}
        pid: {type: integer}
        pool: {type: string}
        release: {type: string}
        thread_count: {type: integer}
        memory_limit: {type: integer}
        data_directory: {type: string}
        has_stale_lease: {type: boolean, description: The worker is busy and cannot replace its idle lease.}
        active_job_count: {type: integer}
