# Code generated from the schema by `make generate`. DO NOT EDIT.
openapi: 3.0.3
info:
  description: Threshold Ed25519 or BIP 340 signing that never reuses a nonce.
  title: oncesig
  version: v1
servers:
  - url: /
security:
  - token: []
  - client: []
paths:
  /v1/cancel:
    post:
      operationId: Cancel
      parameters:
        - description: 'If the body has no job or request_id: the request ID, or the job if it has no stamp. It may be a quoted string. An empty one is refused.'
          in: header
          name: Idempotency-Key
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/CancelRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/CancelResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Stops a job or request ID from ever giving a new signature, and says whether it has given one. Treat outcome_unknown as signed. It never signs, and is safe to repeat.
  /v1/coordinator:
    get:
      operationId: GetCoordinator
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Coordinator'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      security: []
      summary: Returns the cluster that this coordinator serves, and its number there.
  /v1/freeze:
    post:
      operationId: Freeze
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/FreezeRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/FreezeResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Stops keys or derived paths signing, in every cell, for an owner of their group. After a retry they may be frozen in some cells. It is safe to repeat.
  /v1/frozen:
    post:
      operationId: GetFreezes
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/FreezeRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/GetFreezesResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Says which of some keys or derived paths are frozen.
  /v1/imports:
    post:
      operationId: ImportKeys
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ImportKeysRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ImportKeysResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Gives labels keys that the holders of another deployment have dealt. It needs every party, and every operator's consent. It is safe to repeat.
  /v1/jobs:
    get:
      operationId: ListJobs
      parameters:
        - in: query
          name: key
          schema:
            description: Only the jobs of the key with this ID and of its children, or with path only those of that one child.
            type: string
        - in: query
          name: path
          schema:
            type: string
        - in: query
          name: label
          schema:
            description: In place of key.
            type: string
        - in: query
          name: group
          schema:
            type: string
        - in: query
          name: since
          schema:
            description: Only those that ended at or after this time, in RFC 3339. A date stands for its start in UTC.
            type: string
        - in: query
          name: until
          schema:
            description: Only those that ended before this one.
            type: string
        - in: query
          name: limit
          schema:
            description: 'The most jobs to return: up to 1,000, and 100 if absent.'
            type: integer
        - in: query
          name: cursor
          schema:
            description: The value of next in the page before. Send the same filters with it.
            type: string
        - in: query
          name: job_space
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ListJobsResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns a page of the jobs that have ended, oldest first. A listing has each that had ended when its first page was asked for. It never signs.
  /v1/keys:
    get:
      operationId: ListKeys
      parameters:
        - in: query
          name: limit
          schema:
            description: 'The most keys to return: up to 10,000, and 100 if absent.'
            type: integer
        - in: query
          name: cursor
          schema:
            description: The value of next in the page before.
            type: string
        - in: query
          name: group
          schema:
            description: List this group only. An empty one is refused.
            type: string
        - in: query
          name: label
          schema:
            description: Return only the key with this label, in group, or else in the gateway's default_group or "default".
            type: string
        - in: query
          name: tags
          schema:
            description: Omit it with a bearer token.
            format: byte
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ListKeysResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns a page of keys, in byte order of group and then label.
    post:
      operationId: CreateKeys
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/CreateKeysRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/CreateKeysResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns a key for each label, making those that do not exist yet. Making one needs every party. It is safe to repeat.
  /v1/keys/{id}:
    get:
      operationId: GetKey
      parameters:
        - in: path
          name: id
          required: true
          schema:
            type: string
        - in: query
          name: tags
          schema:
            description: Omit it with a bearer token.
            format: byte
            type: string
        - in: query
          name: path
          schema:
            description: Return the ID of the key's child at this path, with the key's label and group. In a URL's query a + is a space, so write a plus sign as %2B.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Key'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns the key with an ID.
  /v1/lookup:
    post:
      operationId: LookupMessage
      parameters:
        - description: 'If the body has no job or request_id: the request ID, or the job if it has no stamp. It may be a quoted string. An empty one is refused.'
          in: header
          name: Idempotency-Key
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/LookupMessageRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/LookupResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns the signature of this key and message under a job or request ID, and never signs. One party that holds it is enough, where Lookup needs a threshold.
  /v1/manifest:
    get:
      operationId: GetManifest
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Manifest'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns the coordinator's manifest, from which a client learns of a successor.
  /v1/may-sign:
    post:
      operationId: MaySign
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/MaySignRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/MaySignResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Says whether the policies and the freezes let this client sign with some keys now, apart from any approver. A program that stores signatures asks before it uses one. It never signs.
  /v1/requests/{request_id}:
    get:
      operationId: Lookup
      parameters:
        - in: path
          name: request_id
          required: true
          schema:
            type: string
        - in: query
          name: tags
          schema:
            description: Omit it with a bearer token.
            format: byte
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/LookupResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns what was signed under a request ID, and never signs.
  /v1/sign:
    post:
      operationId: Sign
      parameters:
        - description: 'If the body has no job or request_id: the request ID, or the job if it has no stamp. It may be a quoted string. An empty one is refused.'
          in: header
          name: Idempotency-Key
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/SignRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/SignResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Signs a message. The same job or request ID gives the same signature or a refusal.
  /v1/sign/batch:
    post:
      operationId: SignBatch
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/SignBatchRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/SignBatchResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Signs up to 1,024 messages. Each is signed or refused by itself.
  /v1/signed-state:
    post:
      operationId: GetSignedState
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/GetSignedStateRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/SignedState'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Has the parties sign which policies and manifests they hold, for operators' commands.
  /v1/stamp:
    get:
      operationId: GetStamp
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/GetStampResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns the stamp for new request IDs.
  /v1/status:
    get:
      operationId: GetStatus
      responses:
        "200":
          content:
            application/json:
              schema:
                additionalProperties: true
                type: object
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns the state of every party that answers, and of the coordinator.
  /v1/thaw:
    post:
      operationId: Thaw
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/FreezeRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/FreezeResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Ends the freezes that the marks name, and no later one. It is safe to repeat. If a target was frozen again since its mark, the call gets id_conflict.
  /v1/vouchers:
    post:
      operationId: VouchKeys
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/VouchKeysRequest'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/VouchKeysResponse'
          description: Success.
        default:
          $ref: '#/components/responses/Refusal'
      summary: Returns the parties' signatures on some keys, so that a client need not take a coordinator's word for them.
components:
  responses:
    Refusal:
      content:
        application/json:
          schema:
            $ref: '#/components/schemas/Refusal'
      description: An explicit no, whose code says what to do.
      headers:
        Retry-After:
          description: With code retry, the seconds to wait.
          schema:
            type: integer
  schemas:
    CancelRequest:
      description: A request to cancel. The fields are those of the SignRequest that it cancels.
      properties:
        group:
          type: string
        job:
          description: In place of request_id.
          type: string
        job_space:
          type: string
        key:
          description: The key's ID. Give this or label.
          type: string
        label:
          type: string
        message:
          description: Give this, even when empty, or message_hex.
          format: byte
          type: string
        message_hex:
          type: string
        path:
          type: string
        request_id:
          description: Give this or job.
          type: string
        tags:
          description: The client's tags for cancelling. Omit them with a bearer token.
          format: byte
          type: string
      type: object
    CancelResponse:
      description: What became of a job or request ID that was cancelled.
      properties:
        derived_key:
          description: For a request with a path, the ID of the key's child, under which the signature verifies.
          type: string
        job:
          description: The job that the request named, if it named one.
          type: string
        key:
          description: The ID of the key that the request named.
          type: string
        outcome:
          description: 'One of signed, never_signed and outcome_unknown. The last means that a signature may exist. A job has withdrawn in its place: no signature was or will be given, though one may exist.'
          type: string
        request_id:
          type: string
        signature:
          description: Empty unless the outcome is signed.
          format: byte
          type: string
        stamp:
          description: The stamp for new request IDs, or empty while none is open.
          type: string
      required:
        - request_id
        - outcome
        - signature
        - stamp
        - key
      type: object
    Clock:
      description: A party's time, which it has signed together with a challenge.
      properties:
        party:
          type: integer
        signature:
          format: byte
          type: string
        unix_ms:
          format: int64
          type: string
      required:
        - party
        - unix_ms
        - signature
      type: object
    Coordinator:
      description: A coordinator's public identity.
      properties:
        cluster:
          description: The cluster's ID in hex.
          type: string
        curve:
          description: That of the cluster's keys, as in Key.
          type: string
        job_space:
          description: Names the job store, and the namespace of the call's bearer token. It is absent unless there are both. Send jobs only to gateways that give the same text.
          type: string
        number:
          description: The coordinator's number in the manifest.
          type: integer
      required:
        - cluster
        - number
      type: object
    CreateKeysRequest:
      description: A request for keys.
      properties:
        group:
          description: The group of the keys. If absent, it is the gateway's default_group, or else "default". An empty one is refused.
          type: string
        labels:
          description: 1 to 1,000 distinct labels of 1 to 128 bytes in Unicode form NFC, to which others are converted. Required.
          items:
            type: string
          type: array
        tags:
          description: Omit it with a bearer token.
          format: byte
          type: string
      required:
        - labels
      type: object
    CreateKeysResponse:
      description: A key for each label, in the same order.
      properties:
        keys:
          items:
            $ref: '#/components/schemas/Key'
          type: array
        vouchers:
          description: For a request with tags, unchecked, and with no challenge. If too few are right, or to be sure that no key is disabled, call VouchKeys.
          items:
            $ref: '#/components/schemas/Voucher'
          type: array
      required:
        - keys
        - vouchers
      type: object
    FreezeRequest:
      description: Some keys or derived paths of one group.
      properties:
        group:
          description: The group of the keys. If absent, it is the gateway's default_group, or else "default". An empty one is refused.
          type: string
        keys:
          description: 1 to 1,000 distinct targets. Required.
          items:
            $ref: '#/components/schemas/FreezeTarget'
          type: array
        reason:
          description: 'For a freeze, why: 1 to 128 bytes of text, as a label is. The parties keep it, and every client of the group may read it.'
          type: string
        tags:
          description: Omit it with a bearer token.
          format: byte
          type: string
      required:
        - keys
      type: object
    FreezeResponse:
      description: How firmly a freeze or thaw holds.
      properties:
        marks:
          description: For each target, in order, the 12 bytes that name the freeze. A thaw needs them.
          items:
            format: byte
            type: string
          type: array
        receipts:
          description: For a request with tags, the parties' signatures that they have it on disk.
          items:
            $ref: '#/components/schemas/Voucher'
          type: array
        withstands:
          description: How many parties of any cell could be rolled back without undoing it.
          type: integer
      required:
        - withstands
        - receipts
        - marks
      type: object
    FreezeState:
      description: Whether one target is frozen.
      properties:
        frozen:
          description: Whether a freeze stops it signing. A request with tags is told only of the target's own, so it must name a path's key too.
          type: boolean
        inherited:
          description: Whether it is a path that is frozen only because its key is.
          type: boolean
        mark:
          description: The 12 bytes that name its own latest freeze; zeros if it has had none.
          format: byte
          type: string
        next_mark:
          description: A fresh mark for its next freeze.
          format: byte
          type: string
        reason:
          description: That of the freeze which stops it, if it was given one. No voucher covers it.
          type: string
      required:
        - frozen
        - mark
        - inherited
        - next_mark
      type: object
    FreezeTarget:
      description: A key with all its children or, with a path, one child.
      properties:
        key:
          description: The ID of a stored key. Give this or label.
          type: string
        label:
          description: The key's label, for the bearer of a gateway's token.
          type: string
        mark:
          description: The target's latest mark, as Freeze or GetFreezes gave it. A thaw needs it. A bearer's freeze that has it without next_mark is invalid. With tags, a freeze gives its new mark here.
          format: byte
          type: string
        next_mark:
          description: For a bearer's freeze, the next_mark that GetFreezes gave, for every target or none. All its tries are then one freeze, which a thaw ends for good. It gets id_conflict once it is thawed, or a later one is made. In the first target of GetFreezes, any 12 bytes let an old epoch answer while its successor is down. That may lack a thaw. With tags, they are also the challenge, unless they are zeros.
          format: byte
          type: string
        path:
          type: string
      type: object
    GetFreezesResponse:
      description: The state of each target, in the same order.
      properties:
        clocks:
          description: For a request with tags and a challenge, their clocks.
          items:
            $ref: '#/components/schemas/Clock'
          type: array
        states:
          items:
            $ref: '#/components/schemas/FreezeState'
          type: array
        vouchers:
          description: For a request with tags, the parties' signatures that they have held those states.
          items:
            $ref: '#/components/schemas/Voucher'
          type: array
      required:
        - states
        - vouchers
        - clocks
      type: object
    GetSignedStateRequest:
      description: A challenge to the parties of one epoch.
      properties:
        challenge:
          description: 32 random bytes, which each party's answer covers. Required.
          format: byte
          type: string
        epoch:
          description: The epoch's ID, of 32 bytes. Required.
          format: byte
          type: string
        policies:
          description: Whether to return the policies too. The credential must then be of an operator's admin key.
          type: boolean
        successor:
          description: The text of a signed successor's manifest, if that operator is one of its own.
          type: string
      required:
        - epoch
        - challenge
      type: object
    GetStampResponse:
      description: The stamp for new request IDs.
      properties:
        stamp:
          type: string
      required:
        - stamp
      type: object
    ImportKeysRequest:
      description: Part of an import.
      properties:
        dry_run:
          description: Have the parties check the lot, and store none of it.
          type: boolean
        lot:
          description: Some keys with their labels and dealings, as `oncesig keys import` puts them together.
          format: byte
          type: string
        other_keys:
          description: How many keys the other lots would add. A cap on keys must have room for those too.
          type: integer
        tags:
          description: Omit it with a bearer token.
          format: byte
          type: string
      type: object
    ImportKeysResponse:
      description: The lot's keys. After a dry run there may be none.
      properties:
        keys:
          items:
            $ref: '#/components/schemas/Key'
          type: array
      required:
        - keys
      type: object
    Key:
      description: A confirmed key.
      properties:
        curve:
          description: '"secp256k1" for a Bitcoin key, whose ID is as in BIP 340. It is absent for Ed25519.'
          type: string
        disabled:
          description: The operators have disabled the key, so hand its address to nobody.
          type: boolean
        frozen:
          description: Present, and true, if a party says that a freeze stops it signing. Only ListKeys and GetKey set it, and no voucher covers it.
          type: boolean
        group:
          type: string
        id:
          description: The public key as 64 hex digits.
          type: string
        label:
          type: string
        parent:
          description: For a derived key, the ID of the stored key whose child it is.
          type: string
        path:
          description: For a derived key, the path as it was read. Compare it with yours before you use the ID.
          type: string
      required:
        - id
        - label
        - group
        - disabled
      type: object
    ListJobsResponse:
      description: A page of jobs.
      properties:
        jobs:
          items:
            $ref: '#/components/schemas/ListedJob'
          type: array
        next:
          description: The cursor of the next page; empty on the last. A page that has one may be short, or empty.
          type: string
      required:
        - jobs
        - next
      type: object
    ListKeysResponse:
      description: A page of keys.
      properties:
        keys:
          items:
            $ref: '#/components/schemas/Key'
          type: array
        next:
          description: The cursor of the next page; empty on the last.
          type: string
        unknown_label:
          description: The label that was asked for, if no key has it.
          type: string
      required:
        - keys
        - next
      type: object
    ListedJob:
      description: A job that has ended.
      properties:
        derived_key:
          description: For a job with a path, the ID of the key's child, under which the signature verifies.
          type: string
        digest:
          description: SHA-256 of the key, a byte with the path's length, the path and the message.
          format: byte
          type: string
        ended:
          description: When it ended, by the job store's clock, in RFC 3339.
          type: string
        job:
          description: Its name, or empty if it was signed through Vault's API.
          type: string
        key:
          type: string
        outcome:
          description: One of signed, never_signed and withdrawn. It is denied, and the rest is empty, if the parties do not let this client use the job's key. It is damaged, and the rest is empty, if the store cannot read the job.
          type: string
        path:
          type: string
        request_id:
          description: Under which it was signed, as the parties' audit records have it.
          type: string
        signature:
          format: byte
          type: string
      required:
        - job
        - ended
        - outcome
        - key
        - path
        - digest
        - request_id
        - signature
      type: object
    LookupMessageRequest:
      description: A request for the stored signature of one message. The fields are those of SignRequest.
      properties:
        group:
          type: string
        job:
          description: In place of request_id. Key and message may then be left out together.
          type: string
        job_space:
          type: string
        key:
          description: The key's ID. Give this or label.
          type: string
        label:
          type: string
        message:
          description: Give this, even when empty, or message_hex.
          format: byte
          type: string
        message_hex:
          type: string
        path:
          type: string
        request_id:
          description: Give this or job.
          type: string
        tags:
          description: The client's tags for a lookup. Omit them with a bearer token.
          format: byte
          type: string
      type: object
    LookupResponse:
      description: A stored signature, with what it signs.
      properties:
        derived_key:
          description: For a request with a path, the ID of the key's child, under which the signature verifies.
          type: string
        job:
          description: The job that the request named, if it named one.
          type: string
        key:
          type: string
        message:
          description: Absent from a lookup by job alone, since a gateway keeps only its digest.
          format: byte
          type: string
        path:
          description: If set, the signature is by the key's child at this path.
          type: string
        request_id:
          type: string
        signature:
          format: byte
          type: string
        stamp:
          description: The stamp for new request IDs, or empty while none is open.
          type: string
      required:
        - request_id
        - signature
        - stamp
        - key
        - path
      type: object
    Manifest:
      description: A signed manifest. Check that it follows from your own before you use it.
      properties:
        text:
          description: The text of its file.
          type: string
      required:
        - text
      type: object
    MaySignRequest:
      description: A question about some keys. A client that may use no group is denied the whole call.
      properties:
        earlier_tags:
          description: The same for each earlier epoch that is not retired, since one may still be signing in its successor's place.
          items:
            format: byte
            type: string
          type: array
        keys:
          description: Up to 128 keys.
          items:
            $ref: '#/components/schemas/SigningKey'
          type: array
        mark:
          format: byte
          type: string
        store:
          description: 'For the Go SDK''s sqlstore: the 32 bytes that name its table, and a mark for the parties to witness, if it has one.'
          format: byte
          type: string
        tags:
          description: Omit it with a bearer token.
          format: byte
          type: string
      type: object
    MaySignResponse:
      description: A verdict on each key, in the same order.
      properties:
        marks:
          description: For a request with a store, the marks that the parties hold of it.
          format: byte
          type: string
        verdicts:
          items:
            $ref: '#/components/schemas/SigningVerdict'
          type: array
      required:
        - verdicts
        - marks
      type: object
    PartyFile:
      description: Something that a party or its operator has signed.
      properties:
        cell:
          description: The party's cell; unset for a policy.
          type: integer
        party:
          description: The party's number.
          type: integer
        signed:
          description: The bytes, which end in the signature.
          format: byte
          type: string
      required:
        - cell
        - party
        - signed
      type: object
    Refusal:
      description: An explicit no.
      properties:
        absent:
          description: 'With code retry, for a call that must make a key: the parties that are out of reach. It fails until they are back.'
          items:
            type: integer
          type: array
        code:
          description: 'What to do: retry, id_conflict, outcome_unknown, denied, unknown_key, invalid, not_found, message_needed, message_dropped, cancelled or wrong_job_space. Required.'
          type: string
        field:
          description: With code invalid, the field at fault. With retry, tags if they are for another epoch.
          type: string
        in_doubt:
          description: 'With code retry: the parties in reach can neither sign this ID nor show that it has no signature. That may last until an unheard party returns, so the caller decides when to stop waiting. It then cancels the ID, and unless that gives a signature, signs the same message under a new ID.'
          type: boolean
        job:
          description: The job that the request named, if it named one.
          type: string
        message:
          description: The cause, for people. Required.
          type: string
        request_id:
          description: The ID of the refused request, which the coordinator may have made.
          type: string
        stamp:
          description: The stamp for new request IDs. On a stream, the batch carries it.
          type: string
        suggested_request_id:
          description: For an ID with no stamp, a stamped one to store and use.
          type: string
        unfinished:
          description: 'For a job''s lookup: it has been begun, has no signature, and gets none until somebody signs or cancels it. The code is denied while its key is frozen, and otherwise retry.'
          type: boolean
        unheard:
          description: With in_doubt, the parties whose word is missing. It is empty if all have answered.
          items:
            type: integer
          type: array
      required:
        - code
        - message
      type: object
    SignBatchRequest:
      description: Requests for signatures.
      properties:
        requests:
          description: 1 to 1,024 requests. Required.
          items:
            $ref: '#/components/schemas/SignRequest'
          type: array
      required:
        - requests
      type: object
    SignBatchResponse:
      description: The outcome of each request, in the same order.
      properties:
        results:
          items:
            $ref: '#/components/schemas/SignResult'
          type: array
        stamp:
          description: The stamp for new request IDs, or empty while none is open.
          type: string
      required:
        - results
        - stamp
      type: object
    SignRequest:
      description: A request for one signature.
      properties:
        approval:
          description: What the approver gave for this job or request ID, if the policies name an approver for this key.
          format: byte
          type: string
        group:
          description: The label's group. If absent, it is the gateway's default_group, or else "default". An empty one is refused.
          type: string
        job:
          description: 'Your own name for this signature, in place of request_id: 1 to 128 bytes. The same job gives the same signature for as long as its store keeps it. It needs the token of a gateway that has a job store.'
          type: string
        job_space:
          description: With a job, what GetCoordinator gave. A gateway with another refuses with wrong_job_space.
          type: string
        key:
          description: 'The key''s ID: its public key as 64 hex digits. Give this or label.'
          type: string
        label:
          description: The key's label, for the bearer of a gateway's token.
          type: string
        message:
          description: 'What to sign: 0 to 65,536 bytes. Give this, even when empty, or message_hex.'
          format: byte
          type: string
        message_hex:
          description: The message in hex, with or without 0x.
          type: string
        path:
          description: 'Sign with the key''s child at this path: 1 to 128 bytes of text, as a label is.'
          type: string
        request_id:
          description: STAMP.NAME, with a name of 1 to 128 bytes. Without this or job, a new ID is made, and a lost reply cannot be asked for again. An empty one is refused.
          type: string
        tags:
          description: The client's 16-byte approval for each party. Omit it with a bearer token.
          format: byte
          type: string
      type: object
    SignResponse:
      description: A signature.
      properties:
        derived_key:
          description: For a request with a path, the ID of the key's child, under which the signature verifies.
          type: string
        job:
          description: The job that the request named, if it named one.
          type: string
        key:
          description: The ID of the key that the request named. With a path, that is the parent.
          type: string
        request_id:
          type: string
        signature:
          description: 64 bytes of plain Ed25519 (RFC 8032), or of BIP 340.
          format: byte
          type: string
        stamp:
          description: The stamp for new request IDs, or empty while none is open.
          type: string
      required:
        - request_id
        - signature
        - stamp
        - key
      type: object
    SignResult:
      description: A signature, or else a refusal.
      properties:
        derived_key:
          description: For a request with a path, the ID of the key's child, under which the signature verifies.
          type: string
        job:
          description: The job that the request named, if it named one.
          type: string
        key:
          description: The ID of the key that the request named, if it signed.
          type: string
        refusal:
          $ref: '#/components/schemas/Refusal'
          description: Present only if there is no signature.
        request_id:
          type: string
        signature:
          format: byte
          type: string
      required:
        - request_id
        - signature
        - key
      type: object
    SignedState:
      description: The parties' answers, and the files that the coordinator has. Check every signature.
      properties:
        acknowledgements:
          description: Each party's signed list of the files on its disk.
          items:
            $ref: '#/components/schemas/PartyFile'
          type: array
        manifests:
          description: The texts of the manifest's latest revision, and of any rival that removes more.
          items:
            type: string
          type: array
        policies:
          description: Each operator's latest policy.
          items:
            $ref: '#/components/schemas/PartyFile'
          type: array
      required:
        - acknowledgements
        - policies
        - manifests
      type: object
    SigningKey:
      description: A key or, with a path, its child.
      properties:
        key:
          description: The ID of a stored key. Required.
          type: string
        path:
          type: string
      required:
        - key
      type: object
    SigningVerdict:
      description: Whether a client may sign with one key.
      properties:
        key:
          $ref: '#/components/schemas/SigningKey'
        refusal:
          $ref: '#/components/schemas/Refusal'
          description: Present only if it may not, or if the parties cannot tell yet.
      type: object
    VouchKeysRequest:
      description: A request for the parties' word on some keys.
      properties:
        challenge:
          description: 32 fresh random bytes, which the parties then sign too. Without them the vouchers may be old ones, and do not show whether a key is disabled.
          format: byte
          type: string
        keys:
          description: 1 to 1,000 stored keys, each with its ID, label and group. Required.
          items:
            $ref: '#/components/schemas/Key'
          type: array
        tags:
          description: Omit it with a bearer token.
          format: byte
          type: string
      required:
        - keys
      type: object
    VouchKeysResponse:
      description: The signatures of a threshold of parties.
      properties:
        vouchers:
          items:
            $ref: '#/components/schemas/Voucher'
          type: array
      required:
        - vouchers
      type: object
    Voucher:
      description: A party's signature, under its identity key, on the keys of a request.
      properties:
        party:
          type: integer
        signature:
          format: byte
          type: string
      required:
        - party
        - signature
      type: object
  securitySchemes:
    client:
      description: The word Client and a credential. Calls then carry tags.
      in: header
      name: Authorization
      type: apiKey
    token:
      description: A gateway's token.
      scheme: bearer
      type: http
