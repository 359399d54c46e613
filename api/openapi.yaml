# Generated with protoc-gen-openapi
# https://github.com/google/gnostic/tree/master/cmd/protoc-gen-openapi

openapi: 3.0.3
info:
    title: oncesig
    description: |-
        Threshold Ed25519 signing that never reuses a nonce.

         Every call but GetCoordinator needs an Authorization header. A refused call
         gets a Refusal: as the body of a non-200 reply over HTTP, and in the details
         of the status over gRPC.
    version: v1
paths:
    /v1/coordinator:
        get:
            tags:
                - Signer
            description: Returns what a client needs to make its credential for this coordinator.
            operationId: Signer_GetCoordinator
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Coordinator'
    /v1/keys:
        get:
            tags:
                - Signer
            description: Returns a page of keys, in byte order of group and then label.
            operationId: Signer_ListKeys
            parameters:
                - name: limit
                  in: query
                  description: 'The most keys to return: up to 10,000, and 100 if absent.'
                  schema:
                    type: integer
                    format: int32
                - name: cursor
                  in: query
                  description: The value of next in the page before.
                  schema:
                    type: string
                - name: group
                  in: query
                  description: List this group only.
                  schema:
                    type: string
                - name: label
                  in: query
                  description: Return only the key with this label, in group or else in "default".
                  schema:
                    type: string
                - name: tags
                  in: query
                  description: Omit it with a bearer token.
                  schema:
                    type: string
                    format: bytes
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListKeysResponse'
        post:
            tags:
                - Signer
            description: |-
                Returns a key for each label, making those that do not exist yet. It needs
                 every party, and is safe to repeat.
            operationId: Signer_CreateKeys
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/CreateKeysRequest'
                required: true
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/CreateKeysResponse'
    /v1/keys/{id}:
        get:
            tags:
                - Signer
            description: Returns the key with an ID.
            operationId: Signer_GetKey
            parameters:
                - name: id
                  in: path
                  required: true
                  schema:
                    type: string
                - name: tags
                  in: query
                  description: Omit it with a bearer token.
                  schema:
                    type: string
                    format: bytes
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Key'
    /v1/requests/{request_id}:
        get:
            tags:
                - Signer
            description: Returns what was signed under a request ID, and never signs.
            operationId: Signer_Lookup
            parameters:
                - name: request_id
                  in: path
                  required: true
                  schema:
                    type: string
                - name: tags
                  in: query
                  description: Omit it with a bearer token.
                  schema:
                    type: string
                    format: bytes
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/LookupResponse'
    /v1/sign:
        post:
            tags:
                - Signer
            description: Signs a message. The same request ID gives the same signature or a refusal.
            operationId: Signer_Sign
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/SignRequest'
                required: true
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/SignResponse'
    /v1/stamp:
        get:
            tags:
                - Signer
            description: Returns the stamp for new request IDs.
            operationId: Signer_GetStamp
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/GetStampResponse'
    /v1/status:
        get:
            tags:
                - Signer
            description: Returns the state of every party that answers, and of the coordinator.
            operationId: Signer_GetStatus
            responses:
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                type: object
components:
    schemas:
        Coordinator:
            type: object
            properties:
                cluster:
                    type: string
                    description: The cluster's ID in hex.
                number:
                    type: integer
                    description: The coordinator's number in the manifest.
                    format: uint32
            description: A coordinator's public identity.
        CreateKeysRequest:
            type: object
            properties:
                labels:
                    type: array
                    items:
                        type: string
                    description: 1 to 1,000 distinct labels of 1 to 128 bytes.
                group:
                    type: string
                    description: The group of the keys; "default" if absent.
                tags:
                    type: string
                    description: Omit it with a bearer token.
                    format: bytes
            description: A request for keys.
        CreateKeysResponse:
            type: object
            properties:
                keys:
                    type: array
                    items:
                        $ref: '#/components/schemas/Key'
            description: A key for each label, in the same order.
        GetStampResponse:
            type: object
            properties:
                stamp:
                    type: string
            description: The stamp for new request IDs.
        Key:
            type: object
            properties:
                id:
                    type: string
                    description: The public key as 64 hex digits.
                label:
                    type: string
                group:
                    type: string
            description: A confirmed key.
        ListKeysResponse:
            type: object
            properties:
                keys:
                    type: array
                    items:
                        $ref: '#/components/schemas/Key'
                next:
                    type: string
                    description: The cursor of the next page; empty on the last.
            description: A page of keys.
        LookupResponse:
            type: object
            properties:
                request_id:
                    type: string
                signature:
                    type: string
                    format: bytes
                stamp:
                    type: string
                    description: The stamp for new request IDs, or empty while none is open.
                key:
                    type: string
                message:
                    type: string
                    format: bytes
            description: A stored signature, with what it signs.
        SignRequest:
            type: object
            properties:
                key:
                    type: string
                    description: 'The key''s ID: its public key as 64 hex digits.'
                request_id:
                    type: string
                    description: |-
                        STAMP.NAME, with a name of 1 to 128 bytes. If absent, a new ID is made, and
                         a lost reply cannot be asked for again.
                message:
                    type: string
                    description: 'What to sign: 0 to 65,536 bytes. Required, even when empty.'
                    format: bytes
                tags:
                    type: string
                    description: The client's 16-byte approval for each party. Omit it with a bearer token.
                    format: bytes
            description: A request for one signature.
        SignResponse:
            type: object
            properties:
                request_id:
                    type: string
                signature:
                    type: string
                    description: 64 bytes of plain Ed25519 (RFC 8032).
                    format: bytes
                stamp:
                    type: string
                    description: The stamp for new request IDs, or empty while none is open.
            description: A signature.
tags:
    - name: Signer
