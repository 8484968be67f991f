openapi: 3.1.0
info:
  title: peerquery
  version: "1"
  description: The HTTP API of every peer. `x-access` names the token that an operation needs. The admin token also grants query access.
security: [{bearer: []}]
paths:
  /v1/query:
    post:
      summary: Answers a query over this peer's layout from the whole network.
      x-access: query
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: A complete or partial answer, compressed if the request has `Accept-Encoding` gzip.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/coverage/{id}:
    get:
      summary: Returns the lists that an answer in the reference form omits. 404 once its `coverage_id` has expired, or for another token.
      x-access: query
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: coverage, in: query, schema: {type: string, enum: [full, compact], default: full}}
      responses:
        "200":
          description: The same lists as in an answer of that form.
          content:
            application/json:
              schema:
                type: object
                required: [covered, unreached, excluded]
                properties:
                  covered: {$ref: "#/components/schemas/Answer/properties/covered"}
                  unreached: {$ref: "#/components/schemas/Answer/properties/unreached"}
                  excluded: {$ref: "#/components/schemas/Exclusions"}
                  path_tree: {$ref: "#/components/schemas/Answer/properties/path_tree"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    post:
      summary: Plans a query and returns each peer's paths and rewritten SQL.
      x-access: query
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: The plan, and whose rows it reaches.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/trace:
    post:
      summary: Finds the path and the stored values that produced `row`. 404 if the answer has no such row, 503 if its source is unreached.
      x-access: query
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: One derivation of the row.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/network:
    get:
      summary: Lists the peers and the mappings.
      x-access: query
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200":
          description: One version of the network.
          content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Returns a peer's layout and, unless a version is named, its snapshot.
      x-access: query
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200":
          description: The published tables.
          content: {application/json: {schema: {$ref: "#/components/schemas/Layout"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: >-
        Removes a member with its mappings. A peer removes itself; a voter may expel another. Without `mappings`, 409 names
        the members that this would cut off.
      x-access: admin
      parameters:
        - {name: mappings, in: query, description: "`keep` leaves the layout and the mappings as a link without rows.", schema: {type: string, enum: [keep, delete]}}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers/{name}/roles/{role}:
    parameters:
      - {$ref: "#/components/parameters/Name"}
      - {name: role, in: path, required: true, schema: {type: string, enum: [voter, relay, coordinator]}}
    put:
      summary: Grants a role. Only a voter may ask.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Revokes a role. A voter may ask, and so may the member that has the role.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers/{name}/roles/{role}/approval:
    parameters:
      - {$ref: "#/components/parameters/Name"}
      - {name: role, in: path, required: true, schema: {type: string, enum: [voter, relay, coordinator]}}
    put:
      summary: Lets the network give a role to a member that volunteers for it. Only a voter may ask. Revoking the role ends the approval.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/network/resume:
    post:
      summary: Lets a running majority of the voters go on without the members that are down, and lists those `voters`. Only a voter may ask. It assumes that no voter has an old disk.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/network/status:
    get:
      summary: Reports the live role holders, each member's last contact, release and contact address, the broken and suspended mappings, and warnings. It needs no majority of the voters.
      x-access: query
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      summary: Lists the members with their full names, addresses, roles and key fingerprints. A member with `gateways` has an empty `host` and the `port` 0.
      x-access: query
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots:
    get:
      summary: Lists the current snapshot of each snapshot member, with its age and copies.
      x-access: query
      responses:
        "200":
          description: The snapshots, sorted by peer.
          content:
            application/json:
              schema:
                type: object
                required: [data_version, snapshots]
                properties:
                  data_version: {type: integer}
                  snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/invitations/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Revokes an open invitation. Its author may ask, and so may a voter.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/invitations:
    get:
      summary: >-
        Lists this member's open `invitations`, or all of them at a voter, each with `id`, `name`, `invited_by`,
        `replace_key` and `expires_at`.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Returns a one-time `invitation` for a new member, or for one whose key is lost or has leaked.
      x-access: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties: {name: {type: string}, replace_key: {type: boolean}, gateways: {type: array, items: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/confirmations/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      summary: >-
        Continues a change that was sent with the header `Confirm-Change: true` and got 202 with this id. Send it within 10 s,
        and only while you still wait for the change. An error without the header `Change-Result` leaves the outcome unknown.
      x-access: admin
      responses:
        "200":
          description: The response of the change.
          content: {application/json: {schema: {type: object}}}
        "202":
          description: The change needs another confirmation.
          content: {application/json: {schema: {type: object, required: [confirmation], properties: {confirmation: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/mappings:
    patch:
      summary: Saves and deletes several mappings whose target is this peer in one version, with the checks of a single save.
      x-access: admin
      parameters: [{$ref: "#/components/parameters/IfMatch"}]
      requestBody:
        required: true
        description: The SQL text by mapping name, or null to delete that mapping.
        content: {application/json: {schema: {type: object, additionalProperties: {type: [string, "null"]}}}}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Saves several mappings whose target is this peer in one version, or none of them, with the checks of a single save.
      x-access: admin
      parameters:
        - name: first_load
          in: query
          description: Sent by `cluster up`. If the peer has no mapping yet, and these are unchanged files that `cluster init` could not save, they get only the check for unbounded cycles.
          schema: {type: boolean}
      requestBody:
        required: true
        description: The SQL text by mapping name.
        content: {application/json: {schema: {type: object, additionalProperties: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/mappings/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Returns a mapping's SQL. The ETag is the version that saved it.
      x-access: query
      parameters: [{$ref: "#/components/parameters/Version"}]
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Saves a mapping whose target is this peer. Repeating the request is harmless.
      x-access: admin
      parameters: [{$ref: "#/components/parameters/IfMatch"}]
      requestBody: {$ref: "#/components/requestBodies/Sql"}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Deletes a mapping whose target is this peer. Repeating the request is harmless.
      x-access: admin
      parameters: [{$ref: "#/components/parameters/IfMatch"}]
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/mappings/{name}/suspend:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Takes a mapping out of the graph until its target saves it again. Its source, its target and a voter may ask.
      x-access: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [reason], properties: {reason: {type: string, maxLength: 1000}}}}}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/mappings/{name}/history:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Lists the retained revisions of a mapping, oldest first.
      x-access: query
      responses:
        "200":
          description: A revision with a null `sql` deleted the mapping.
          content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/mappings/{name}/check:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Checks a mapping and runs it on a sample of its source's stored rows, without saving it.
      x-access: query
      parameters:
        - {name: rows, in: query, description: The most rows to read for each rule., schema: {type: integer, minimum: 1, maximum: 50000, default: 10000}}
      requestBody: {$ref: "#/components/requestBodies/Sql"}
      responses:
        "200":
          description: The mapping could be saved. A mapping that would be refused gets the same error here, unless a member is down or a search times out during one of the two.
          content: {application/json: {schema: {$ref: "#/components/schemas/MappingReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/drafts/{source}/{target}:
    get:
      summary: Returns the SQL text of a first mapping, guessed from the names in two layouts.
      x-access: query
      parameters:
        - {name: source, in: path, required: true, schema: {type: string}}
        - {name: target, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
  /v1/network/check:
    get:
      summary: Returns the warnings of all mappings in the current version, and whose rows reach each table of one peer.
      x-access: query
      parameters:
        - {name: peer, in: query, description: The member whose tables to describe. The default is this peer., schema: {type: string}}
      responses:
        "200":
          description: The findings, ordered by mapping.
          content: {application/json: {schema: {$ref: "#/components/schemas/NetworkReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/network/reach:
    get:
      summary: Returns where each stored column of one member can arrive, and the nearest mappings that lose it.
      x-access: query
      parameters:
        - {name: peer, in: query, description: The member whose columns to follow. The default is this peer., schema: {type: string}}
      responses:
        "200":
          description: The columns that hold values, in the order of the layout.
          content: {application/json: {schema: {$ref: "#/components/schemas/ColumnReach"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/network/losses:
    get:
      summary: Ranks the mappings by the arrivals that their repair would add. An arrival is one member's stored column that reaches one other member.
      x-access: query
      responses:
        "200":
          description: The ranking.
          content: {application/json: {schema: {$ref: "#/components/schemas/LossRanking"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Returns this peer's own view of itself and of the registry.
      x-access: query
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/reachability:
    get:
      summary: Has another member connect to this peer's published address, and returns the result.
      x-access: query
      responses:
        "200":
          description: "`duplicate` means that another process with this member's key answered, and `unknown` that no member could be asked."
          content:
            application/json:
              schema:
                type: object
                required: [state, problem, gateways]
                properties:
                  state: {type: string, enum: [reachable, unreachable, duplicate, unknown]}
                  problem: {type: [string, "null"]}
                  gateways: {type: array, items: {type: object, properties: {name: {type: string}, connected: {type: boolean}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/layout/status:
    get:
      summary: Scans this peer's database, and returns what its layout does not publish.
      x-access: query
      parameters:
        - name: scan_seconds
          in: query
          description: The time for scanning all tables. More than the default needs the admin token.
          schema: {type: integer, minimum: 0, maximum: 3600, default: 2}
      responses:
        "200":
          description: The lost values of each published table.
          content: {application/json: {schema: {$ref: "#/components/schemas/LayoutStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/layout/check:
    post:
      summary: >-
        Lists as `broken` the mappings from and to this peer of which a planned layout would break rules, each with `mapping`,
        `target` and `problem`. It saves nothing.
      x-access: admin
      requestBody:
        required: true
        description: "`layout` is the message Layout of layout.proto in Base64."
        content: {application/json: {schema: {type: object, required: [layout], properties: {layout: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/layout/accept:
    post:
      summary: Publishes the tables and columns that are new in this peer's database. Returns them as `accepted`, with the `version`. With `awaits_publish`, they appear with the next snapshot.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/layout/accept-view:
    post:
      summary: Publishes one withheld view again, without any new column. Answers as /v1/layout/accept does.
      x-access: admin
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/publish:
    post:
      summary: Publishes all that this peer's database has committed. Returns the `data_version` and the `mirrors` that hold the snapshot, once that is saved. After 503 it may still take effect.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: Returns the `progress` of a running publish, `next_publish_at`, and the `problem` that keeps the peer from publishing. Each may be null.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Returns metrics in the Prometheus text format.
      x-access: query
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      summary: Answers 200 while the process serves HTTP.
      x-access: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/Object"}
  /ready:
    get:
      summary: Answers 200 once the peer has reached the registry and has warmed up. Answers 503 before that, and while a live member cannot read its database.
      x-access: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/searches:
    get:
      summary: Lists the saved searches of this peer's peer.yaml, with one label in `parameters` for each `?`.
      x-access: query
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/search-box:
    get:
      summary: Returns the `queries` of the search box by name, each with `sql` and `params` for `/v1/query`, and the searched `columns`.
      x-access: query
      parameters:
        - {name: text, in: query, description: The text of SEARCH., schema: {type: string}}
        - {name: year, in: query, schema: {type: integer}}
        - {name: archive, in: query, description: A member's name., schema: {type: string}}
        - {name: kind, in: query, schema: {type: string}}
        - {name: record, in: query, description: The record id for the query `ancestors`., schema: {type: string}}
        - {name: all, in: query, description: With any value the query `rows` has no limit., schema: {type: string}}
        - {name: name, in: query, description: Spellings of a person. With `id` they replace the words of `text`. Its exclusions remain., schema: {type: array, items: {type: string}}}
        - {name: id, in: query, description: Authority ids of that person., schema: {type: array, items: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/public/search-box:
    get:
      summary: Answers one query of a public search box. Without `query`, lists the names of its `queries` and the searched `columns`.
      x-access: public
      security: []
      parameters:
        - {name: query, in: query, description: "Its name, such as `rows`.", schema: {type: string}}
        - {name: text, in: query, description: "This and `year`, `archive`, `kind`, `record`, `all`, `name` and `id` are as for `/v1/search-box`.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/public/searches:
    get:
      summary: Lists the `title` and the `parameters` of the saved searches that are open to the public, and whether the `search_box` is.
      x-access: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/public/answer:
    get:
      summary: Runs a saved search that is open to the public.
      x-access: public
      security: []
      parameters:
        - {name: search, in: query, required: true, description: Its title., schema: {type: string}}
        - {name: param, in: query, description: One value for each parameter., schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: A complete or partial answer, with the compact coverage.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      summary: Lists the personal `tokens`, each with `name` and `created_at`.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Creates a personal `token`, which has the rights of the query token and is shown only here.
      x-access: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Revokes a personal token at once, and answers 503 until the registry has saved that. It can be repeated.
      x-access: admin
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Error"}
  /public:
    get:
      summary: Returns the page of the public searches.
      x-access: public
      security: []
      responses:
        "200": {description: The page., content: {text/html: {schema: {type: string}}}}
  /:
    get:
      summary: Returns the page of the web console, which holds no data.
      x-access: public
      security: []
      responses:
        "200": {description: The page., content: {text/html: {schema: {type: string}}}}
  /console/{file}:
    get:
      summary: Returns a script, style sheet or icon of the web console.
      x-access: public
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: The file.}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    Name: {name: name, in: path, required: true, schema: {type: string, pattern: "^[a-z][a-z0-9_]*$"}}
    Version:
      {name: version, in: query, description: An earlier version of the graph., schema: {type: integer}}
    IfMatch:
      {name: If-Match, in: header, description: Answers 412 if the mapping changed after this version., schema: {type: integer}}
  requestBodies:
    Sql:
      required: true
      content: {text/plain: {schema: {type: string}}}
    Query:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [sql]
            properties:
              sql: {type: string}
              params: {type: array}
              row: {type: array, description: "Only for /v1/trace, where it is required: the cells of one row of the answer."}
              timeout_ms: {type: integer, default: 5000}
              max_staleness_ms: {type: integer, default: 0, maximum: 86400000, description: "Without a majority of the voters, the query may use a version that was confirmed within this time."}
              version: {type: integer}
              coverage: {type: string, enum: [full, compact, reference], default: full}
              export:
                type: object
                description: Asks /v1/query for one page of an export. `peerquery export` is its client.
                required: [row_count]
                properties:
                  row_count: {type: integer, description: About how many rows to read from the members.}
                  cursor: {type: string, description: "One of an earlier page's `next`. Pass that page's `version` too."}
                  peers: {type: array, items: {type: string}, description: "Without a cursor, the members to start. Default: all."}
  responses:
    Object:
      description: A JSON object.
      content: {application/json: {schema: {type: object}}}
    Text:
      description: UTF-8 text.
      content: {text/plain: {schema: {type: string}}}
    Change:
      description: The change is saved.
      content:
        application/json:
          schema:
            type: object
            required: [version, warnings]
            properties:
              version: {type: integer}
              warnings: {$ref: "#/components/schemas/Strings"}
    Error:
      description: Status 400, 401, 403, 404, 405, 409, 412, 413, 429, 500 or 503. A 429 has the header Retry-After.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code: {type: string}
                  message: {type: string}
  schemas:
    Strings: {type: array, items: {type: string}}
    StringLists: {type: array, items: {$ref: "#/components/schemas/Strings"}}
    Answer:
      type: object
      required: [status, version, data_version, columns, rows, sources, warnings, unreached]
      oneOf: [{required: [covered, excluded]}, {required: [coverage_id, covered_count, excluded_count]}]
      properties:
        status: {type: string, enum: [complete, partial]}
        query_id: {type: string, description: Identifies the query in the logs.}
        version: {type: integer}
        data_version: {type: integer, description: Fixes the snapshot of every snapshot member.}
        columns: {$ref: "#/components/schemas/Strings"}
        rows: {type: array, items: {type: array}}
        export:
          type: object
          description: >-
            Marks one page of an export; without it, the answer is whole. The client unites all pages, removes duplicate and
            subsumed rows, and applies `order`, `offset` and `limit`. Only the first page's `covered` has a meaning.
          properties:
            next: {type: array, items: {type: object}, description: The `peer` and `cursor` of each further page.}
            snapshots: {type: object, description: The id of each snapshot member's rows. Pages with different ids must not be mixed.}
            separable: {type: boolean, description: "Whether each row follows from each of its sources alone, so that one member can be read again."}
            states: {type: object, description: An id for each live member that this page has read. It may have committed if two pages differ in it.}
            order: {type: array, items: {type: object}, description: The `column` index and `descending` of each sort key.}
            offset: {type: integer}
            limit: {type: integer}
        confirmed_at: {type: string, format: date-time, description: "When the versions were last confirmed. Present only if max_staleness_ms was needed."}
        limit_reached: {type: boolean, description: "True if LIMIT has cut off rows that follow those of the answer. Otherwise absent."}
        sources: {$ref: "#/components/schemas/StringLists"}
        full_names: {type: object, additionalProperties: {type: string}, description: The full name of each source and each unreached peer that has one.}
        warnings: {$ref: "#/components/schemas/Strings"}
        covered:
          type: array
          items:
            type: object
            required: [peer, paths]
            properties:
              peer: {type: string}
              paths: {$ref: "#/components/schemas/Paths"}
        unreached:
          type: array
          items:
            type: object
            required: [peer, paths, reason]
            properties:
              peer: {type: string}
              paths: {$ref: "#/components/schemas/Paths"}
              reason: {type: string}
        excluded: {$ref: "#/components/schemas/Exclusions"}
        coverage_id: {type: string, description: "Only in the reference form, which has the two counts instead of covered and excluded. Valid for up to 10 minutes."}
        covered_count: {type: integer}
        excluded_count: {type: integer, description: The number of peers in all groups of excluded.}
        path_tree:
          description: Only in the compact form. Path 0 is empty; path n is path parents[n-1], then names[mappings[n-1]].
          type: object
          required: [names, parents, mappings]
          properties:
            names: {$ref: "#/components/schemas/Strings"}
            parents: {type: array, items: {type: integer}}
            mappings: {type: array, items: {type: integer}}
    Paths:
      description: Each path is its mapping names from the asking peer outward, or in the compact form its number in path_tree.
      type: array
      items: {type: [array, integer], items: {type: string}}
    Exclusions:
      description: Every other member once. These cannot contribute a row, whatever they store.
      type: array
      items:
        type: object
        required: [reason, mapping, detail, peers]
        properties:
          reason: {type: string, enum: [no_path, unmapped, filtered]}
          mapping: {type: [string, "null"], description: Where the rewriting stopped on a path from them.}
          detail: {type: string}
          peers: {$ref: "#/components/schemas/Strings"}
    ReachedGroups:
      description: The members whose rows arrive, grouped by the columns that are NULL in all their rows.
      type: array
      items:
        type: object
        required: [lost_columns, peers]
        properties:
          lost_columns: {$ref: "#/components/schemas/Strings"}
          peers: {$ref: "#/components/schemas/Strings"}
    UnplannedPeers:
      description: The members for which planning met a limit or a broken mapping.
      type: array
      items: {type: string}
    TableReaches:
      description: One entry for each table that is no code table. Each names every member once.
      type: array
      items:
        type: object
        required: [table, reached, unplanned, excluded]
        properties:
          table: {type: string}
          reached: {$ref: "#/components/schemas/ReachedGroups"}
          unplanned: {$ref: "#/components/schemas/UnplannedPeers"}
          excluded: {$ref: "#/components/schemas/Exclusions"}
    Trace:
      type: object
      required: [version, paths, records, stored_rows, warnings]
      properties:
        version: {type: integer}
        paths:
          description: Each has the peer that stores the rows, and the mappings from the asking peer outward.
          type: array
          items:
            type: object
            required: [peer, mappings]
            properties: {peer: {type: string}, mappings: {$ref: "#/components/schemas/Strings"}}
        records:
          type: array
          items:
            type: object
            required: [id, url]
            properties: {id: {type: string}, url: {type: [string, "null"]}}
        stored_rows:
          type: array
          items:
            type: object
            required: [peer, table, columns, rows]
            properties:
              peer: {type: string}
              table: {type: string}
              columns: {$ref: "#/components/schemas/Strings"}
              rows: {type: array, items: {type: array}}
        warnings: {$ref: "#/components/schemas/Strings"}
    Explanation:
      type: object
      required: [version, columns, rewritings_made, rewritings_pruned, goals, reached, unplanned, excluded, missing_indexes, warnings]
      properties:
        version: {type: integer}
        columns: {$ref: "#/components/schemas/Strings"}
        rewritings_made: {type: integer}
        rewritings_pruned: {type: integer}
        goals: {type: array, items: {type: object}}
        reached: {$ref: "#/components/schemas/ReachedGroups"}
        unplanned: {$ref: "#/components/schemas/UnplannedPeers"}
        excluded: {$ref: "#/components/schemas/Exclusions"}
        missing_indexes: {type: array, items: {type: object}}
        warnings: {$ref: "#/components/schemas/Strings"}
    Network:
      type: object
      required: [version, peers, mappings]
      properties:
        version: {type: integer}
        peers:
          type: array
          items: {type: object, required: [name], properties: {name: {type: string}}}
        mappings: {$ref: "#/components/schemas/MappingLinks"}
        members_without_layout:
          description: Members that have joined and have not saved a layout yet. `peers` omits them.
          type: array
          items: {type: object, required: [name], properties: {name: {type: string}}}
        departed_peers:
          description: Former members whose layouts and mappings remain as links. `peers` omits them.
          type: array
          items: {type: object, required: [name], properties: {name: {type: string}}}
        suspended_mappings:
          description: "`mappings` omits them."
          $ref: "#/components/schemas/MappingLinks"
        deleted_mappings:
          description: Those whose history is retained.
          $ref: "#/components/schemas/MappingLinks"
    MappingLinks:
      type: array
      items:
        type: object
        required: [name, source, target]
        properties: {name: {type: string}, source: {type: string}, target: {type: string}}
    Snapshot:
      type: object
      required: [peer, id, data_version, published_at, age_seconds, byte_count, mirrors, pending_mirrors, missing_mirror_count, suspended]
      properties:
        peer: {type: string}
        id: {type: string, description: A hash of the rows and the layout.}
        data_version: {type: integer, description: The data version that its publish made.}
        published_at: {type: string, description: "When its export began, in ISO 8601."}
        age_seconds: {type: integer}
        byte_count: {type: integer, description: The size of one copy.}
        mirrors: {$ref: "#/components/schemas/Strings", description: "The members that have stored a copy, running or not."}
        pending_mirrors: {$ref: "#/components/schemas/Strings", description: The assigned mirrors that have no copy yet.}
        missing_mirror_count: {type: integer, description: How many mirrors the network has not found yet.}
        suspended: {type: boolean, description: True from `peer recover` until the peer publishes again.}
    Layout:
      type: object
      required: [name, tables]
      properties:
        name: {type: string}
        snapshot: {$ref: "#/components/schemas/Snapshot", description: Absent for a live member.}
        tables:
          type: array
          items:
            type: object
            required: [name, columns, primary_key, record_columns, link, code_rows]
            properties:
              name: {type: string}
              primary_key: {$ref: "#/components/schemas/Strings"}
              record_columns: {$ref: "#/components/schemas/Strings"}
              link: {type: [string, "null"], description: "The URL of a record's page, with column names in braces."}
              code_rows: {type: [array, "null"], items: {type: array}, description: The rows of a code table. Null for any other table.}
              columns:
                type: array
                items:
                  type: object
                  required: [name, type, local, indexed, references, referenced_column, peer_scoped, default]
                  properties:
                    name: {type: string}
                    type: {type: string, enum: [text, integer, decimal, date, period, boolean]}
                    local: {type: boolean}
                    indexed: {type: boolean}
                    references: {type: [string, "null"], description: The table that a foreign key references.}
                    referenced_column: {type: [string, "null"]}
                    peer_scoped: {type: boolean}
                    default: {type: [string, integer, number, boolean, "null"]}
    LayoutStatus:
      type: object
      required: [tables]
      properties:
        unaccepted: {$ref: "#/components/schemas/Strings", description: New tables and columns. Only for the admin token.}
        problems: {$ref: "#/components/schemas/Strings", description: Why tables are withheld. Only for the admin token.}
        tables:
          type: array
          items:
            type: object
            required: [name, row_count, truncated, lost_values]
            properties:
              name: {type: string}
              row_count: {type: integer, description: The rows that were read.}
              truncated: {type: boolean, description: Whether the scan ended before the last row.}
              lost_values:
                type: object
                description: By column, the stored values that read as NULL because they are invalid for its type.
                additionalProperties: {type: integer}
              unread_periods:
                type: object
                description: By text column that mostly holds dates, the values that spell no period.
                additionalProperties: {type: integer}
    MappingReport:
      type: object
      required: [version, source, target, warnings, rules, tables]
      properties:
        tables: {$ref: "#/components/schemas/TableReaches"}
        version: {type: integer}
        source: {type: string}
        target: {type: string}
        warnings: {$ref: "#/components/schemas/Strings"}
        rules:
          type: array
          items:
            type: object
            required: [line, table, row_count, truncated, unreached, columns, rows]
            properties:
              line: {type: integer}
              table: {type: string}
              row_count: {type: integer}
              truncated: {type: boolean, description: Whether the source has more rows than were read.}
              unreached: {type: [string, "null"], description: Why the source gave no sample.}
              rows: {type: array, items: {type: array}}
              columns:
                type: array
                items:
                  type: object
                  required: [name, null_count, invalid_count, lost_count, lost_example]
                  properties:
                    name: {type: string}
                    null_count: {type: integer}
                    invalid_count: {type: [integer, "null"]}
                    lost_count: {type: integer}
                    lost_example: {type: [string, "null"]}
    NetworkReport:
      type: object
      required: [version, mapping_count, findings, peer, tables]
      properties:
        peer: {type: string}
        tables: {$ref: "#/components/schemas/TableReaches"}
        version: {type: integer}
        mapping_count: {type: integer}
        critical_peers:
          description: The peers without whose mappings some members' rows would no longer reach others.
          type: array
          items: {type: object, required: [peer, detail], properties: {peer: {type: string}, detail: {type: string}}}
        findings:
          type: array
          items:
            type: object
            required: [kind, mapping, message]
            properties:
              kind:
                type: string
                enum: [stamped_literal, local_comparison, unfilled_lookup, blocked_relay, undeclared_key, round_trip, merged_records, mismatched_key, accepted, not_checked, ambiguous_template, recursive_cycle, ambiguous_key, record_keys, shared_record, split_record, unbounded_cycle, broken_mapping]
              mapping: {type: string, description: Empty for `not_checked`}
              suspects: {type: array, items: {type: string}, description: 'The mappings that together cause it, the most suspect first'}
              message: {type: string}
    ColumnReach:
      type: object
      required: [version, peer, member_count, columns]
      properties:
        version: {type: integer}
        peer: {type: string}
        member_count: {type: integer, description: The other members}
        columns:
          type: array
          items:
            type: object
            required: [table, column, reached, lost_at]
            properties:
              table: {type: string}
              column: {type: string}
              reached: {type: object, additionalProperties: {type: array, items: {type: string}}, description: 'By member, each `table.column` in which the values can arrive'}
              lost_at:
                type: array
                description: At most eight mappings from a peer with the values to one without, the nearest first
                items: {type: object, required: [mapping, target, detail], properties: {mapping: {type: string}, target: {type: string}, detail: {type: string}}}
    LossRanking:
      type: object
      required: [version, member_count, column_count, arrival_count, repairable_count, mappings]
      properties:
        version: {type: integer}
        member_count: {type: integer}
        column_count: {type: integer, description: The stored columns of all members that hold values}
        arrival_count: {type: integer}
        repairable_count: {type: integer, description: The mappings with a gain}
        mappings:
          type: array
          description: At most 20, the largest gain first
          items:
            type: object
            required: [mapping, source, target, gain, source_count, asker_count, repairs]
            properties:
              mapping: {type: string}
              source: {type: string}
              target: {type: string}
              gain: {type: integer, description: The arrivals that all its repairs add together}
              source_count: {type: integer, description: The members whose columns would arrive}
              asker_count: {type: integer, description: The members at which they would arrive}
              repairs: {type: array, items: {type: string}}
    History:
      type: object
      required: [revisions]
      properties:
        revisions:
          type: array
          items:
            type: object
            required: [version, source, target, author, saved_at, sql]
            properties:
              version: {type: integer}
              source: {type: string}
              target: {type: string}
              author: {type: string}
              saved_at: {type: string, format: date-time}
              sql: {type: [string, "null"]}
              suspension_reason: {type: [string, "null"], description: Not null if the revision suspended the mapping.}
    Status:
      type: object
      required: [name, ready, phase, roles]
      properties:
        name: {type: string}
        ready: {type: boolean}
        phase: {type: string, enum: [waiting_for_registry, warming_up, publishing, ready, snapshot_missing, unreachable, not_member]}
        roles: {type: array, items: {type: string, enum: [voter, relay, coordinator]}}
        release: {type: string, description: "The version of the program, with its commit if that is known."}
        release_number: {type: integer, description: Grows by one with each release.}
        minimum_release_number: {type: integer, description: "The lowest release number of a voter, or 0."}
        member_count: {type: integer}
        highest_version: {type: integer}
        voter_state: {type: string, enum: [none, recovering, follower, leader]}
        leader: {type: [string, "null"]}
        open_connections: {type: integer}
        uptime_seconds: {type: integer}
        circuit_breaker: {type: string, enum: [closed, open]}
        voter_warning: {type: string, description: Present if the network has too few voters.}
        mapping_problems:
          description: The suspended, broken and suspected mappings whose target is this peer.
          type: array
          items:
            type: object
            required: [mapping, state, detail]
            properties: {mapping: {type: string}, state: {type: string, enum: [suspended, broken, suspected]}, detail: {type: string}}
        stalls:
          type: array
          description: Why subqueries were slow or failed in the last minute, the likeliest cause first.
          items:
            type: object
            required: [cause, cure, count]
            properties: {cause: {type: string}, cure: {type: string}, count: {type: integer}}
        access: {type: string, enum: [query, admin]}
        snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}, description: "This peer's own, and those that it mirrors."}
