//! Each list has the action of its import. `@A` and `@B` stand for two addresses.

use crate::address_list::{ListOptions, parse_address_list};

#[derive(Clone, Copy, Debug, PartialEq)]
enum ImportResult {
    Accepted,
    NeedsColumn,
    Refused,
}

use ImportResult::{Accepted, NeedsColumn, Refused};

#[rustfmt::skip]
const LISTS: &[(ImportResult, &str, &str)] = &[
    // Keys and titles.
    (Refused, "drop", r#"{"allowList":["@A"],"blockList":["@B"]}"#),
    (Refused, "drop", r#"{"office_allowlist":{"hosts":["@A"]}}"#),
    (Refused, "drop", r#"{"allowedIPs":["@A"]}"#),
    (Refused, "drop", "Allowed hosts\nip,owner\n@A,a"),
    (Refused, "allow", r#"{"banned_ips":["@A"]}"#),
    (Refused, "allow", r#"{"blocked":["@A"]}"#),
    (Refused, "allow", r#"{"block":["@A"]}"#),
    (Refused, "allow", r#"{"ip_block_list":["@A"]}"#),
    (NeedsColumn, "allow", r#"{"block_rules":["@A","@B"]}"#),
    (NeedsColumn, "allow", r#"{"ips_to_block":["@A"]}"#),
    (NeedsColumn, "drop", r#"{"good":["@A"],"bad":["@B"]}"#),
    (NeedsColumn, "drop", r#"{"errors":[{"ip":"@A"}]}"#),
    (NeedsColumn, "drop", r#"{"we_never_block":["@A"]}"#),
    (NeedsColumn, "drop", r#"{"ips_not_to_block":["@A"]}"#),
    (NeedsColumn, "drop", r#"{"ips_to_block":["@A"],"block_later":["@B"]}"#),
    (NeedsColumn, "drop", r#"{"blocked":["@A"],"block_exemptions":["@B"]}"#),
    (NeedsColumn, "drop", r#"{"geo_block":{"bad":["@A"],"good":["@B"]}}"#),
    (NeedsColumn, "drop", r#"{"blocklist":{"ips":["@A"],"skip":["@B"]}}"#),
    (Accepted, "drop", r#"{"our_blocklist":{"hosts":["@A"],"networks":["@B"]}}"#),
    (Accepted, "drop", r#"{"block_rules":["@A","@B"]}"#),
    (Accepted, "drop", r#"{"blocked_hosts":["@A"],"blocked_networks":["@B"],"allowed":[]}"#),
    (Accepted, "allow", r#"{"addresses":["@A"],"ipv6_addresses":["2001:db8::/32"]}"#),
    (Accepted, "allow", r#"{"CidrBlockSet":[{"CidrBlock":"@A"}]}"#),
    (Accepted, "allow", r#"{"netblocks":["@A"]}"#),
    (Accepted, "allow", "Office IP block,action\n@A,pass"),
    // Columns that are named after another action.
    (Refused, "drop", r#"[{"ip":"@A","isWhitelisted":true}]"#),
    (Refused, "drop", "ip,whitelisted\n@A,\n@B,yes"),
    (NeedsColumn, "drop", "whitelist,blacklist\n@A,"),
    (NeedsColumn, "drop", "ip,whitelisted_by\n@A,\n@B,alice"),
    (NeedsColumn, "drop", "ip,whitelisted_by\n@A,bob\n@B,alice"),
    (NeedsColumn, "drop", "ip,allowlisted_at\n@A,\n@B,2027-01-01"),
    (NeedsColumn, "drop", "ip,whitelist_reason\n@A,\n@B,our office"),
    (NeedsColumn, "drop", "ip,unbanned_at\n@A,\n@B,2027-01-01"),
    (NeedsColumn, "drop", "ip,deleted_at\n@A,NULL\n@B,2027-01-01"),
    (Refused, "drop", "ip,block_disabled\n@A,true"),
    (NeedsColumn, "drop", "ip,should_not_block\n@A,true"),
    (NeedsColumn, "drop", "ip,user,pass\n@A,root,123456\n@B,admin,admin"),
    (NeedsColumn, "drop", "ip,user,pass\n@A,root,pass"),
    (NeedsColumn, "allow", "ip,banned_at\n@A,2027-01-01"),
    (Accepted, "drop", r#"[{"ip":"@A","isWhitelisted":false}]"#),
    (Accepted, "drop", "ip,whitelisted\n@A,None\n@B,False"),
    (Accepted, "drop", "ip,deleted_at,whitelisted_by\n@A,NULL,\n@B,\\N,-"),
    // Columns that are named after the import's action.
    (Refused, "drop", r#"[{"ip":"@A","blocked":false}]"#),
    (Refused, "drop", "src_addr,enabled\n@A,0"),
    (Refused, "drop", "IP,Is Enabled\n@A,true\n@B,false"),
    (Refused, "drop", r#"[{"ip":"@A","isEnabled":true},{"ip":"@B","isEnabled":false}]"#),
    (Refused, "drop", r#"[{"ip":"@A","is_enabled":true},{"ip":"@B","is_enabled":false}]"#),
    (Refused, "allow", "ip,allowed\n@A,no"),
    (NeedsColumn, "drop", "ip,should_block\n@A,true\n@B,false"),
    (NeedsColumn, "drop", "ip,block_enabled\n@A,true\n@B,false"),
    (NeedsColumn, "drop", "ip,rule_enabled\n@A,1\n@B,0"),
    (NeedsColumn, "drop", "ip,active\n@A,true\n@B,false"),
    (NeedsColumn, "drop", "ip,blocked\n@A,x\n@B,-"),
    (NeedsColumn, "drop", "ip,blocked\n@A,x\n@B,"),
    (NeedsColumn, "drop", "ip,blocked\n@A,x\n@B"),
    (NeedsColumn, "drop", "ip,should_block\n@A,later\n@B,no"),
    (NeedsColumn, "drop", "ip;enabled\n@A;WAHR\n@B;FALSCH"),
    (NeedsColumn, "allow", "ip,allowed\n@A,yes\n@B,-"),
    (Accepted, "drop", "ip,should_block,enabled\n@A,true,1\n@B,TRUE,1"),
    (Accepted, "drop", r#"{"name":"list","enabled":true,"ips":["@A","@B"]}"#),
    (Accepted, "drop", r#"{"name":"list","data":[{"ip":"@A","blocked":true}]}"#),
    (Accepted, "drop", "ip,owner,blocked_at\n@A,Trusted Hosting Ltd,2027-01-01\n@B,b,"),
    (Accepted, "drop", "ip,block_reason\n@A,spam\n@B,-"),
    // Quantities and expiry times.
    (Accepted, "drop", "ip,banned_at,unban_at\n@A,2027-01-01,2027-02-01\n@B,2027-01-01,2027-02-01"),
    (Accepted, "drop", "ip,remove_after\n@A,2027-02-01\n@B,2027-02-01"),
    (Accepted, "drop", r#"[{"ip":"@A","unblockTime":1900000000},{"ip":"@B","unblockTime":1900000000}]"#),
    (Accepted, "drop", "ip,ban_count\n@A,3\n@B,0"),
    (Accepted, "drop", "ip,trust_score\n@A,12\n@B,3"),
    (Accepted, "drop", "ip,packets_dropped,packets_passed\n@A,10,7\n@B,0,0"),
    (Accepted, "drop", "ip,unban_at,trust_score,ban_count\n@A,2027-01-01,12,0\n@B,,0,3"),
    (Accepted, "drop", "ip,times_blocked,active_connections\n@A,500,0\n@B,0,7"),
    (NeedsColumn, "drop", "ip,drop_packets\n@A,Y\n@B,N"),
    (NeedsColumn, "drop", "ip,rate_limit_exempt\n@A,0\n@B,1"),
    // Words that only resemble a label or its negation.
    (Refused, "drop", r#"{"no_captcha_whitelist":["@A"]}"#),
    (NeedsColumn, "drop", r#"{"no_need_to_block":["@A"]}"#),
    (Accepted, "drop", "ip,airport\n@A,DEL\n@B,DEL"),
    // Cells.
    (Refused, "drop", "ip,action\n@A,pass\n@B,drop"),
    (Refused, "drop", "ip,action\n@A,pass"),
    (Refused, "drop", "@A,allow\n@B,deny"),
    (Refused, "drop", "@A,allow,office\n@B,deny,scanner"),
    (NeedsColumn, "drop", r#"{"action":"log","ips":["@A"]}"#),
    (NeedsColumn, "drop", "ip,Firewall Action\n@A,monitor"),
    (NeedsColumn, "drop", "ip,action\n@A,login"),
    (NeedsColumn, "drop", "src_addr,verdict\n@A,ok"),
    (NeedsColumn, "drop", "@A,ok,office\n@B,deny,scanner"),
    (NeedsColumn, "drop", "@A,office,Do not block"),
    (NeedsColumn, "drop", "add bots @A\nadd bots @B nomatch"),
    (NeedsColumn, "drop", "add bots @A\ndel bots @B"),
    (NeedsColumn, "drop", "-A INPUT -s @A -j RETURN\n-A INPUT -s @B -j DROP"),
    (NeedsColumn, "drop", "ip,user,password\n@A,root,123456\n@B,admin,pass"),
    (NeedsColumn, "drop", "@A port scan\n@B tried auth bypass"),
    (NeedsColumn, "allow", "@A,office,not allowed"),
    (Accepted, "drop", "ip,action\n@A,DROP\n@B,blocked\n@A,"),
    (Accepted, "challenge", "ip,action\n@A,challenge"),
];

fn classify_list(action_name: &'static str, template: &str) -> ImportResult {
    let text = (template.replace("@A", "192.0.2.1")).replace("@B", "192.0.2.3");
    let is_accepted = |column: Option<usize>| {
        let options = ListOptions {
            action_name: Some(action_name),
            columns: column.iter().map(ToString::to_string).collect(),
            ..ListOptions::default()
        };
        parse_address_list(&text, &options).is_ok_and(|matches| !matches.is_empty())
    };
    if is_accepted(None) {
        Accepted
    } else if (1..=4).map(Some).any(is_accepted) {
        NeedsColumn
    } else {
        Refused
    }
}

#[test]
fn a_list_is_refused_if_it_may_give_an_entry_another_action() {
    let failures: Vec<_> = LISTS
        .iter()
        .filter_map(|&(expected, action_name, template)| {
            let actual = classify_list(action_name, template);
            (actual != expected)
                .then(|| format!("{action_name} {template:?}: {actual:?}, expected {expected:?}"))
        })
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
