openapi: 3.0.3
info:
  title: dagkv HTTP API
  version: "1"
  description: >-
    The API of one dagkv node. api.md explains the semantics.
    Each /v1/X is also served as /v1/datasets/NAME/X, which is the same as the query parameter dataset=NAME.
servers:
  - url: http://127.0.0.1:7421
security:
  - token: []

paths:
  /v1/kv/{key}:
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: getValue
      summary: Read the winning value of a key, or its merged document
      parameters:
        - $ref: "#/components/parameters/Raw"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses:
        "200":
          description: The value.
          headers:
            ETag: {required: true, description: The quoted version., schema: {type: string}}
            Dagkv-Conflicts: {required: true, description: The number of edits that are not part of the value., schema: {type: integer}}
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        "304": {description: The version matches If-None-Match.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: putValue
      summary: Write a value
      parameters: &keyWriteParameters
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/TicketAge"
        - $ref: "#/components/parameters/GracePeriod"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      requestBody:
        content:
          application/octet-stream: {schema: {type: string, format: binary, maxLength: 1048576}}
      responses: &writeResponses
        "200": {$ref: "#/components/responses/Written"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/StaleTicket"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteValue
      summary: Delete a key
      parameters: *keyWriteParameters
      responses: *writeResponses

  /v1/attachments/{key}:
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: getAttachment
      summary: Read the content of an attachment, which the node fetches if it lacks it
      parameters:
        - {name: version, in: query, description: A live version to read instead of the winner., schema: {type: string}}
        - {name: Range, in: header, description: One range of bytes., schema: {type: string}}
        - {name: If-Range, in: header, description: The version for which Range applies., schema: {type: string}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses:
        "200": &attachmentContent
          description: The content, or with 206 its range. A failure in mid-stream aborts the response.
          headers:
            ETag: {required: true, description: The quoted version., schema: {type: string}}
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        "206": *attachmentContent
        "304": {description: The version matches If-None-Match.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "416": {$ref: "#/components/responses/Failure"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: putAttachment
      summary: Store content outside the DAG, and write its reference as the value. wait=relay also waits for the content.
      parameters: *keyWriteParameters
      requestBody:
        content:
          application/octet-stream: {schema: {type: string, format: binary, maxLength: 104857600}}
      responses: *writeResponses

  /v1/documents/{key}:
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: getDocument
      summary: Read a JSON object with its concurrent patches merged
      parameters:
        - {name: versions, in: query, description: Also send the header Dagkv-Versions., schema: {type: boolean}}
        - {name: conflicts, in: query, description: Send a DocumentWithConflicts instead of the object., schema: {type: boolean}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses:
        "200":
          description: The merged object, without its stamps.
          headers:
            ETag: {required: true, description: It changes with any live version., schema: {type: string}}
            Dagkv-Conflicts: {required: true, description: The number of edits that are not part of the object., schema: {type: integer}}
            Dagkv-Versions: {description: "All live versions, the winner first, separated by commas.", schema: {type: string}}
          content:
            application/json:
              schema:
                anyOf:
                  - {type: object, additionalProperties: true}
                  - $ref: "#/components/schemas/DocumentWithConflicts"
        "304": {description: The ETag matches If-None-Match.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}
    patch:
      operationId: patchDocument
      summary: Apply a JSON merge patch (RFC 7396). Nested objects merge, and null removes a member.
      parameters:
        - name: rank
          in: query
          description: The rank of a patched member, as MEMBER:RANK. The default is 0. A lower rank than the member's gets 412, unless the patch has If-Match.
          schema: {type: array, items: {type: string}}
        - {name: add, in: query, description: "An integer to add to a member, as POINTER:N. Concurrent additions all count.", schema: {type: array, items: {type: string}}}
        - {name: replace, in: query, description: The JSON Pointer of an object of the patch that replaces the document's whole., schema: {type: array, items: {type: string}}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/TicketAge"
        - $ref: "#/components/parameters/GracePeriod"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, additionalProperties: true}}
      responses: *writeResponses

  /v1/versions/{key}:
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: listVersions
      summary: List the live versions of a key, the winner first
      parameters: &versionParameters
        - {name: start_after, in: query, description: Select the versions that follow this one in the list., schema: {type: string}}
        - {name: limit, in: query, description: The maximum version count. 0 is unlimited., schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The versions. A failure in mid-stream aborts the response.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Versions"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/kv:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: scanRecords
      summary: Stream records in key order, from one consistent view
      parameters:
        - $ref: "#/components/parameters/Raw"
        - $ref: "#/components/parameters/Prefix"
        - &scanStart {name: start_after, in: query, description: Select the keys that sort after this one., schema: {type: string}}
        - &scanEnd {name: end, in: query, description: Select the keys that sort before this one., schema: {type: string}}
        - &scanReverse {name: reverse, in: query, description: List the keys in descending order. The next page has the last key as its end., schema: {type: boolean}}
        - &scanLimit {name: limit, in: query, description: The maximum record count. 0 is unlimited., schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses: &scanResponses
        "200":
          description: One record per line. A failure in mid-stream sends an error line and aborts the response.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Record"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/documents:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: scanDocuments
      summary: Stream the merged JSON objects in key order, from one consistent view. Other values are omitted.
      parameters: &scanParameters
        - $ref: "#/components/parameters/Prefix"
        - *scanStart
        - *scanEnd
        - *scanReverse
        - *scanLimit
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: One document per line. A failure in mid-stream sends an error line and aborts the response.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Document"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/indexes/{name}:
    get:
      operationId: scanIndex
      summary: Stream the selected documents of a declared index in its order, from one consistent view
      parameters:
        - &indexName {name: name, in: path, required: true, description: The name of an index of this node., schema: {type: string}}
        - &indexEqual {name: equal, in: query, description: JSON values that fix the leading members in turn., schema: {type: array, items: {type: string}}}
        - &indexFrom {name: from, in: query, description: "The least value of the next member, as JSON. It selects only values of its own type.", schema: {type: string}}
        - &indexTo {name: to, in: query, description: "The greatest value of the next member, as JSON. It selects only values of its own type.", schema: {type: string}}
        - {name: start_after, in: query, description: "A JSON array of the last document's members that equal does not fix, and then its key.", schema: {type: string}}
        - *scanLimit
        - &indexWatch {name: watch, in: query, description: "Stay open, and send each document that enters, changes in or leaves the result.", schema: {type: boolean}}
        - &indexMarkers {name: markers, in: query, description: "With watch, also send a line whenever the lines so far are the result of one state.", schema: {type: boolean}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses: &indexResponses
        "200":
          description: One document or event per line. A failure in mid-stream sends an error line and aborts the response.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/IndexLine"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: scanIndexWithLongStart
      summary: The same, with a start_after that is too long for a URL as the body
      parameters:
        - *indexName
        - *indexEqual
        - *indexFrom
        - *indexTo
        - *scanLimit
        - *indexWatch
        - *indexMarkers
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      requestBody: {required: true, content: {text/plain: {schema: {type: string}}}}
      responses: *indexResponses

  /v1/conflicts:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: scanConflicts
      summary: Stream the record of each key that has a conflict
      parameters: *scanParameters
      responses: *scanResponses

  /v1/staged:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: listStagedWrites
      summary: Stream the writes that wait for a missing block, in ascending order of versions
      responses: *scanResponses
    delete:
      operationId: dropStagedBlocks
      summary: Remove the blocks that wait for a missing block
      responses:
        "200":
          description: The blocks are removed. Those that a peer has merged are fetched again.
          content: {application/json: {schema: {type: object, required: [dropped_blocks], properties: {dropped_blocks: {type: integer}}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}

  /v1/acknowledge-loss:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: acknowledgeLoss
      summary: End the health code lost_writes
      parameters:
        - name: attachments
          in: query
          description: Instead let a relay's backups omit the attachments from before its set-up, restore or upgrade that it lacks now, until they arrive.
          schema: {type: boolean}
      responses:
        "200":
          description: The node reports no lost writes, or has acknowledged that many attachments.
          content: {application/json: {schema: {type: object, properties: {acknowledged_attachments: {type: integer}}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/force-ready:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: forceReady
      summary: End the wait of a joining or recovering node, in all datasets unless one is named. Reads may then return older values than before.
      responses:
        "200": {description: The node serves data., content: {application/json: {schema: {type: object}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/changes:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: listChanges
      summary: Stream every block since a cursor, each after its parents
      parameters:
        - {name: since, in: query, description: "A cursor from any node, or now. The default is the first block.", schema: {type: string}}
        - &changePrefix {name: prefix, in: query, description: Select the operations on the keys that start with this., schema: {type: string}}
        - &changeLimit {name: limit, in: query, description: The maximum block count. 0 is unlimited., schema: {type: integer, minimum: 0}}
        - &changeFollow {name: follow, in: query, description: "Stay open, and repeat the cursor line.", schema: {type: boolean}}
        - &changeGaps {name: gaps, in: query, description: "Where blocks are missing, send the live versions that they left instead of 410.", schema: {type: boolean}}
        - $ref: "#/components/parameters/Raw"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses: &changeResponses
        "200":
          description: One block per line, and then a cursor. A failure in mid-stream sends a cursor and an error line, and aborts the response.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Change"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/CursorExpired"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: listChangesWithLongCursor
      summary: The same, with a cursor that is too long for a URL as the body
      parameters:
        - *changePrefix
        - *changeLimit
        - *changeFollow
        - *changeGaps
        - $ref: "#/components/parameters/Raw"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      requestBody: {required: true, content: {text/plain: {schema: {type: string}}}}
      responses: *changeResponses

  /v1/history/{key}:
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: listKeyHistory
      summary: Stream the retained versions of a key, newest first
      parameters: *versionParameters
      responses:
        "200":
          description: One version per line. A failure in mid-stream sends an error line and aborts the response.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/KeyVersion"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/CursorExpired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/revert:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: revertWrites
      summary: Write back the values that one device's writes superseded
      parameters:
        - {name: author, in: query, required: true, description: The name of the device., schema: {type: string}}
        - {name: since, in: query, required: true, description: "The earliest write: an RFC 3339 time, or an age such as 90m.", schema: {type: string}}
        - {name: dry_run, in: query, description: "List the outcomes, and write nothing.", schema: {type: boolean}}
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/TicketAge"
        - $ref: "#/components/parameters/GracePeriod"
      responses:
        "200":
          description: One key per line. A failure in mid-stream sends an error line and aborts the response.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [key, outcome]
                properties:
                  key: {type: string}
                  outcome: {type: string, enum: [restored, deleted, unchanged, edited, pruned, ambiguous]}
                  version: {type: string, description: "The new write, if there is one."}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/batch:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: applyBatch
      summary: Write several keys as one atomic block
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/TicketAge"
        - $ref: "#/components/parameters/GracePeriod"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [operations]
              properties:
                operations: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Operation"}}
      responses: *writeResponses

  /v1/import:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: importOperations
      summary: Stream operations in, one per line
      parameters:
        - {name: batch_size, in: query, description: Operations per block., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: overwrite, in: query, description: Sets overwrite in each operation., schema: {type: boolean}}
        - {name: documents, in: query, description: Lets offline patches of the earlier object merge with a changed one., schema: {type: boolean}}
        - {name: skip_refused, in: query, description: "Continues after a line that the state of its key refuses, and ends with 412.", schema: {type: boolean}}
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/TicketAge"
        - $ref: "#/components/parameters/GracePeriod"
      requestBody:
        content:
          application/x-ndjson: {schema: {$ref: "#/components/schemas/Operation"}}
      responses:
        "200": {$ref: "#/components/responses/Imported"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/StaleTicket"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/ticket:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: getTicket
      summary: Get a ticket, which keeps a delayed write from superseding a later one
      responses:
        "200":
          description: The present point in the node's merge order and clock.
          content:
            application/json:
              schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/watch:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: watchChanges
      summary: Stream the current winner of each key that changes
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - {name: cursor, in: query, description: The id of the event after which to resume., schema: {type: string}}
        - {name: conflicts, in: query, description: Also report an unchanged winner when its key gains a losing version., schema: {type: boolean}}
        - $ref: "#/components/parameters/Raw"
        - {name: Last-Event-ID, in: header, description: Overrides cursor., schema: {type: string}}
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Server-sent events. Each id is a cursor, and each data is a Record. An id without data reports progress.
          headers:
            Dagkv-Cursor: {description: The cursor of the start., schema: {type: string}}
          content:
            text/event-stream: {schema: {type: string}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/CursorExpired"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/status:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: getStatus
      summary: Describe the node, in every state
      security: &viewSecurity [{token: []}, {viewToken: []}]
      responses:
        "200":
          description: The status.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}

  /v1/until-current:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: waitUntilCurrent
      summary: Wait until the node is current, and two relays or the only one have all its earlier data, in all datasets unless one is named
      parameters:
        - {name: timeout, in: query, description: "A limit on the wait, such as 30s. The default is none.", schema: {type: string}}
      responses:
        "200":
          description: The status at that time.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/Timeout"}

  /v1/status/conflicts:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: getConflictSummary
      summary: List up to 50 conflicting keys without values, from a cache
      security: *viewSecurity
      parameters:
        - {name: search, in: query, description: "Select the keys that contain this, in any case.", schema: {type: string}}
        - {name: start_after, in: query, description: The last key of the previous page., schema: {type: string}}
      responses:
        "200":
          description: The summary.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ConflictSummary"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/status/record:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: getRecordSummary
      summary: Describe a key for people, with its members, its conflicts and a page of its history
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - {name: start_after, in: query, description: The next_page of the previous response., schema: {type: string}}
      responses:
        "200":
          description: The summary. Its texts are for display, and end after 2,000 bytes.
          content:
            application/json: {schema: {$ref: "#/components/schemas/RecordSummary"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/status/unsent:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: getUnsentSummary
      summary: Count the operations in the blocks that no peer has confirmed
      security: *viewSecurity
      responses:
        "200":
          description: The count. Unless it is exact, each block that the node has not read counts as one operation.
          content:
            application/json:
              schema: {type: object, required: [operation_count, is_exact], properties: {operation_count: {type: integer}, is_exact: {type: boolean}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/status/fleet:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: getFleetSummary
      summary: A verdict on the fleet, the devices that need attention first, and the chart of the status page
      security: *viewSecurity
      parameters:
        - {name: name, in: query, description: "Select the devices whose name contains this, in any case. An exact match is first.", schema: {type: string}}
        - {name: condition, in: query, description: Select the devices with this condition., schema: {type: string}}
        - {name: limit, in: query, description: Maximum number of devices. 0 is unlimited., schema: {type: integer, minimum: 0, default: 100}}
        - {name: window, in: query, description: "The period of the history, which is kept for 24h.", schema: {type: string, default: 1h}}
      responses:
        "200":
          description: The summary.
          content:
            application/json: {schema: {$ref: "#/components/schemas/FleetSummary"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/fleet:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: listFleetDevices
      summary: List every device that any relay has seen, by name. A tablet answers not_relay.
      security: *viewSecurity
      parameters:
        - {name: stale, in: query, description: "Select the disconnected devices that have been silent for at least this duration, such as 12h.", schema: {type: string}}
      responses:
        "200":
          description: One device per line.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/FleetDevice"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/verify:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: verifyReplica
      summary: Check every checksum, hash and link, and the state against the blocks
      responses:
        "200":
          description: The check finished. ok says whether it found no problem.
          content:
            application/json:
              schema:
                type: object
                required: [ok, checked_blocks, checked_keys, damaged_blocks, problem_count, problems]
                properties:
                  ok: {type: boolean}
                  checked_blocks: {type: integer}
                  checked_keys: {type: integer}
                  checked_attachments: {type: integer}
                  damaged_blocks: {type: integer}
                  problem_count: {type: integer}
                  problems: {type: array, maxItems: 100, items: {type: string}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/backup:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: downloadBackup
      summary: Stream a consistent archive of the replica
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
        - {name: omit, in: query, description: "The datasets to leave out if force-ready has given them up.", schema: {type: array, items: {type: string}}}
      responses:
        "200": {description: The archive., content: {application/x-tar: {schema: {type: string, format: binary}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/history:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    get:
      operationId: exportHistory
      summary: Stream the merged blocks as a CARv1 file; a replica with incomplete history answers 400
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The file.
          content: &historyContent
            application/vnd.ipld.car: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: importHistory
      summary: Merge the blocks of a CARv1 file, also on a joining or a pruned node
      requestBody: {required: true, content: *historyContent}
      responses:
        "200": {$ref: "#/components/responses/Imported"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/revocations:
    get:
      operationId: listRevocations
      summary: List the revoked devices, newest first
      responses:
        "200":
          description: The revocations.
          content:
            application/json:
              schema:
                type: object
                required: [revocations]
                properties:
                  revocations:
                    type: array
                    items:
                      type: object
                      required: [name, time]
                      properties: {name: {type: string}, time: {type: string, format: date-time}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
    post:
      operationId: addRevocation
      summary: Save and spread revocations that the fleet CA signed
      requestBody:
        required: true
        content: {application/x-pem-file: {schema: {type: string}}}
      responses:
        "200":
          description: The revocations are on stable storage.
          content:
            application/json:
              schema:
                type: object
                required: [confirmed]
                properties: {confirmed: {type: boolean, description: A peer has confirmed within 10 s that it has saved them too.}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/datasets:
    get:
      operationId: listDatasets
      summary: List the datasets that the node holds and the token covers, in the order in which they catch up
      responses:
        "200":
          description: The node's name and role, and its datasets.
          content:
            application/json:
              schema:
                type: object
                required: [name, role, datasets]
                properties:
                  name: {type: string}
                  role: {type: string}
                  datasets:
                    type: array
                    items:
                      type: object
                      required: [name, access, status]
                      properties:
                        name: {type: string}
                        access: {$ref: "#/components/schemas/DatasetAccess"}
                        status: {$ref: "#/components/schemas/Status"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/status/datasets:
    get:
      operationId: getDatasetSummary
      summary: List the datasets briefly, for the status page
      security: *viewSecurity
      responses:
        "200":
          description: The node's name and role, and for each dataset its name, access, health, lag_blocks, unreplicated_blocks and pinned_attachment_bytes.
          content:
            application/json:
              schema:
                type: object
                required: [name, role, datasets]
                properties: {name: {type: string}, role: {type: string}, datasets: {type: array, items: {type: object}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/datasets/{name}:
    post:
      operationId: createDataset
      summary: Write the first block of a dataset on a relay, which holds it once a descriptor names that block
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: new, in: query, description: "Confirm that no earlier CA of the fleet has used the name.", schema: {type: boolean}}
      responses:
        "200":
          description: The CID of the first block, also of a dataset that existed.
          content:
            application/json: {schema: {type: object, required: [genesis], properties: {genesis: {type: string}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/statements:
    get:
      operationId: exportStatements
      summary: List the statements that the node knows
      responses:
        "200": {description: "They are in PEM form. The body is empty if there are none.", content: {application/x-pem-file: {schema: {type: string}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: addStatements
      summary: Save and spread descriptors and grants that the fleet CA signed
      requestBody:
        required: true
        content: {application/x-pem-file: {schema: {type: string}}}
      responses:
        "200": {description: "They are on stable storage, and the node's datasets follow them.", content: {application/json: {schema: {type: object}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/forward:
    parameters:
      - $ref: "#/components/parameters/Dataset"
    post:
      operationId: forwardKeys
      summary: Copy the live versions under a prefix into another dataset of the node, while the request lasts
      parameters:
        - {name: prefix, in: query, description: Select the keys that start with this. It may be empty. It is required unless key is set., schema: {type: string}}
        - {name: key, in: query, description: Select this key and those that start with it and a slash., schema: {type: string}}
        - {name: to, in: query, required: true, description: The name of the destination., schema: {type: string}}
        - {name: follow, in: query, description: Go on with later edits., schema: {type: boolean}}
      responses:
        "200":
          description: One line after each commit, and with follow at least every 15 s.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [keys, versions, copied]
                properties:
                  keys: {type: integer, description: The keys that were compared.}
                  versions: {type: integer, description: The versions that the destination lacked.}
                  copied: {type: boolean, description: The destination has all keys that the node had at the start with their attachments.}
                  pending_keys: {type: integer, description: The forwarded keys whose attachments have yet to reach the node.}
                  first_pending_key: {type: string}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the further API tokens by name, without their secrets
      responses:
        "200":
          description: The tokens.
          content:
            application/json:
              schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: createToken
      summary: Create an API token of this node
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
      responses:
        "200":
          description: The token is on stable storage. The node cannot show its secret again.
          content:
            application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: Revoke an API token, and end its open requests
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The revocation is on stable storage., content: {application/json: {schema: {type: object}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/sync-mode:
    get:
      operationId: getSyncMode
      summary: Get the sync mode
      responses:
        "200": {description: The mode., content: {application/json: {schema: {$ref: "#/components/schemas/SyncMode"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
    put:
      operationId: setSyncMode
      summary: Allow all traffic, only the upload of a tablet's writes, or none, until the node stops
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SyncMode"}}}
      responses:
        "200": {description: The new mode., content: {application/json: {schema: {$ref: "#/components/schemas/SyncMode"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/network-changed:
    post:
      operationId: notifyNetworkChanged
      summary: Replace the peer connections at once, and end all backoff
      responses:
        "200": {description: The node is reconnecting., content: {application/json: {schema: {type: object}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /:
    get:
      operationId: getStatusPage
      summary: The status page
      security: *viewSecurity
      responses:
        "200": {description: The page., content: {text/html: {schema: {type: string}}}}
        "401":
          description: The token is missing or incorrect. A request that accepts text/html gets a page.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Error"}}
            text/html: {schema: {type: string}}

  /healthz:
    get:
      operationId: checkLiveness
      summary: Check that the process runs
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node serves data
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /debug/faults:
    put:
      operationId: setFaults
      summary: Make reads of blocks for peers fail or hang, or make fsync hang; requires --fault-injection
      requestBody:
        required: true
        content: &faultsContent
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                withhold: {type: array, items: {type: string}}
                mode: {type: string, enum: [error, stall, lost], default: error}
                stall_fsync: {type: boolean, default: false}
      responses:
        "200": {description: The faults now in effect., content: *faultsContent}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}

  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      summary: Go runtime profiles, as in net/http/pprof
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string}}
        - {name: seconds, in: query, schema: {type: integer}}
        - {name: debug, in: query, schema: {type: integer}}
      responses:
        "200": {description: The profile., content: {"*/*": {schema: {type: string, format: binary}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    viewToken: {type: apiKey, in: query, name: view, description: The read-only token in the URL that dagkv status prints.}

  parameters:
    Key: {name: key, in: path, required: true, description: "1 to 1,024 bytes of UTF-8. No path cleaning applies.", schema: {type: string}}
    Dataset: {name: dataset, in: query, description: "The name of the dataset, by default \"default\". The change feed and the fleet view also take * for all, which is the default of until-current and force-ready.", schema: {type: string}}
    Raw: {name: raw, in: query, description: "Give documents as they are stored, with their stamps and without a merge.", schema: {type: boolean}}
    Prefix: {name: prefix, in: query, description: Select the keys that start with this., schema: {type: string}}
    After: {name: after, in: query, description: Wait until the write with this position or CID is merged here., schema: {type: string}}
    Wait: {name: wait, in: query, description: Also wait until a relay has saved the write., schema: {type: string, enum: [relay]}}
    Timeout:
      name: timeout
      in: query
      description: Limits after (default 10s) or wait (default unlimited). A duration such as 500ms, or a number of seconds.
      schema: {type: string}
    Ticket: {name: ticket, in: query, description: "Date the write at this ticket, and supersede no version that was merged after it.", schema: {type: string}}
    TicketAge: {name: ticket_age, in: query, description: A duration that is added to the time of the ticket., schema: {type: string}}
    GracePeriod: {name: grace_period, in: query, description: Also supersede versions that are dated less than this duration after the write., schema: {type: string}}
    IfMatch: {name: If-Match, in: header, description: "Quoted versions, or *.", schema: {type: string}}
    IfNoneMatch: {name: If-None-Match, in: header, description: "* requires an absent key. A read also accepts quoted versions.", schema: {type: string}}

  responses:
    Written:
      description: The write is on stable storage.
      headers:
        Dagkv-Ticket: {description: A new ticket., schema: {type: string}}
        ETag: {required: true, description: The quoted version., schema: {type: string}}
      content:
        application/json:
          schema:
            type: object
            required: [version, block, position]
            properties:
              version: {type: string}
              block: {type: string, description: The CID of the block.}
              position: {type: string, description: "An opaque name of the write for after."}
              versions: {type: array, items: {type: string}, description: "Of a batch: the version of each operation, in the order of the request."}
    Imported:
      description: All of the input is on stable storage.
      content:
        application/json:
          schema: {type: object, required: [imported], properties: {imported: {type: integer}}}
    Text: {description: Plain text., content: {text/plain: {schema: {type: string}}}}
    Invalid:
      description: The request is malformed.
      content: &errorContent
        application/json: {schema: {$ref: "#/components/schemas/Error"}}
    Unauthorized: {description: The token is missing or incorrect., content: *errorContent}
    Forbidden: {description: "The token lacks the access level, or is limited to other datasets, or the device may not write the dataset.", content: *errorContent}
    NotFound: {description: "The key, the dataset or the path is absent. A read of a deleted key has an ETag.", content: *errorContent}
    StaleTicket:
      description: The write would supersede a version that is newer than its ticket, or any version with a ticket that has expired.
      headers:
        Dagkv-Ticket: {description: A new ticket. An import has none., schema: {type: string}}
      content: *errorContent
    CursorExpired: {description: "A prune, a restore or a purge has voided the cursor, or for a change feed a snapshot.", content: *errorContent}
    ConditionFailed: {description: A condition does not hold on this replica., content: *errorContent}
    TooLarge: {description: The input exceeds a limit., content: *errorContent}
    Unavailable: {description: "The node is joining, recovering or shutting down.", content: *errorContent}
    # Generators name a type after each parameter, response and schema, and Timeout is also a parameter.
    Timeout: {x-go-name: TimedOut, description: The wait timed out or was ended. A write is saved locally if the error has a block., content: *errorContent}
    Failure: {description: "A failure of the node: 507 for the disk, else 500.", content: *errorContent}

  schemas:
    SyncMode:
      type: object
      required: [mode]
      properties:
        mode: {type: string, enum: [full, metered, upload_only, "off"]}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [invalid, not_relay, unauthorized, forbidden, not_found, unknown_dataset, unknown_path, method_not_allowed, cursor_expired, condition_failed,
                     too_large, internal, damaged, not_ready, busy, stale_ticket, closed, timeout, storage, outcome_unknown, unavailable, invalid_range]
            message: {type: string}
            line: {type: integer, description: The first line that a failed import did not save.}
            damaged_key: {type: string, description: "The key at whose damaged value a scan has stopped. Another scan can start after it."}
            disk_full: {type: boolean, description: "The write was refused for lack of space, and is not saved."}
            imported: {type: integer, description: What a failed import saved.}
            skipped_count: {type: integer, description: The lines that an import with skip_refused has not saved.}
            skipped:
              type: array
              description: The first 1,000 of them.
              items: {type: object, required: [line, message], properties: {line: {type: integer}, message: {type: string}}}
            version: {type: string, description: The saved write whose wait for a relay failed.}
            block: {type: string, description: The block of that write.}
            position: {type: string, description: Its position.}
            versions: {type: array, items: {type: string}, description: "Its versions, if it is a batch."}
    Record:
      type: object
      required: [key, version]
      properties:
        key: {type: string}
        value: {type: string, description: "The value, when it is UTF-8."}
        value_base64: {type: string, format: byte, description: Any other value.}
        deleted: {type: boolean}
        version: {type: string}
        ranks: &ranks
          type: object
          description: The ranks of members of the document, by top-level name or JSON Pointer.
          additionalProperties: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
        conflicts: {type: integer, description: "The number of edits that are not part of the value, when there are any."}
        staged_supersedes: &stagedSupersedes
          type: array
          description: The versions that a staged write replaced. An import of the line, with its version, supersedes no others.
          items: {type: string}
    Document:
      type: object
      required: [key, value, versions]
      properties:
        key: {type: string}
        value: {type: object, additionalProperties: true, description: "The merged object, without its stamps."}
        versions: {type: array, items: {type: string}, description: "All live versions, the winner first."}
        conflicts: {type: integer, description: "The number of edits that are not part of value, when there are any."}
    IndexLine:
      oneOf:
        - $ref: "#/components/schemas/Document"
        - {type: object, description: The key has left the result., required: [key, removed], properties: {key: {type: string}, removed: {type: boolean}}}
        - {type: object, description: The lines so far are the result of one state., required: [current], properties: {current: {type: boolean}}}
    DocumentWithConflicts:
      type: object
      required: [value, conflicts, writer_count]
      properties:
        value: {type: object, additionalProperties: true}
        writer_count: {type: integer, description: The processes that have patched the document since it was put. The limit is 4096.}
        conflicts:
          type: array
          items:
            type: object
            description: Has one of value, removed, total and truncated.
            required: [path, time]
            properties:
              path: {type: string, description: The JSON Pointer of a leaf. It is empty for a whole version.}
              time: {type: string, format: date-time}
              value: {nullable: true, description: The JSON value that was set.}
              removed: {type: boolean}
              total: {type: integer, format: int64, description: What one writer has added to a value that was set meanwhile.}
              truncated: {type: boolean, description: "It stands for conflicts that are not kept or not listed, or for a version that is not a JSON object."}
              version: {type: string, description: That of a whole version.}
    Operation:
      type: object
      description: Needs value, value_base64, patch, add or delete. Only a batch accepts conditions.
      required: [key]
      properties:
        key: {type: string}
        value: {type: string}
        value_base64: {type: string, format: byte}
        delete: {type: boolean}
        patch: {type: object, additionalProperties: true, description: A JSON merge patch (RFC 7396).}
        ranks: *ranks
        add: {type: object, description: The amounts to add to the integers at these JSON Pointers., additionalProperties: {type: integer, format: int64}}
        replace: {type: array, description: The JSON Pointers of objects of patch that replace the document's whole., items: {type: string}}
        previous:
          description: The object, or its text, that was edited into value or patch. Only the leaves that differ are written.
          oneOf: [{type: object, additionalProperties: true}, {type: string}]
        overwrite: {type: boolean, description: "In an import, write the value even if the key has it already, or has been patched."}
        version: {type: string, description: The version of a staged write.}
        staged_supersedes: *stagedSupersedes
        if_version: {type: string}
        if_no_versions: {type: boolean}
        if_versions: {type: array, minItems: 1, items: {type: string}}
        if_absent: {type: boolean}
        if_present: {type: boolean}
    Versions:
      type: object
      required: [versions]
      properties:
        versions:
          type: array
          items: {$ref: "#/components/schemas/KeyVersion"}
    KeyVersion:
      type: object
      required: [version, deleted, author, time]
      properties:
        version: {type: string}
        value: {type: string}
        value_base64: {type: string, format: byte}
        deleted: {type: boolean}
        author: {type: string}
        time: {type: string, format: date-time}
        supersedes: {type: array, items: {type: string}, description: "Only in a key's history. The versions that this one replaced."}
        truncated: {type: boolean, description: "Only in a key's history. The node lacks a version that this one superseded, or cannot tell which it did."}
    Change:
      oneOf:
        - {type: object, required: [cursor], properties: {dataset: &changeDataset {type: string, description: "Only with dataset=*."}, cursor: {type: string}}}
        - type: object
          required: [block, author, time, operations]
          properties:
            dataset: *changeDataset
            block: {type: string}
            author: {type: string}
            time: {type: string, format: date-time}
            operations: &changeOperations
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/Record"
                  - {type: object, required: [supersedes], properties: {supersedes: {type: array, items: {type: string}}}}
            purges: &changePurges
              type: array
              items:
                type: object
                required: [key, version, supersedes]
                properties:
                  key: {type: string}
                  version: {type: string, description: "That of the purge, which no read shows."}
                  supersedes: {type: array, items: {type: string}, description: The tombstones. They are unknown in a gap.}
                  winner: {$ref: "#/components/schemas/Record"}
        - type: object
          description: A part of a gap, with live versions that missing blocks wrote.
          required: [gap, operations]
          properties:
            dataset: *changeDataset
            gap: {type: boolean, enum: [true]}
            reset: {type: boolean, description: "The gap has every live version, and the keys that it omits are deleted."}
            operations: *changeOperations
            purges: *changePurges
        - type: object
          description: A document with its concurrent patches merged, and the version of its winner. It replaces an equal version.
          required: [merged, operations]
          properties:
            dataset: *changeDataset
            merged: {type: boolean, enum: [true]}
            operations: *changeOperations
    FleetDevice:
      type: object
      required: [name, role, version, is_connected, relay, last_contact, lag_blocks, unreplicated_blocks, health, is_blocked, needs_upgrade, condition]
      properties:
        dataset: {type: string, description: "Only with dataset=*."}
        name: {type: string}
        role: {type: string, enum: [relay, tablet]}
        version: {type: string, description: The device's release of dagkv.}
        is_connected: {type: boolean, description: The device has a connection to some relay.}
        relay: {type: string, description: "The relay that reports the device, or did so last."}
        last_contact: {type: string, format: date-time}
        lag_blocks: {type: integer, description: Keeps growing while the device is disconnected.}
        unreplicated_blocks: {type: integer, description: The writes whose only copy was on the device at last_contact.}
        unreplicated_attachment_bytes: {type: integer, description: The same for the content of attachments. It is absent if 0.}
        health: {type: string, description: "A health code, `left` for a device whose access to the dataset has ended, or `no_grant` for a tablet that has connected without any grant."}
        is_blocked: {type: boolean, description: "The device has refused data calls for 30 s, and needs an operator."}
        awaited_count: {type: integer, description: How many devices a wiped or restored device waits for. Omitted if 0.}
        awaited_devices: {type: array, items: {type: string}, description: The first three of them. Omitted if empty.}
        needs_upgrade: {type: boolean, description: The device last connected with a protocol that this relay refuses.}
        condition:
          type: string
          enum: [relay_offline, fault, blocked, needs_upgrade, only_copy, long_silent, far_behind, offline, upload_only, updating, reconnecting, current, left, revoked]
    FleetCounts:
      type: object
      required: [current, updating, offline, attention]
      properties: {current: {type: integer}, updating: {type: integer}, offline: {type: integer}, attention: {type: integer}}
    FleetSummary:
      type: object
      required: [verdict, devices, match_count, history]
      properties:
        verdict:
          type: object
          required: [severity, headline, detail, counts]
          properties:
            severity: {type: string, enum: [ok, info, warning, error]}
            headline: {type: string}
            detail: {type: string}
            counts: {$ref: "#/components/schemas/FleetCounts"}
        devices:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/FleetDevice"
              - type: object
                required: [severity, label]
                properties:
                  severity: {type: string, enum: [ok, info, warning, error]}
                  label: {type: string}
                  action: {type: string}
                  datasets: {type: array, items: {type: string}, description: "With `dataset=*`, those that the device has connected for and has not left."}
        match_count: {type: integer, description: "The devices that match the filters, also past the limit."}
        history:
          type: array
          description: Oldest first. The last sample is the present.
          items:
            allOf:
              - $ref: "#/components/schemas/FleetCounts"
              - {type: object, required: [time], properties: {time: {type: string, format: date-time}}}
    DatasetAccess: {type: string, enum: [read, write, leaving]}
    Token:
      type: object
      required: [name, access]
      properties:
        name: {type: string}
        access: {type: string, enum: [metrics, read, write, admin]}
        datasets: {type: array, items: {type: string}, description: "Limits the token to these datasets, unless it is empty."}
        time: {type: string, format: date-time, readOnly: true}
    RecordSummary:
      type: object
      required: [key, state, members, conflicts, conflict_count, history, is_history_truncated, similar_keys]
      properties:
        key: {type: string}
        state: {type: string, enum: [present, deleted, absent]}
        members: {type: array, items: {$ref: "#/components/schemas/MemberText"}}
        conflicts: {type: array, items: {$ref: "#/components/schemas/MemberText"}}
        conflict_count: {type: integer}
        history:
          type: array
          items:
            type: object
            required: [author, time, deleted, is_compared, changes, change_count]
            properties:
              author: {type: string}
              time: {type: string, format: date-time}
              deleted: {type: boolean}
              is_compared: {type: boolean, description: The node has read the versions that this one superseded.}
              changes: {type: array, items: {type: object, required: [path], properties: {path: {type: string}, old: {type: string}, new: {type: string}, is_conflict: {type: boolean}}}}
              change_count: {type: integer}
        next_page: {type: string}
        is_history_truncated: {type: boolean}
        attachments:
          type: array
          description: The attachments among the key itself, and the first 200 keys that start with it and a slash.
          items:
            type: object
            required: [key, bytes]
            properties:
              key: {type: string}
              bytes: {type: integer}
              version: {type: string, description: "With author, only if the key has a conflict. Up to 20 of its versions are listed."}
              author: {type: string}
              is_conflict: {type: boolean, description: The version is not the winner.}
        similar_keys: {type: array, items: {type: string}, description: "Up to 20 keys that start with an absent one, or else with it without its surrounding white space."}
        has_more_similar_keys: {type: boolean}
        other_datasets: {type: array, items: {type: string}, description: The datasets of the token in which an absent key has a value.}
    MemberText:
      type: object
      required: [path, text]
      properties:
        path: {type: string, description: A JSON Pointer. It is empty for a whole value.}
        text: {type: string}
        kind: {type: string, description: "Of a conflict: value, removed, total or truncated."}
        author: {type: string}
        time: {type: string, format: date-time}
    ConflictSummary:
      type: object
      required: [conflicts, truncated, time]
      properties:
        truncated: {type: boolean}
        time: {type: string, format: date-time, description: When the summary was computed.}
        conflicts:
          type: array
          items:
            type: object
            required: [key, authors, version_count, time]
            properties:
              key: {type: string}
              authors: {type: array, description: "Those of the first 20 versions, the winner first.", items: {type: string}}
              version_count: {type: integer}
              is_merged: {type: boolean, description: "The key is a patched document, each member of which may be from another version."}
              time: {type: string, format: date-time}
    Status:
      type: object
      description: Later releases may add fields.
      required: [name, role, state, health, head_count, heads_digest, merged_blocks, staged_blocks, missing_blocks,
                 unreplicated_blocks, counters, peers, missing]
      properties:
        name: {type: string}
        role: {type: string, enum: [tablet, relay]}
        state: {type: string, enum: [joining, recovering, ready]}
        health:
          type: object
          required: [code, severity, message]
          properties:
            code:
              type: string
              enum: [revoked, storage_error, joining, recovering, damaged_blocks, lost_writes, sync_off, offline, reconnecting, upload_only, missing_blocks, no_relay, ahead_of_relays, catching_up, uploading, current]
            severity: {type: string, enum: [ok, info, warning, error]}
            message: {type: string}
            action: {type: string}
        dataset: {type: string, description: The CID of the genesis block.}
        head_count: {type: integer}
        heads_digest: {type: string, description: Equal digests mean equal merged history.}
        merged_blocks: {type: integer}
        staged_blocks: {type: integer}
        missing_blocks: {type: integer}
        damaged_blocks: {type: integer}
        format_1_blocks: {type: integer, description: "Merged blocks of the first release, which `merged_blocks` omits. Approximate after a snapshot, and absent if there are none."}
        pruned_blocks: {type: integer, description: Merged blocks that were pruned or replaced by a snapshot.}
        history_incomplete: {type: boolean, description: There are such blocks. The state is complete nonetheless.}
        behind_horizon: {type: boolean, deprecated: true, description: Always false.}
        waiting_for_relays: {type: boolean, description: "This device's disk was replaced, and a relay that may hold what it had shown has not answered."}
        awaited_devices: {type: array, items: {type: string}, description: "Those relays, and any tablet that the node waits for in the same way."}
        unrecovered_blocks: {type: integer, description: How many fewer blocks a replaced disk has than this device had shown and its peers held.}
        revoked: {type: boolean, description: A peer has shown this device its signed revocation.}
        snapshot_bytes: {type: integer, description: "Received bytes of the snapshot in progress, or 0."}
        snapshot_suspended: {type: boolean, description: No peer is continuing that download.}
        snapshot_installing: {type: boolean, description: The download is complete and is being installed.}
        unreplicated_blocks: {type: integer, description: Local writes that no peer is known to hold.}
        unreplicated_attachment_bytes: {type: integer, description: "Content of attachments that no relay is known to hold; on a relay, no other relay."}
        pinned_attachment_bytes: {type: integer, description: "That, and the content that only one of several relays holds. /v1/until-current waits for it."}
        attachments_refused: {type: boolean, description: A relay has had no room for an attachment in the last 30 s.}
        missing_attachments: {type: integer, description: Attachments that a value refers to and a relay does not have. It is 0 on a tablet.}
        lost_attachments: {type: integer, description: "Missing attachments that are gone from the disk, or that no peer has sent for 3 days. That is 10 minutes for one from before the relay's set-up, restore or upgrade."}
        damaged_attachments: {type: integer, description: Attachments that have failed a hash and are not yet repaired.}
        unconfirmed_blocks: {type: integer, description: "Local writes that no relay is known to hold, although another tablet may. It is 0 on a relay."}
        no_relay_since: {type: string, format: date-time, description: When a tablet lost its last route to a relay. It is absent while there is one.}
        ahead_of_relays_since: {type: string, format: date-time, description: Since when a device that may only read has had blocks that its relays lack. It is absent otherwise.}
        stalled_seconds: {type: number, description: How long the node has been connected without progress of the transfer that it waits for.}
        unreplicated_bytes: {type: integer, description: "An upper bound on the size of the unreplicated blocks, or -1 if some predate this start."}
        unreplicated_seconds: {type: number, description: How long the oldest has waited in this run.}
        replicated_blocks: {type: integer, description: "The blocks merged before the oldest of those writes, or all if there is none."}
        lag_blocks: {type: integer, description: An estimate of the blocks that peers have and this node lacks.}
        lag_bytes: {type: integer, description: "An upper bound on their size, or -1 until the node has caught up once on the connection, and at the end of a large backlog."}
        progress: {type: number, description: "The part of the present catch-up that is done, from 0 to 1."}
        seconds_left: {type: number, description: "The estimated time until its download and upload have ended, or -1 if that is unknown."}
        lag_seconds: {type: number, description: The age of the oldest announcement of a peer that is not merged.}
        sync_mode: {type: string, enum: [full, metered, upload_only, "off"]}
        packets_per_minute: {type: integer, description: "An estimate of the dials and the packets with data, in both directions, of the last minute."}
        abandoned_blocks: {type: integer}
        lost_blocks: {type: integer, description: A lower bound of the destroyed blocks that no peer in reach had.}
        reissued_blocks: {type: integer}
        index_damaged: {type: boolean}
        disk_days_left: {type: number, description: "Days until a relay's growth fills its disk, or -1 without an estimate"}
        disk_filling: {type: boolean, description: Under 14 days are left}
        erasure_overdue: {type: boolean, description: The node stores values that its retention age should have removed}
        disk_available_bytes: {type: integer, description: "-1 if the file system reports no free space"}
        disk_full: {type: boolean}
        storage_error: {type: string}
        certificate_expiry_time: {type: string, format: date-time, description: Absent on a relay.}
        counters:
          type: object
          description: Counts since the process started.
          required: [blocks_received, blocks_duplicate, blocks_merged, walks_started, snapshots_installed, blocks_skipped, staged_blocks_skipped, index_rebuilds, source_changes, bytes_received, bytes_sent]
          additionalProperties: {type: integer}
        peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
        missing: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/MissingBlock"}}
    Peer:
      type: object
      required: [name, address, direction, connected, round_trip_ms, lag_blocks, last_error]
      properties:
        name: {type: string}
        role: {type: string}
        address: {type: string}
        direction: {type: string, enum: [inbound, outbound]}
        connected: {type: boolean}
        state: {type: string, enum: [joining, recovering, ready], description: Only for a connected peer.}
        relation: {type: string}
        round_trip_ms: {type: number}
        read_only: {type: boolean, description: "The peer's grant lets it only read, so it never holds a copy for this node."}
        congestion_control: {type: string, description: "The TCP algorithm with which this node sends to the peer, such as bbr or cubic. Only on Linux and Android."}
        lag_blocks: {type: integer, description: An estimate of this node's blocks that the peer lacks. It keeps growing after a disconnect.}
        unreplicated_blocks: {type: integer}
        bytes_received: {type: integer}
        bytes_sent: {type: integer}
        last_contact: {type: string, format: date-time}
        disconnect_time: {type: string, format: date-time, description: When the last connection ended. Only for a disconnected peer.}
        last_error: {type: string}
        refusal: {type: string, enum: [own_certificate, peer_certificate, protocol, dataset, grant, not_dagkv, proxy], description: Why a retry alone cannot succeed.}
    MissingBlock:
      type: object
      required: [block, since, attempts, last_error, announced_by]
      properties:
        block: {type: string}
        since: {type: string, format: date-time}
        attempts: {type: integer}
        last_error: {type: string}
        announced_by: {type: string}
