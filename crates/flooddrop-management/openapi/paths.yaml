# build.rs adds info.version and schemas.yaml, and converts the result to /openapi.json.
openapi: 3.1.0
info:
  title: flooddrop
  description: Every agent serves this API. An unknown key in a body or query is a 400.
security:
  - token: []
paths:
  /v1/rules:
    get:
      operationId: listRules
      summary: List the rules that this server enforces now
      description: >-
        A listing waits for a long list that is changing the rules. `address` selects the rules whose source, set or
        destination overlaps it, and those with no address. `search` selects the rules that match every word: an
        address, a rule ID, a condition, or text in the action, match, feed, author or reason. The condition
        dst_port=443 selects the rules whose own dst_port includes 443. With `group`, `counters` are summed and
        `copy_id` is the local ID.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Address"
        - { name: action, in: query, schema: { $ref: "#/components/schemas/Action" }, description: "Only this action" }
        - { name: origin, in: query, schema: { enum: [operator, automatic] }, description: "Only this origin" }
        - { name: scope, in: query, schema: { enum: [global, local] }, description: "Only this scope" }
        - { name: search, in: query, schema: { type: string }, description: "Addresses, rule IDs, FIELD=VALUE terms and words" }
        - { name: feed, in: query, schema: { type: string }, description: "Only this feed" }
        - { name: group, in: query, schema: { type: boolean }, description: "List a local rule and its global copy as one" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/RulePage" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
    post:
      operationId: createRule
      summary: Create a rule
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RuleSpec" } } }
      responses:
        "201":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/WriteReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/rules/{id}:
    get:
      operationId: getRule
      summary: Get a live rule
      description: Its `counters` include those of its local copy.
      parameters:
        - $ref: "#/components/parameters/RuleId"
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Rule" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
    put:
      operationId: updateRule
      summary: Replace a rule, which makes an automatic one the operator's
      description: >-
        A rate_limit that replaces a limit per source must give `per_source`. While an updated automatic rule drops less
        than before, its derived match is suppressed. If it still drops a part, it outlasts that suppression:
        `keep_expiry` at the first update extends the rule to `suppress_s`, and a shorter TTL shortens the suppression.
        An entry of the feed `control` cannot be updated or withdrawn.
      parameters:
        - $ref: "#/components/parameters/RuleId"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyFingerprint"
        - { name: If-Match, in: header, schema: { type: string }, description: "The version of the rule that was read" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RuleSpec" } } }
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/WriteReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: withdrawRule
      summary: Withdraw a global or local rule
      description: >-
        It is a 503 if a local rule may be at a site that does not answer. Withdrawing an automatic rule suppresses its
        derived match. That holds after an update too, unless the rule now allows or its suppression has ended.
      parameters:
        - $ref: "#/components/parameters/RuleId"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
        - { name: If-Match, in: header, schema: { type: string }, description: "The version of the rule that was read" }
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/WriteReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/rules/import:
    post:
      operationId: importRules
      summary: Create all of the rules, or none
      description: >-
        The IDs are consecutive. A rule with `feed` is added to that feed, unless the feed has its action and match.
        That needs feature level 3.
      parameters:
        - $ref: "#/components/parameters/IdempotencyFingerprint"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ImportRequest" } } }
      responses:
        "200":
          description: A dry run, with `rule_count` and `free_rule_count`
        "201":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/ImportReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/rules/batch:
    post:
      operationId: runBatch
      summary: Send independent operations together
      description: The operations may apply in any order. One Idempotency-Key covers all of them.
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BatchRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/BatchReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/rules/dry-run:
    post:
      operationId: estimateRule
      summary: Estimate from this server's recent samples what a rule would match
      description: >-
        With `site`, it uses the samples of every server there that answers. A rule with a set, `payload` or `dns_name`
        is measured as /v1/top does, and the last two need an operator's token. For a token with prefixes, the totals
        are those of its prefix.
      parameters:
        - $ref: "#/components/parameters/Site"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RuleSpec" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Estimate" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/classify:
    post:
      operationId: classifyPackets
      summary: Classify headers with the live filter, without sampling or counting
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ClassifyRequest" } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/ClassifyReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/explain:
    post:
      operationId: explainPacket
      summary: Name the rule that decides a header
      description: >-
        In a header, `dns_name` makes the payload a query for that name, and `payload` sets bytes in that query or in
        zeros. A time before the start of the history is a 410.
      requestBody:
        required: true
        content: { application/json: { schema: { anyOf: [{ $ref: "#/components/schemas/ExplainRequest" }, { $ref: "#/components/schemas/PastExplainRequest" }] } } }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { anyOf: [{ $ref: "#/components/schemas/Explanation" }, { $ref: "#/components/schemas/PastExplanation" }] } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/top:
    post:
      operationId: measureTop
      summary: Measure the heaviest traffic of this server, a site or the fleet
      description: >-
        A server serves 8 requests for top and captures at a time: at most 5 for top, 2 for tokens with prefixes, and 3
        captures. It takes a burst of 2,048 packets, and then up to 10,000 a second. A `dns_name` row includes the
        subdomains that are too many and too light for rows of their own. Names are in lower case, with \DDD for
        unprintable bytes. A packet without a DNS question counts only in `total`. An exporter's rates are those of its
        whole batches, so the request waits up to 1.25 s for one. With `all_sites`, a site that connects late measures
        for as little as half the time.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TopRequest" } } }
      responses:
        "200":
          description: At least one server has answered
          content: { application/json: { schema: { $ref: "#/components/schemas/Top" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/captures:
    post:
      operationId: capturePackets
      summary: Stream the bytes of matching packets. It needs an operator's token without prefixes
      description: >-
        A data plane gives whole frames of up to 9,216 bytes. An exporter gives its packet sections, which never count
        as dropped. A source that has only headers gives a warning in place of bytes. The capture ends when its token
        does.
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CaptureRequest" } } }
      responses:
        "200":
          description: The servers are capturing. The comments of the final statistics block say what the file lacks
          content: { application/x-pcapng: {} }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/events:
    get:
      operationId: listEvents
      summary: List the changes that this process applied, oldest first
      parameters:
        - $ref: "#/components/parameters/Limit"
        - { name: after, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "The last sequence seen" }
        - { name: wait_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Long-poll timeout" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/EventPage" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/history:
    get:
      operationId: searchHistory
      summary: Search the stored attacks and changes, newest first
      description: >-
        A page has 100 entries by default, and at most 1,000. With `site`, any one server of that site answers, and the
        cursor continues on that server. Every server records the allowlist, overrides, local rules and withdrawals of
        automatic rules. If a search may need changes that only archivers have recorded, or a snapshot skipped over
        10,000, an archiver answers with its own times and entries. If none does, the server answers from its disk and
        its latest 120,000 omitted changes. Below feature level 4 nothing is omitted.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Site"
        - $ref: "#/components/parameters/Address"
        - { name: category, in: query, schema: { $ref: "#/components/schemas/Category" }, description: "Only this category" }
        - { name: rule, in: query, schema: { $ref: "#/components/schemas/RuleId" }, description: "Only this rule" }
        - { name: attack, in: query, schema: { $ref: "#/components/schemas/AttackId" }, description: "Only this attack" }
        - { name: since_unix_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Earliest time" }
        - { name: until_unix_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Latest time" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/HistoryPage" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/report:
    get:
      operationId: getReport
      summary: Report the incidents, and each rule's dropped and would-drop packets, over all sites
      description: >-
        `limit` is 1,000 incidents by default. Packets count only inside the interval, in periods that grow from 10 s.
        How a rate limit, a challenge or a rule with mixed modes divides its packets is estimated.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - { name: since_unix_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Only the packets from this time on" }
        - { name: until_unix_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Only the packets before this time" }
        - { name: prefix, in: query, schema: { $ref: "#/components/schemas/Prefix" }, description: "Only the incidents and the rules whose destination overlaps this prefix" }
        - { name: rule, in: query, schema: { $ref: "#/components/schemas/RuleId" }, description: "Only this rule, and no incident" }
      responses:
        "200":
          description: At least one server has answered
          content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/attacks:
    get:
      operationId: listAttacks
      summary: List ongoing and recent attacks
      description: >-
        Among the ongoing attacks, unmitigated and large ones come first, and each victim once before any repeats. A
        search by address or time reads the history of three servers of every site.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Site"
        - { name: active, in: query, schema: { type: boolean }, description: "Only ongoing, or only ended, attacks" }
        - $ref: "#/components/parameters/Address"
        - { name: since_unix_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Only attacks that lasted past this time" }
        - { name: until_unix_ms, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "Only attacks that had started by this time" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/AttackList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/attacks/{id}:
    get:
      operationId: getAttack
      summary: Get an attack at any site
      parameters:
        - $ref: "#/components/parameters/AttackId"
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Attack" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/attacks/{id}/pcap:
    get:
      operationId: exportEvidence
      summary: Export an attack's example headers, as rebuilt packets in which only the match fields are real
      description: >-
        It adds up to 256 headers that one server sampled for each match, a second after the match was found.
      parameters:
        - $ref: "#/components/parameters/AttackId"
      responses:
        "200":
          description: Success
          content: { application/vnd.tcpdump.pcap: {} }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/policy:
    get:
      operationId: getPolicy
      summary: Get the policy and its ETag
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
    put:
      operationId: replacePolicy
      summary: Replace the whole policy
      description: An unchanged policy writes nothing.
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyFingerprint"
        - { name: If-Match, in: header, schema: { type: string }, description: "The ETag of the policy that was read" }
        - { name: dry_run, in: query, schema: { type: boolean }, description: "Only check the policy" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } }
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/upstream:
    get:
      operationId: getUpstream
      summary: Show a site's uplink, the routes that it announces and its BGP sessions
      parameters:
        - name: site
          in: query
          description: A site's name or number. The default is this server's site
          schema: { type: string }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Upstream" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/overrides:
    get:
      operationId: listOverrides
      summary: List the overrides in force at this server
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/OverrideList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/overrides/{scope}/{target}:
    put:
      operationId: setOverride
      summary: Set an override, without the log
      description: >-
        `all` drops nothing, a rule ID disables that rule, and `trust-disk` enforces stored rules that the log has not
        confirmed.
      parameters:
        - $ref: "#/components/parameters/OverrideScope"
        - $ref: "#/components/parameters/OverrideTarget"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/OverrideList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: clearOverride
      summary: Clear an override
      parameters:
        - $ref: "#/components/parameters/OverrideScope"
        - $ref: "#/components/parameters/OverrideTarget"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/OverrideList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/suppressions:
    get:
      operationId: listSuppressions
      summary: List the traffic that detection ignores
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SuppressionList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: clearAllSuppressions
      summary: Clear every suppression
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/suppressions/{id}:
    delete:
      operationId: clearSuppression
      summary: Clear the suppression for one withdrawn rule
      parameters:
        - $ref: "#/components/parameters/RuleId"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/sets:
    get:
      operationId: listSets
      summary: List the named sets of source addresses
      responses:
        "200":
          description: The sets
          content: { application/json: { schema: { $ref: "#/components/schemas/SetList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/sets/{name}:
    get:
      operationId: getSet
      summary: Read the addresses of a set, with adjacent ones joined
      parameters:
        - { name: name, in: path, required: true, schema: { type: string }, example: scanners }
      responses:
        "200":
          description: The addresses
          content: { application/json: { schema: { $ref: "#/components/schemas/SetAddresses" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
    put:
      operationId: replaceSet
      summary: Create a set, or replace all of its addresses atomically
      description: Needs an operator's token without prefixes. It repeats the breadth check of the rules that use the set.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string }, example: scanners }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SetRequest" } } }
      responses:
        "200":
          description: Saved, or checked
          content: { application/json: { schema: { $ref: "#/components/schemas/SetReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: removeSet
      summary: Remove a set that no rule uses
      parameters:
        - { name: name, in: path, required: true, schema: { type: string }, example: scanners }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/blackholes:
    get:
      operationId: listBlackholes
      summary: List the addresses to which the sites' routers drop all traffic
      responses:
        "200":
          description: Found
          content: { application/json: { schema: { $ref: "#/components/schemas/BlackholeList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/blackholes/{address}:
    put:
      operationId: addBlackhole
      summary: Blackhole a protected address, or replace the TTL of its blackhole
      description: Refused if an allowlist entry can match a packet that crosses a router to the address. A later such entry ends the blackhole.
      parameters:
        - { name: address, in: path, required: true, schema: { type: string }, example: 198.18.0.1 }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BlackholeRequest" } } }
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/BlackholeReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: removeBlackhole
      summary: End a blackhole
      parameters:
        - { name: address, in: path, required: true, schema: { type: string }, example: 198.18.0.1 }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/revocations:
    get:
      operationId: listRevocations
      summary: List the revoked agents
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/RevocationList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/invitations:
    post:
      operationId: createInvitation
      summary: Create the token with which one host joins a site
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [site]
              properties:
                site: { type: string }
                ttl_s: { type: number, default: 1800, maximum: 604800 }
      responses:
        "201":
          description: Saved
          content:
            application/json:
              schema:
                type: object
                required: [token, site, is_new_site, ttl_s]
                properties:
                  token: { type: string }
                  site: { type: string }
                  is_new_site: { type: boolean }
                  ttl_s: { type: integer }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/keys:
    get:
      operationId: getKeyProgress
      summary: List the agents that lack the keys of the last rotation step
      description: >-
        `pending_hosts` has up to 1,000 names.
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [step, key_generation, agent_count, pending_count, pending_hosts]
                properties:
                  step: { enum: [introduce, activate, retire] }
                  key_generation: { type: integer }
                  agent_count: { type: integer }
                  pending_count: { type: integer }
                  pending_hosts: { type: array, items: { type: string } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/revocations/sites/{site}:
    put:
      operationId: revokeSite
      summary: Revoke every agent and invitation of another site
      parameters:
        - { name: site, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content:
            application/json:
              schema:
                type: object
                required: [revision, site, hosts]
                properties:
                  revision: { type: integer }
                  site: { type: string }
                  hosts: { type: array, items: { type: string } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/revocations/{host}:
    put:
      operationId: revokeServer
      summary: Revoke another agent's credential
      parameters:
        - $ref: "#/components/parameters/Host"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: reinstateServer
      summary: Reinstate an agent's credential
      parameters:
        - $ref: "#/components/parameters/Host"
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/log/adopt:
    post:
      operationId: adoptLog
      summary: Tell diverged agents to take the log's state
      description: A diverged agent also repeats the revocations that the log lacks, and lists them.
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/AdoptionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/feeds:
    get:
      operationId: listFeeds
      summary: List the feeds
      responses:
        "200":
          description: Found
          content: { application/json: { schema: { $ref: "#/components/schemas/FeedList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/feeds/{name}:
    put:
      operationId: replaceFeed
      summary: Replace a feed's rules atomically, writing only the difference
      description: >-
        Entries with one action and match become one rule, with all of their `sites` or their longest `ttl_s`. It is a
        400 if they differ in both, or in `mode`.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ImportRequest" } } }
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/FeedReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/RuleLimit" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: removeFeed
      summary: Withdraw a feed's rules
      parameters:
        - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/FeedReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the named tokens
      responses:
        "200":
          description: Found
          content: { application/json: { schema: { $ref: "#/components/schemas/TokenList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
    post:
      operationId: createToken
      summary: Create a named token
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } }
      responses:
        "201":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/TokenReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: Revoke a named token
      parameters:
        - { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/feature-level:
    get:
      operationId: getFeatureLevel
      summary: Get the log's feature level
      description: Below the latest level, it is a 412 if this agent's directory.json is older than the replicas'.
      responses:
        "200":
          description: Found
          content: { application/json: { schema: { $ref: "#/components/schemas/FeatureLevel" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "503": { $ref: "#/components/responses/Unavailable" }
    put:
      operationId: raiseFeatureLevel
      summary: Raise the feature level to this release's
      description: >-
        Without `force`, it is a 412 while a server is unconfirmed, or while this agent's directory.json is outdated.
      parameters:
        - $ref: "#/components/parameters/User"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RaiseRequest" } } }
      responses:
        "200":
          description: Saved
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionReply" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "429": { $ref: "#/components/responses/Overloaded" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Get this server's status
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/fleet:
    get:
      operationId: getFleet
      summary: Get the status of every site and replica
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Fleet" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/fleet/victims:
    get:
      operationId: listVictims
      summary: Sum the ongoing attacks on each victim over all sites
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/VictimList" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/fleet/rules:
    get:
      operationId: listFleetRules
      summary: Search every site's local rules that have no global copy
      description: >-
        It has up to 50 rules of each site, and takes the conditions of /v1/rules. It includes a rule that has a global
        copy only if `search` names its ID.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Address"
        - { name: search, in: query, schema: { type: string }, description: "Addresses, rule IDs, FIELD=VALUE terms and words" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/FleetRules" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/fleet/sites/{site}:
    get:
      operationId: getSite
      summary: Ask each server of a site for its status
      parameters:
        - { name: site, in: path, required: true, schema: { type: string }, description: "A name or number" }
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/SiteServers" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/directory:
    get:
      operationId: getDirectory
      summary: List the names and numbers of the sites and hosts
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Directory" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Get the last 5 minutes of traffic rates
      description: It sums what one server of each site holds in memory, which starts when that server did.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200":
          description: Success
          content: { application/json: { schema: { $ref: "#/components/schemas/Traffic" } } }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the Prometheus metrics
      responses:
        "200":
          description: Success
          content: { text/plain: {} }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /metrics/site:
    get:
      operationId: getSiteMetrics
      summary: Get the Prometheus metrics of a site's victims
      description: >-
        It has site_victims, and for the 20 most serious site_victim_status, site_victim_excess_pps,
        site_victim_dropped_pps and site_victim_passed_pps.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200":
          description: Success
          content: { text/plain: {} }
        "400": { $ref: "#/components/responses/InvalidRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the agent's threads respond
      security: []
      responses:
        "200":
          description: Success
          content: { application/json: {} }
        "503": { $ref: "#/components/responses/Unavailable" }
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the server enforces rules
      security: []
      responses:
        "200":
          description: Success
          content: { application/json: {} }
        "503": { $ref: "#/components/responses/Unavailable" }
  /openapi.json:
    get:
      operationId: getOpenApi
      summary: Get this document
      security: []
      responses:
        "200":
          description: Success
          content: { application/json: {} }
  /:
    get:
      operationId: getDashboard
      summary: Get the dashboard
      security: []
      responses:
        "200":
          description: Success
          content: { text/html: {} }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1 }, description: "The page length" }
    Cursor: { name: cursor, in: query, schema: { type: string }, description: "The previous page's next_cursor" }
    Site: { name: site, in: query, schema: { type: string }, description: "A site's name or number" }
    Address: { name: address, in: query, schema: { type: string }, description: "An address or prefix to overlap" }
    User: { name: user, in: query, schema: { type: string, maxLength: 64 }, description: "Who makes the change" }
    Reason: { name: reason, in: query, schema: { type: string, maxLength: 256 }, description: "Why it is made" }
    IdempotencyKey: { name: Idempotency-Key, in: header, schema: { type: string }, description: "Makes a retry safe" }
    IdempotencyFingerprint: { name: Idempotency-Fingerprint, in: header, schema: { type: string }, description: "Compared in place of the body when a key is repeated, from feature level 3 on. If-Match is never compared" }
    RuleId: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/RuleId" }, description: "A rule" }
    AttackId: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/AttackId" }, description: "An attack" }
    Host: { name: host, in: path, required: true, schema: { type: string }, description: "A name or number" }
    OverrideScope: { name: scope, in: path, required: true, schema: { enum: [server, site] }, description: "This server, or its site" }
    OverrideTarget: { name: target, in: path, required: true, schema: { type: string }, description: "all, trust-disk or a rule ID" }
  responses:
    InvalidRequest:
      description: The request is malformed
      content: &error { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unauthorized:
      description: The token is missing or wrong, or does not permit the request
      content: *error
    NotFound:
      description: The resource is unknown or has ended
      content: *error
    RuleLimit:
      description: A limit on rules or overrides is reached
      content: *error
    Gone:
      description: The events are no longer retained
      content: *error
    Overloaded:
      description: Nothing was saved. Retry after the seconds in `Retry-After`
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    PreconditionFailed:
      description: If-Match is not the policy's ETag or the rule's version
      content: *error
    TooLarge:
      description: The body is over 32 MB, or a feed's over 128 MB
      content: *error
    Unavailable:
      description: No answer within 10 s. A write may or may not have been saved
      content: *error
