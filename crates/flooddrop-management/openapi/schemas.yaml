# The components.schemas of paths.yaml.
Count: { type: integer, minimum: 0 }
OptionalCount: { type: [integer, "null"], minimum: 0 }
Rate: { type: [number, string], description: "A number, with an optional k, M, G or T suffix", examples: [1000, 2.5M] }
OptionalRate: { anyOf: [{ $ref: "#/components/schemas/Rate" }, { type: "null" }] }
RuleId: { type: string, pattern: "^(g[0-9]+|l[0-9a-f]{16})$", examples: [g42] }
AttackId: { type: string, pattern: "^[0-9]+-[0-9a-f]{16}$" }
Addresses: { type: string, description: "An address, prefix or range", examples: [198.18.0.0/24, 192.0.2.5-192.0.2.9] }
Prefix: { type: string, description: An address or prefix, examples: [198.18.0.1, "2001:db8::/32"] }
Range: { type: [integer, string], description: A constant or an inclusive range, examples: [443, 1024-65535] }
Action: { enum: [drop, allow, challenge, rate_limit] }
Mode: { enum: [enforce, observe] }
Verdict: { enum: [pass, drop] }
Category: { enum: [attack, automatic, operator, policy, evidence] }
Error:
  type: object
  required: [error, message]
  properties:
    error: { enum: [invalid_request, unauthorized, not_found, method_not_allowed, rule_limit, gone, precondition_failed, too_large, overloaded, unavailable] }
    message: { type: string }
Match:
  type: object
  additionalProperties: false
  description: In a rule an omitted field matches anything. In a header each value is a constant, by default zero
  properties:
    dst_addr: { $ref: "#/components/schemas/Addresses" }
    src_addr: { type: string, description: "An address, prefix or range, or @NAME for a set. The allowlist takes no set", examples: [192.0.2.0/24, "@scanners"] }
    protocol: { type: [integer, string], examples: [tcp, udp, icmp, icmpv6, gre, esp, 132] }
    src_port: { $ref: "#/components/schemas/Range" }
    dst_port: { $ref: "#/components/schemas/Range" }
    length: { $ref: "#/components/schemas/Range" }
    ttl: { $ref: "#/components/schemas/Range" }
    tcp_window: { $ref: "#/components/schemas/Range" }
    icmp_type: { $ref: "#/components/schemas/Range" }
    icmp_code: { $ref: "#/components/schemas/Range" }
    payload_prefix: { $ref: "#/components/schemas/Range" }
    tcp_flags: { type: string, description: "Letters of FSRPAUEC, exact or VALUE/MASK", examples: [S, S/SA] }
    fragment: { type: string, examples: [none, first, later] }
    connection: { type: string, examples: [established, new, closed, unknown, new+closed] }
    payload: { type: string, description: "OFFSET:HEX[/MASK]: up to 8 bytes of the transport payload, at offset 0 to 56. Not in the allowlist", examples: ["8:c0ffee", "0:40/c0"] }
    dns_name: { type: string, description: "The DNS queries for this name and its subdomains, in any letter case. Not in the allowlist", examples: [bank.example] }
    spare: { enum: [opening], description: Excludes DNS queries and QUIC Initial packets }
RuleSpec:
  type: object
  additionalProperties: false
  required: [action, match]
  properties:
    action: { $ref: "#/components/schemas/Action" }
    match: { $ref: "#/components/schemas/Match" }
    ttl_s: { type: [number, "null"], exclusiveMinimum: 0, description: By default the rule does not expire }
    pps: { $ref: "#/components/schemas/OptionalRate" }
    per_source: { type: boolean, description: Apply pps to each source address by itself }
    confirm_broad: { type: boolean, description: "Required for a match with no prefix of at least /8 (IPv6: /16), or one that matches a whole protected prefix, the fleet's control traffic or most normal traffic" }
    mode: { $ref: "#/components/schemas/Mode" }
    sites: { type: array, minItems: 1, items: { type: [string, integer] }, description: "By default every site. The number of a removed site is accepted while a rule lists it" }
    confirm_mapped: { type: boolean, description: Keep an IPv4-mapped address }
    keep_expiry: { type: boolean, description: "Only in an update, in place of ttl_s" }
    feed: { type: string, description: Only in an import. The feed to add the rule to }
Author:
  type: object
  required: [site, server]
  properties:
    site: { $ref: "#/components/schemas/Count" }
    server: { type: [integer, "null"], description: Null for a token with prefixes }
    user: { type: [string, "null"] }
    reason: { type: [string, "null"] }
    token: { type: [string, "null"], description: The verified name of a named token }
Evidence:
  type: object
  required: [victim, rate_pps, baseline_pps, threshold_pps, example_headers]
  description: What the detector measured. Rates are totals of one site
  properties:
    victim: { type: [string, "null"] }
    rate_pps: { $ref: "#/components/schemas/OptionalCount" }
    rate_bps: { $ref: "#/components/schemas/OptionalCount" }
    baseline_pps: { $ref: "#/components/schemas/OptionalCount" }
    threshold_pps: { $ref: "#/components/schemas/Count" }
    threshold_bps: { $ref: "#/components/schemas/OptionalCount" }
    server_count: { $ref: "#/components/schemas/Count" }
    window_ms: { $ref: "#/components/schemas/Count" }
    sample_count: { $ref: "#/components/schemas/Count" }
    matched_sample_count: { $ref: "#/components/schemas/Count" }
    baseline_sample_count: { $ref: "#/components/schemas/Count" }
    matched_baseline_sample_count: { $ref: "#/components/schemas/Count" }
    estimated_collateral_ppm: { $ref: "#/components/schemas/Count" }
    example_headers: { type: array, items: { $ref: "#/components/schemas/Match" } }
    factors: { type: array, items: { type: object }, description: "The named pieces of evidence, with their points" }
Rule:
  type: object
  required: [id, version, scope, origin, action, match, expires_at_unix_ms, counters, author, evidence]
  properties:
    id: { $ref: "#/components/schemas/RuleId" }
    version: { $ref: "#/components/schemas/Count" }
    scope: { enum: [global, local] }
    origin: { enum: [operator, automatic] }
    action: { $ref: "#/components/schemas/Action" }
    pps: { $ref: "#/components/schemas/Count" }
    per_source: { const: true }
    match: { $ref: "#/components/schemas/Match" }
    mode: { enum: [enforce, observe, mixed], description: "At this server. In events and the history, it ignores the policy" }
    created_at_unix_ms: { $ref: "#/components/schemas/Count" }
    expires_at_unix_ms: { $ref: "#/components/schemas/OptionalCount" }
    counters: { type: object, properties: { packets: { type: integer }, bytes: { type: integer } }, description: "At this server. In events and the history, they are zero" }
    author: { $ref: "#/components/schemas/Author" }
    evidence: { anyOf: [{ $ref: "#/components/schemas/Evidence" }, { type: "null" }] }
    copy_id: { $ref: "#/components/schemas/RuleId" }
    site_name: { type: string }
    sites: { type: array, description: Only for a rule that is limited to some sites }
    rule_mode: { $ref: "#/components/schemas/Mode", description: Only for a rule that was saved in observe mode }
    feed: { type: string }
RulePage:
  type: object
  required: [revision, rules, next_cursor]
  properties:
    revision: { $ref: "#/components/schemas/Count" }
    rules: { type: array, items: { $ref: "#/components/schemas/Rule" } }
    next_cursor: { type: [string, "null"] }
    has_unfinished_list: { type: boolean, description: This server was cut off while a long list was written }
WriteReply:
  type: object
  required: [id, version, revision]
  properties:
    id: { $ref: "#/components/schemas/RuleId" }
    version: { $ref: "#/components/schemas/Count" }
    revision: { $ref: "#/components/schemas/Count" }
RevisionReply:
  type: object
  required: [revision]
  properties:
    revision: { $ref: "#/components/schemas/Count" }
AdoptionReply:
  type: object
  required: [revision]
  properties:
    revision: { $ref: "#/components/schemas/Count" }
    revoked_servers: { type: array, items: { type: integer } }
    revoked_tokens: { type: array, items: { type: string } }
    restored_tokens: { type: array, items: { type: string }, description: The log's tokens that this agent had lost or never had }
ImportRequest:
  type: object
  additionalProperties: false
  required: [rules]
  properties:
    rules: { type: array, maxItems: 1000000, items: { $ref: "#/components/schemas/RuleSpec" } }
    dry_run: { type: boolean }
ImportReply:
  type: object
  required: [first_id, rule_count, revision]
  properties:
    first_id: { type: [string, "null"] }
    rule_count: { $ref: "#/components/schemas/Count" }
    revision: { $ref: "#/components/schemas/Count" }
Operation:
  type: object
  additionalProperties: false
  required: [operation]
  description: create needs rule, update needs id and rule, and withdraw needs id
  properties:
    operation: { enum: [create, update, withdraw] }
    if_version: { type: integer, description: The version that the updated rule must have }
    id: { $ref: "#/components/schemas/RuleId" }
    rule: { $ref: "#/components/schemas/RuleSpec" }
BatchRequest:
  type: object
  additionalProperties: false
  required: [operations]
  properties:
    operations: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Operation" } }
BatchResult:
  required: [status]
  properties: { status: { type: integer } }
  oneOf: [{ $ref: "#/components/schemas/WriteReply" }, { $ref: "#/components/schemas/Error" }]
BatchReply:
  type: object
  required: [results]
  properties:
    results: { type: array, items: { $ref: "#/components/schemas/BatchResult" } }
Estimate:
  type: object
  required: [sample_count, matched_sample_count, matched_pps]
  properties:
    window_ms: { $ref: "#/components/schemas/Count" }
    sample_count: { $ref: "#/components/schemas/Count" }
    matched_sample_count: { $ref: "#/components/schemas/Count" }
    total_pps: { $ref: "#/components/schemas/Count" }
    matched_pps: { $ref: "#/components/schemas/Count" }
    matched_bps: { $ref: "#/components/schemas/Count" }
    header_matched_pps: { type: integer, description: "For a rule that a header does not decide, the rate that meets its header conditions" }
    newly_matched_pps: { $ref: "#/components/schemas/Count", description: "The part that passes now" }
    example_headers: { type: array, items: { $ref: "#/components/schemas/Match" } }
    server_count: { $ref: "#/components/schemas/OptionalCount" }
ClassifyRequest:
  type: object
  additionalProperties: false
  required: [packets]
  properties:
    packets: { type: array, maxItems: 2000000, items: { $ref: "#/components/schemas/Match" } }
ClassifyReply:
  type: object
  required: [verdicts]
  properties:
    verdicts: { type: array, items: { $ref: "#/components/schemas/Verdict" } }
ExplainRequest:
  type: object
  additionalProperties: false
  required: [packet]
  properties:
    packet: { $ref: "#/components/schemas/Match" }
Explanation:
  type: object
  required: [verdict, reason, packet, rule]
  properties:
    verdict: { $ref: "#/components/schemas/Verdict" }
    reason: { enum: [drop_rule, allowlisted, rate_limited, challenged, observed, no_rule] }
    suppressions: { type: array, items: { type: object } }
    packet: { $ref: "#/components/schemas/Match" }
    rule: { anyOf: [{ $ref: "#/components/schemas/Rule" }, { type: "null" }] }
Event:
  type: object
  required: [sequence, time_unix_ms, type, revision]
  properties:
    sequence: { $ref: "#/components/schemas/Count" }
    time_unix_ms: { $ref: "#/components/schemas/Count" }
    type: { enum: [create, update, withdraw, expire, merge, refuse, policy, snapshot] }
    revision: { $ref: "#/components/schemas/OptionalCount" }
    rule: { $ref: "#/components/schemas/Rule" }
    rules: { type: array, items: { $ref: "#/components/schemas/Rule" } }
    merged_into: { $ref: "#/components/schemas/RuleId" }
    message: { type: string, description: Why the rule was refused }
    change:
      type: string
      description: >-
        What a policy event changed: policy, mode, rule_observed, rule_enforced, rule_released (with a reason),
        suppression_started, suppression_ended, server_revoked, server_reinstated, epoch, replicas, setting or log_adopted
    policy: { $ref: "#/components/schemas/Policy" }
EventPage:
  type: object
  required: [events, next_after, last_sequence, started_at_unix_ms]
  properties:
    events: { type: array, items: { $ref: "#/components/schemas/Event" } }
    next_after: { type: integer, description: The next request's after }
    last_sequence: { $ref: "#/components/schemas/Count" }
    started_at_unix_ms: { $ref: "#/components/schemas/Count" }
Attack:
  type: object
  required: [id, site, victim, active, status, started_at_unix_ms, ended_at_unix_ms, matches, evidence]
  properties:
    id: { $ref: "#/components/schemas/AttackId", description: "When a split site rejoins, the older ID stays and the other ends" }
    site: { $ref: "#/components/schemas/Count" }
    site_name: { type: string }
    victim: { $ref: "#/components/schemas/Prefix" }
    active: { type: boolean }
    status: { enum: [mitigated, unmitigated, rate_limited, rule_held, observed, suppressed, saturated, allowlisted] }
    started_at_unix_ms: { $ref: "#/components/schemas/Count" }
    ended_at_unix_ms: { $ref: "#/components/schemas/OptionalCount" }
    duration_ms: { $ref: "#/components/schemas/Count" }
    excess_pps: { $ref: "#/components/schemas/OptionalCount" }
    peak_pps: { $ref: "#/components/schemas/OptionalCount" }
    peak_bps: { $ref: "#/components/schemas/OptionalCount" }
    matches: { type: array, items: { $ref: "#/components/schemas/Match" } }
    evidence: { $ref: "#/components/schemas/Evidence" }
    status_reason: { type: string }
    passed_pps: { $ref: "#/components/schemas/OptionalCount", description: "Like dropped_pps and dropped_packets, it covers all of the site's traffic to the victim. A figure is null if an earlier release did not record it" }
    dropped_pps: { $ref: "#/components/schemas/OptionalCount" }
    dropped_packets: { $ref: "#/components/schemas/OptionalCount" }
    passed_packets: { $ref: "#/components/schemas/OptionalCount", description: "The excess that passed, including lost_packets and shed_packets" }
    observed_packets: { $ref: "#/components/schemas/OptionalCount", description: "The part of passed_packets that rules would have dropped" }
    lost_packets: { $ref: "#/components/schemas/OptionalCount", description: "Saturated servers lost these before the filter" }
    shed_packets: { $ref: "#/components/schemas/OptionalCount", description: "Admission control dropped these" }
    missing_evidence: { type: array, items: { type: string } }
    suggested_match: { anyOf: [{ $ref: "#/components/schemas/Match" }, { type: "null" }] }
AttackList:
  type: object
  required: [attacks, active_count, unreachable_sites]
  properties:
    attacks: { type: array, items: { $ref: "#/components/schemas/Attack" } }
    active_count: { $ref: "#/components/schemas/Count" }
    unreachable_sites: { type: array, items: { type: string } }
    is_truncated: { type: boolean }
    incomplete_sites:
      type: array
      description: The sites whose records start later than the interval, or in which over 1000 entries match
      items: { type: object, properties: { name: { type: string }, complete_since_unix_ms: { $ref: "#/components/schemas/Count" } } }
HistoryEntry:
  type: object
  required: [time_unix_ms, revision, category, type]
  properties:
    time_unix_ms: { $ref: "#/components/schemas/Count" }
    revision: { $ref: "#/components/schemas/OptionalCount" }
    category: { $ref: "#/components/schemas/Category" }
    type:
      type: string
      description: >-
        In the category attack: attack_started, attack_updated or attack_ended, with attack.
        In operator (which has every withdrawal) and automatic (which has no renewals): an event's type, with rule.
        In policy: policy, or policy_loaded for that of a snapshot, with policy and author.
        Also in policy, with message and author: override, mode, suppression, revocation, blackhole, capture, log,
        snapshot, gap, and at feature level 1 request.
        In evidence, which is listed only if the query names it: evidence, with headers
    message: { type: string }
    rule: { $ref: "#/components/schemas/Rule" }
    attack: { $ref: "#/components/schemas/Attack" }
    headers: { type: array, items: { type: object } }
    list_digests: { type: object, additionalProperties: { type: string }, description: "The hash of each list of over 16 entries, which policy omits. message has its length and its changes" }
    policy: { $ref: "#/components/schemas/Policy" }
    author: { anyOf: [{ $ref: "#/components/schemas/Author" }, { type: "null" }] }
HistoryPage:
  type: object
  required: [entries, next_cursor]
  properties:
    entries: { type: array, items: { $ref: "#/components/schemas/HistoryEntry" } }
    next_cursor: { type: [string, "null"] }
    live_rules: { type: array, items: { $ref: "#/components/schemas/Rule" }, description: "With since_unix_ms, the rules that were live throughout the interval" }
    has_more_live_rules: { type: boolean }
    has_omissions: { type: boolean }
    recorded_since_unix_ms: { $ref: "#/components/schemas/OptionalCount" }
Policy:
  type: object
  additionalProperties: false
  properties:
    protected_prefixes: { type: array, items: { $ref: "#/components/schemas/Prefix" } }
    threshold_pps: { $ref: "#/components/schemas/Rate" }
    threshold_bps: { $ref: "#/components/schemas/OptionalRate" }
    fleet_threshold_pps: { $ref: "#/components/schemas/OptionalRate" }
    tunnel_sources: { type: array, items: { type: string } }
    reaction_test: { enum: ["off", peers, all], default: "off" }
    overload_pps: { $ref: "#/components/schemas/Rate" }
    rule_limit: { type: integer, minimum: 1, maximum: 1200000, default: 100000 }
    rule_ttl_s: { type: number, minimum: 1, maximum: 604800, default: 60 }
    suppress_s: { type: number, minimum: 0, maximum: 604800, default: 600 }
    mode: { $ref: "#/components/schemas/Mode" }
    site_overrides: { type: array, items: { $ref: "#/components/schemas/SitePolicy" } }
    prefix_overrides: { type: array, items: { $ref: "#/components/schemas/PrefixPolicy" } }
SitePolicy:
  type: object
  additionalProperties: false
  required: [site]
  properties:
    site: { $ref: "#/components/schemas/Count" }
    mode: { anyOf: [{ $ref: "#/components/schemas/Mode" }, { type: "null" }] }
    threshold_pps: { $ref: "#/components/schemas/OptionalRate" }
    threshold_bps: { $ref: "#/components/schemas/OptionalRate" }
    overload_pps: { $ref: "#/components/schemas/OptionalRate" }
PrefixPolicy:
  type: object
  additionalProperties: false
  required: [prefix]
  properties:
    prefix: { $ref: "#/components/schemas/Prefix" }
    threshold_pps: { $ref: "#/components/schemas/OptionalRate" }
    threshold_bps: { $ref: "#/components/schemas/OptionalRate" }
    mode: { anyOf: [{ $ref: "#/components/schemas/Mode" }, { type: "null" }] }
Override:
  type: object
  required: [scope, target, author, created_at_unix_ms]
  properties:
    scope: { enum: [server, site] }
    target: { type: string }
    match: { anyOf: [{ $ref: "#/components/schemas/Match" }, { type: "null" }] }
    author: { $ref: "#/components/schemas/Author" }
    created_at_unix_ms: { $ref: "#/components/schemas/Count" }
Upstream:
  type: object
  required: [site, name, uplink_bps, received_bps, is_uplink_full, is_dry_run, peers, routes, blackholes, refusals, sessions, candidates]
  properties:
    site: { $ref: "#/components/schemas/Count" }
    name: { type: string }
    uplink_bps: { type: [integer, "null"] }
    received_bps: { type: [integer, "null"], description: "In the last second, with Ethernet's framing" }
    is_uplink_full: { type: boolean }
    is_dry_run: { type: boolean }
    peers: { type: array, items: { type: string } }
    routes:
      type: array
      items:
        type: object
        required: [match, limit_bps, arriving_bps, age_ms, rule_id, rule_match]
        properties:
          match:
            type: object
            description: The fields of a match as text, with a comma between ranges
            additionalProperties: { type: string }
          limit_bps: { $ref: "#/components/schemas/Count" }
          arriving_bps: { $ref: "#/components/schemas/Count" }
          age_ms: { $ref: "#/components/schemas/Count" }
          rule_id: { $ref: "#/components/schemas/RuleId" }
          rule_match: { $ref: "#/components/schemas/Match" }
    blackholes: { type: array, items: { type: string } }
    refusals:
      type: array
      items:
        type: object
        required: [rule_id, rule_match, reason]
        properties:
          rule_id: { $ref: "#/components/schemas/RuleId" }
          rule_match: { $ref: "#/components/schemas/Match" }
          reason: { type: string }
    sessions:
      type: array
      items:
        type: object
        required: [server, name, peer, state, route_count, rejected_routes, error]
        properties:
          server: { $ref: "#/components/schemas/Count" }
          name: { type: string }
          peer: { type: string }
          state: { enum: [idle, connect, open_sent, open_confirm, established] }
          route_count: { $ref: "#/components/schemas/Count" }
          rejected_routes: { type: array, items: { type: string } }
          error: { type: [string, "null"] }
    candidates:
      type: array
      description: The servers that may connect to a router while all current ones run, in order
      items:
        type: object
        required: [server, name]
        properties:
          server: { $ref: "#/components/schemas/Count" }
          name: { type: string }
OverrideList:
  type: object
  required: [overrides]
  properties:
    overrides: { type: array, items: { $ref: "#/components/schemas/Override" } }
    is_durable: { type: boolean, description: "After a change, false if the write to this server's disk failed or took over 3 s. The change is in force either way, and the write is retried" }
Suppression:
  type: object
  required: [id, match, expires_at_unix_ms, author]
  properties:
    id: { $ref: "#/components/schemas/RuleId" }
    match: { $ref: "#/components/schemas/Match" }
    expires_at_unix_ms: { $ref: "#/components/schemas/Count" }
    author: { $ref: "#/components/schemas/Author" }
SuppressionList:
  type: object
  required: [suppressions]
  properties:
    suppressions: { type: array, items: { $ref: "#/components/schemas/Suppression" } }
Revocation:
  type: object
  required: [server, name]
  properties:
    server: { $ref: "#/components/schemas/Count" }
    name: { type: [string, "null"] }
RevocationList:
  type: object
  required: [revocations]
  properties:
    revocations: { type: array, items: { $ref: "#/components/schemas/Revocation" } }
Alert:
  type: object
  required: [code, message]
  properties:
    code: { type: string }
    message: { type: string }
SampleSource:
  type: object
  required: [kind, name, sample_count]
  properties:
    kind: { enum: [data_plane, sflow, ipfix] }
    name: { type: string }
    sample_count: { $ref: "#/components/schemas/Count", description: "For the kernel filter, that of all interfaces together" }
    fallback_reason: { type: [string, "null"] }
Status:
  type: object
  required: [ready, revision, log_connected]
  properties:
    ready: { type: boolean }
    revision: { $ref: "#/components/schemas/Count", description: "It is 0 while a restarted server holds back the global drop rules" }
    log_connected: { type: boolean }
    name: { type: string }
    site_name: { type: string }
    version: { type: string }
    server: { $ref: "#/components/schemas/Count" }
    site: { $ref: "#/components/schemas/Count" }
    enforcement: { enum: [none, local, full] }
    token: { type: object, description: Only for a token with prefixes; an item of TokenList }
    mode: { anyOf: [{ $ref: "#/components/schemas/Mode" }, { type: "null" }], description: "Null until the server has a policy" }
    log_age_ms: { $ref: "#/components/schemas/OptionalCount" }
    rule_count: { $ref: "#/components/schemas/Count" }
    local_rule_count: { $ref: "#/components/schemas/Count" }
    attack_count: { $ref: "#/components/schemas/Count" }
    override_count: { $ref: "#/components/schemas/Count" }
    packets_passed: { $ref: "#/components/schemas/Count" }
    packets_dropped: { $ref: "#/components/schemas/Count" }
    packets_shed: { $ref: "#/components/schemas/Count" }
    site_member_count: { $ref: "#/components/schemas/Count" }
    last_event_sequence: { $ref: "#/components/schemas/Count" }
    sample_sources: { type: array, items: { $ref: "#/components/schemas/SampleSource" } }
    data_planes: { type: array, items: { type: string } }
    alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
    key_generation: { type: integer }
    accepted_key_generations: { type: array, items: { type: integer } }
Rates:
  type: object
  required: [passed_pps, dropped_pps, passed_bps, dropped_bps]
  properties:
    passed_pps: { $ref: "#/components/schemas/Count" }
    dropped_pps: { $ref: "#/components/schemas/Count" }
    passed_bps: { $ref: "#/components/schemas/Count" }
    dropped_bps: { $ref: "#/components/schemas/Count" }
    allowed_pps: { $ref: "#/components/schemas/Count", description: "Like observed_pps and suppressed_pps, a part of passed_pps" }
    observed_pps: { $ref: "#/components/schemas/Count", description: "A rule matches, but nothing drops" }
    suppressed_pps: { $ref: "#/components/schemas/Count" }
Site:
  type: object
  required: [site, name, server_count, reachable, error]
  properties:
    site: { $ref: "#/components/schemas/Count" }
    name: { type: string }
    reachable: { type: boolean }
    error: { type: [string, "null"] }
    server_count: { $ref: "#/components/schemas/Count" }
    member_count: { $ref: "#/components/schemas/Count" }
    ready_count: { $ref: "#/components/schemas/Count" }
    current_count: { $ref: "#/components/schemas/Count", description: "The servers that were level with the log within the last 1.5 s" }
    missing_servers: { type: array, items: { type: string }, description: "Their names. All of them if the site is unreachable" }
    min_revision: { $ref: "#/components/schemas/Count" }
    max_revision: { $ref: "#/components/schemas/Count" }
    lag_revisions: { $ref: "#/components/schemas/Count" }
    attack_count: { $ref: "#/components/schemas/Count" }
    log_age_ms: { $ref: "#/components/schemas/OptionalCount", description: "That of the answering server" }
    traffic: { $ref: "#/components/schemas/Rates" }
    alerts: { type: array, items: { $ref: "#/components/schemas/Alert" }, description: "Those of all its servers" }
Host:
  type: object
  required: [server, name, reachable, error]
  description: An agent or a replica. The optional keys are present if it is reachable and they apply to its role
  properties:
    server: { $ref: "#/components/schemas/Count" }
    revision: { $ref: "#/components/schemas/Count" }
    name: { type: string }
    version: { type: string }
    reachable: { type: boolean }
    ready: { type: boolean }
    log_connected: { type: boolean }
    is_leader: { type: boolean }
    is_voter: { type: boolean }
    error: { type: [string, "null"] }
    log_age_ms: { $ref: "#/components/schemas/OptionalCount" }
    alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
    key_generation: { $ref: "#/components/schemas/OptionalCount" }
Fleet:
  type: object
  required: [revision, sites, replicas]
  properties:
    revision: { $ref: "#/components/schemas/Count" }
    server_count: { $ref: "#/components/schemas/Count" }
    ready_count: { $ref: "#/components/schemas/Count" }
    current_count: { $ref: "#/components/schemas/Count" }
    missing_server_count: { $ref: "#/components/schemas/Count" }
    unreachable_site_count: { $ref: "#/components/schemas/Count" }
    max_lag_revisions: { $ref: "#/components/schemas/Count" }
    attack_count: { $ref: "#/components/schemas/Count" }
    traffic: { $ref: "#/components/schemas/Rates" }
    sites: { type: array, items: { $ref: "#/components/schemas/Site" } }
    replicas: { type: array, items: { $ref: "#/components/schemas/Host" } }
    alerts: { type: object, additionalProperties: { type: array, items: { type: string } }, description: "The sites that have each code" }
FleetRules:
  type: object
  required: [rules, is_truncated, unreachable_sites]
  properties:
    rules: { type: array, items: { $ref: "#/components/schemas/Rule" } }
    is_truncated: { type: boolean }
    unreachable_sites: { type: array, items: { type: string } }
Victim:
  type: object
  required: [victim, status, attack_id, sites, status_sites, excess_pps, passed_pps, dropped_pps]
  properties:
    victim: { $ref: "#/components/schemas/Prefix" }
    status: { $ref: "#/components/schemas/Attack/properties/status" }
    attack_id: { $ref: "#/components/schemas/AttackId" }
    sites: { type: array, items: { $ref: "#/components/schemas/Count" } }
    status_sites: { type: array, items: { $ref: "#/components/schemas/Count" }, description: "The sites that have the worst status" }
    excess_pps: { $ref: "#/components/schemas/Count" }
    passed_pps: { $ref: "#/components/schemas/Count" }
    dropped_pps: { $ref: "#/components/schemas/Count" }
VictimList:
  type: object
  required: [victims, unreachable_sites]
  properties:
    victims: { type: array, items: { $ref: "#/components/schemas/Victim" } }
    unreachable_sites: { type: array, items: { type: string } }
SiteServers:
  type: object
  required: [site, name, servers]
  properties:
    site: { $ref: "#/components/schemas/Count" }
    name: { type: string }
    servers: { type: array, items: { $ref: "#/components/schemas/Host" } }
Traffic:
  type: object
  required: [end_unix_ms, interval_ms, passed_pps, dropped_pps]
  properties:
    end_unix_ms: { $ref: "#/components/schemas/Count" }
    interval_ms: { $ref: "#/components/schemas/Count" }
    passed_pps: { type: array, items: { $ref: "#/components/schemas/Count" } }
    dropped_pps: { type: array, items: { $ref: "#/components/schemas/Count" } }
Directory:
  type: object
  required: [sites]
  properties:
    sites:
      type: array
      items:
        type: object
        required: [id, name, hosts]
        properties:
          id: { type: integer }
          name: { type: string }
          labels: { type: array, items: { type: string } }
          hosts:
            type: array
            items:
              type: object
              required: [name, role, server, address]
              properties:
                name: { type: string }
                role: { enum: [agent, replica] }
                server: { type: integer }
                address: { type: string }
FeedList:
  type: object
  required: [feeds]
  properties:
    has_unfinished_list: { type: boolean, description: This server was cut off while a long list was written }
    feeds:
      type: array
      items:
        type: object
        properties:
          name: { type: string }
          rule_count: { type: integer }
          last_added_at_unix_ms: { type: integer }
          author: { $ref: "#/components/schemas/Author" }
FeedReply:
  type: object
  required: [rule_count, changes]
  properties:
    rule_count: { type: integer }
    changes: { type: object, properties: { added: { type: integer }, updated: { type: integer }, removed: { type: integer } } }
    revision: { type: integer, description: Absent after a dry run }
BlackholeReply:
  type: object
  required: [revision, mode]
  properties:
    revision: { $ref: "#/components/schemas/Count" }
    mode: { enum: [enforce, observe], description: The address's mode at this server. A site that observes it announces no route }
SetAddresses:
  type: object
  required: [addresses]
  properties:
    addresses: { type: array, items: { $ref: "#/components/schemas/Addresses" } }
SetRequest:
  type: object
  additionalProperties: false
  required: [addresses]
  properties:
    addresses: { type: array, minItems: 1, maxItems: 2000000, items: { $ref: "#/components/schemas/Addresses" } }
    confirm_broad: { type: boolean, description: Required if the addresses make a rule that uses the set broad }
    dry_run: { type: boolean }
SetReply:
  type: object
  required: [entry_count, range_count]
  properties:
    entry_count: { $ref: "#/components/schemas/Count" }
    range_count: { $ref: "#/components/schemas/Count" }
    revision: { type: integer, description: Absent in a dry run }
SetList:
  type: object
  required: [sets]
  properties:
    sets:
      type: array
      items:
        type: object
        required: [name, entry_count, range_count, rule_count, updated_at_unix_ms, author]
        properties:
          name: { type: string }
          entry_count: { $ref: "#/components/schemas/Count" }
          range_count: { type: integer, description: After adjacent entries have been joined }
          rule_count: { $ref: "#/components/schemas/Count" }
          updated_at_unix_ms: { $ref: "#/components/schemas/Count" }
          author: { anyOf: [{ $ref: "#/components/schemas/Author" }, { type: "null" }] }
BlackholeRequest:
  type: object
  additionalProperties: false
  required: [ttl_s]
  properties:
    ttl_s: { type: number, exclusiveMinimum: 0 }
BlackholeList:
  type: object
  required: [blackholes]
  properties:
    blackholes:
      type: array
      items:
        type: object
        required: [address, created_at_unix_ms, expires_at_unix_ms, author]
        properties:
          address: { type: string }
          created_at_unix_ms: { type: integer }
          expires_at_unix_ms: { type: integer }
          author: { $ref: "#/components/schemas/Author" }
TokenRequest:
  type: object
  additionalProperties: false
  required: [name, access]
  properties:
    name: { type: string, maxLength: 64 }
    access: { enum: [read_only, operator] }
    prefixes: { type: array, minItems: 1, maxItems: 256, items: { type: string } }
    ttl_s: { type: number, exclusiveMinimum: 0, default: 7776000 }
    rule_quota:
      type: integer
      minimum: 0
      description: >-
        The most live rules and allowlist entries. The default is 1000 with prefixes. A change that does not raise
        that count always fits. Quotas, and read-only tokens with prefixes, need feature level 4
TokenReply:
  type: object
  required: [name, token, ttl_s, revision]
  properties:
    name: { type: string }
    token: { type: string, description: The secret. It is not stored }
    ttl_s: { type: integer }
    rule_quota: { type: [integer, "null"] }
    revision: { type: integer }
TokenList:
  type: object
  required: [tokens]
  properties:
    tokens:
      type: array
      items:
        type: object
        properties:
          name: { type: string }
          access: { enum: [read_only, operator] }
          prefixes: { type: array, items: { type: string } }
          rule_quota: { type: [integer, "null"] }
          rule_count: { type: integer }
          created_at_unix_ms: { type: integer }
          expires_at_unix_ms: { type: integer }
          author: { $ref: "#/components/schemas/Author" }
FeatureLevel:
  type: object
  required: [level, latest_level, unconfirmed_servers]
  properties:
    level: { type: integer }
    latest_level: { type: integer }
    unconfirmed_servers: { type: array, items: { type: string } }
RaiseRequest:
  type: object
  additionalProperties: false
  properties:
    force: { type: boolean, description: Proceed even if servers do not confirm the level }
TopRequest:
  type: object
  additionalProperties: false
  properties:
    match: { $ref: "#/components/schemas/Match" }
    site: { type: [string, "null"], description: "A name or a number. Without it and all_sites, only this server answers" }
    all_sites: { type: boolean }
    by:
      type: [array, "null"]
      minItems: 1
      maxItems: 6
      uniqueItems: true
      default: [dst_addr, protocol, dst_port]
      description: dns_name and payload_prefix need an operator's token without prefixes
      items: { enum: [dst_addr, src_addr, src_prefix, protocol, src_port, dst_port, length, ttl, tcp_window, icmp_type, icmp_code, fragment, payload_prefix, tcp_flags, connection, dns_name] }
    limit: { type: [integer, "null"], minimum: 1, maximum: 200, default: 20 }
    duration_ms: { type: [integer, "null"], minimum: 100, maximum: 10000, default: 1000 }
CaptureRequest:
  type: object
  additionalProperties: false
  properties:
    match: { $ref: "#/components/schemas/Match" }
    site: { type: [string, "null"], description: "A name or a number. Without it and all_sites, only this server answers" }
    all_sites: { type: boolean }
    count: { type: [integer, "null"], minimum: 1, maximum: 100000, default: 10000 }
    duration_ms: { type: [integer, "null"], minimum: 100, maximum: 600000, default: 30000 }
TopRates:
  type: object
  required: [pps, bps, dropped_pps]
  properties:
    pps: { type: number, description: Includes dropped packets }
    bps: { $ref: "#/components/schemas/Count" }
    dropped_pps: { type: number }
Top:
  type: object
  required: [rows, total, server_count, unreachable_sites, incomplete_sites, missing_servers, warnings]
  properties:
    rows:
      type: array
      description: Heaviest first
      items:
        type: object
        required: [key, pps, bps, dropped_pps]
        properties:
          key: { type: object, additionalProperties: { type: [string, integer, "null"] }, description: "A value for each of by; null if the packets lack the field" }
          pps: { type: number }
          bps: { $ref: "#/components/schemas/Count" }
          dropped_pps: { type: number }
    total: { $ref: "#/components/schemas/TopRates" }
    server_count: { $ref: "#/components/schemas/OptionalCount", description: The servers that answered. Null for a token with prefixes }
    unreachable_sites: { type: array, items: { type: string } }
    incomplete_sites: { type: array, items: { type: string }, description: The sites at which some servers did not answer }
    missing_servers:
      type: [array, "null"]
      description: Those servers. Null for a token with prefixes
      items: { type: object, required: [name, error], properties: { name: { type: string }, error: { type: string } } }
    warnings: { type: array, items: { type: string }, description: One sentence for each thing that the answer lacks }
