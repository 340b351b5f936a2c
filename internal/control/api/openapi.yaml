openapi: 3.0.3
info:
  title: Brightrelay API
  version: "1"
  description: >-
    Manages rooms, members, budgets and relays. Any node answers. A change is in force
    once it is answered with 2xx. Every call is safe to repeat, and should be repeated
    after `pending`, `unavailable`, `busy` or no answer. A call with a `Brightrelay-Deadline`
    header (RFC 3339) is refused as `unavailable` after that time, so it cannot undo a later one.
security: [{apiKey: []}]
paths:
  /v1/time:
    get:
      operationId: getTime
      security: [{apiKey: []}, {tutorToken: []}]
      summary: Learn the node's time, from which to reckon a deadline
      responses:
        "204":
          description: The time is in a header, which other answers have too.
          headers:
            Brightrelay-Time: {required: true, schema: {type: string, format: date-time}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms:
    get:
      operationId: listRooms
      summary: List rooms in the order of their IDs
      parameters:
        - $ref: "#/components/parameters/after"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
      responses:
        "200":
          description: A page. It may be short even though `next` is set.
          content: {application/json: {schema: {$ref: "#/components/schemas/RoomPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}:
    parameters: [{$ref: "#/components/parameters/room"}]
    put:
      operationId: putRoom
      summary: Create a room, or change the one that exists
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/RoomChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Room"}
        "201": {$ref: "#/components/responses/Room"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getRoom
      summary: Read a room
      parameters:
        - {name: settle, in: query, schema: {type: boolean}, description: "No change that has failed, and whose deadline has passed, can take effect after this read. It costs a write, so a read-only key may not ask for it."}
      responses:
        "200": {$ref: "#/components/responses/Room"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRoom
      summary: End a lesson and delete its room
      responses:
        "204": {description: The room is gone or never existed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/members/{member}:
    parameters: [{$ref: "#/components/parameters/room"}, {$ref: "#/components/parameters/member"}]
    put:
      operationId: putMember
      summary: Add a member, or change one
      description: A field that is left out keeps its value.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}
      responses:
        "200": {$ref: "#/components/responses/Member"}
        "201": {$ref: "#/components/responses/Member"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setPermissions
      security: [{apiKey: []}, {tutorToken: []}]
      summary: Mute a member, or let one in who waits
      parameters:
        - {name: only, in: query, schema: {type: string, enum: [microphone, camera, screen]}, description: "`may_publish` then changes that source alone."}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Permissions"}}}
      responses:
        "200": {$ref: "#/components/responses/Member"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeMember
      security: [{apiKey: []}, {tutorToken: []}]
      summary: End a member's media and void their tokens
      responses:
        "204": {description: The room has no such member now.}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/members/{member}/token:
    parameters: [{$ref: "#/components/parameters/room"}, {$ref: "#/components/parameters/member"}]
    post:
      operationId: makeToken
      summary: Make a token with which a member joins
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: The token.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/budget:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: getBudget
      summary: Read a room's repair budget
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setBudget
      summary: Change the values that are named
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BudgetChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Budget"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/stats:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: lessonStats
      summary: Read the recent state of each person's link
      responses:
        "200":
          description: Samples from the relay that carries the room now.
          content: {application/json: {schema: {$ref: "#/components/schemas/LessonStats"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/attendance:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: attendance
      summary: Read who has been in the room, and when
      description: Stays are cut to the period, so the answers for adjoining periods add up. Either end may be left open.
      parameters:
        - {name: from, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The stays of the room's lessons.
          content: {application/json: {schema: {$ref: "#/components/schemas/Attendance"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/lessons:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: listLessons
      summary: List the room's lessons, the latest first
      parameters:
        - {name: from, in: query, schema: {type: string, format: date-time}, description: Only those that started then or later.}
        - {name: until, in: query, schema: {type: string, format: date-time}, description: Only those that started before then.}
        - {name: after, in: query, schema: {type: string}, description: The `next` of the page before.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
      responses:
        "200":
          description: A page.
          content: {application/json: {schema: {$ref: "#/components/schemas/LessonPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/lessons/{lesson}:
    parameters: [{name: lesson, in: path, required: true, schema: {$ref: "#/components/schemas/LessonID"}}]
    get:
      operationId: getLesson
      summary: Read who attended a lesson, and where its report and recording are
      responses:
        "200":
          description: The lesson.
          content: {application/json: {schema: {$ref: "#/components/schemas/Lesson"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/end:
    parameters: [{$ref: "#/components/parameters/room"}]
    post:
      operationId: endLesson
      security: [{apiKey: []}, {tutorToken: []}]
      summary: End the running lesson, and keep the members and their tokens
      responses:
        "204": {description: Everyone who was in the room has got `closed`. A new join starts another lesson.}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/report:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: report
      summary: Read each member's quality over a lesson, also of a room that has been deleted
      description: Give both `from` and `until`, at most 12 hours apart, or `lesson`, or neither for the latest use of the room.
      parameters:
        - {name: from, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
        - {name: lesson, in: query, schema: {type: string}, description: "A lesson's ID, for that lesson alone. Events of cluster version 3 have `true` here."}
      responses:
        "200":
          description: The report. It has no members if nobody came.
          content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: eraseReport
      summary: Erase all of a room's reports for good
      responses:
        "204": {description: "The erasure is done. After up to 10 s the answer is `unavailable`, with its ID and for whom it waits. It then goes on."}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures:
    post:
      operationId: erase
      summary: Start erasing the recordings and reports of a room, a lesson or a member
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Give `room` or `lesson`, or both. `member` narrows either. An empty or null field is refused.
              properties: {room: {$ref: "#/components/schemas/ID"}, lesson: {$ref: "#/components/schemas/LessonID"}, member: {$ref: "#/components/schemas/ID"}}
      responses:
        "201":
          description: It is stored, and goes on by itself.
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures/{erasure}:
    parameters: [{name: erasure, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getErasure
      summary: Read whether an erasure is done, or for whom it waits
      responses:
        "200":
          description: Pending erasures and the last 10,000 that are done are kept.
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holders:
    get:
      operationId: listHolders
      summary: List the disks and archives that must confirm each erasure
      responses:
        "200":
          description: All of them.
          content: {application/json: {schema: {type: object, required: [holders], properties: {holders: {type: array, items: {$ref: "#/components/schemas/Holder"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holders/{holder}:
    parameters: [{name: holder, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}]
    delete:
      operationId: forgetHolder
      summary: Declare a disk or an archive wiped, or gone for good
      parameters:
        - {name: heir, in: query, schema: {type: string}, description: "For `brightrelay record`, the spool that has taken its files."}
        - {name: copy, in: query, schema: {type: string, enum: [moved, empty]}, description: "For `brightrelay record`, if the heir may have only a copy. The answer is `relay_alive` if the original may have other files."}
        - {name: Brightrelay-Generation, in: header, schema: {type: integer, minimum: 0}, description: "For `brightrelay record`, how far its disk has counted. A disk that is behind the holder's record is a copy, and changes nothing."}
      responses:
        "204": {description: No erasure waits for it. The archive applies again those that did.}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: holdersWork
      summary: For `brightrelay record`, register a holder and read its pending erasures
      parameters: [{name: Brightrelay-Generation, in: header, schema: {type: integer, minimum: 0}, description: "For `brightrelay record`, how far its disk has counted. A disk that is behind the holder's record is a copy, and changes nothing."}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Holder"}}}
      responses:
        "200":
          description: The erasures after its cursor, in order.
          content: {application/json: {schema: {type: object, required: [cursor, jobs, counter, revision], properties: {cursor: {type: integer}, jobs: {type: array, items: {type: object}}, more: {type: boolean}, counter: {type: object}, revision: {type: integer}, failure: {type: string}, generation: {type: integer}, owed: {type: object}}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: confirmWork
      summary: For `brightrelay record`, move a holder's cursor
      requestBody:
        content: {application/json: {schema: {type: object, required: [revision, cursor], properties: {revision: {type: integer}, cursor: {type: integer}, seen: {type: integer}, turn: {type: integer}, failed: {type: array, items: {type: array, items: {type: integer}}}, failure: {type: string}}}}}
      responses:
        "204": {description: "It has moved, unless the holder has changed since that revision."}
        default: {$ref: "#/components/responses/Error"}
  /v1/spools:
    post:
      operationId: recallSpools
      summary: For `brightrelay record`, list the spools that have marked an archive, and that the store has no record of
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SpoolMarkers"}}}
      responses:
        "200":
          description: The markers of those that have been forgotten.
          content: {application/json: {schema: {$ref: "#/components/schemas/SpoolMarkers"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings:
    post:
      operationId: claimLessons
      summary: For `brightrelay record`, claim this relay's lessons that lack a recorder
      parameters: [{name: recorder, in: query, allowEmptyValue: true, schema: {type: string}, description: A lesson that this recorder has failed is offered to others first. A new take of a room that it records comes beyond the limit.}]
      requestBody:
        content: {application/json: {schema: {type: object, properties: {limit: {type: integer, minimum: 0, maximum: 100}}}}}
      responses:
        "200":
          description: Lessons that no other recorder is offered for 2 s.
          content:
            application/json:
              schema:
                type: object
                required: [lessons, relays]
                properties:
                  lessons:
                    type: array
                    items: {type: object, properties: {room: {type: string}, created: {type: integer}, lesson: {type: integer}, take: {type: integer}, token: {type: string}, urls: {type: array, items: {type: string}}}}
                  relays: {type: array, items: {type: string}, description: The URL of each relay to ask.}
                  archive: {type: string, description: "The relay's setting, with a directory's full path."}
                  archive_id: {type: string, description: The one that the cluster names for recordings.}
                  time: {type: string, format: date-time, description: The cluster's.}
                  erasure: {type: integer, description: No erasure that the relay knows has a higher number.}
                  proven: {type: string, format: date-time, description: The time to delete by. In a cluster of one with no time service it leaves out what the clock has gained on the machine's running time in 30 days.}
        default: {$ref: "#/components/responses/Error"}
  /v1/recorders/{recorder}:
    parameters: [{name: recorder, in: path, required: true, schema: {type: string}}]
    put:
      operationId: reportHoldings
      summary: For `brightrelay record`, tell this relay the takes to which a recorder may still add files
      parameters: [{name: archive, in: query, allowEmptyValue: true, schema: {type: string}, description: The recorder's.}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                takes: {type: array, items: {type: object, properties: {room: {type: string}, take: {type: integer}, live: {type: boolean}, unstored: {type: boolean}}}}
                replaces: {type: array, items: {type: string}, description: The recorders whose spools it has taken over.}
      responses:
        "204": {description: "It counts for 30 s, or for 15 minutes if any take is unstored."}
        default: {$ref: "#/components/responses/Error"}
  /v1/archives:
    post:
      operationId: useArchive
      deprecated: true
      parameters:
        - {name: id, in: query, allowEmptyValue: true, schema: {type: string}, description: That of the archive's marker.}
        - {name: stamp, in: query, allowEmptyValue: true, schema: {type: string}, description: Tells that marker from its copies.}
        - {name: server, in: query, allowEmptyValue: true, schema: {type: string}, description: A bucket's.}
        - {name: heir, in: query, allowEmptyValue: true, schema: {type: string}, description: It is ignored.}
      summary: For recorders of version 0.6, note or ask whether an archive has been used
      requestBody:
        content: {application/json: {schema: {type: object, required: [location], properties: {location: {type: string}, used: {type: boolean}}}}}
      responses:
        "200":
          description: Whether it has been used.
          content: {application/json: {schema: {type: object, required: [used], properties: {location: {type: string}, used: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{room}:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: getTake
      summary: For `brightrelay record`, ask whether a take has ended and is stored
      description: The room need not exist any more.
      parameters: [{name: take, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "That of a claim, or 0 for all of the room's."}]
      responses:
        "200":
          description: It is held while a recorder may still add files. Its end, and as `after` that of the take before, are in Unix milliseconds.
          content: {application/json: {schema: {type: object, required: [over, held], properties: {over: {type: boolean}, ended: {type: integer}, after: {type: integer}, held: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: announceRecording
      summary: For `brightrelay record`, store the event `recording.ready`
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [started, location]
              properties: {started: {type: string, format: date-time}, location: {type: string}, is_take: {type: boolean}, late_files: {type: integer}}
      responses:
        "200":
          description: It is not announced while more may be recorded or stored.
          content: {application/json: {schema: {type: object, required: [announced], properties: {announced: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/recordings:
    parameters: [{$ref: "#/components/parameters/room"}]
    get:
      operationId: getTakeOfRoom
      deprecated: true
      summary: As `GET /v1/takes/{room}`, for recorders of version 0.6
      description: From cluster version 4, or with no `take`, the room must exist.
      parameters: [{name: take, in: query, schema: {type: integer, minimum: 0, default: 0}}]
      responses:
        "200": {description: The take's state., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: announceRecordingOfRoom
      deprecated: true
      summary: As `POST /v1/takes/{room}`, for recorders of version 0.6
      description: From cluster version 4 the room must exist.
      requestBody: {content: {application/json: {schema: {type: object}}}}
      responses:
        "200": {description: Whether it was announced., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/lessons/{lesson}/link:
    parameters: [{name: lesson, in: path, required: true, schema: {$ref: "#/components/schemas/LessonID"}}]
    post:
      operationId: makeLink
      summary: Make a link to a lesson's video, which a recorder makes and serves
      description: Repeat it until the state is not `preparing`. A link dies at any erasure in its lesson, and with the key that made it. It needs cluster version 4, and the room need not exist any more.
      security: [{recordingsKey: []}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                ttl_seconds: {type: integer, minimum: 0, maximum: 2592000, default: 86400}
                member: {$ref: "#/components/schemas/ID"}
      responses:
        "200":
          description: With `member`, the video has only their time, and only them and the tutors.
          content:
            application/json:
              schema:
                type: object
                required: [state, url, expires]
                properties:
                  state: {type: string, enum: [ready, preparing, none, failed]}
                  url: {type: string}
                  expires: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/links:
    post:
      operationId: checkLink
      summary: For `brightrelay record`, ask what a link allows
      description: It is `forbidden` if the link is false, has expired, or is from before an erasure.
      requestBody: {content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}, place: {type: string}}}}}}
      responses:
        "200":
          description: It is unfinished while the lesson runs, a recorder has files of it, or that place of the archive has yet to apply an erasure in it.
          content: {application/json: {schema: {type: object, required: [lesson, erasure], properties: {lesson: {type: string}, member: {type: string}, erasure: {type: integer}, unfinished: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/archive:
    get:
      operationId: getArchive
      summary: Say which archive is the cluster's
      responses:
        "200":
          description: One name for each kind that has been used.
          content: {application/json: {schema: {type: object, required: [names, cluster_version], properties: {names: {type: array, items: {$ref: "#/components/schemas/ArchiveName"}}, cluster_version: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: offerArchive
      summary: For `brightrelay record`, learn the archive's name, or give it its first
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/ArchiveName"}}}}
      responses:
        "200":
          description: If there is no name and the offer had no ID, `used` says whether that location has had an archive.
          content: {application/json: {schema: {type: object, properties: {name: {$ref: "#/components/schemas/ArchiveName"}, used: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: moveArchive
      summary: For `brightrelay archive move`, name another archive
      description: It needs cluster version 4, and is `stale` unless `replaces` is the present ID. With the same ID in both, it notes that a copy has ended.
      requestBody: {content: {application/json: {schema: {type: object, required: [name], properties: {replaces: {type: string}, name: {$ref: "#/components/schemas/ArchiveName"}}}}}}
      responses:
        "204": {description: It is stored.}
        default: {$ref: "#/components/responses/Error"}
  /v1/relays:
    get:
      operationId: listRelays
      summary: List the relays and their load
      responses:
        "200":
          description: Every relay, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/RelayList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/relays/{relay}:
    parameters: [{$ref: "#/components/parameters/relay"}]
    delete:
      operationId: forgetRelay
      summary: Declare a stopped relay gone for good, or end the wait of a restore
      parameters:
        - name: started
          in: query
          description: The process that has ended, as a pending answer or the list of relays gives it. Without this, a relay that a room waits for is refused as `relay_awaited`.
          schema: {type: string}
      responses:
        "204": {description: No change waits for the relay any more.}
        default: {$ref: "#/components/responses/Error"}
  /v1/relays/{relay}/drain:
    parameters: [{$ref: "#/components/parameters/relay"}]
    put:
      operationId: drain
      summary: Start moving a relay's rooms to others
      responses:
        "204": {description: Draining has begun. It is done when the relay has no rooms.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undrain
      summary: Let a relay take rooms again
      responses:
        "204": {description: The relay takes rooms.}
        default: {$ref: "#/components/responses/Error"}
  /v1/version:
    put:
      operationId: raiseVersion
      summary: Raise the cluster's version, after every node has been upgraded
      description: It cannot be undone. It is refused as `cluster_version` while any registered relay lacks that version.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [version], properties: {version: {type: integer, minimum: 1}}}
      responses:
        "204": {description: "Every node allows the version's features, and no older program can join."}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: backup
      summary: Read all rooms as they were at one instant
      description: Ask for the last page within 3 minutes of the first.
      parameters:
        - {$ref: "#/components/parameters/after"}
        - {name: mark, in: query, description: "The first page leaves a mark in the store and has `marks`, unless this is false or the store takes no writes.", schema: {type: boolean, default: true}}
      responses:
        "200":
          description: A page.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/restore:
    post:
      operationId: restore
      summary: Add those of up to 500 saved rooms that do not exist
      description: A restored room has a higher epoch, and its earlier tokens are void. It is pending while a relay may still carry an earlier room of that ID. Unless the store has the backup's mark, every change is pending until the operator confirms that the earlier nodes are stopped. Send the pages in order.
      parameters:
        - {name: run, in: query, description: Any text that is new for each restore. A repeat with the same text counts what an earlier try stored as restored., schema: {type: string}}
        - {name: stored, in: query, description: For the repeat of a pending restore. It then only waits and adds no room., schema: {type: boolean}}
        - {name: mark, in: query, description: "The last of the backup's `marks`, for a first page that is sent without them.", schema: {type: string}}
        - {name: earlier_nodes_stopped, in: query, description: "Confirms that every node of the backup's cluster is stopped, or is now in this one.", schema: {type: boolean}}
        - {name: wait, in: query, description: With false the answer is pending as soon as the rooms are stored., schema: {type: boolean}}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BackupPage"}}}
      responses:
        "200":
          description: What was done.
          content: {application/json: {schema: {$ref: "#/components/schemas/RestoreResult"}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer, description: "An API key. The read-only key may make every GET but that of a backup."}
    recordingsKey: {type: http, scheme: bearer, description: "A line of `recordings.key`. It makes links, and may read the time."}
    tutorToken: {type: http, scheme: bearer, description: "A tutor's join token, for the other members of their room while it is open. A page of any origin may send it."}
  parameters:
    room: {name: room, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    member: {name: member, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    relay: {name: relay, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    after: {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
  responses:
    Room:
      description: The room.
      content: {application/json: {schema: {$ref: "#/components/schemas/Room"}}}
    Member:
      description: The member.
      content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}
    Budget:
      description: The values in force.
      content: {application/json: {schema: {$ref: "#/components/schemas/Budget"}}}
    Error:
      description: The call was refused, or is not in force yet.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    ArchiveName:
      type: object
      required: [kind, id, location]
      properties:
        kind: {type: string, enum: [reports, recordings]}
        id: {type: string, description: That of one of the archive's markers.}
        location: {type: string, description: Where it was when it was named.}
        moving: {type: boolean, description: A move has yet to finish its copy. No recording is announced meanwhile.}
        copied: {type: array, maxItems: 64, items: {type: string}, description: The places whose files a move has brought here.}
    ID: {type: string, maxLength: 64, pattern: "^[A-Za-z0-9][A-Za-z0-9._:@-]*$"}
    Role: {type: string, enum: [tutor, student, observer, assistant], description: "An observer publishes nothing, and an assistant only a microphone. Neither takes one of the eight seats. An assistant needs cluster version 4. If absent, a new member is a student, and any other keeps their role. A write to a tutor needs it, unless it has only permissions."}
    MayPublish:
      description: All that a member may send. A new member may send all three, an assistant only a microphone, and an observer nothing.
      type: array
      items: {type: string, enum: [microphone, camera, screen]}
    Waiting: {type: boolean, description: "While true, the member can join, but sends and receives nothing. Tutors see that they wait."}
    Permissions:
      type: object
      additionalProperties: false
      properties:
        may_publish: {$ref: "#/components/schemas/MayPublish"}
        waiting: {$ref: "#/components/schemas/Waiting"}
    Member:
      type: object
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/ID"}
        name: {type: string, maxLength: 100}
        role: {$ref: "#/components/schemas/Role"}
        may_publish: {$ref: "#/components/schemas/MayPublish"}
        waiting: {$ref: "#/components/schemas/Waiting"}
        version: {type: string, description: "Each member in an answer has one. A write that bears it gets `stale` if it would undo a change made since."}
    BudgetChange:
      type: object
      additionalProperties: false
      properties:
        ratio: {type: number, description: Resent bytes allowed for each byte of media.}
        burst_bytes: {type: integer, description: The most that can be saved up.}
        max_age_ms: {type: integer, description: No packet is resent later than this.}
    Budget:
      allOf: [{$ref: "#/components/schemas/BudgetChange"}]
      required: [ratio, burst_bytes, max_age_ms]
    RoomChange:
      type: object
      additionalProperties: false
      properties:
        members:
          description: If given, the whole list, of up to eight tutors and students, four observers and two assistants. Members who are not in it are removed.
          type: array
          maxItems: 14
          items: {$ref: "#/components/schemas/Member"}
        budget: {$ref: "#/components/schemas/BudgetChange"}
        region: {type: string, maxLength: 64, description: "Where the room runs from its next start, while that region has space. An empty one leaves it open. If absent, it stays as it is."}
        opens: {type: string, format: date-time, nullable: true, description: "An earlier join gets `not_open`. Null lifts the bound. If absent, it stays as it is."}
        closes: {type: string, format: date-time, nullable: true, description: "The lesson ends then, and a later join gets `closed`. Null lifts the bound. If absent, it stays as it is."}
        needs_tutor: {type: boolean, description: "Students reach each other only while a tutor is in the lesson. If absent, it stays as it is."}
        record: {type: boolean, description: "Its lessons are recorded. If absent, it stays as it is."}
        video: {type: string, enum: [best, balanced, thrifty], description: "What its cameras spend on their pictures. A new room has `balanced`. If absent, it stays as it is."}
        metadata: {type: object, nullable: true, description: "Your own data, of up to 4 KiB, which the room's events carry. Null removes it. If absent, it stays as it is."}
    Room:
      type: object
      additionalProperties: false
      required: [id, created, members, budget, owner, standby, epoch]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        created: {type: string, format: date-time}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        budget: {$ref: "#/components/schemas/Budget"}
        region: {type: string, description: Absent if the room names none.}
        opens: {type: string, format: date-time, description: In UTC. Absent if there is no such bound.}
        closes: {type: string, format: date-time, description: In UTC. Absent if there is no such bound.}
        needs_tutor: {type: boolean}
        record: {type: boolean}
        video: {type: string, enum: [best, balanced, thrifty]}
        metadata: {type: object}
        owner: {type: string, description: The relay that carries the room. Empty while it is idle.}
        standby: {type: string, description: The relay that would take over. May be empty.}
        epoch: {type: integer, format: int64, description: Rises whenever the owner changes.}
    RoomPage:
      type: object
      additionalProperties: false
      required: [rooms]
      properties:
        rooms: {type: array, items: {$ref: "#/components/schemas/Room"}}
        next: {type: string, description: Absent on the last page.}
        unreadable: {type: array, items: {type: string}, description: The IDs of rooms that were left out because their records cannot be read.}
    TokenRequest:
      type: object
      additionalProperties: false
      properties:
        ttl_seconds: {type: integer, minimum: 1, maximum: 2592000, default: 21600}
    Token:
      type: object
      additionalProperties: false
      required: [token, expires, urls]
      properties:
        token: {type: string}
        expires: {type: string, format: date-time}
        urls: {type: array, items: {type: string}, description: "Where to join, the best first: some relays, and the cluster's URL or else a member of the store."}
    Relay:
      type: object
      additionalProperties: false
      required: [name, zone, url, alive, draining, store_leader, rooms, standby_rooms, people, streams, capacity, reserved, limit]
      properties:
        name: {$ref: "#/components/schemas/ID"}
        zone: {type: string}
        region: {type: string, description: Absent if it has none.}
        url: {type: string}
        alive: {type: boolean}
        draining: {type: boolean}
        unfit: {type: string, description: Why it cannot carry lessons. It is then draining too.}
        store_leader: {type: boolean}
        rooms: {type: integer}
        standby_rooms: {type: integer}
        people: {type: integer}
        started: {type: string, format: date-time, description: "When its latest process started, by its own clock."}
        streams: {type: integer, description: Outgoing video streams.}
        capacity: {type: integer, description: In outgoing video streams.}
        reserved: {type: integer, description: The streams that its rooms would have with every member present.}
        limit: {type: integer, description: "It takes new rooms until `reserved` reaches this: `capacity`, less the slack."}
        rooms_without_standby: {type: integer, description: Running rooms that have had no standby that answers for 5 s. Absent if there are none.}
        newest_version: {type: integer, description: The highest cluster version that its program has.}
    RelayList:
      type: object
      additionalProperties: false
      required: [relays]
      properties:
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
        version: {type: integer, description: "The cluster's version, which says what features it allows."}
        stale: {type: boolean, description: "True if the store has not confirmed the list, which is then the last that this node knew. Absent otherwise."}
        store_majority_zone: {type: string, description: "A zone that holds most of the store's members, in a cluster of several zones. Absent otherwise."}
        waits: {type: array, items: {type: string}, description: The waits of restores. Each holds up every change until it is forgotten. Absent if there are none.}
        store_members_out:
          description: The store's members that are not in its quorum, forgotten ones too. Absent if there are none.
          type: array
          items: {type: string}
    Attendance:
      type: object
      additionalProperties: false
      required: [members]
      properties:
        members:
          type: array
          description: Those who have come, also if they were removed since.
          items:
            type: object
            additionalProperties: false
            required: [id, seconds, stays]
            properties:
              id: {$ref: "#/components/schemas/ID"}
              role: {$ref: "#/components/schemas/Role"}
              seconds: {type: integer, description: The sum of the stays. Those of an assistant add nothing.}
              stays: {type: array, items: {$ref: "#/components/schemas/Stay"}, description: The oldest first.}
    Lesson:
      type: object
      additionalProperties: false
      required: [id, room, started, attendance, report]
      properties:
        id: {$ref: "#/components/schemas/LessonID"}
        room: {$ref: "#/components/schemas/ID"}
        started: {type: string, format: date-time}
        ended: {type: string, format: date-time, description: Absent while it runs.}
        attendance: {$ref: "#/components/schemas/Attendance"}
        report: {type: string, description: Its path in this API.}
        recording: {type: string, description: "The folder of the room's recordings, if the lesson was to be recorded."}
    LessonPage:
      type: object
      additionalProperties: false
      required: [lessons]
      properties:
        lessons: {type: array, items: {$ref: "#/components/schemas/Lesson"}}
        next: {type: string, description: Absent on the last page.}
    LessonID:
      type: string
      description: The room's ID, a colon and a number. Visits and events have it from cluster version 4.
      example: "maths-41:1893513641200"
    Stay:
      type: object
      additionalProperties: false
      required: [from, until]
      properties:
        lesson: {$ref: "#/components/schemas/LessonID"}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        ongoing: {type: boolean, description: "The member has not left yet, so `until` may still rise."}
        estimated: {type: boolean, description: "No relay saw its end, so it may be short."}
    Event:
      description: The body of a webhook, which goes to the setting `webhook-url`.
      type: object
      required: [type, timestamp, data]
      properties:
        type: {type: string, description: "`lesson.started`, `lesson.ended`, `member.joined`, `member.left`, `report.ready` or `recording.ready`. More may be added."}
        timestamp: {type: string, format: date-time, description: When it happened.}
        data:
          type: object
          required: [room]
          properties:
            room: {$ref: "#/components/schemas/ID"}
            lesson: {$ref: "#/components/schemas/LessonID"}
            member: {$ref: "#/components/schemas/ID"}
            stay: {$ref: "#/components/schemas/Stay"}
            started: {type: string, format: date-time}
            attendance: {$ref: "#/components/schemas/Attendance"}
            metadata: {type: object, description: The room's.}
            further: {type: boolean, description: This `lesson.ended` adds stays to an earlier one of the same lesson.}
            location: {type: string}
            missing: {type: array, items: {type: string}, description: The former archives that may have more of a recording.}
    LessonStats:
      type: object
      additionalProperties: false
      required: [room, relay, people]
      properties:
        room: {$ref: "#/components/schemas/ID"}
        relay: {type: string}
        people: {type: array, items: {$ref: "#/components/schemas/PersonStats"}}
    PersonStats:
      type: object
      additionalProperties: false
      required: [id, name, role, connected, samples]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        may_publish: {$ref: "#/components/schemas/MayPublish"}
        waiting: {$ref: "#/components/schemas/Waiting"}
        connected: {type: boolean}
        samples: {type: array, items: {$ref: "#/components/schemas/Sample"}, description: The oldest first.}
        moved: {$ref: "#/components/schemas/Move"}
    Move:
      description: The takeover that brought the room to its present relay, for a person who was in it then.
      type: object
      additionalProperties: false
      required: [time, from, cause]
      properties:
        time: {type: string, format: date-time}
        from: {type: string, description: The relay that had the room before.}
        cause: {type: string, enum: [dead, deaf, complaint, storeless, starved, drain, uneven, far]}
    Sample:
      description: >-
        Rates and counts cover `duration_ms`. Older samples are merged into longer
        ones, which keep the worst of each level. Fields without
        `uplink` are of the direction from the relay to the person.
      type: object
      additionalProperties: false
      properties:
        time: {type: string, format: date-time}
        duration_ms: {type: integer, description: How long the person was connected since the sample before.}
        estimate_bps: {type: integer}
        uplink_estimate_bps: {type: integer}
        media_bps: {type: integer}
        resent_bps: {type: integer}
        sent_bytes: {$ref: "#/components/schemas/SentBytes"}
        loss: {type: number}
        uplink_loss: {type: number}
        rtt_ms: {type: integer}
        queue_delay_ms: {type: integer}
        pacer_delay_ms: {type: integer}
        token_bytes: {type: integer}
        resends: {type: integer}
        refusals: {type: integer}
        keyframe_requests: {type: integer}
        paused_streams: {type: integer}
        silent_ms: {type: integer, description: "The time in which nothing came from them, though something should have."}
        sends_video: {type: boolean, description: "In a report, only if someone shows it."}
        waiting: {type: boolean, description: They were in the waiting room.}
        faults: {type: array, items: {type: string}, description: "What their page said was wrong with their devices, such as `microphone_denied` or `sound_blocked`."}
        loss_unknown: {type: boolean, description: "Their client reported on none of the packets that it was sent, so `loss` says nothing."}
        unmeasured: {type: boolean, description: "Their client did not count the freezes of every camera that it got, so a count of 0 says nothing."}
        not_sent_to: {type: string, description: "In a report's samples of silence or heavy uplink loss, the members who got no media of theirs anyway, with spaces between the IDs."}
        transport: {type: string, enum: [udp, turn]}
        relay: {type: string, description: Only in a report.}
        freezes: {type: integer, description: "The times that any camera stood still, by their own browser's count."}
        frozen_ms: {type: integer}
        concealed_ms: {type: integer, description: Sound that their browser had to make up.}
    SentBytes:
      description: What relays sent, by cause, with IP headers. A cause with nothing is left out.
      type: object
      additionalProperties: false
      properties:
        camera: {type: integer, format: int64, description: Large cameras.}
        thumbnail: {type: integer, format: int64, description: Small cameras that are shown.}
        cover: {type: integer, format: int64, description: Small cameras that wait behind a large one on a lossy path.}
        screen: {type: integer, format: int64}
        audio: {type: integer, format: int64}
        resend: {type: integer, format: int64}
        probe: {type: integer, format: int64, description: Padding that tests a link's rate.}
        feedback: {type: integer, format: int64, description: RTCP.}
    Report:
      type: object
      additionalProperties: false
      required: [room, members, lessons]
      properties:
        room: {$ref: "#/components/schemas/ID"}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        members: {type: array, items: {$ref: "#/components/schemas/MemberReport"}}
        sent_bytes: {$ref: "#/components/schemas/SentBytes"}
        lessons:
          type: array
          description: All that is kept of the room, the oldest first.
          items: {type: object, required: [from, until], properties: {from: {type: string, format: date-time}, until: {type: string, format: date-time}}}
        missing: {type: array, items: {type: string}, description: "The relays, archive or files that could not be read, and what crashes have lost. The report may lack what they hold."}
    MemberReport:
      type: object
      additionalProperties: false
      required: [id, diagnosis, incidents, events, samples]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        name: {type: string}
        role: {type: string}
        diagnosis: {type: string, description: The period in plain words.}
        totals:
          type: object
          additionalProperties: false
          properties:
            seconds: {type: integer}
            loss: {type: number}
            uplink_loss: {type: number}
            resends: {type: integer}
            sent_bytes: {$ref: "#/components/schemas/SentBytes"}
            freezes: {type: integer}
            frozen_ms: {type: integer}
            concealed_ms: {type: integer}
        incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
        events: {type: array, items: {$ref: "#/components/schemas/ReportEvent"}}
        samples: {type: array, items: {$ref: "#/components/schemas/Sample"}}
    Incident:
      type: object
      additionalProperties: false
      required: [from, until, cause, text]
      properties:
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        cause:
          type: string
          description: >-
            `loss`, `budget`, `far`, `queue`, `paused`, `uplink`, `silent`, `other_loss`, `other_silent`,
            `device`, `microphone`, `camera`, `sound`, `away`, `moved`, `refused` or `failed`. More may be added.
        member: {type: string, description: The other member whose link was the cause.}
        text: {type: string}
        freezes: {type: integer}
        frozen_ms: {type: integer}
        concealed_ms: {type: integer}
    ReportEvent:
      type: object
      additionalProperties: false
      required: [time, type, relay]
      properties:
        time: {type: string, format: date-time}
        type: {type: string, description: "`joined`, `left`, `refused`, `failed` or `moved`. More may be added."}
        relay: {type: string}
        from: {type: string, description: The relay that a move left.}
        reason: {type: string, description: "A move's cause, or else an error code of the protocol."}
    Erasure:
      type: object
      additionalProperties: false
      required: [id, room, asked, state, waiting_for]
      properties:
        id: {type: string}
        room: {$ref: "#/components/schemas/ID"}
        lesson: {$ref: "#/components/schemas/LessonID"}
        member: {$ref: "#/components/schemas/ID"}
        reports_only: {type: boolean}
        from_ms: {type: integer}
        until_ms: {type: integer, description: "With from_ms, the Unix times by which it takes what names no lesson."}
        asked: {type: string, format: date-time}
        state: {type: string, enum: [pending, done]}
        waiting_for: {type: array, items: {$ref: "#/components/schemas/Holder"}}
    Holder:
      type: object
      additionalProperties: false
      required: [id, kind, place, cursor]
      properties:
        id: {type: string}
        kind: {type: string, enum: [relay, recorder, reports, recordings, memory, upgrade], description: "An upgrade is the raise of the cluster's version. The others are a relay's disk, a recorder's spool, an archive's reports or recordings, or a running relay that has yet to learn of the erasure."}
        host: {type: string, description: "A relay's name, or a recorder's machine."}
        place: {type: string}
        cursor: {type: integer, description: It has applied every erasure up to this ID.}
        spooled: {type: boolean, description: A recorder's files do not reach the archive.}
        failure: {type: string, description: Why it could not apply one.}
    SpoolMarkers:
      type: object
      required: [markers]
      properties:
        markers: {type: array, items: {type: object, required: [id, generation], properties: {id: {type: string}, generation: {type: integer}}}}
    BackupPage:
      type: object
      additionalProperties: false
      required: [rooms]
      properties:
        rooms: {type: array, items: {type: object}, description: Stored records. Keep them as they are.}
        backlog: {type: array, items: {type: object}, description: Undelivered events. They follow the last room. Keep them as they are.}
        archives: {type: array, items: {type: object}, description: The archives that version 0.6 has listed. They are on the last page. Keep them as they are.}
        archive_names: {type: array, items: {$ref: "#/components/schemas/ArchiveName"}, description: They are on the last page too.}
        erasures: {type: array, items: {type: object}, description: The erasures of earlier releases. They follow the backlog. Keep them as they are.}
        jobs: {type: array, items: {type: object}, description: The erasures since cluster version 4. Keep them as they are.}
        holders: {type: array, items: {$ref: "#/components/schemas/Holder"}, description: They are on the last page. Restore them no later than the jobs.}
        counter: {type: object, description: It numbers the jobs. Keep it as it is.}
        version: {type: integer, description: The newest cluster version of the program that made the page. A page without it is of an earlier release and lacks the backlog.}
        next: {type: string, description: Absent on the last page.}
        unreadable: {type: array, items: {type: string}, description: The keys of records that were left out.}
        marks: {type: array, items: {type: string}, description: "The last is this backup's. An earlier backup whose mark is not here may have what this one lacks, so keep it."}
        origin:
          type: object
          description: The store that was backed up. It tells a restore which pages are of one backup.
          additionalProperties: false
          required: [store, relays]
          properties:
            store: {type: string}
            revision: {type: integer}
            relays: {type: array, items: {$ref: "#/components/schemas/ID"}}
            urls: {type: object, additionalProperties: {type: string}, description: By relay. A restore's wait cannot be ended while one still answers there.}
    RestoreResult:
      type: object
      additionalProperties: false
      required: [restored, kept]
      properties:
        restored: {type: integer}
        kept: {type: integer, description: Rooms that exist. They gained only the visits that they lacked.}
        unreadable: {type: array, items: {type: string}, description: The IDs of rooms that were not restored because their stored records cannot be read. Delete them and restore again.}
        displaced: {type: array, items: {type: string}, description: The IDs of another store's rooms that were not restored because a different room has the ID and lacks their attendance or members or rules.}
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid, unauthorized, forbidden, not_found, method_not_allowed, room_full, stale, relay_alive, relay_awaited, cluster_version, too_large,
            internal, busy, unavailable, pending]
        message: {type: string}
        field: {type: string, description: "The input that is wrong, such as members[1].role."}
        unstored: {type: boolean, description: This try has changed nothing.}
        spent: {type: boolean, description: "No further try with this `Brightrelay-Call` can make the change."}
        relays: {type: array, items: {type: string}, description: The relays that a pending change waits for.}
        started: {type: object, additionalProperties: {type: string}, description: "The process of each of those relays, which a forget must name."}
        stored:
          description: What a pending restore has done. Its repeat counts those rooms as kept.
          allOf: [{$ref: "#/components/schemas/RestoreResult"}]
