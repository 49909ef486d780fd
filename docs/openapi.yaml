openapi: 3.1.0
info:
  title: Ringstream
  version: 0.4.0
  summary: Keeps the connected groups of an endless stream of links current.
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    A **link** is one observation that two **entities** were joined, and a **group** is all the
    entities joined by some chain of links. Every acknowledged batch has a **watermark**, a number
    that only grows, and every answer describes exactly the graph at one watermark. Only hubs
    and dry runs can be estimates, and they say when they are.

    Every node serves every request, never redirects, and answers or refuses within 5 seconds.
    docs/known-issues.md says when a node misses that. A node that reaches the active
    controller only through a relay gives 503 to jobs and changes: send those to another node.
    Refusals are RFC 9457 problems with a stable `code`. Send a request again after 429 or 503.

    Each hold, policy, job, watch, view, mapping, realm, person, token and node has one **revision**,
    however a path spells its id, and so have the webhook
    prefixes. A `GET` gives it in `ETag`, also with a 404. Send it in `If-Match` with a change, so that
    a request which arrives late cannot undo a newer one. The change gets 412 if another change to
    that subject was accepted since, even one that changed nothing. Reads and refusals do not count.
    Cancelling an unknown job does count, though it gets 404, because its order may be on its way.
    Without `If-Match`, a request can change only a subject that has never been changed. Otherwise it gets 409, unless it
    finds nothing to change. Four changes never need the header: a new hold, a shut-out, a revocation, and the cancelling of a cut.
    A token's revocation gets 412 only if the token was created since.

    A client can notice a cluster that has gone back to older disks. Send `Ringstream-Seen: 0` at first,
    and then the greatest text, compared as ASCII, that any reply had in that header. A cluster that
    lacks anything those replies showed gives 503 to all but the status, which warns of it. A text that
    this cluster did not give counts as `0`. Replies lack the header until an upgrade from 0.3.0 is finalized.

    An answer about groups and an acknowledgement have a `Server-Timing` header, which says where
    the time went. Its names are for people, and may change.

    Names are compared byte for byte. A query is percent-encoded UTF-8 in which `+` is a space and
    only `&` separates parameters. An unknown parameter or body field gets 422, an unknown path 404,
    and an unknown method 405. Only the records in a batch of links may have other fields, which are
    ignored. Replies may gain fields.

    A body must arrive within a minute and without stalling. A connection is closed after two idle
    minutes, or sooner if the node has too many.

    Everything under `/v1` needs a bearer token: 401 without a valid one, and 403 if its role falls
    short. A *sensor* sends links. A *viewer* asks questions, and reads jobs, policies and status.
    A *hunter* also tags, makes dry runs, and has watches and views of its own. An *analyst* also mutes,
    cuts, and changes what others own. An *admin* does everything.
security:
  - token: []
servers:
  - url: http://127.0.0.1:7400
    description: Any node
tags:
  - {name: links, description: Saving what the sensors saw}
  - {name: questions, description: Asking about the graph}
  - {name: views, description: The groups of the links that match a predicate}
  - {name: cuts, description: Deleting links in bulk}
  - {name: mutes, description: Keeping noisy links out of the groups}
  - {name: taggings, description: Tagging stored links}
  - {name: holds, description: Protecting links from every cut}
  - {name: policies, description: Cuts that the cluster orders by itself}
  - {name: watches, description: Alerts when a name appears or two become connected or a group changes}
  - {name: access, description: Who may do what}
  - {name: cluster, description: The health of the cluster}

paths:
  /v1/links:
    get:
      operationId: links
      tags: [questions]
      summary: One page of the stored links of an entity, of a pair, or of a predicate
      description: |
        Repeats are included. All pages are of one watermark. A page may be short or empty, and only
        a null `next` ends the listing. Without `entity`, every stored link is read.
      parameters:
        - name: entity
          in: query
          description: A link must have this at one end.
          schema: {$ref: "#/components/schemas/Name"}
        - name: other
          in: query
          description: With `entity`, a link must have this at the other end.
          schema: {$ref: "#/components/schemas/Name"}
        - name: order
          in: query
          description: |
            `oldest` and `newest` sort the whole listing by the links' times. With `arrival`, which is the
            quickest way to read them all, each page is sorted by time, but the pages roughly follow the order of arrival.
          schema: {type: string, enum: [arrival, oldest, newest], default: arrival}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Links"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: saveLinks
      tags: [links]
      summary: Save a batch of links, whole or not at all
      description: |
        200 means synced to the disks of a majority of three nodes. With a producer and a sequence, a
        batch counts once however often and wherever it is sent, and each reply gives the same
        watermark. Without them, a batch sent twice counts twice.

        A busy cluster lets a batch wait before it answers 429: for 1.5 s in the node that took the
        request, or for up to 3.6 s in all if it gets to its shard.

        A body may have 16 MiB, and 64 MiB once decompressed. Its content type is ignored.

        If a record needs a site, time zone or columns that nobody has stated, nothing is saved.
        The problem's `missing` names that fact. The status is 422 with a producer or `dry_run`, and otherwise 503.
      parameters:
        - name: dry_run
          in: query
          description: Save nothing, and reply with a preview.
          schema: {type: boolean, default: false}
        - name: time_zone
          in: query
          description: The zone of times that name none, such as UTC or Europe/Oslo. It comes before the token's.
          schema: {type: string}
        - name: realm
          in: query
          description: The whole realm that the log means by a short name that two domains share. It comes before the token's.
          schema: {type: string}
        - name: Ringstream-Producer
          in: header
          description: Who sends, in 1 to 128 bytes. Each token has its own. A batch that is sent again within a week of its saving never counts twice. A sender may take a new name at every start.
          schema: {type: string, minLength: 1, maxLength: 128}
        - name: Ringstream-Sequence
          in: header
          description: |
            Required with a producer, and only then. Any 64 consecutive sequences may be under way,
            in any order. An older one may get 409, and a known one with another body does.
          schema: {type: integer, minimum: 0, maximum: 9007199254740992}
        - name: Prefer
          in: header
          description: With `handling=strict`, one unreadable record refuses the whole batch in any format.
          schema: {type: string}
        - name: Content-Encoding
          in: header
          schema: {enum: [identity, gzip, zstd]}
        - name: format
          in: query
          schema: {type: string, examples: [links, zeek, suricata, ocsf, ecs, windows, okta, entra, cloudtrail, vpcflow, cef, csv, edges, your-mapping], default: links}
        - name: columns
          in: query
          description: >-
            What the columns of CSV or of an edge list hold. For a table without a header, list the
            fields in order, with a dash for a column to ignore, as in `src,dst,-,time`. For a
            header of unknown titles, name them, as in `src=User,dst=Host`.
          schema: {type: string}
        - name: separator
          in: query
          description: >-
            What separates the cells of CSV. By default the header shows it, and a table without
            one has commas.
          schema: {enum: [comma, semicolon, tab, pipe, space]}
        - name: verbatim
          in: query
          description: >-
            Keep a table's names as they are written. Otherwise `10.1.2.3` under a title such as
            `src_ip` is `host:10.1.2.3`, a list of addresses gives several links, and `102.0` is `102`.
          schema: {type: boolean, default: false}
        - name: on_error
          in: query
          description: What an unreadable record does in the links format. Log formats skip it.
          schema: {enum: [fail, skip], default: fail}
        - name: tag
          in: query
          description: Added to every link. It may be repeated.
          schema: {$ref: "#/components/schemas/Tags"}
        - name: sensor
          in: query
          description: The sensor of every link, whatever its record says.
          schema: {$ref: "#/components/schemas/Label"}
        - name: default_sensor
          in: query
          description: The sensor of links whose records name none. By default it is the producer.
          schema: {$ref: "#/components/schemas/Label"}
        - name: site
          in: query
          description: >
            Scopes the private addresses in a log, as in `host:oslo/10.0.0.5`. A token's site applies
            without it, and a request that names another site than its token's gets 403.
          schema: {$ref: "#/components/schemas/Site"}
        - name: extra
          in: query
          description: Further links to take from logs. It may be repeated.
          schema:
            type: array
            items: {enum: [name-to-address, client-to-server, account-to-server, blocked, failed-logons]}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/NewLink"}
            example: {"src": "host:10.1.2.3", "dst": "domain:example.com", "tags": ["incident-7"]}
          "*/*":
            schema: {description: Records in the format that the query names.}
      responses:
        "200":
          description: The batch is saved.
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Receipt"}
                  - {$ref: "#/components/schemas/Preview"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/connected:
    get:
      operationId: connected
      tags: [questions]
      summary: Whether two entities are in one group
      description: |
        An unknown entity is connected to nothing, not even itself.
      parameters:
        - $ref: "#/components/parameters/A"
        - $ref: "#/components/parameters/B"
        - name: when
          in: query
          description: Also search the links for the earliest time by which they join the two. That can take 3 s.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Connected"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/history:
    get:
      operationId: history
      tags: [questions]
      summary: How an entity's group grew
      description: |
        It goes by the `time` of the links in the graph at its watermark, as far as they pass `where`.
      parameters:
        - $ref: "#/components/parameters/Entity"
        - name: max_size
          in: query
          description: The events stop before the group has more members.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The oldest event first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/History"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/group:
    get:
      operationId: group
      tags: [questions]
      summary: An entity's group and its size
      parameters:
        - $ref: "#/components/parameters/Entity"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Group"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/summary:
    get:
      operationId: summary
      tags: [questions]
      summary: The size of the whole graph
      parameters:
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Summary"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/members:
    get:
      operationId: members
      tags: [questions]
      summary: One page of the members of an entity's group
      description: |
        All pages are of one watermark. A cursor that can no longer be served gets 409.
      parameters:
        - $ref: "#/components/parameters/Entity"
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - name: cursor
          in: query
          description: The `next` of the page before.
          schema: {type: string}
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: A full page, unless it is the last or would take over four seconds. A page that ends early has 1,000 members, and a `next`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/neighbors:
    get:
      operationId: neighbors
      tags: [questions]
      summary: One page of an entity's neighbours
      description: |
        Each neighbour comes once, in the byte order of their names. A link from an entity to itself makes
        it its own neighbour. All pages are of one watermark. A page may be short or empty while a busy
        entity's links are counted, and only a null `next` ends the listing.
      parameters:
        - $ref: "#/components/parameters/Entity"
        - name: approximate
          in: query
          description: |
            If counting takes over 0.6 s, answer from the links read so far. Such a page has `approximate: true`.
          schema: {type: boolean, default: false}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Neighbors"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/reach:
    get:
      operationId: reach
      tags: [questions]
      summary: The entities within some hops of an entity
      description: |
        Hops and degrees count only the links that pass `where`.
      parameters:
        - $ref: "#/components/parameters/Entity"
        - name: hops
          in: query
          schema: {type: integer, minimum: 0, maximum: 1000, default: 2}
        - name: max_degree
          in: query
          description: |
            An entity with more neighbours than this is listed, but the search does not go on from
            it, unless it is the start. Neighbours count whatever the direction and time of their links.
          schema: {type: integer, minimum: 0}
        - name: links
          in: query
          description: Also return the stored links among the entities that were found.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/Directed"
        - $ref: "#/components/parameters/TimeOrdered"
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The nearest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Reach"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/search:
    get:
      operationId: search
      tags: [questions]
      summary: Find entities by name, parent domain or network
      description: |
        `q` is the beginning of a name, with or without its `host:`, `domain:` or `account:`. Or it is
        `*.example.com`, for every name but an account's that ends in `.example.com`. Or it is an IPv4
        or IPv6 network such as `10.1.2.0/24`, which also finds `host:site-3/10.1.2.7`.
      parameters:
        - name: q
          in: query
          description: What to look for.
          schema: {$ref: "#/components/schemas/Name"}
          required: true
          example: 10.1.2.0/24
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The first names, in order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Search"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/path:
    get:
      operationId: path
      tags: [questions]
      summary: A chain of stored links from one entity to another, the shortest if one is found
      description: |
        A bounded search looks for a shortest chain. If it finds none, the answer is the forest's
        chain, with `shortest` false. With `where` or `muted` the forest cannot help: `connected` then
        speaks of the matching links alone, and is null if the search ran out of time or memory.
        The same goes for `directed` and `time_ordered`, with which `connected` and `shortest` speak of such chains alone.
      parameters:
        - $ref: "#/components/parameters/A"
        - $ref: "#/components/parameters/B"
        - $ref: "#/components/parameters/Directed"
        - $ref: "#/components/parameters/TimeOrdered"
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Chain"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tree:
    get:
      operationId: tree
      tags: [questions]
      summary: One page of the spanning tree of an entity's group
      description: |
        All pages are of one watermark. Together they have each member once, and one stored link
        fewer than members, which join them all. A link may name members of other pages.
        A page may be short, as when its links have many tags, and only a null `next` ends the listing.
      parameters:
        - $ref: "#/components/parameters/Entity"
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 2000, default: 1000}
        - name: cursor
          in: query
          description: The `next` of the page before.
          schema: {type: string}
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: A full page of members, unless it is the last or would take over four seconds. A page that ends early has 1,000 members, and a `next`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tree"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/groups:
    get:
      operationId: groups
      tags: [questions]
      summary: The largest groups, or one page of the small ones
      description: |
        Without `max_size`, the largest groups, largest first; ties are in no set order.
        With it, all groups of at most that size, in no set order, in pages of one watermark.
        A cursor gets 409 after a cut or a repair, or once some 500,000 groups have changed.
      parameters:
        - name: max_size
          in: query
          schema: {type: integer, minimum: 1}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
        - name: cursor
          in: query
          description: The `next` of the page before.
          schema: {type: string}
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The groups.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Groups"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/histogram:
    get:
      operationId: histogram
      tags: [questions]
      summary: How many groups there are of each size
      description: |
        Exact. The buckets are 1, 2 to 3, 4 to 7, and so on, up to that of the largest group.
      parameters:
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: The buckets.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Histogram"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/hubs:
    get:
      operationId: hubs
      tags: [questions]
      summary: The entities with most distinct neighbours
      description: |
        Estimated from a sample of the links at the watermark, unless `approximate` is false.
      parameters:
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 100, default: 20}
        - $ref: "#/components/parameters/Where"
        - $ref: "#/components/parameters/Muted"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      responses:
        "200":
          description: Most neighbours first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Hubs"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/lookup:
    post:
      operationId: lookup
      tags: [questions]
      summary: The groups of many entities at one watermark
      parameters:
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MinWatermark"
        - $ref: "#/components/parameters/View"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Names"}
            example: {"entities": ["host:10.1.2.3", "account:alice"]}
      responses:
        "200":
          description: The entities, in the order asked.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Lookup"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/views:
    get:
      operationId: listViews
      tags: [views]
      summary: All views
      responses:
        "200":
          description: The views.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Views"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/views/{id}:
    put:
      operationId: createView
      tags: [views]
      summary: Keep the groups of the links that match a predicate
      description: |
        A view's graph is the links that `where` is true of, with their present tags. Mutes do not apply to it.
        Once the view is ready, every question takes its id as `view`.
        `now` is fixed when the view is built. With `refresh_seconds` it is built again that often, and answers from its earlier `now` meanwhile.

        A cut or a tagging takes effect in every view at once. When it is ready, it waits for the views as long again as it has run,
        and at least a minute, unless a disk is full. A view that is later than that returns to `building`.
        If the view has watches, the job also waits until they have been checked, however long that takes.
        While such a job runs, a view that it changes is next refreshed when the job has ended.

        The same request again returns the same view, and another definition under that id gets 409.
        Up to 32 views can be ready. There may be 64 with the failed ones, whose predicates take 128 KiB in all.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewView"}
            example: {"where": "kind in ['logon', 'tcp/3389'] && time > now - duration('168h')", "refresh_seconds": 3600}
      responses:
        "202":
          description: The view.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/View"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: deleteView
      tags: [views]
      summary: Delete a view
      description: No link is deleted.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The views that are left.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Views"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findView
      tags: [views]
      summary: One view
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The view.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/View"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/cuts:
    get:
      operationId: listCuts
      tags: [cuts]
      summary: Every cut, oldest first
      description: Beyond some thousands (4 MiB of them), only the newest. Any can still be had by its id.
      responses:
        "200":
          description: The cuts.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cuts"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/cuts/{id}:
    put:
      operationId: orderCut
      tags: [cuts]
      summary: Delete the links saved so far that match a predicate
      description: |
        The cut takes effect all at once, and never touches a link that arrives after it is ordered.
        It spares the links that a hold is true of.
        The same request again returns the same cut; another under that id gets 409.
        An analyst's token may place 30 jobs at once, and then one in 30 s; beyond that it gets 429.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Sent"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewCut"}
            example: {"drop": "time < now - duration('720h') && !('incident-7' in tags)", "max_dropped": 20000000}
      responses:
        "202":
          description: The cut is ordered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findCut
      tags: [cuts]
      summary: How far a cut has got
      parameters:
        - $ref: "#/components/parameters/CutId"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The cut.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Job"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: withdrawCut
      tags: [cuts]
      summary: Cancel a cut
      description: |
        Once the cut has taken effect, this gets 409.
      parameters:
        - $ref: "#/components/parameters/CutId"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The job as it now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/dry-runs:
    post:
      operationId: dryRun
      tags: [cuts]
      summary: Count what a cut would drop, and drop nothing
      description: |
        It counts as of its watermark, so without the jobs that have yet to take effect. One request reads for about
        two seconds. If that is not enough, `exact` is false, and the counts are estimates that can miss all the links
        of one sensor or host. To get the exact count, send the same `drop` with the reply's `cursor`, to any node,
        until `exact` is true. The cursor of an exact reply adds the links that were saved since. It counts again
        after a cut, and after a tagging if the predicate or a hold reads tags.

        A count keeps the `now` of its first request. If a cut takes effect during a request, that gets 503, and the
        same cursor then counts from the beginning. If the holds have changed, a cursor gets 409.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewDryRun"}
            example: {"drop": "sensor == 's-17'"}
      responses:
        "200":
          description: The counts.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DryRun"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/mutes:
    get:
      operationId: listMutes
      tags: [mutes]
      summary: Every mute, oldest first
      description: Beyond some thousands (4 MiB of them), only the newest. Any can still be had by its id.
      responses:
        "200":
          description: The mutes.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Mutes"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/mutes/{id}:
    put:
      operationId: orderMute
      tags: [mutes]
      summary: Keep matching links, past and future, out of the groups
      description: |
        They stay stored, and are still counted in `links`.
        The same request again returns the same mute; another under that id gets 409.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewMute"}
            example: {"where": "dst == 'domain:example.com'"}
      responses:
        "202":
          description: The mute is ordered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findMute
      tags: [mutes]
      summary: How far a mute has got
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The mute.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Job"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: withdrawMute
      tags: [mutes]
      summary: Cancel or lift a mute
      description: |
        Nothing is lost. Lifting is a job of its own, of kind `unmute`, which GET then shows.
        It fails, and the mute stays, if the disks have no room for the larger forest.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "202":
          description: The job as it now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/taggings:
    get:
      operationId: listTaggings
      tags: [taggings]
      summary: Every tagging, oldest first
      description: Beyond some thousands (4 MiB of them), only the newest. Any can still be had by its id.
      responses:
        "200":
          description: The taggings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Taggings"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/taggings/{id}:
    put:
      operationId: orderTagging
      tags: [taggings]
      summary: Add a tag to the links saved so far that match a predicate
      description: |
        Every cut ordered later sees the tag, even if the tagging has not finished. If the tagging fails or is
        cancelled, the waiting cuts and taggings that may read its tag fail, also if only a hold reads it. After a
        failure, new ones get 409 until a tagging with the same tag and predicate is ordered, or this one is dismissed.
        The same request again returns the same tagging; another under that id gets 409.
        Unless a mute reads tags or a view reads this tag, it does not wait for earlier cuts and mutes. A cut that was ordered earlier never
        sees the tag, and may drop the tagged links. The reply names such cuts: only a hold or a cancellation stops them.
        It reads the stored links that can match once to count `matched`, and is final once it is done. It fails if it would
        give a link more than 516 tags. Up to 500 taggings, or fewer with costly predicates, may be waiting for
        some node to write them into its links; one too many gets 409.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewTagging"}
            example: {"tag": "incident-7", "where": "src == 'host:10.1.2.3'"}
      responses:
        "202":
          description: The tagging is ordered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findTagging
      tags: [taggings]
      summary: How far a tagging has got
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The tagging.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Job"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: withdrawTagging
      tags: [taggings]
      summary: Cancel a tagging
      description: |
        Once the tagging has taken effect, this gets 409. If it has failed, this dismisses it, so that cuts
        may go on without its tags.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The job as it now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/known-tags:
    get:
      operationId: listKnownTags
      tags: [holds]
      summary: The tags that cuts may spare though no link has them
      description: |
        A cut fails if it would drop a tagged link while it, or a hold, spares a tag that no stored link has and this list lacks.
        The cluster adds the spared tags that it has seen on a link, while the list has fewer than 256.
      parameters:
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The tags.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/KnownTags"}
                  - {$ref: "#/components/schemas/Revision"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setKnownTags
      tags: [holds]
      summary: Replace the known tags
      description: |
        Only an admin may. Add a tag before its first use, so that cuts do not take it for a misspelling.
        It gets 409 until an upgrade from 0.3 is finalized.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/KnownTags"}
            example: {"tags": ["incident-9"]}
      responses:
        "200":
          description: The tags that are now known.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/KnownTags"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/holds:
    get:
      operationId: listHolds
      tags: [holds]
      summary: The holds that are in force
      responses:
        "200":
          description: The holds.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Holds"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/holds/{id}:
    put:
      operationId: setHold
      tags: [holds]
      summary: Make every cut spare the links that match a predicate
      description: |
        A cut spares each link that a hold in force at its scope is true of, with `now` and the tags as
        that cut sees them. That goes for an admin's cuts and a policy's too. A hold that cannot be
        evaluated at a cut's time keeps every link.
        Setting or changing a hold cancels, in the same step, every cut that has not taken effect.
        The same request again changes nothing, and lists the same cuts. Another predicate for a hold that is in force gets 409 without `If-Match`.
        A hold that has a `warning` is confirmed by setting it as it stands, with `If-Match`. A hold that is known to miss a new name gets 409.
        There may be 64 holds, of 256 KiB in all.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewHold"}
            example: {"keep": "time >= now - duration('720h') || received >= now - duration('720h')"}
      responses:
        "200":
          description: All the holds that are now in force, and the cuts that this one cancelled.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Holds"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: liftHold
      tags: [holds]
      summary: Lift a hold
      description: Cuts that were ordered before still spare its links. Lifting a hold that is in force gets 409 without `If-Match`.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: All the holds that are still in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Holds"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findHold
      tags: [holds]
      summary: One hold
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The hold.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Holds/properties/holds/additionalProperties"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/policies:
    get:
      operationId: listPolicies
      tags: [policies]
      summary: Every policy
      description: |
        There are none by default.
      responses:
        "200":
          description: The policies, by id.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Policies"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/policies/{id}:
    put:
      operationId: setPolicy
      tags: [policies]
      summary: Set or replace a policy
      description: Changing a policy cancels its cut, unless that has taken effect.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Sent"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Policy"}
            example: {"kind": "schedule", "drop": "time < now - duration('720h')", "every_seconds": 604800}
      responses:
        "200":
          description: All the policies that are now set.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Policies"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removePolicy
      tags: [policies]
      summary: Remove a policy
      description: This cancels its cut, unless that has taken effect.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: All the policies that are now set.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Policies"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findPolicy
      tags: [policies]
      summary: One policy
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The policy.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Policy"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/shards:
    get:
      operationId: getShards
      tags: [cluster]
      summary: How many shards the cluster has, and should have
      responses:
        "200":
          description: The shards as they now stand.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Shards"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: growShards
      tags: [cluster]
      summary: Raise the number of shards
      description: |
        Links flow meanwhile, and a batch that is sent again still counts once. The new shards take links as soon
        as all of them have leaders. It gets 409 for a count below the present one or above `limit`.
        Asking for the present count changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [count]
              properties:
                count: {type: integer, minimum: 1, maximum: 2048}
            example: {"count": 6}
      responses:
        "200":
          description: The shards as they now stand.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Shards"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/shard-gap:
    put:
      operationId: acceptGap
      tags: [cluster]
      summary: Give up the links that all replicas of a shard have lost
      description: |
        The status names such a loss. The shard then goes on without those links for good, and the forest and the views are built again.
        It gets 409 if the shard has no such gap now, or if one of its nodes is away. Naming a gap that was accepted changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard, gap]
              properties:
                shard: {type: integer, minimum: 0, maximum: 2047}
                gap: {type: string, pattern: "^[0-9]{1,10}-[0-9]{1,19}-[0-9]{1,19}$"}
            example: {"shard": 0, "gap": "1-500-720"}
      responses:
        "200":
          description: The gap is accepted.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Shards"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/upgrade:
    get:
      operationId: getUpgrade
      tags: [cluster]
      summary: The cluster's feature level, and the release that each member runs
      responses:
        "200":
          description: The upgrade as it now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: finalizeUpgrade
      tags: [cluster]
      summary: Raise the feature level
      description: |
        The nodes then use the messages and stored formats of that level, and none can go back to a release
        that lacks it. It gets 409 if a member does not answer, if a member's release lacks the level, or if
        the cluster is at a higher one. Asking for the present level changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [level]
              properties:
                level: {type: integer, minimum: 1, maximum: 2147483647}
            example: {"level": 1}
      responses:
        "200":
          description: The upgrade as it now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/clock:
    put:
      operationId: confirmTime
      tags: [policies]
      summary: Confirm the cluster's time
      description: |
        An admin states the time. If the cluster's is within ten minutes of it, policies that waited
        go on, and a jump of the clocks is accepted. Otherwise the request gets 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [now_millis]
              properties:
                now_millis: {type: integer, minimum: 0, description: Milliseconds since 1970.}
            example: {"now_millis": 1767225600000}
      responses:
        "200":
          description: The cluster's time, which is now confirmed.
          content:
            application/json:
              schema:
                type: object
                required: [now]
                properties:
                  now: {type: string, format: date-time}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/nodes:
    get:
      operationId: listNodes
      tags: [cluster]
      summary: The members, and the nodes that wait to be added
      responses:
        "200":
          description: The nodes as they now stand.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Roll"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/nodes/{id}:
    put:
      operationId: setNode
      tags: [cluster]
      summary: Add or drain a node
      description: |
        `working` adds a node that waits, accepts the address that a member now gives for itself, and
        ends its draining. It gets 503 unless the node is in touch, or was draining. A cluster of one gives 409,
        because it does not grow. `draining` moves all that
        a member holds elsewhere, and gets 409 if three copies would not fit.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              properties:
                state: {enum: [working, draining]}
            example: {"state": "working"}
      responses:
        "200":
          description: The nodes as they now stand.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Roll"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removeNode
      tags: [cluster]
      summary: Remove a node that holds nothing, for good
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The nodes as they now stand.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Roll"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findNode
      tags: [cluster]
      summary: One node
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The node.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Roll/properties/nodes/items"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/watches:
    get:
      operationId: listWatches
      tags: [watches]
      summary: Every watch, without its names or secrets
      responses:
        "200":
          description: The watches, in the order of their ids.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Watches"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/watches/{id}:
    put:
      operationId: setWatch
      tags: [watches]
      summary: Set or replace a watch
      description: |
        A watch raises one alert for each name in `a` that is, or comes to be, in one group with a
        name in `b`; without `b`, for each that is or becomes an entity. A name alerts again only
        after it has stopped matching, through a cut, a mute or a change of `b`. So the same request
        again raises nothing anew, and a longer list alerts only about its new names.

        A request that takes a name or a target away first has the old lists checked against every
        acknowledged link, as the removal of a watch does. It gets 503 while that is not possible.

        A name or a target may be a network, a suffix such as `*.bad.example`, or a user in every realm
        such as `account:ann@*`. A malformed network or suffix gets 422. Without `b`, muted links count too.
        A view that links can both enter and leave as time passes takes no watch, and gives 409.

        In place of `a`, a watch may have `group_of` or `min_size`. Its alerts then have `group` and `size`.
        With `group_of` it alerts whenever that entity's group differs from that of its last alert, at most
        once in `every_seconds`. With `min_size`, every group of at least that size comes to contain some
        alert's `a`, and alerts again only after a cut, mute, tagging or refresh. Beyond 1,000 such groups
        the watch is `limited`. Both get 422 until an upgrade from 0.3.1 is finalized.

        A watch may have 250,000 names. There may be 1,000 watches, with a million names in all.
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: verbatim
          in: query
          description: Takes a network or a suffix that would get 422 for the name of an entity.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WatchDefinition"}
            example: {"a": ["domain:bad.example"], "b": ["host:10.0.0.7"], "webhook": "https://hooks.example/desk"}
      responses:
        "200":
          description: The watch is as safe as an acknowledged link.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SavedWatch"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: getWatch
      tags: [watches]
      summary: A watch's names
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: Both lists, sorted and without repeats.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/WatchLists"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removeWatch
      tags: [watches]
      summary: Remove a watch
      description: |
        Its alerts stay, but those that its webhook has not taken yet are no longer posted.
        Removing a watch that does not exist changes nothing.
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: abandon_alerts
          in: query
          description: |
            If the status says that a job waits for the watches, or the watch's view gives no answers, removes the watch
            without a last check. Its alerts that are due are then never raised. At other times it has no effect.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The watches that are left.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Watches"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/alerts:
    get:
      operationId: listAlerts
      tags: [watches]
      summary: Alerts, oldest first
      description: |
        Alerts are numbered from 1 without gaps, and the newest million are kept. So are older ones that
        a webhook is owed, up to four million. `oldest` says where they begin.
      parameters:
        - name: after
          in: query
          description: The number of the last alert already seen.
          schema: {type: integer, minimum: 0, default: 0}
        - name: limit
          in: query
          description: A page has 1,000 alerts at most, whatever this says.
          schema: {type: integer, minimum: 1, default: 100}
        - name: paths
          in: query
          description: Adds `path` and `console` to the alerts of watches with targets. A page then ends after 100 alerts or half a second.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Consecutive alerts. There are none once all have been seen.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Alerts"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/webhook-prefixes:
    get:
      operationId: listWebhookPrefixes
      tags: [watches]
      summary: Where webhooks may point
      description: |
        There are none by default, so no webhook is allowed.
      parameters:
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The prefixes.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/WebhookPrefixes"}
                  - {$ref: "#/components/schemas/Revision"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setWebhookPrefixes
      tags: [watches]
      summary: Replace the prefixes with which a webhook must begin
      description: |
        Only an admin may. A webhook that no prefix allows any more is not called, and shows as failing.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WebhookPrefixes"}
            example: {"prefixes": ["https://hooks.example/"]}
      responses:
        "200":
          description: The prefixes that are now set.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WebhookPrefixes"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/backup/watches/{id}:
    get:
      operationId: backUpWatch
      tags: [watches]
      summary: A watch as it was set, with its secrets
      description: |
        Only an admin may. The reply is the body of the request that restores the watch.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The watch.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WatchDefinition"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/mappings:
    get:
      operationId: listMappings
      tags: [cluster]
      summary: The names of the mappings
      responses:
        "200":
          description: The names of all mappings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MappingNames"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/mappings/{id}:
    get:
      operationId: findMapping
      tags: [cluster]
      summary: One mapping, built in or stored
      description: >
        A token of any role may read it.
      parameters:
        - $ref: "#/components/parameters/Mapping"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The mapping.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/MappingFile"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setMapping
      tags: [cluster]
      summary: Store or replace a mapping
      description: >
        The body is YAML or JSON of up to 32 KiB, as mappings.md describes. Only an admin may
        send it. It gets 409 if the cluster has 64 other mappings.
      parameters:
        - $ref: "#/components/parameters/Mapping"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/yaml:
            schema: {type: string}
            example: |
              time: r.at
              rules:
                - links:
                    - src: account(r.user)
                      dst: address(r.from)
      responses:
        "200":
          description: The mapping.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MappingFile"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removeMapping
      tags: [cluster]
      summary: Remove a stored mapping
      parameters:
        - $ref: "#/components/parameters/Mapping"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The names of all mappings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MappingNames"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/assets:
    get:
      operationId: findAssets
      tags: [cluster]
      summary: The list of assets
      parameters:
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The list.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/AssetList"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setAssets
      tags: [cluster]
      summary: Replace the list of assets
      description: >
        The body is CSV of up to 4 MiB and 50,000 rows, as names.md describes. Only an admin may
        send it. Links that are already saved keep their names, and watches gain the new ones. It gets
        409 if a mute or a view would miss a new name, or a watch cannot follow.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          text/csv:
            schema: {type: string}
            example: |
              name,address,from
              pc1.corp.example,10.0.0.5,2026-01-01
      responses:
        "200":
          description: The size of the list.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AssetCount"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removeAssets
      tags: [cluster]
      summary: Remove the list of assets
      description: It gets 409 if a watch, hold, mute, view or policy would then miss a machine.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The size of the list.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AssetCount"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/realms:
    get:
      operationId: listRealms
      tags: [cluster]
      summary: How each realm is written in the names of its accounts
      responses:
        "200":
          description: The whole table.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Realms"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/realms/{id}:
    put:
      operationId: setRealm
      tags: [cluster]
      summary: Give a realm its short name, or keep it whole
      description: >
        It gets 409 if another realm has that name, if the table has 1,024 realms, or if a mute,
        view or watch would miss the new name. Links that are already saved keep their names.
      parameters:
        - $ref: "#/components/parameters/Realm"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string, maxLength: 128, description: "A name without a dot, or the whole realm."}
            example: {"name": "corp"}
      responses:
        "200":
          description: The whole table.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Realms"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: removeRealm
      tags: [cluster]
      summary: Free a realm's name, so that its next logon is treated as its first
      description: It gets 409 if a mute, view or watch would miss the whole realm.
      parameters:
        - $ref: "#/components/parameters/Realm"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The whole table.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Realms"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findRealm
      tags: [cluster]
      summary: One realm's name
      parameters:
        - $ref: "#/components/parameters/Realm"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: Its entry in the table.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Realm"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tokens:
    get:
      operationId: listTokens
      tags: [access]
      summary: Every token
      responses:
        "200":
          description: The tokens, by name.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tokens"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/token-limits/{id}:
    put:
      operationId: limitToken
      tags: [access]
      summary: Replace the limits of a sensor token
      description: The limits outlast a rotation of the token's secret. An empty object lifts them.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TokenLimits"}
            example: {"sensor_prefix": "branch-", "tags": ["vpn"], "links_per_second": 5000}
      responses:
        "200":
          description: All the tokens that are in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tokens"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tokens/{id}:
    put:
      operationId: setToken
      tags: [access]
      summary: Create a token, give it a new secret, or retire its old one
      description: |
        The caller makes the secret, which is `rs_` and 64 random lower-case hexadecimal digits, and
        sends only its SHA-256. To rotate, give the present hash as `previous_sha256`: both secrets
        then work, until a request without that field retires the old one. Until then another rotation gets 409. A name has up to 32
        characters, and its role never changes. Another `site` or `realm` gets 409 if a mute, view
        or watch would miss the new names.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role, sha256]
              properties:
                role: {$ref: "#/components/schemas/Role"}
                sha256: {$ref: "#/components/schemas/Sha256"}
                previous_sha256: {$ref: "#/components/schemas/Sha256"}
                expires_at: {type: string, format: date-time, description: "Counts only for a new token. `/v1/token-expiry` changes it."}
                site:
                  description: The site of every log that the token sends. If this is left out, the token keeps its site. An empty one is the main network. A new sensor token must have this field if another sensor token exists.
                  oneOf: [{$ref: "#/components/schemas/Site"}, {const: ""}]
                time_zone: {type: string, description: "The zone of its logs' times that name none. Left out, this and the next three stay as they are. An empty one is removed."}
                columns: {type: string, maxLength: 1024, description: "Those of its logs' rows that come without a header: `default`, `skip` or titles with commas between them. Semicolons separate several."}
                realm: {type: string, description: The whole realm that its logs mean by a short name that two domains share.}
                default_format: {type: string, maxLength: 64, description: "The format or mapping of an agent's events whose format is not recognized, or `skip`."}
            example: {"role": "sensor", "sha256": "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08"}
      responses:
        "200":
          description: All the tokens that are now in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tokens"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: revokeToken
      tags: [access]
      summary: Revoke a token, unless it is the last admin
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: All the tokens that are still in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tokens"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findToken
      tags: [access]
      summary: One token
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The token.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Token"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/backups:
    get:
      operationId: listBackups
      tags: [cluster]
      summary: The backups that this cluster's nodes have written to stores
      responses:
        "200":
          description: The backups, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StoredBackups"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/backups/{id}:
    put:
      operationId: startBackup
      tags: [cluster]
      summary: Have the nodes write a backup to a store
      description: |
        Each node takes the store's credentials from its own environment.
        The same request again returns the same backup. It gets 409 while another backup runs, or if there are 200.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to]
              additionalProperties: false
              properties:
                to: {$ref: "#/components/schemas/BackupStore"}
                full: {type: boolean, description: Share no file with an earlier backup.}
            example: {"to": "s3://bucket/desk"}
      responses:
        "202":
          description: The backup.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StoredBackup"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: deleteBackup
      tags: [cluster]
      summary: Delete a backup, or cancel a running one
      description: It is listed as `deleting` until the files that no other backup needs are gone. One from before a start of all nodes gets 409 until it is adopted.
      parameters:
        - $ref: "#/components/parameters/CutId"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - name: forget
          in: query
          description: Only take it off the list, and leave its files.
          schema: {type: boolean}
      responses:
        "202":
          description: All backups.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StoredBackups"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findBackup
      tags: [cluster]
      summary: One backup
      parameters:
        - $ref: "#/components/parameters/CutId"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The backup.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/StoredBackup"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/exports:
    get:
      operationId: listExports
      tags: [cluster]
      summary: The exports of all groups
      responses:
        "200":
          description: The last 50 exports, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Exports"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/exports/{id}:
    put:
      operationId: startExport
      tags: [cluster]
      summary: Have the nodes write every entity's group to a store
      description: |
        The files go to the folder `id` in the store, and `manifest.json` comes last. The same request again returns the same export.
        If that has ended, it is `running` while the cluster looks at the folder again, and is written anew if its manifest is gone.
        Exports run one at a time, and ten may be unfinished.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to]
              additionalProperties: false
              properties:
                to: {$ref: "#/components/schemas/BackupStore"}
                view: {type: string, description: Export this view's groups.}
                format: {enum: [parquet, csv], default: parquet}
            example: {"to": "s3://bucket/lake"}
      responses:
        "202":
          description: The export.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Export"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: deleteExport
      tags: [cluster]
      summary: Cancel an export, or take it off the list
      description: Its files stay in the store.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The other exports.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Exports"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findExport
      tags: [cluster]
      summary: One export
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The export.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Export"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/changes:
    get:
      operationId: changes
      tags: [questions]
      summary: How groups have merged and grown
      description: |
        A step is the difference between the groups at two watermarks, about a second apart. Steps never overlap, and no group changes between them.
        A step with a `gap` says that the changes are unknown. A cut's gap replaces all earlier steps.
        It gets 409 until the upgrade from 0.3.1 is finalized.
      parameters:
        - name: after
          in: query
          description: Only steps that end above this watermark. Pass the `watermark` of the page before. One that the cluster has not reached gets 422.
          schema: {type: integer, minimum: 0, default: 0}
        - name: min_size
          in: query
          description: Hides smaller groups.
          schema: {type: integer, minimum: 1, default: 1}
        - name: limit
          in: query
          description: The most steps. A page of large steps has fewer.
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
        - name: view
          in: query
          description: Read the changes of this view.
          schema: {type: string}
      responses:
        "200":
          description: The next steps, oldest first, which may be none.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Changes"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/changes/links:
    get:
      operationId: linksAfterExport
      tags: [questions]
      summary: The links that follow an export
      description: |
        Join them into the export's groups. After a page with a `watermark`, you have exactly the groups at that watermark.
        After a cut that drops links, a mute or its lifting, or an accepted gap, the cursor gets 409 `cursor_expired`. In a view it also does after a tagging or a refresh.
      parameters:
        - name: cursor
          in: query
          required: true
          description: An export's `cursor`, or the `next` of the page before.
          example: v2ZleHBv
          schema: {type: string}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - name: view
          in: query
          description: The view of the export.
          schema: {type: string}
      responses:
        "200":
          description: The next links, which may be none.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NewLinks"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/backup-adoption:
    put:
      operationId: adoptBackups
      tags: [cluster]
      summary: State that this cluster is no copy of another
      description: |
        After a start of all its nodes, a cluster deletes none of its earlier backups, since it may run on copies of another's disks.
        This lets it delete them again. It gets 409 until the upgrade from 0.3.1 is finalized.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false}
            example: {}
      responses:
        "200":
          description: All backups.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StoredBackups"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/backup:
    get:
      operationId: beginBackup
      tags: [cluster]
      summary: The point for a backup that begins now
      parameters:
        - name: Ringstream-Backup-Format
          in: header
          required: true
          description: Must be `4`, which says that the backup will include the holds, watches, views, mappings, assets, realms, unfinished taggings and all of `safeguards`. Until the upgrade to 0.4.1 is finalized, `3` serves too. Otherwise the request gets 422.
          schema: {type: string}
          example: "4"
      responses:
        "200":
          description: The point. The cluster keeps nothing for it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Backup"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/backup/shards/{id}:
    get:
      operationId: backupPage
      tags: [cluster]
      summary: The next page of a shard's links, as they stood at the backup's watermark
      description: |
        Start `from` 0, and go on from each page's `reached` until that is `to`, the shard's entry in
        `ends`. It gets 409 once a cut has taken effect after the watermark.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: from, in: query, required: true, schema: {type: integer, minimum: 0}, example: 0}
        - {name: to, in: query, required: true, schema: {type: integer, minimum: 0}, example: 9000}
        - {name: watermark, in: query, required: true, schema: {type: integer, minimum: 0}, example: 8812}
        - {name: plan_version, in: query, required: true, schema: {type: integer, minimum: 0}, example: 3}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupPage"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore/streams/{id}:
    put:
      operationId: restorePage
      tags: [cluster]
      summary: Save the links of a backup's page
      description: |
        The id and the sequence are like a producer and its sequence, and are shared by all admins.
      parameters:
        - $ref: "#/components/parameters/Id"
        - {name: sequence, in: query, required: true, schema: {type: integer, minimum: 0}, example: 0}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string}
            example: A page's data, decoded from Base64.
      responses:
        "200":
          description: The links are saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore:
    get:
      operationId: findRestore
      tags: [cluster]
      summary: How far the restore has got
      parameters:
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The cluster's restore.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Restore"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: startRestore
      tags: [cluster]
      summary: Have the nodes of a cluster without links restore a backup from a store
      description: >
        Only an admin may. The nodes reach the store with their own `AWS_` settings. Until all links
        and their forest are there, questions and jobs get 503. Repeating the request changes nothing.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from]
              properties:
                from: {type: string, maxLength: 300, description: "`s3://bucket/prefix`, or `file:///path` for a folder that all nodes share."}
                backup: {type: [string, "null"], maxLength: 300, description: Its id. The default is the newest.}
                with_tokens: {type: boolean, description: "Bring back the backup's tokens, except those that the store knows to be revoked."}
                without_webhooks: {type: boolean, description: Restore the watches so that they post their alerts nowhere. A resumed restore keeps this.}
                with_webhooks: {type: boolean, description: "With `resume`, add the webhooks that were left out."}
                resume: {type: boolean, description: "Go on after a failure, or with other options."}
            example: {"from": "s3://backups/desk"}
      responses:
        "202":
          description: The restore has begun.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Restore"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore/progress:
    put:
      operationId: reportRestore
      tags: [cluster]
      summary: Begin the next step of a restore whose backup the client sends
      description: >
        Report `preparing` to a cluster without links, and set the holds and mutes. Report `links` with the
        backup's `safeguards`, and send the pages. Report `forest`, and wait until `GET /v1/restore` shows `finishing`. Until then, questions and
        jobs get 503. Set the views and watches, and report `finished`. To resume, go on from `links`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [backup, links, step]
              properties:
                backup: {type: string, maxLength: 300}
                links: {type: integer, minimum: 0, description: How many the backup has.}
                step: {enum: [preparing, links, forest, finished]}
                complete: {type: boolean, description: "With `finished`, whether no setting was left out."}
                without_webhooks: {type: boolean, description: The client leaves out the watches' webhooks.}
                stopped_at_hold: {type: boolean, description: "With `preparing`, the client has shown an admin a hold that differs from the backup's. A note records that."}
                safeguards: {$ref: "#/components/schemas/BackupSafeguards"}
            example: {"backup": "0b1c6f0e-5a54-4d0c-9c53-7f1d2e9a8b10", "links": 400000, "step": "preparing"}
      responses:
        "200":
          description: The restore has reached that step, or a later one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Restore"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore/backup:
    put:
      deprecated: true
      description: It is refused with 422, because the cluster would answer from a part of the links. Use `/v1/restore/progress`.
      operationId: beginRestore
      tags: [cluster]
      summary: Tell a client of version 0.3.0 or earlier that it cannot restore
      requestBody:
        content:
          application/json:
            schema: {type: object}
            example: {"backup": "0b1c6f0e-5a54-4d0c-9c53-7f1d2e9a8b10"}
      responses:
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore/mutes/{id}:
    put:
      operationId: restoreMute
      tags: [cluster]
      summary: Order a backup's mute again, with the `now` that it had
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [where, now_millis]
              properties:
                where: {$ref: "#/components/schemas/Predicate"}
                now_millis: {type: integer, minimum: 0}
            example: {"where": "dst == 'host:8.8.8.8'", "now_millis": 1767225600000}
      responses:
        "202":
          description: The mute is ordered.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/whoami:
    get:
      operationId: whoami
      tags: [access]
      summary: Who the caller is, and what it may do
      responses:
        "200":
          description: The caller.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Identity"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/token-expiry/{id}:
    put:
      operationId: setTokenExpiry
      tags: [access]
      summary: Set when a token expires
      description: |
        The time outlasts a rotation. A token that has expired can be given more time. One admin token must never expire.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [expires_at]
              properties:
                expires_at: {type: string, description: "A time as in RFC 3339, or `never`."}
            example: {"expires_at": "2027-06-30T00:00:00Z"}
      responses:
        "200":
          description: All the tokens.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tokens"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /sign-on:
    get:
      operationId: offerSignOn
      tags: [access]
      summary: Whether people can sign in by OpenID Connect
      security: []
      responses:
        "200":
          description: As this node last heard it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SignOnOffer"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /sign-on/start:
    post:
      operationId: startSignIn
      tags: [access]
      summary: Begin to sign in
      description: |
        The caller makes a new secret, which is `rs_` and 64 random lower-case hexadecimal digits, and sends it as its bearer token.
        No node remembers the attempt.
      parameters:
        - {name: redirect_uri, in: query, required: true, description: "Where the provider sends the browser back. It must be registered there.", schema: {type: string, maxLength: 4096}, example: "http://127.0.0.1:7399/"}
        - {name: reauthenticate, in: query, description: "Makes the provider ask who it is, even if it remembers the browser.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: Send the browser to `url`, and check that it comes back with `state`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SignInStart"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /sign-on/finish:
    post:
      operationId: finishSignIn
      tags: [access]
      summary: Exchange the provider's code for a session
      description: |
        Send it to any node, with the bearer token and the `redirect_uri` of the start. From then on that secret works as a token
        does, until the session ends. A repeat succeeds, and changes nothing.
      parameters:
        - {name: redirect_uri, in: query, required: true, description: "Where the provider sends the browser back. It must be registered there.", schema: {type: string, maxLength: 4096}, example: "http://127.0.0.1:7399/"}
        - {name: code, in: query, required: true, schema: {type: string, maxLength: 4096}, example: 7Hq2xLw9}
      responses:
        "200":
          description: The person is signed in.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SessionState"}
        "401": {$ref: "#/components/responses/SignInFailed"}
        "403": {$ref: "#/components/responses/SignInRefused"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sign-out:
    post:
      operationId: signOut
      tags: [access]
      summary: End the caller's session
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, maxProperties: 0}
            example: {}
      responses:
        "200":
          description: The session has ended. A token is left as it is, and `active` is then true.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SessionState"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sign-on:
    get:
      operationId: findSignOn
      tags: [access]
      summary: The settings of single sign-on
      parameters:
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The settings. They never include the client secret.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/SignOnSettings"}
                  - {$ref: "#/components/schemas/Revision"}
        "404": {$ref: "#/components/responses/NoSuchSubject"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setSignOn
      tags: [access]
      summary: Replace the settings of single sign-on
      description: |
        A new issuer, client or authority is tried first, needs `client_secret`, and ends every session. A change of the claims also ends
        every session. Otherwise a session ends only if its group's entry changes.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SignOnSettings"}
            example: {"issuer": "https://id.example", "client_id": "ringstream", "client_secret": "from-the-provider", "groups": [{"group": "soc", "role": "hunter", "tag_prefix": "hunt-"}]}
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SignOnSettings"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: turnOffSignOn
      tags: [access]
      summary: End every session and forget the settings
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Single sign-on is off. Whoever is shut out stays so.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SignOnOffer"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/people:
    get:
      operationId: listPeople
      tags: [access]
      summary: Everybody who is signed in or shut out
      responses:
        "200":
          description: The people, by name.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/People"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/people/{id}:
    get:
      operationId: findPerson
      tags: [access]
      summary: One person
      parameters:
        - {name: id, in: path, required: true, description: "The name, with or without `user:`, and escaped as in a form.", schema: {type: string}}
        - $ref: "#/components/parameters/RevisionOnly"
      responses:
        "200":
          description: The person. An unknown name has no sessions.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Person"}
                  - {$ref: "#/components/schemas/Revision"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: setShutOut
      tags: [access]
      summary: Shut a person out, or let one in again
      description: |
        Shutting out ends the person's sessions on every node, and refuses new ones.
      parameters:
        - {name: id, in: path, required: true, description: "The name, with or without `user:`, and escaped as in a form.", schema: {type: string}}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shut_out]
              properties:
                shut_out: {type: boolean}
            example: {"shut_out": true}
      responses:
        "200":
          description: The person.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Person"}
        "409": {$ref: "#/components/responses/Conflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tickets:
    post:
      operationId: issueTicket
      tags: [access]
      summary: Make a ticket with which a browser signs in as the caller
      description: |
        The console takes it from the address `/#ticket=TICKET`, so that no token gets into the
        browser's history. It works once, for ten minutes, and only at the node that made it.
        That node keeps the newest 32 tickets of each token.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, maxProperties: 0}
            example: {}
      responses:
        "200":
          description: The ticket.
          content:
            application/json:
              schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}

  /tickets/{id}:
    delete:
      operationId: redeemTicket
      tags: [access]
      summary: Exchange a ticket for its token
      security: []
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The token, or null if the ticket is unknown, used or too old.
          content:
            application/json:
              schema: {type: object, required: [token], properties: {token: {type: [string, "null"]}}}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}

  /v1/audit:
    get:
      operationId: audit
      tags: [access]
      summary: Who changed what, oldest first
      description: |
        Jobs with their whole predicates, holds, policies, tokens, membership, backups, and requests
        that got 403. Every entry is kept.
      parameters:
        - name: after
          in: query
          description: The number of the last entry already seen.
          schema: {type: integer, minimum: 0, default: 0}
      responses:
        "200":
          description: Up to 500 entries. There are none once all have been seen.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/status:
    get:
      operationId: status
      tags: [cluster]
      summary: The cluster as this node sees it
      description: |
        A node that cannot reach the controller still answers, and says so.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics:
    get:
      operationId: metrics
      tags: [cluster]
      summary: This node's metrics, for Prometheus
      description: |
        Any valid token may ask. Two probes need none: `GET /healthz` is 200 while the process runs,
        and `GET /readyz` is 200 while the node is a member, hears from the controller, has caught up and is not slow.
      responses:
        "200":
          description: The metrics that monitoring.md lists.
          content:
            "text/plain; version=0.0.4; charset=utf-8":
              schema: {type: string}
        "422": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Backpressure"}
        "503": {$ref: "#/components/responses/Unavailable"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Mapping:
      name: id
      in: path
      required: true
      description: The mapping's name, which is also that of its format.
      schema: {type: string, pattern: "^[a-z0-9][a-z0-9._-]{0,63}$"}
    RevisionOnly:
      name: revision_only
      in: query
      description: Reply with the revision alone, and with 200 even if the subject does not exist.
      schema: {type: boolean, default: false}
    IfMatch:
      name: If-Match
      in: header
      description: One `ETag` of this subject, with its quotes. It can expire once 5,000 changes to other subjects have been accepted.
      schema: {type: string}
      example: '"17"'
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        A random value that all tries of one change share, beside `If-Match`. A retry then succeeds if
        the last accepted change to the subject is its own earlier try. Without the key it gets 412.
        A retry must repeat the query and the body byte for byte, or it counts as another change.
      schema: {type: string, minLength: 1, maxLength: 128}
    Sent:
      name: Ringstream-Sent
      in: header
      description: |
        The time by the client's own clock, in milliseconds since 1970. If it is over ten minutes from
        the cluster's, a cut or a schedule that uses `now` gets 409, as does any cut under a hold that
        uses `now`. If it agrees, setting a policy confirms the cluster's time. Without this header,
        such a cut gets 409 until an admin confirms the time: after a stop of over ten minutes, and in a
        cluster that was not founded within ten minutes of `init` or `local start`.
      schema: {type: integer, minimum: 0}
    Realm:
      name: id
      in: path
      required: true
      description: A whole realm, in any letter case.
      schema: {type: string, maxLength: 128}
      example: corp.example
    A:
      name: a
      in: query
      required: true
      schema: {$ref: "#/components/schemas/Name"}
      example: host:10.1.2.3
    B:
      name: b
      in: query
      required: true
      schema: {$ref: "#/components/schemas/Name"}
      example: domain:example.com
    Entity:
      name: entity
      in: query
      required: true
      schema: {$ref: "#/components/schemas/Name"}
      example: host:10.1.2.3
    Where:
      name: where
      in: query
      description: A predicate as for a cut. This question considers only the links that pass it.
      schema: {type: string}
    Directed:
      name: directed
      in: query
      description: Follow each link only from its `src` to its `dst`.
      schema: {type: boolean, default: false}
    TimeOrdered:
      name: time_ordered
      in: query
      description: Follow no link that is earlier than the one before it. Equal times are in order.
      schema: {type: boolean, default: false}
    Muted:
      name: muted
      in: query
      description: Whether muted links count too.
      schema: {type: boolean, default: false}
    Cursor:
      name: cursor
      in: query
      description: The `next` of the page before. After a cut it gets 409.
      schema: {type: string}
    AllowStale:
      name: allow_stale
      in: query
      description: |
        By default an answer is at least as new as every watermark that any client had been given
        before the question was sent, or else it is refused with 503. This accepts an older graph,
        marked `stale`, in place of the refusal; but never one from before a cut that is done.
      schema: {type: boolean, default: false}
    View:
      name: view
      in: query
      description: >-
        The id of a view. The question is then about that view's links alone, muted or not.
        An unknown view gets 404, and one that is not ready 503.
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}
    MinWatermark:
      name: min_watermark
      in: query
      description: No answer is below this, stale or not.
      schema: {$ref: "#/components/schemas/Watermark"}
    Id:
      name: id
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}
      example: week-52
    CutId:
      name: id
      in: path
      required: true
      description: A policy's cuts and backups have its id, a tilde and a number. Nobody else can choose such an id.
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}(~[0-9]{1,10})?$"}
      example: weekly~7

  headers:
    ETag:
      description: The subject's revision, for `If-Match`.
      required: true
      schema: {type: string}
    RetryAfter:
      description: Seconds to wait before sending the request again.
      required: true
      schema: {type: integer}

  responses:
    NoSuchSubject:
      description: There is nothing of that id. It has a revision all the same.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    SignInFailed:
      description: The provider refused the code or the client, or its ID token is not valid.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    SignInRefused:
      description: The person has no usable name, has no group with a role, or is shut out.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    PreconditionFailed:
      description: The subject was changed after the revision in `If-Match`. This try changed nothing.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    NotFound:
      description: There is nothing of that id.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Conflict:
      description: It conflicts with something earlier; `code` says what.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    TooLarge:
      description: The body is too large. Nothing was saved.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Invalid:
      description: It can never succeed as written. Says where and why. Nothing was saved.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Backpressure:
      description: Backpressure, or a body that arrived too slowly. Nothing was saved. Send it again.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Unavailable:
      description: No sure answer now. A change may or may not be made. Send it again, to any node.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}

  schemas:
    Role: {enum: [sensor, viewer, hunter, analyst, admin]}
    Identity:
      type: object
      required: [name, kind, role, may]
      properties:
        name:
          type: string
          description: A token's name, or `user:` and a person's. Owners and the audit go by this name.
        kind: {enum: [token, person]}
        role: {$ref: "#/components/schemas/Role"}
        may:
          type: array
          items: {enum: [send, ask, tag, watch, create_views, mute, cut, change_others, administer]}
          description: |
            What the role allows. `tag` includes dry runs. Without `change_others`, the caller may change only the
            watches and views whose `owner` is its `name`, and cancel only the jobs that it ordered.
        tag_prefix: {type: string, description: Every tag that this hunter gives must begin with this.}
        expires_at: {type: string, format: date-time, description: Absent if the credential never expires.}
    Sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
    Token:
      type: object
      required: [name, role, sha256, created_by, created_at]
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        sha256: {$ref: "#/components/schemas/Sha256"}
        previous_sha256: {type: [string, "null"]}
        created_by: {type: string}
        created_at: {type: string, format: date-time}
        limits: {$ref: "#/components/schemas/TokenLimits"}
        site: {type: string, description: "Empty if the token has no site, and `?` while an admin must still state it."}
        expires_at: {type: string, format: date-time, description: Absent if the token never expires.}
        facts: {type: object, additionalProperties: {type: string}, description: "The `time_zone`, `columns`, `realm` and `default_format` that it states, if any."}
    SignOnOffer:
      type: object
      required: [enabled]
      properties:
        enabled: {type: boolean}
    SignInStart:
      type: object
      required: [url, state]
      properties:
        url: {type: string}
        state: {type: string}
    SessionState:
      type: object
      required: [active]
      properties:
        active: {type: boolean, description: Whether the request's bearer token works now.}
    SignOnSettings:
      type: object
      required: [issuer, client_id, groups]
      properties:
        issuer: {type: string, maxLength: 256, description: "An https URL, spelled as in the provider's discovery document."}
        client_id: {type: string, maxLength: 256}
        client_secret: {type: string, maxLength: 1024, writeOnly: true, description: "Empty for a public client. If it is left out, the stored one stays."}
        groups:
          type: array
          minItems: 1
          maxItems: 64
          description: A person gets the highest role of their groups, and among equal roles the first entry.
          items:
            type: object
            required: [group, role]
            properties:
              group: {type: string, maxLength: 256}
              role: {enum: [viewer, hunter, analyst, admin]}
              tag_prefix: {type: string, description: Only for hunters. Their tags must begin with it.}
        scopes: {type: array, maxItems: 16, items: {type: string}, default: [email, profile], description: Asked for besides `openid`.}
        name_claim: {type: string, maxLength: 256, default: email}
        groups_claim: {type: string, maxLength: 256, default: groups}
        session_seconds: {type: integer, minimum: 1, maximum: 604800, default: 43200}
        provider_ca: {type: string, maxLength: 16384, description: "PEM certificates to trust for the provider, in place of Java's list."}
    People:
      type: object
      required: [people]
      properties:
        people: {type: array, items: {$ref: "#/components/schemas/Person"}}
    Person:
      type: object
      description: The role and the times are those of the newest session, and absent without one.
      required: [name, shut_out, sessions]
      properties:
        name: {type: string, examples: ["user:ann@corp.example"]}
        shut_out: {type: boolean}
        sessions: {type: integer}
        role: {$ref: "#/components/schemas/Role"}
        signed_in_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
    Restore:
      type: object
      required: [from, backup, taken_at, state, step, links, links_restored, reason, complete, notes]
      properties:
        from: {type: string, description: "The store, or empty if a client sends the backup."}
        backup: {type: string}
        taken_at: {type: string, format: date-time, description: "The start of 1970 if a client sends the backup."}
        state: {enum: [running, done, failed]}
        step: {enum: [preparing, links, forest, finishing, finished]}
        links: {type: integer, description: How many the backup has.}
        links_restored: {type: integer}
        reason: {type: [string, "null"], description: "Why it has failed, or what it is waiting for."}
        complete: {type: boolean, description: "It is done, and has left out no hold, mute, view, watch or webhook that was asked for."}
        notes: {type: array, maxItems: 50, items: {type: string}, description: What an admin should know of the settings.}
        without_webhooks: {type: boolean, description: The watches get no webhooks.}
    Site:
      description: The name of a site. It is stored in lower case.
      type: string
      pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"
    Realms:
      type: object
      required: [realms]
      properties:
        realms:
          type: object
          description: The entries, by whole realm.
          additionalProperties: {$ref: "#/components/schemas/Realm"}
    Realm:
      type: object
      required: [name, state]
      properties:
        name: {type: string, description: "What follows the `@` in the names of its accounts."}
        state:
          enum: [reserved, claimed, set]
          description: >
            A name is `reserved` while its first logon may or may not be saved, `claimed` once one
            is, and `set` if an admin or a restore gave it.
    TokenLimits:
      description: What a sensor token may send, or how a hunter's may tag. A field that is absent sets no limit.
      type: object
      additionalProperties: false
      properties:
        sensor_prefix:
          $ref: "#/components/schemas/Label"
          description: The sensor of each link must begin with this, or its batch gets 403.
        tags:
          type: array
          maxItems: 16
          items: {$ref: "#/components/schemas/Label"}
          description: The only tags that links may have, or their batch gets 403. It may be empty.
        links_per_second:
          type: integer
          minimum: 1
          description: |
            The sustained rate over the whole cluster, beyond which batches get 429 `rate_limited`.
            Retries count too. A batch may hold a minute's worth or 150,000 links, whichever is more.
        tag_prefix:
          $ref: "#/components/schemas/Label"
          description: The only limit of a hunter. The tag of each of its taggings must begin with this, or it gets 403.
    WatchNames: {type: array, minItems: 1, maxItems: 250000, items: {$ref: "#/components/schemas/Name"}}
    WatchedNames:
      description: It is empty for a watch on groups.
      oneOf: [{$ref: "#/components/schemas/WatchNames"}, {type: array, maxItems: 0}]
    WatchLists:
      type: object
      required: [a, b]
      properties:
        a: {$ref: "#/components/schemas/WatchedNames"}
        group_of: {type: string}
        every_seconds: {type: integer}
        min_size: {type: integer}
        b: {oneOf: [{$ref: "#/components/schemas/WatchNames"}, {type: "null"}]}
        view: {type: string}
        each_neighbor: {type: boolean}
        max_alerts: {type: integer}
        expires: {type: object, additionalProperties: {type: string, format: date-time}}
    WatchDefinition:
      type: object
      anyOf: [{required: [a]}, {required: [group_of]}, {required: [min_size]}]
      properties:
        a: {$ref: "#/components/schemas/WatchedNames"}
        group_of: {type: [string, "null"], description: "In place of `a`, the entity whose group is watched. A pattern gets 422."}
        every_seconds: {type: [integer, "null"], minimum: 0, maximum: 604800, description: "With `group_of`, the least time between two alerts. The default is 60."}
        min_size: {type: [integer, "null"], minimum: 1, description: "In place of `a`, alerts once for each group with at least this many members."}
        b: {oneOf: [{$ref: "#/components/schemas/WatchNames"}, {type: "null"}]}
        webhook:
          type: [string, "null"]
          description: Gets each alert as a POST, at least once and in order. It must begin with a prefix that an admin has set.
        authorization: {type: [string, "null"], description: The Authorization header of those posts. Without it a watch keeps its header while its URL and owner stay.}
        secret:
          type: [string, "null"]
          description: The key that signs them, as in Standard Webhooks. By default the cluster makes one for each new URL.
        format:
          type: [string, "null"]
          enum: [slack, splunk, null]
          description: Makes each post a message for Slack's incoming webhooks, or an event for Splunk's HTTP Event Collector.
        view: {type: [string, "null"], description: "With `b`, `group_of` or `min_size`, the view whose groups count. That view cannot be deleted meanwhile."}
        each_neighbor: {type: [boolean, "null"], description: "Without `b`, alerts once for each pair of a name and a neighbour."}
        max_alerts: {type: [integer, "null"], minimum: 1, maximum: 100000, description: "How many such alerts the watch may raise in all. The default is 10,000."}
        owner: {type: [string, "null"], maxLength: 1024, description: "Gives it to the token of that name, or to `user:NAME`. A hunter gets 403 for any name but its own."}
        expires:
          type: [object, "null"]
          additionalProperties: {type: string, format: date-time}
          description: For some names of `a`, the time from which they raise no alert.
        follows:
          type: [object, "null"]
          additionalProperties: {type: array, items: {type: string}}
          description: For some names, those of the same list that the watch has gained from them. Backups have it, so that they stay when the restored watch is set again.
    Watch:
      type: object
      required: [id, names, targets, alerting, last_alert, webhook, set_by, set_at, view, suspended, each_neighbor, max_alerts, limited, owner]
      properties:
        id: {type: string}
        names: {type: integer, description: The distinct names in `a`.}
        targets: {type: [integer, "null"], description: The distinct names in `b`.}
        alerting: {type: integer, description: The names or groups that have alerted and still match.}
        last_alert: {type: integer, description: "The number of its newest alert, or 0."}
        view: {type: [string, "null"]}
        suspended: {type: boolean, description: "Its view is not ready, so it is not being checked."}
        each_neighbor: {type: boolean}
        max_alerts: {type: [integer, "null"]}
        limited: {type: boolean, description: "It leaves alerts out: it has raised `max_alerts`, or its patterns match too many entities, or over 1,000 groups have its `min_size`, or those could not be listed in time."}
        group_of: {type: string}
        every_seconds: {type: integer}
        min_size: {type: integer}
        owner: {type: string, description: "Whoever first set it, or was given it. Any other hunter gets 403 for a change."}
        webhook: {oneOf: [{$ref: "#/components/schemas/WebhookDelivery"}, {type: "null"}]}
        set_by: {type: string}
        set_at: {type: string, format: date-time}
    WebhookDelivery:
      type: object
      required: [origin, pending, error]
      properties:
        origin: {type: string, description: "The URL without its path, which may be a secret."}
        pending: {type: boolean, description: Whether some alerts have yet to be delivered.}
        error: {type: [string, "null"], description: Why the last attempt failed.}
    SavedWatch:
      type: object
      required: [watch, secret]
      properties:
        watch: {$ref: "#/components/schemas/Watch"}
        secret: {type: [string, "null"], description: "The key that signs its webhook's posts. Only the token that chose it, or for which it was made, is told."}
    Watches:
      type: object
      required: [watches]
      properties:
        watches: {type: array, items: {$ref: "#/components/schemas/Watch"}}
    Alert:
      type: object
      required: [number, watch, a, b, watermark, at, link]
      properties:
        number: {type: integer, minimum: 1}
        watch: {type: string}
        a: {$ref: "#/components/schemas/Name"}
        b: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
        watermark: {$ref: "#/components/schemas/Watermark"}
        at: {type: string, format: date-time, description: When the cluster raised it.}
        link:
          description: A stored link that shows the match. It is null once a cut has dropped it, and for a watch with `b`.
          oneOf: [{$ref: "#/components/schemas/Link"}, {type: "null"}]
        path:
          type: array
          maxItems: 10
          items: {$ref: "#/components/schemas/Link"}
          description: In a post, or with `paths`, a chain from `a` to `b` in the watch's graph as it is now. Absent if no short one was found in time.
        console: {type: string, description: "In a post, or with `paths`, the address at which the console shows that path."}
        group: {type: [string, "null"], description: "For a watch on groups, the group of `a` at `watermark`. It is null if `a` is no longer an entity."}
        size: {type: integer, description: "For a watch on groups, that group's size."}
        was:
          type: [object, "null"]
          description: For a watch with `group_of`, the group of its last alert about `a`. It is null at first, and with `min_size`.
          required: [group, size]
          properties:
            group: {type: [string, "null"]}
            size: {type: integer}
    Alerts:
      type: object
      required: [alerts, oldest, newest]
      properties:
        alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
        oldest: {type: integer, description: The lowest number that is still kept.}
        newest: {type: integer, description: "The highest number so far, or 0."}
    WebhookPrefixes:
      type: object
      required: [prefixes]
      properties:
        prefixes:
          type: array
          maxItems: 64
          items: {type: string, description: An http or https URL that includes the `/` after the host.}
    AuditEntry:
      type: object
      required: [number, at, by, action, subject, detail]
      properties:
        number: {type: integer, description: From 1 and without gaps.}
        at: {type: string, format: date-time}
        by: {type: string}
        action: {type: string, examples: [cut.ordered, token.revoked, node.added]}
        subject: {type: string}
        detail: {type: string}
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    Watermark: {type: integer, minimum: 0, maximum: 9007199254740991}
    Name:
      description: An entity's name, in 1 to 512 bytes of UTF-8 without control characters.
      type: string
      minLength: 1
      maxLength: 512
    Label: {type: string, maxLength: 128, description: Up to 128 bytes of UTF-8.}
    Tags: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Label"}}
    Predicate:
      description: |
        A CEL expression over `time` and `now` (timestamps; `now` is fixed by the job), `src`,
        `dst`, `sensor`, `kind` and `sender` (strings), `tags` (a list of strings), and `received`
        (a timestamp).
      type: string
    GroupId:
      description: It depends only on the members. Null for an unknown entity, whose size is 0.
      type: [string, "null"]

    NewLink:
      description: One line of a body in the links format.
      type: object
      required: [src, dst]
      properties:
        src: {$ref: "#/components/schemas/Name"}
        dst: {$ref: "#/components/schemas/Name"}
        time:
          type: [integer, string]
          description: Milliseconds since 1970, or RFC 3339. By default, now.
        sensor:
          $ref: "#/components/schemas/Label"
          description: By default the producer, or else empty.
        tags: {$ref: "#/components/schemas/Tags"}
        kind: {$ref: "#/components/schemas/Kind"}
    Kind:
      type: string
      maxLength: 64
      description: >
        What was seen, in up to 64 bytes: `dns`, `tls`, `http`, `logon`, `alert`, or a connection's
        protocol and server port, such as `tcp/22`. By default it is empty.
    Link:
      type: object
      required: [src, dst, time, sensor, tags, kind, sender, received]
      properties:
        src: {$ref: "#/components/schemas/Name"}
        dst: {$ref: "#/components/schemas/Name"}
        time: {type: string, format: date-time}
        sensor: {$ref: "#/components/schemas/Label"}
        tags: {type: array, items: {$ref: "#/components/schemas/Label"}}
        kind: {$ref: "#/components/schemas/Kind"}
        sender:
          type: string
          description: >
            The name of the token that sent the link. A client cannot set it. It is empty for a link
            that version 0.1 saved.
        received:
          type: string
          format: date-time
          description: >
            When the cluster took the link in, to the second. A client cannot set it. A link that
            version 0.1 saved counts as received at the upgrade.
    Receipt:
      type: object
      required: [watermark, links]
      properties:
        watermark: {$ref: "#/components/schemas/Watermark"}
        links: {type: integer}
        skipped:
          description: How many records gave no link, by reason. Absent if all gave one.
          type: object
          additionalProperties: {type: integer}
        problems:
          description: The first few unreadable records. Absent if there were none.
          type: array
          items: {$ref: "#/components/schemas/BadRecord"}
        warnings:
          description: What looks like a mistake in links that were saved, such as times in seconds. Absent if nothing does.
          type: array
          items: {type: string}
    Preview:
      description: What a body would give. The counts are those of a receipt.
      type: object
      required: [links, skipped, problems, warnings, sample]
      properties:
        links: {type: integer}
        skipped: {type: object, additionalProperties: {type: integer}}
        problems: {type: array, items: {$ref: "#/components/schemas/BadRecord"}}
        warnings: {type: array, items: {type: string}}
        sample: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Link"}}
    MappingFile:
      type: object
      required: [name, built_in, text]
      properties:
        name: {type: string}
        built_in: {type: boolean}
        text: {type: string}
    MappingNames:
      type: object
      required: [built_in, stored]
      properties:
        built_in: {type: array, items: {type: string}}
        stored: {type: array, items: {type: string}}
    AssetList:
      type: object
      required: [csv]
      properties:
        csv: {type: string}
    AssetCount:
      type: object
      required: [rows]
      properties:
        rows: {type: integer}
    BadRecord:
      type: object
      required: [line, detail]
      properties:
        line: {type: integer}
        detail: {type: string}

    Answer:
      description: What every answer has.
      type: object
      required: [watermark, stale, mutes]
      properties:
        watermark: {$ref: "#/components/schemas/Watermark"}
        stale: {type: boolean}
        mutes:
          description: The ids of the mutes in force at that watermark.
          type: array
          items: {type: string}
        view: {type: string, description: "Only in an answer about a view, which has no mutes."}
        view_now: {type: string, format: date-time, description: "The value of `now` in that view's predicate, at that watermark."}
    Unknown:
      description: >-
        Those of the names asked about that no unmuted link names, each once. Check it before you
        trust a negative answer: `10.1.2.3` is unknown where the entity is `host:10.1.2.3`.
      type: array
      items: {$ref: "#/components/schemas/Name"}
    Connected:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [connected, unknown]
      properties:
        unknown: {$ref: "#/components/schemas/Unknown"}
        connected: {type: boolean}
        since:
          type: [string, "null"]
          format: date-time
          description: With `when`, the earliest time by which links join them. It is null if they are not connected, if `a` is `b`, or if `complete` is false.
        link:
          description: With `when`, a link that has that time, and leaves the group that `a` or `b` had before.
          oneOf: [{$ref: "#/components/schemas/Link"}, {type: "null"}]
        complete:
          type: boolean
          description: With `when`. False if the time ran out, or both those groups were too large to read.
    History:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [events, stopped_at, unknown]
      properties:
        unknown: {$ref: "#/components/schemas/Unknown"}
        events: {type: array, items: {$ref: "#/components/schemas/HistoryEvent"}}
        stopped_at:
          type: [string, "null"]
          format: date-time
          description: The time of the first event that is left out, for passing `max_size`, or for lack of time or memory.
    HistoryEvent:
      type: object
      required: [time, size, joined, link]
      properties:
        time: {type: string, format: date-time}
        size: {type: integer, description: The group's size from that time on.}
        joined:
          type: array
          maxItems: 100
          items: {$ref: "#/components/schemas/Name"}
          description: Some of the new members. The first event's include the entity itself.
        link:
          description: It has that time, and leaves the group as it was before. The first event's names the entity.
          $ref: "#/components/schemas/Link"
    Group:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [group, size, unknown]
      properties:
        unknown: {$ref: "#/components/schemas/Unknown"}
        group: {$ref: "#/components/schemas/GroupId"}
        size: {type: integer}
    Summary:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [links, entities, groups, largest]
      properties:
        links: {type: integer}
        entities: {type: integer}
        groups: {type: integer}
        largest: {type: integer, description: "The size of the largest group."}
    Members:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [group, size, members, next, unknown]
      properties:
        unknown: {$ref: "#/components/schemas/Unknown"}
        group: {$ref: "#/components/schemas/GroupId"}
        size: {type: integer}
        members: {type: array, items: {$ref: "#/components/schemas/Name"}}
        next: {type: [string, "null"], description: "The cursor of the next page, if there is one."}
    Chain:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [connected, links, truncated, shortest, unknown]
      properties:
        unknown: {$ref: "#/components/schemas/Unknown"}
        connected: {type: [boolean, "null"], description: "Null if a filtered search gave up."}
        shortest: {type: boolean, description: "There is a chain, and no shorter one exists."}
        links:
          description: In order from `a` to `b`. Empty if they are not connected, or are the same.
          type: array
          items: {$ref: "#/components/schemas/Link"}
        truncated: {type: boolean, description: "Only the first `limit` links are given."}
    Neighbors:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [neighbors, next, unknown, approximate]
      properties:
        approximate:
          type: boolean
          description: |
            Only some links were counted, so counts may be low, time ranges narrow, and neighbours missing.
            Every row is a true neighbour. It is false unless the question had `approximate=true`.
        neighbors: {type: array, items: {$ref: "#/components/schemas/Neighbor"}}
        next: {type: [string, "null"], description: "The cursor of the next page, if there is one."}
        unknown: {$ref: "#/components/schemas/Unknown"}
    Neighbor:
      type: object
      required: [entity, links, first, last]
      properties:
        entity: {$ref: "#/components/schemas/Name"}
        links: {type: integer, description: "In both directions."}
        first: {type: string, format: date-time}
        last: {type: string, format: date-time}
    Links:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [links, next]
      properties:
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        next: {type: [string, "null"], description: "The cursor of the next page, if there is one."}
    Reach:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [entities, complete, unknown]
      properties:
        entities: {type: array, items: {$ref: "#/components/schemas/Reached"}}
        complete:
          type: boolean
          description: False if the limit or the time ran out. The rows are right all the same.
        unknown: {$ref: "#/components/schemas/Unknown"}
        links:
          type: [array, "null"]
          maxItems: 10000
          items: {$ref: "#/components/schemas/Link"}
          description: |
            Null unless `links=true`: the links that pass `where` and have both ends in `entities`, oldest first.
            `directed` and `time_ordered` choose the entities, and not these links.
        links_complete:
          type: [boolean, "null"]
          description: Null unless `links=true`. False if there may be more links, because the limit, the time or the memory ran out.
    Reached:
      type: object
      required: [entity, hops, via]
      properties:
        entity: {$ref: "#/components/schemas/Name"}
        hops: {type: integer, description: "The fewest."}
        via: {type: [string, "null"], description: "The entity before this one on a chain of that many hops; null for the start. It is one hop nearer, or with `time_ordered` at least one."}
    Search:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [entities, complete]
      properties:
        entities: {type: array, items: {$ref: "#/components/schemas/Name"}}
        complete:
          type: boolean
          description: False if the limit or the time ran out. The rows are right all the same.
    Tree:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [group, size, members, links, next]
      properties:
        group: {$ref: "#/components/schemas/GroupId"}
        size: {type: integer}
        members: {type: array, items: {$ref: "#/components/schemas/Name"}}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        next: {type: [string, "null"], description: "The cursor of the next page, if there is one."}
    Groups:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [groups, truncated, next]
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/ListedGroup"}}
        truncated:
          type: boolean
          description: Time ran out, so there are fewer than `limit`. Those given are right.
        next: {type: [string, "null"], description: "With `max_size`, the next page's cursor."}
    ListedGroup:
      type: object
      required: [group, size, member]
      properties:
        group: {type: string}
        size: {type: integer}
        member: {$ref: "#/components/schemas/Name"}
    Histogram:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [buckets]
      properties:
        buckets: {type: array, items: {$ref: "#/components/schemas/Bucket"}}
    Bucket:
      type: object
      required: [min_size, max_size, groups]
      properties:
        min_size: {type: integer}
        max_size: {type: integer}
        groups: {type: integer}
    Hubs:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [approximate, sampled_links, hubs]
      properties:
        approximate:
          type: boolean
          description: The counts are estimates, and an entity may be missing.
        sampled_links: {type: integer, description: "How many links were counted."}
        hubs: {type: array, items: {$ref: "#/components/schemas/Hub"}}
    Hub:
      type: object
      required: [entity, neighbors, links]
      properties:
        entity: {$ref: "#/components/schemas/Name"}
        neighbors: {type: integer, description: "The distinct neighbours in the sample."}
        links: {type: integer, description: "Scaled up from the sample."}
    Names:
      type: object
      required: [entities]
      additionalProperties: false
      properties:
        entities: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Name"}}
    Lookup:
      allOf: [{$ref: "#/components/schemas/Answer"}]
      required: [entities]
      properties:
        entities: {type: array, items: {$ref: "#/components/schemas/Entity"}}
    Entity:
      type: object
      required: [entity, group, size]
      properties:
        entity: {$ref: "#/components/schemas/Name"}
        group: {$ref: "#/components/schemas/GroupId"}
        size: {type: integer}

    NewView:
      type: object
      required: [where]
      properties:
        where: {$ref: "#/components/schemas/Predicate"}
        refresh_seconds: {type: [integer, "null"], minimum: 1, maximum: 315360000}
        owner: {type: [string, "null"], maxLength: 1024, description: "Gives it to the token of that name, or to `user:NAME`. A hunter gets 403 for any name but its own."}
    View:
      type: object
      required: [id, state, where, created_by, created_at, owner]
      properties:
        id: {type: string}
        state:
          enum: [building, ready, failed]
          description: A ready view may return to `building`. A failed one stays failed until it is deleted.
        where: {$ref: "#/components/schemas/Predicate"}
        refresh_seconds: {type: [integer, "null"]}
        now: {type: [string, "null"], format: date-time, description: "The value of `now` in the predicate. Null unless it is ready."}
        created_by: {type: string}
        created_at: {type: string, format: date-time}
        links: {type: integer, description: "As of a moment ago, like `entities`. Ask `summary` for exact counts."}
        entities: {type: integer}
        lag_links: {type: integer, description: "Saved links that it has yet to look at."}
        disk_bytes: {type: integer, description: "Of all replicas together."}
        owner: {type: string, description: "Whoever created it, or was given it. Any other hunter gets 403 for a change."}
        memory_shares: {type: integer, description: "How many it holds of the 32 shares of the memory for views."}
        progress: {type: [number, "null"], description: "From 0 to 1 while it is being built, for the first time or again."}
        reason: {type: [string, "null"], description: "Why it has failed and what it would need, or what it is waiting for."}
    Views:
      type: object
      required: [views]
      properties:
        views: {type: array, items: {$ref: "#/components/schemas/View"}}
    ViewHealth:
      type: object
      required: [id, state, lag_links, entities, disk_bytes]
      properties:
        id: {type: string}
        state: {enum: [building, ready, failed]}
        lag_links: {type: integer}
        entities: {type: integer}
        disk_bytes: {type: integer}
    NewCut:
      type: object
      required: [drop]
      additionalProperties: false
      properties:
        drop: {$ref: "#/components/schemas/Predicate"}
        max_dropped:
          type: integer
          minimum: 0
          description: If the cut would drop more links than this, it fails and drops nothing.
        dry_run_cursor:
          type: string
          maxLength: 65536
          description: >-
            The `cursor` of a dry run of the same `drop`. If the holds have changed since that count, a new cut
            gets 409 and is not ordered. This field needs `max_dropped`.
    NewDryRun:
      type: object
      required: [drop]
      additionalProperties: false
      properties:
        drop: {$ref: "#/components/schemas/Predicate"}
        cursor: {type: string, maxLength: 65536, description: From an earlier reply for the same predicate.}
    NewHold:
      type: object
      required: [keep]
      additionalProperties: false
      properties:
        keep: {$ref: "#/components/schemas/Predicate"}
    Revision:
      type: object
      required: [etag]
      properties:
        etag: {type: string, description: The same as the header `ETag`.}
    Holds:
      type: object
      required: [holds, cancelled]
      properties:
        holds:
          type: object
          description: By id.
          additionalProperties:
            type: object
            required: [keep, set_by, set_at]
            properties:
              keep: {$ref: "#/components/schemas/Predicate"}
              set_by: {type: string}
              set_at: {type: string, format: date-time}
              warning: {type: [string, "null"], description: "Which further links it keeps until it is set again, because names may have changed. Null if there are none."}
        cancelled:
          type: array
          items: {type: string}
          description: In the reply to a PUT, the ids of the cuts that setting the hold cancelled.
    NewMute:
      type: object
      required: [where]
      additionalProperties: false
      properties:
        where: {$ref: "#/components/schemas/Predicate"}
    NewTagging:
      type: object
      required: [tag, where]
      additionalProperties: false
      properties:
        tag: {$ref: "#/components/schemas/Label"}
        where: {$ref: "#/components/schemas/Predicate"}
    Job:
      type: object
      required: [kind, id, state, predicate, ordered_by, ordered_at, scope, purged]
      properties:
        kind: {enum: [cut, tagging, mute, unmute]}
        id: {type: string}
        state:
          enum: [queued, running, done, cancelled, failed]
          description: The last two changed nothing.
        predicate: {$ref: "#/components/schemas/Predicate"}
        tag: {type: [string, "null"], description: "What a tagging adds."}
        max_dropped: {type: [integer, "null"], description: "A cut that would drop more links fails."}
        ordered_by: {type: string}
        ordered_at: {type: string, format: date-time}
        scope:
          $ref: "#/components/schemas/Watermark"
          description: The watermark at which it was ordered.
        watermark: {type: [integer, "null"], description: "Where it took effect, once done."}
        dropped:
          type: [integer, "null"]
          description: The links that this cut removed and no earlier one had.
        held: {type: [integer, "null"], description: "The links that this cut spared only because of a hold."}
        matched:
          type: [integer, "null"]
          description: For a tagging or a mute that is done, the links in its scope that it was true of.
        kept: {type: [integer, "null"], description: "About how many links were left: counted a moment before it took effect."}
        purged: {type: boolean, description: "No member's disk holds the dropped links any more."}
        step:
          type: [string, "null"]
          description: |
            What it is doing, while running. A tagging that needs no forest is `counting`. A build goes through some of `reading`,
            `settling`, `joining`, `writing`, `copying`, `catching_up` and `checking_watches`. It is `waiting_for_forest` while
            a lost forest is replaced first. Later releases may add steps.
        progress: {type: [number, "null"], description: "From 0 to 1 over all steps, while running. It goes back if the work has to start again."}
        seconds_left: {type: [integer, "null"], description: "An estimate from its speed so far, while running."}
        reason: {type: [string, "null"], description: "Why it failed, or which hold cancelled it."}
        earlier_cuts:
          type: array
          items: {type: string}
          description: |
            For a tagging, the ids of the cuts that were ordered before it, have not ended, and do not spare its tag.
            Only setting a hold or cancelling such a cut keeps it from dropping the tagged links.
        later_taggings:
          type: array
          items: {type: string}
          description: |
            For a cut, the ids of the taggings that were ordered while it waited, and whose tags it or a hold spares.
            It keeps their links as if they had come first. A tagging gets 409 if it would delay a running cut for the second time.
        warning: {type: [string, "null"], description: "The same as a sentence, if there are such cuts."}
    KnownTags:
      type: object
      required: [tags]
      properties:
        tags: {type: array, maxItems: 512, items: {type: string}}
    Cuts:
      type: object
      required: [cuts]
      properties:
        cuts: {type: array, items: {$ref: "#/components/schemas/Job"}}
    Mutes:
      type: object
      required: [mutes]
      properties:
        mutes: {type: array, items: {$ref: "#/components/schemas/Job"}}
    Taggings:
      type: object
      required: [taggings]
      properties:
        taggings: {type: array, items: {$ref: "#/components/schemas/Job"}}
    DryRun:
      type: object
      required: [watermark, would_drop, would_keep, held, exact, would_drop_at_least, would_drop_at_most, suggested_max_dropped, progress, cursor]
      properties:
        watermark: {$ref: "#/components/schemas/Watermark"}
        would_drop: {type: integer}
        would_keep: {type: integer, description: "All other links, the held ones included."}
        held: {type: integer, description: "The links that match, and that only a hold would save."}
        exact: {type: boolean, description: "False while the three counts are scaled up from a part of the store."}
        would_drop_at_least: {type: integer, description: The exact count is surely no lower.}
        would_drop_at_most: {type: integer, description: "The exact count is surely no higher. This takes all that was not read as matching, even links that earlier cuts dropped."}
        suggested_max_dropped: {type: integer, description: "A limit for the cut. It is the upper bound plus 100 links and 5%, or 25% if one request was not enough."}
        progress: {type: number, minimum: 0, maximum: 1, description: The share of the store that has been read.}
        cursor: {type: string, description: Continues the count.}

    Policy:
      oneOf:
        - $ref: "#/components/schemas/Schedule"
        - $ref: "#/components/schemas/Aging"
        - $ref: "#/components/schemas/BackupPolicy"

    BackupPolicy:
      description: Makes a backup at once, and then one in every period. After each success it deletes its backups in that store, except the newest `keep`.
      type: object
      required: [kind, to, every_seconds, keep]
      additionalProperties: false
      properties:
        kind: {const: backup}
        to: {$ref: "#/components/schemas/BackupStore"}
        every_seconds: {type: integer, minimum: 1, maximum: 31622400}
        keep: {type: integer, minimum: 1, maximum: 100}
        at: {type: string, pattern: "^([01][0-9]|2[0-3]):[0-5][0-9]$", description: A time of day in UTC at which a period begins.}

    BackupStore:
      description: "`s3://bucket/prefix`, or `file:///path` for a folder that all nodes share."
      type: string
      maxLength: 300

    StoredBackup:
      description: The watermark and the counts are present once it is done.
      type: object
      required: [id, to, state, by, started_at, progress]
      properties:
        id: {type: string}
        to: {$ref: "#/components/schemas/BackupStore"}
        state: {enum: [running, done, failed, deleting]}
        by: {type: string}
        started_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}
        progress: {type: number, minimum: 0, maximum: 1}
        watermark: {type: integer}
        links: {type: integer}
        bytes: {type: integer, description: The size of all the files with its links.}
        uploaded_bytes: {type: integer, description: The size of those that no earlier backup had written.}
        dropped_links: {type: integer, description: Links that cuts have dropped and that its shared files still hold. It never restores them.}
        problem: {type: string, description: "Why it failed, or what it is waiting for."}

    Export:
      description: The watermark, the count and the cursor are present once it is done.
      type: object
      required: [id, to, format, state, by]
      properties:
        id: {type: string}
        to: {$ref: "#/components/schemas/BackupStore"}
        view: {type: string}
        format: {enum: [parquet, csv]}
        state: {enum: [running, done, failed]}
        by: {type: string}
        watermark: {type: integer}
        entities: {type: integer}
        cursor: {type: string, description: For `/v1/changes/links`.}
        problem: {type: string, description: Why it failed.}

    Exports:
      type: object
      required: [exports]
      properties:
        exports: {type: array, items: {$ref: "#/components/schemas/Export"}}

    Changes:
      type: object
      required: [watermark, steps]
      properties:
        watermark: {type: integer, description: The next `after`. It is never below this one's.}
        steps:
          type: array
          items:
            type: object
            description: It has either `gap`, or `omitted` and `groups`.
            required: [from, to]
            properties:
              from: {type: integer}
              to: {type: integer}
              gap: {enum: [start, cut, mute, tagging, refresh, rebuild, overflow, expired]}
              omitted: {type: integer, description: "The groups that were left out. A step has at most 5,000 groups and `was` entries together."}
              groups:
                type: array
                description: Each group at `to` that was no group at `from`. Merges come first, and then the largest.
                items:
                  type: object
                  required: [group, size, was, added, links]
                  properties:
                    group: {type: string}
                    size: {type: integer}
                    was:
                      type: array
                      description: The groups of its members at `from`, the largest first.
                      items:
                        type: object
                        required: [group, size]
                        properties:
                          group: {type: string}
                          size: {type: integer}
                    added: {type: integer, description: Its new entities.}
                    links: {type: array, minItems: 1, maxItems: 3, description: "Some of its links that arrived during the step, with the tags that they have now.", items: {$ref: "#/components/schemas/Link"}}

    NewLinks:
      type: object
      required: [links, watermark, next]
      properties:
        links:
          type: array
          items:
            type: object
            required: [src, dst, src_key, dst_key]
            properties:
              src: {type: string}
              dst: {type: string}
              src_key: {type: string, description: The id of a group that has only this name.}
              dst_key: {type: string}
        watermark: {type: [integer, "null"]}
        next: {type: string}

    StoredBackups:
      type: object
      required: [backups]
      properties:
        backups: {type: array, items: {$ref: "#/components/schemas/StoredBackup"}}
    Schedule:
      description: Orders a cut once in every period, first one period after it is set.
      type: object
      required: [kind, drop, every_seconds]
      additionalProperties: false
      properties:
        kind: {const: schedule}
        drop: {$ref: "#/components/schemas/Predicate"}
        every_seconds: {type: integer, minimum: 1, maximum: 315360000}
    Aging:
      description: |
        Once in every period, and first when it is set, aging drops each link that is past the retention, that no hold keeps, that has none of
        `except_tags`, and whose token has its quota of links that arrived later. A disk that fills brings that cut sooner, and never makes it drop more.
        If a disk is still over 80% full afterwards, a token gets `disk_full` if the retention, holds and tags keep a quarter more of its links
        than its quota, or if another quarter of its quota is already due to go.
        After four failed cuts in a row, the policy orders nothing more until it is changed, or removed and set again.
        A policy that a release before 0.4 stored has `threshold` and `keep` in place of `max_links`, and waits until it is set again.
      type: object
      required: [kind, min_age_seconds]
      additionalProperties: false
      properties:
        kind: {const: aging}
        max_links: {type: integer, minimum: 1, maximum: 1000000000000000, description: "The quota of each token. A request without it gets 422, with a suggestion."}
        max_links_by_token: {type: object, maxProperties: 256, additionalProperties: {type: integer, minimum: 1, maximum: 1000000000000000}, description: The tokens that have another quota. The first cut waits while a larger quota names no token and no link's sender.}
        every_seconds: {type: integer, minimum: 1, maximum: 315360000, default: 86400}
        threshold: {type: number, readOnly: true}
        keep: {type: number, readOnly: true}
        except_tags: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Label"}}
        min_age_seconds: {type: integer, minimum: 0, maximum: 315360000, description: "The retention. No link goes until both its `time` and its `received` are this old. With 0, a link of any age may go."}
    Policies:
      type: object
      required: [policies]
      properties:
        policies: {type: object, additionalProperties: {$ref: "#/components/schemas/Policy"}}

    Shards:
      type: object
      required: [count, open, recommended, limit]
      properties:
        count: {type: integer}
        open: {type: integer, description: "How many take new links. The others are new, or have far less room than the rest."}
        recommended: {type: integer, description: The count that suits the nodes and the stored links.}
        limit: {type: integer, description: The highest count to which these nodes may grow.}
    Upgrade:
      type: object
      required: [level, nodes, unreachable]
      properties:
        level: {type: integer, description: The cluster's feature level.}
        nodes:
          type: array
          description: The members that answered, with the feature levels at which their release can run.
          items:
            type: object
            required: [id, version, oldest_level, newest_level]
            properties:
              id: {type: integer}
              version: {type: string}
              oldest_level: {type: integer}
              newest_level: {type: integer}
        unreachable: {type: array, items: {type: integer}, description: The ids of the other members.}
    Roll:
      type: object
      required: [nodes]
      properties:
        nodes:
          type: array
          items:
            type: object
            required: [id, address, state, up, holds]
            properties:
              id: {type: integer}
              address: {type: string, description: "As host:http-port:peer-port."}
              state: {enum: [waiting, working, draining]}
              up: {type: boolean}
              holds: {type: integer, description: The logs and parts of the forest that are placed on it.}
    Backup:
      type: object
      required: [watermark, plan_version, ends, mutes]
      properties:
        watermark: {$ref: "#/components/schemas/Watermark"}
        plan_version: {type: integer}
        ends: {type: array, items: {type: integer}, description: Where each shard's links end.}
        mutes:
          type: array
          items:
            type: object
            required: [id, where, now_millis]
            properties:
              id: {type: string}
              where: {$ref: "#/components/schemas/Predicate"}
              now_millis: {type: integer}
        holds:
          type: object
          description: The predicate of each hold, by id.
          additionalProperties: {$ref: "#/components/schemas/Predicate"}
        realms:
          type: object
          description: The name of each realm in the table. Left out if there are none.
          additionalProperties: {type: string}
        mappings:
          type: object
          description: The text of each stored mapping, by name. Left out if there are none.
          additionalProperties: {type: string}
        assets: {type: string, description: The list of assets. Left out if there is none.}
        unfinished_taggings:
          type: array
          description: The taggings that had not taken effect, or had failed and were not dismissed. Left out if there are none.
          items:
            type: object
            required: [id, tag, where, now_millis]
            properties:
              id: {type: string}
              tag: {type: string}
              where: {$ref: "#/components/schemas/Predicate"}
              now_millis: {type: integer}
        safeguards: {$ref: "#/components/schemas/BackupSafeguards"}
    BackupSafeguards:
      type: object
      description: The jumps of the cluster's clock, and the people who are shut out. Left out until an upgrade from 0.3.0 is finalized.
      required: [clock_jumps, shut_out]
      properties:
        clock_jumps:
          type: array
          maxItems: 4
          items:
            type: object
            required: [after_millis, to_millis, ahead_millis]
            properties:
              after_millis: {type: integer}
              to_millis: {type: integer}
              ahead_millis: {type: integer}
        shut_out:
          type: array
          maxItems: 1000
          items:
            type: object
            required: [name, accounts]
            properties:
              name: {type: string, maxLength: 300}
              accounts: {type: array, maxItems: 8, items: {type: string, maxLength: 300}}
        learned:
          type: object
          description: What the cluster has learned from its senders and cuts. Left out until the upgrade to 0.4.1 is finalized.
          required: [claimed_realms, spellings, known_tags]
          properties:
            claimed_realms:
              type: object
              description: The name of each realm that got it from a logon. A restore sets only the other realms as an admin does.
              additionalProperties: {type: string}
            spellings:
              type: array
              description: The sites, realms and columns' titles that have shaped stored names. There may be 512, besides the titles.
              items:
                type: object
                required: [sender, kind, value]
                properties:
                  sender: {type: string, maxLength: 300}
                  kind: {enum: [site, realm, title]}
                  value: {type: string}
            known_tags: {type: array, maxItems: 512, items: {type: string}}
    BackupPage:
      type: object
      required: [reached, links, data]
      properties:
        reached: {type: integer}
        links: {type: integer}
        data: {type: string, contentEncoding: base64, description: Only for a restore to read.}
    Status:
      type: object
      required:
        [whole, node, control_leader, watermark, links_saved, lag_links, throttled, warnings, nodes,
         shards, generations]
      properties:
        whole:
          type: boolean
          description: This node has caught up, every member is up, and everything has all its replicas.
        spread:
          type: boolean
          description: The nodes have zones, and everything would outlast the loss of one. If they have zones and this is false, the warnings name what is not spread.
        node: {type: integer, description: "The node that answered."}
        control_leader:
          type: [integer, "null"]
          description: Null if this node cannot reach the controller.
        watermark: {$ref: "#/components/schemas/Watermark"}
        links_saved: {type: integer, description: "All links ever saved, dropped ones too."}
        lag_links: {type: integer, description: "Saved links that the ring has yet to take in."}
        throttled: {type: boolean}
        warnings: {type: array, items: {type: string}, description: What needs doing.}
        views: {type: array, items: {$ref: "#/components/schemas/ViewHealth"}, description: "`whole` and `generations` leave them out."}
        waiting_policies: {type: array, items: {type: string}, description: The policies that delete nothing until an admin acts. The warnings say how.}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        generations: {type: array, items: {$ref: "#/components/schemas/Generation"}}
    Node:
      type: object
      required: [id, url, up, caught_up, control, disk_fill, slow, slow_cause, delays]
      properties:
        id: {type: integer}
        url: {type: string}
        zone: {type: [string, "null"], description: Null if its settings name none.}
        up: {type: boolean}
        caught_up:
          type: boolean
          description: All its copies are complete, may vote, and hold nothing that a purged cut dropped.
        control: {type: boolean}
        disk_fill: {type: number}
        slow:
          type: boolean
          description: >-
            The cluster keeps work away from it, because it lags behind the others. It still serves
            requests, but every reply has the header "Ringstream-Slow: true", and clients should
            prefer another node.
        slow_cause:
          type: [string, "null"]
          description: One of cpu, disk and network while it is slow, or stopping from SIGTERM until its next start.
        delays:
          type: object
          description: What its probes measured in the last five seconds. Zeros if it is down.
          required: [cpu_ms, disk_ms, network_ms]
          properties:
            cpu_ms: {type: integer, description: How long in each second its machine kept it from running.}
            disk_ms: {type: integer, description: How long a small write and its sync took.}
            network_ms: {type: integer, description: How long a round trip to another node took.}
    Shard:
      type: object
      required: [id, members, leader, copies]
      properties:
        id: {type: integer}
        members: {type: array, items: {type: integer}}
        leader: {type: [integer, "null"]}
        copies: {type: integer, description: "The members that are up and complete, and that the leader waits for."}
    Generation:
      description: One forest, either the one that answers or the next, which a job is building.
      type: object
      required: [id, serving, layout, state, watermark, head, stages, homes, directory]
      properties:
        id: {type: integer}
        serving: {type: boolean}
        layout: {type: integer, description: "Grows each time the ring is repaired."}
        state: {enum: [running, recovering]}
        watermark: {$ref: "#/components/schemas/Watermark"}
        head: {type: [integer, "null"], description: "The node that feeds the ring."}
        stages: {type: array, items: {$ref: "#/components/schemas/Stage"}}
        homes: {type: array, items: {type: integer}, description: "For each partition, the node that records its new names. Empty until the generation has a ring."}
        directory: {$ref: "#/components/schemas/Directory"}
    Directory:
      description: The part of a forest that is on disk.
      type: object
      required: [retired_stages, entities_on_disk, entities_in_memory, bytes, partitions, replicas_missing]
      properties:
        retired_stages: {type: integer}
        entities_on_disk: {type: integer, description: "Those that the retired stages introduced."}
        entities_in_memory: {type: integer, description: "All others."}
        bytes: {type: integer, description: "Of all replicas together."}
        partitions: {type: integer}
        replicas_missing: {type: integer, description: "Replicas that are down, or lack a retired stage."}
    Stage:
      description: A stage in memory. The one that is not sealed is the builder.
      type: object
      required: [index, host, keepers, sealed, blocks, capacity]
      properties:
        index: {type: integer}
        host: {type: integer}
        keepers: {type: array, items: {type: integer}, description: "Always empty, because a stage in memory has no copies."}
        sealed: {type: boolean}
        blocks: {type: integer}
        capacity: {type: integer}

    Problem:
      type: object
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code:
          description: Stable, so programs may rely on it.
          enum:
            - unauthenticated
            - forbidden
            - not_found
            - method_not_allowed
            - request_timeout
            - sequence_reused
            - sequence_too_old
            - conflict
            - precondition_failed
            - cursor_expired
            - too_large
            - invalid_link
            - invalid_predicate
            - invalid_request
            - backpressure
            - disk_full
            - too_many_producers
            - rate_limited
            - unavailable
            - ring_behind
        detail: {type: string, description: "What is wrong and what to do, for people."}
        expired_at: {type: string, format: date-time, description: When the token or the session expired.}
        missing: {enum: [site, time_zone, columns], description: The fact that the token or the request must state.}
        field: {type: string, description: "The parameter, header or body field at fault."}
        line: {type: integer, description: "In the body or the predicate, from 1."}
        column: {type: integer}
        sensor_prefix: {type: string, description: "The token's limit, if a batch is refused for it."}
        tags: {type: array, items: {type: string}, description: "Likewise."}
        links_per_second: {type: integer, description: "Likewise."}
        allow: {type: string, description: "With 405, the methods that the path takes."}
