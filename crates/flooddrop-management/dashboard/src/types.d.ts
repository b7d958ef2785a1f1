// The parts of the API's replies that the dashboard reads. /openapi.json describes them in full.

export type Tone = "good" | "warning" | "critical" | "neutral";
export type Match = Record<string, string | number>;

export interface Alert {
  code: string;
  message: string;
}

export interface Author {
  site: number;
  server: number;
  user: string | null;
  reason: string | null;
  token?: string | null;
}

export interface Rates {
  passed_pps: number;
  dropped_pps: number;
  passed_bps: number;
  dropped_bps: number;
  suppressed_pps: number;
}

export interface Evidence {
  victim: string | null;
  rate_pps: number | null;
  baseline_pps: number | null;
  threshold_pps: number;
  sample_count: number;
  matched_sample_count: number;
  baseline_sample_count: number;
  matched_baseline_sample_count: number;
  example_headers: Match[];
  factors?: { name: string; points: number }[];
}

export interface Rule {
  id: string;
  version: number;
  scope: string;
  origin: string;
  action: "allow" | "challenge" | "drop" | "rate_limit";
  pps?: number;
  per_source?: boolean;
  match: Match;
  mode: string;
  rule_mode?: string;
  copy_id?: string;
  sites?: number[];
  feed?: string | null;
  created_at_unix_ms: number;
  expires_at_unix_ms: number | null;
  counters: { packets: number };
  author: Author;
  evidence: Evidence | null;
}

export interface Attack {
  site_name?: string;
  id: string;
  site: number;
  victim: string;
  active: boolean;
  status: string;
  started_at_unix_ms: number;
  duration_ms: number;
  peak_pps: number | null;
  peak_bps: number | null;
  status_reason: string;
  dropped_packets: number | null;
  passed_packets: number | null;
  observed_packets: number | null;
  lost_packets: number | null;
  shed_packets: number | null;
  missing_evidence: string[];
  suggested_match: Match | null;
  matches: Match[];
  evidence: Evidence;
}

export interface AttackList {
  attacks: Attack[];
  active_count: number;
  is_truncated: boolean;
  unreachable_sites: string[];
  incomplete_sites: { name: string; complete_since_unix_ms: number }[];
}

export interface Victim {
  victim: string;
  status: string;
  attack_id: string;
  sites: number[];
  status_sites: number[];
  excess_pps: number;
  passed_pps: number;
  dropped_pps: number;
}

export interface Suppression {
  id: string;
  match: Match;
  expires_at_unix_ms: number;
  author: Author;
}

export interface HistoryPage {
  entries: HistoryEntry[];
  next_cursor: string | null;
  live_rules: Rule[];
  has_more_live_rules: boolean;
  recorded_since_unix_ms: number | null;
}

export interface HistoryEntry {
  policy?: Record<string, unknown>;
  time_unix_ms: number;
  type: string;
  rule?: Rule;
  attack?: Attack;
  message?: string;
  author?: Author | null;
}

export interface Token {
  name: string;
  prefixes: string[];
}

export interface Status {
  /** Set only for a token with prefixes, whose status has nothing of the server but its site. */
  token?: Token;
  name: string;
  version: string;
  rule_count: number;
  local_rule_count: number;
  site_name: string;
}

interface SiteIdentity {
  site: number;
  name: string;
  missing_servers: string[];
  server_count: number;
}

export interface UnreachableSite extends SiteIdentity {
  reachable: false;
  error: string;
}

export interface ReachableSite extends SiteIdentity {
  reachable: true;
  current_count: number;
  lag_revisions: number;
  attack_count: number;
  traffic: Rates;
  alerts: Alert[];
}
export type Site = ReachableSite | UnreachableSite;

export interface Host {
  name: string;
  reachable: boolean;
  error: string | null;
  ready?: boolean;
  revision?: number;
  alerts?: Alert[];
}

export interface Replica extends Host {
  is_leader?: boolean;
}

export interface Server extends Host {
  log_connected?: boolean;
  version?: string;
}

export interface Fleet {
  revision: number;
  server_count: number;
  current_count: number;
  missing_server_count: number;
  unreachable_site_count: number;
  max_lag_revisions: number;
  attack_count: number;
  traffic: Rates;
  alerts: Record<string, string[]>;
  sites: Site[];
  replicas: Replica[];
}

export interface Traffic {
  end_unix_ms: number;
  interval_ms: number;
  passed_pps: number[];
  dropped_pps: number[];
  would_drop_pps?: number[];
}

export interface TopRates {
  pps: number;
  bps: number;
  dropped_pps: number;
}

export interface TopRow extends TopRates {
  key: Record<string, string | number | null>;
}

export interface Top {
  rows: TopRow[];
  total: TopRates;
  warnings: string[];
}

export interface PacketTotals {
  dropped_packets: number;
  passed_packets: number;
  would_drop_packets: number;
}

export interface Incident extends Record<keyof PacketTotals, number | null> {
  victim: string;
  sites: string[];
  active: boolean;
  status: string;
  started_at_unix_ms: number;
  ended_at_unix_ms: number | null;
  duration_ms: number;
  attack_id: string;
  has_other_victims: boolean;
  peak_pps: number | null;
}

export interface RuleTotals extends PacketTotals {
  id: string;
  origin: string | null;
  action: string | null;
  match: Match | null;
  sites: string[];
  last_matched_at_unix_ms: number;
}

export interface Report {
  incident_count: number;
  total: PacketTotals;
  incidents: Incident[];
  series:
    ({ start_unix_ms: number; interval_ms: number } & Record<keyof PacketTotals, number[]>) | null;
  top_sources: { src_addr: string; dropped_packets: number; passed_packets: number }[];
  top_passed: { match: Match; passed_packets: number }[];
  rules: RuleTotals[];
  warnings: string[];
}
