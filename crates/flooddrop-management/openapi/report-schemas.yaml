# The components.schemas of reports.
PacketTotals:
  type: object
  required: [dropped_packets, passed_packets, would_drop_packets]
  properties:
    dropped_packets: { $ref: "#/components/schemas/Count" }
    passed_packets: { $ref: "#/components/schemas/Count" }
    would_drop_packets: { $ref: "#/components/schemas/Count", description: The part of passed_packets that rules would have dropped if they had been enforced }
Incident:
  type: object
  description: The attacks on nested victims at the same time, over all sites. Its figures are null if each of them also hit destinations outside the token's prefixes
  required: [victim, sites, active, status, started_at_unix_ms, ended_at_unix_ms, duration_ms, attack_count, attack_id, has_other_victims, peak_pps, peak_bps, dropped_packets, passed_packets, would_drop_packets]
  properties:
    victim: { $ref: "#/components/schemas/Prefix" }
    sites: { type: array, items: { type: string } }
    active: { type: boolean }
    status: { $ref: "#/components/schemas/Attack/properties/status", description: The worst among its attacks }
    started_at_unix_ms: { $ref: "#/components/schemas/Count" }
    ended_at_unix_ms: { $ref: "#/components/schemas/OptionalCount" }
    duration_ms: { $ref: "#/components/schemas/Count" }
    attack_count: { $ref: "#/components/schemas/Count" }
    attack_id: { $ref: "#/components/schemas/AttackId", description: The largest attack with that status }
    has_other_victims: { type: boolean }
    peak_pps: { $ref: "#/components/schemas/OptionalCount", description: The highest sum of the peaks of simultaneous attacks }
    peak_bps: { $ref: "#/components/schemas/OptionalCount" }
    dropped_packets: { $ref: "#/components/schemas/OptionalCount" }
    passed_packets: { $ref: "#/components/schemas/OptionalCount", description: The excess over the baseline that passed }
    would_drop_packets: { $ref: "#/components/schemas/OptionalCount" }
    shed_packets: { $ref: "#/components/schemas/OptionalCount", description: The part of passed_packets that admission control dropped }
Report:
  type: object
  required: [since_unix_ms, until_unix_ms, prefix, rule, incident_count, total, incidents, series, top_sources, top_passed, rules, has_more_rules, complete_since_unix_ms, server_count, unreachable_sites, incomplete_sites, missing_servers, warnings]
  properties:
    since_unix_ms: { $ref: "#/components/schemas/Count" }
    until_unix_ms: { $ref: "#/components/schemas/Count" }
    prefix: { type: [string, "null"] }
    rule: { type: [string, "null"] }
    incident_count: { $ref: "#/components/schemas/Count", description: "Like total and series, it includes the incidents beyond limit" }
    total: { $ref: "#/components/schemas/PacketTotals" }
    incidents: { type: array, items: { $ref: "#/components/schemas/Incident" }, description: "The ongoing ones, then the latest" }
    series:
      type: [object, "null"]
      description: The incidents' packets in up to 240 consecutive intervals. Null without an incident
      required: [start_unix_ms, interval_ms, dropped_packets, passed_packets, would_drop_packets]
      properties:
        start_unix_ms: { $ref: "#/components/schemas/Count" }
        interval_ms: { $ref: "#/components/schemas/Count" }
        dropped_packets: { type: array, items: { $ref: "#/components/schemas/Count" } }
        passed_packets: { type: array, items: { $ref: "#/components/schemas/Count" } }
        would_drop_packets: { type: array, items: { $ref: "#/components/schemas/Count" } }
    top_sources:
      type: array
      description: The 10 heaviest sources of the sampled packets to the victims. The totals are lower bounds
      items:
        type: object
        required: [src_addr, dropped_packets, passed_packets]
        properties:
          src_addr: { type: string }
          dropped_packets: { $ref: "#/components/schemas/Count" }
          passed_packets: { $ref: "#/components/schemas/Count" }
    top_passed:
      type: array
      description: The 10 heaviest ports among those packets that passed, legitimate ones included. A packet counts for each of its ports
      items:
        type: object
        required: [match, passed_packets]
        properties:
          match: { $ref: "#/components/schemas/Match" }
          passed_packets: { $ref: "#/components/schemas/Count" }
    rules:
      type: array
      description: The 250 busiest rules of each origin, live or ended. A global rule includes its local copies
      items:
        $ref: "#/components/schemas/PacketTotals"
        required: [id, origin, action, match, sites, first_matched_at_unix_ms, last_matched_at_unix_ms]
        properties:
          id: { $ref: "#/components/schemas/RuleId" }
          origin: { enum: [operator, automatic, null] }
          action: { enum: [drop, challenge, rate_limit, null] }
          pps: { $ref: "#/components/schemas/Count" }
          per_source: { const: true }
          match: { anyOf: [{ $ref: "#/components/schemas/Match" }, { type: "null" }], description: Null if every server lost the rule before it recorded the packets }
          sites: { type: array, items: { type: string } }
          first_matched_at_unix_ms: { $ref: "#/components/schemas/Count" }
          last_matched_at_unix_ms: { $ref: "#/components/schemas/Count" }
    has_more_rules: { type: boolean }
    complete_since_unix_ms: { $ref: "#/components/schemas/OptionalCount", description: The time since which every site that answered has its attacks }
    server_count: { $ref: "#/components/schemas/Top/properties/server_count" }
    unreachable_sites: { $ref: "#/components/schemas/Top/properties/unreachable_sites" }
    incomplete_sites: { $ref: "#/components/schemas/Top/properties/incomplete_sites" }
    missing_servers: { $ref: "#/components/schemas/Top/properties/missing_servers" }
    warnings: { $ref: "#/components/schemas/Top/properties/warnings" }
PastExplainRequest:
  type: object
  additionalProperties: false
  required: [packet]
  properties:
    packet: { $ref: "#/components/schemas/Match" }
    at_unix_ms: { $ref: "#/components/schemas/Count", description: "With this or site, the answer comes from the history. The default is now" }
    site: { type: string, description: The default is this server's }
PastExplanation:
  type: object
  required: [verdict, reason, packet, rule, other_rules, at_unix_ms, site_name, warnings]
  properties:
    verdict: { $ref: "#/components/schemas/Verdict" }
    reason: { $ref: "#/components/schemas/Explanation/properties/reason" }
    packet: { $ref: "#/components/schemas/Match" }
    rule: { $ref: "#/components/schemas/Explanation/properties/rule" }
    other_rules: { type: array, items: { $ref: "#/components/schemas/Rule" }, description: Up to about 1000 other rules of that time for the packet's addresses }
    at_unix_ms: { $ref: "#/components/schemas/Count" }
    site_name: { type: string }
    warnings: { type: array, items: { type: string }, description: Empty if the history of that time is complete }
