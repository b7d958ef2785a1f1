use super::*;

fn parse_entries(text: &str, columns: &[&str]) -> Result<String> {
    let options = ListOptions {
        columns: columns.iter().map(|&name| name.to_owned()).collect(),
        ..ListOptions::default()
    };
    let entries: Vec<_> = parse_address_list(text, &options)?
        .iter()
        .map(format_list_entry)
        .collect();
    Ok(entries.join(", "))
}

#[test]
fn lists_read_the_same_with_any_line_ending() {
    for (text, expected) in [
        (
            "# list\n\n 192.0.2.1 ; SBL1\n\"2001:DB8::/32\", // lab\n192.0.2.1/32\n192.0.2.8 - 192.0.2.10\ndst_addr=198.18.0.1,protocol=udp ; NTP",
            "192.0.2.1, 2001:db8::/32, 192.0.2.8-192.0.2.10, dst_addr=198.18.0.1 protocol=udp",
        ),
        (
            "; updated 2027-01-01, from 192.0.2.9\n192.0.2.0/25 ; SBL1",
            "192.0.2.0/25",
        ),
        (
            "\"first_seen\",\"dst_ip\",\"dst_port\",\"note\"\n\"2027-01-01\",\"192.0.2.1\",\"443\",\"a, #1\"",
            "192.0.2.1",
        ),
        (
            "Blocked hosts\nURL;IP\nhttp://example.com/;192.0.2.1\nURL;IP\nx;192.0.2.2",
            "192.0.2.1, 192.0.2.2",
        ),
        (
            "# start\tend\n192.000.002.000\t192.000.002.255\t24\t300",
            "192.0.2.0/24",
        ),
        ("192.000.002.064\t192.000.002.127\t26", "192.0.2.64/26"),
        (
            "192.000.002.010 - 192.000.002.020 , 000 , scanner",
            "192.0.2.10-192.0.2.20",
        ),
        (
            "start_ip,end_ip\n192.0.2.1,192.0.2.5",
            "192.0.2.1-192.0.2.5",
        ),
        ("192.0.2.0 255.255.255.128", "192.0.2.0/25"),
        (
            "192.0.2.1\t9\n192.0.2.2\t3\n192.0.2.4\t30",
            "192.0.2.1, 192.0.2.2, 192.0.2.4",
        ),
        ("network;prefix_length\n198.51.100.0;24", "198.51.100.0/24"),
        (
            "dst_addr,protocol,src_port,note\n198.18.0.1,udp,123,NTP",
            "dst_addr=198.18.0.1 protocol=udp src_port=123",
        ),
        (
            "{\"cidr\":\"192.0.2.0\\/25\",\"id\":1}\n{\"type\":\"metadata\",\"size\":1.5}",
            "192.0.2.0/25",
        ),
        (
            "[\"192.0.2.1\",\n\"2001:db8::1\"]",
            "192.0.2.1, 2001:db8::1",
        ),
        (
            r#"{"date":"today","v4":[{"ip_prefix":"192.0.2.0/24"}],"v6":[{"ipv6_prefix":"2001:db8::/32"}]}"#,
            "192.0.2.0/24, 2001:db8::/32",
        ),
        (
            "dst_addr,spare\n198.18.0.1,opening",
            "dst_addr=198.18.0.1 spare=opening",
        ),
        ("[]", ""),
    ] {
        for ending in ["\n", "\r\n", "\r"] {
            assert_eq!(
                parse_entries(&text.replace('\n', ending), &[]).expect(text),
                expected
            );
        }
    }
}

#[test]
fn a_bad_or_ambiguous_line_is_named() {
    for line in [
        "192.0.2.256",
        "192.0.2.010",
        "example.com",
        "192.0.2.1 192.0.2.2",
        "192.0.2.1;192.0.2.2",
        "::ffff:192.0.2.1",
        "192.0.2.9-192.0.2.1",
        "198.51.100.0;24",
        "198.51.100.0 24",
        "192.0.2.1; protocol=udp",
        "192.0.2.1 protocol=udp",
        "dst_addr=198.18.0.1; protocol=udp; src_port=123",
    ] {
        for first_line in ["192.0.2.1", ""] {
            let error = parse_entries(&format!("{first_line}\n\n{line}\n"), &[]).expect_err(line);
            assert!(error.to_string().starts_with("line 3"), "{line}: {error}");
        }
    }
}

#[test]
fn an_error_page_or_a_repeated_key_is_no_list() {
    for text in [
        "Not Found",
        r#"{"error":"rate limit"}"#,
        r#"{"ip":"192.0.2.1","ip":"192.0.2.2"}"#,
        r#"[{"ip":"192.0.2.1"},{"ip":"192.0.2.300"}]"#,
    ] {
        parse_entries(text, &[]).expect_err(text);
    }
}

#[test]
fn the_column_option_resolves_an_ambiguous_list() {
    let text = "attacker,victim\n192.0.2.1,198.18.0.1";
    parse_entries(text, &[]).unwrap_err();
    assert_eq!(parse_entries(text, &["Attacker"]).unwrap(), "192.0.2.1");
    assert_eq!(
        parse_entries("198.51.100.0;24", &["1", "2"]).unwrap(),
        "198.51.100.0/24"
    );
}

const NTP_RULE: &str = "dst_addr=203.0.113.7 protocol=udp src_port=123";

#[test]
fn no_row_or_condition_is_left_out() {
    for (text, expected) in [
        (
            "customer;ip\nAcme;192.0.2.1\n;192.0.2.2\n; a comment\n;Old;192.0.2.9\nGlobex;192.0.2.4",
            "192.0.2.1, 192.0.2.2, 192.0.2.4",
        ),
        (
            "customer;ip\n;192.0.2.1\nAcme;192.0.2.2",
            "192.0.2.1, 192.0.2.2",
        ),
        ("Acme;192.0.2.1\n;192.0.2.2", "192.0.2.1, 192.0.2.2"),
        (
            "192.0.2.1 ; SBL1\n;192.0.2.2 ; SBL2\n#192.0.2.3",
            "192.0.2.1",
        ),
        ("ticket #42,192.0.2.1\nx,192.0.2.2", "192.0.2.1, 192.0.2.2"),
        (
            "ip,note\n192.0.2.1,\"a \"\"scan\"\" of\n198.18.0.1\"\n#192.0.2.9,x\n192.0.2.2,",
            "192.0.2.1, 192.0.2.2",
        ),
        ("sep=;\nip;note\n192.0.2.1;a", "192.0.2.1"),
        (
            "network,owner,prefix\nSection,,\n192.0.2.0,a,24",
            "192.0.2.0/24",
        ),
        (
            "dst_addr,comment,protocol,src_port\n203.0.113.7,ticket #42,udp,123 # NTP",
            NTP_RULE,
        ),
        (
            "dst_addr\tcomment\towner\tprotocol\tsrc_port\n203.0.113.7\tNTP, see; a|b\t\tudp\t123",
            NTP_RULE,
        ),
        (
            "#,Dst Addr,protocol,src-port\n1,203.0.113.7,udp,123",
            NTP_RULE,
        ),
        (
            "Ticket #,dst_addr,protocol,srcPort\n1,203.0.113.7,udp,123",
            NTP_RULE,
        ),
        (
            "# dst_addr,protocol,src_port\n203.0.113.7,udp,123",
            NTP_RULE,
        ),
        (
            "# dst_addr protocol src_port\n203.0.113.7 udp 123",
            NTP_RULE,
        ),
        (
            "src_addr;dst_addr;protocol;src_port\n;203.0.113.7;udp;123",
            NTP_RULE,
        ),
        (
            "dst_addr     protocol  src_port  note\n203.0.113.7  udp       123       see the ticket",
            NTP_RULE,
        ),
        (
            r#"[{"dst_addr":"203.0.113.7","protocol":"udp","src_port":123.0,"tags":["a"]}]"#,
            NTP_RULE,
        ),
        (r#"[{"ip":"192.0.2.0","prefix":24.0}]"#, "192.0.2.0/24"),
    ] {
        for ending in ["\n", "\r\n", "\r"] {
            let entries = parse_entries(&text.replace('\n', ending), &[]);
            assert_eq!(entries.expect(text), expected, "{text}");
        }
    }
    let entries = parse_entries("src_addr,dst_addr\n192.0.2.1,192.0.2.2", &["dst_addr"]);
    assert_eq!(entries.unwrap(), "dst_addr=192.0.2.2");
}

#[test]
fn an_unreadable_row_or_condition_is_refused() {
    for (text, expected) in [
        (
            "customer;ip\nAcme;192.0.2.1\n#42;192.0.2.2",
            "line 3 may be a comment",
        ),
        ("v4;v6\n192.0.2.1;\n;2001:db8::1", "line 3 may be a comment"),
        ("customer;ip\nAcme;192.0.2.1\n;192.0.2.300", "line 3"),
        (
            "dst_addr,protocol,src_port\nNTP reflection,,\n203.0.113.7,udp,123",
            "line 2",
        ),
        (
            "dst_addr,protocol,src_port\n203.0.113.7,udp",
            "it has 2 cells",
        ),
        (
            "dst_addr,protocol,src_port\n203.0.113.7;udp;123",
            "it has 1 cells",
        ),
        (
            "dst_addr,src_port,note\n203.0.113.7,123,1900,NTP",
            "it has 4 cells",
        ),
        (
            "dst_addr     src_port  dst_port  note\n203.0.113.7            53        2 tickets",
            "no value under src_port",
        ),
        ("dst_addr,proto\n203.0.113.7,udp", "no match field"),
        ("192.0.2.1,\"a\n192.0.2.2,\"b", "quote is not closed"),
        ("192.0.2.1, \"a\n192.0.2.2\n\"", "quote is not closed"),
        ("192.0.2.1,\"a\r\nb\"\r\n192.0.2.256,c", "line 3"),
        (
            r#"[{"dst_addr":"203.0.113.8","src_addr":["192.0.2.1"]}]"#,
            "entry",
        ),
        (
            r#"[{"dst_addr":"203.0.113.8","src_port":[123,1900]}]"#,
            "src_port",
        ),
        (
            r#"[{"dst_addr":"203.0.113.8","ports":[123]}]"#,
            "no match field",
        ),
        (r#"[{"dst_addr":"203.0.113.8","src_port":-1}]"#, "src_port"),
        (r#"[["192.0.2.5","192.0.2.9"]]"#, "may be a range"),
        ("Rate limit exceeded for 198.51.100.9", "error message"),
        (
            "Too Many Requests\n198.51.100.9 is over its limit",
            "error message",
        ),
        (
            r#"{"error":"rate limit","client_ip":"198.51.100.9"}"#,
            "error message",
        ),
        (
            r#"{"meta":{"client":"198.51.100.9"},"list":["192.0.2.1"]}"#,
            "under the keys",
        ),
    ] {
        let error = format!("{:#}", parse_entries(text, &[]).expect_err(text));
        assert!(error.contains(expected), "{text}: {error}");
    }
}

#[test]
fn random_rules_read_back_from_each_format() {
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{RngExt, SeedableRng};

    const NOTE_PARTS: [&str; 12] = [
        "a",
        " #42",
        ",",
        ";",
        "\t",
        "|",
        "\"",
        "\n192.0.2.9\n",
        " // b",
        " ",
        "é",
        "7",
    ];
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for _ in 0..1000 {
        let mut names = [
            "dst_addr", "src_addr", "protocol", "src_port", "note", "owner",
        ];
        names.shuffle(&mut random);
        let (mut rows, mut expected) = (Vec::new(), Vec::new());
        for host in 0..random.random_range(1..4) {
            let row = names.map(|name| match name {
                "dst_addr" => format!("203.0.113.{host}"),
                _ if random.random_bool(0.3) => String::new(),
                "src_addr" => format!("198.51.{}.0/24", random.random::<u8>()),
                "protocol" => "udp".to_owned(),
                "src_port" => random.random::<u16>().to_string(),
                _ => (0..3).fold("n".to_owned(), |note, _| {
                    note + NOTE_PARTS.choose(&mut random).unwrap()
                }),
            });
            let mut matcher = Match::default();
            for (name, cell) in names.iter().zip(&row) {
                if !cell.is_empty() && !["note", "owner"].contains(name) {
                    matcher.parse_field(name, cell).unwrap();
                }
            }
            expected.push(matcher);
            rows.push(row);
        }
        let format_table = |delimiter: &str| {
            let quote_cell = |cell: &String| {
                if cell.contains(['"', '\n']) || cell.contains(delimiter) {
                    format!("\"{}\"", cell.replace('"', "\"\""))
                } else {
                    cell.clone()
                }
            };
            let lines = rows
                .iter()
                .map(|row| row.each_ref().map(quote_cell).join(delimiter));
            lines.fold(names.join(delimiter), |text, line| text + "\r\n" + &line)
        };
        let objects = rows.iter().map(|row| {
            names
                .into_iter()
                .zip(row.clone())
                .collect::<serde_json::Value>()
        });
        let mut texts = Vec::from([",", ";", "\t", "|"].map(format_table));
        texts.push(objects.collect::<serde_json::Value>().to_string());
        texts.push(
            expected
                .iter()
                .map(|matcher| format_list_entry(matcher) + "\n")
                .collect(),
        );
        for text in texts {
            let matches = parse_address_list(&text, &ListOptions::default());
            assert_eq!(matches.expect(&text), expected, "{text}");
        }
    }
}

#[test]
fn a_selected_destination_column_keeps_its_field_and_its_conditions() {
    let entries = parse_entries("dst_addr,comment\n203.0.113.7,dns", &["dst_addr"]);
    assert_eq!(entries.unwrap(), "dst_addr=203.0.113.7");
    let table = "dst_addr,protocol,src_port\n203.0.113.8,udp,123";
    let error = parse_entries(table, &["dst_addr"]).unwrap_err();
    assert!(
        format!("{error:#}").contains("would leave out"),
        "{error:#}"
    );
}

#[test]
fn a_list_that_says_more_than_its_addresses_is_refused() {
    for (text, expected) in [
        ("Destination,note\n203.0.113.7,a", "may hold destinations"),
        (
            "ip,Protocol,Source Port\n203.0.113.7,udp,123",
            "would be left out",
        ),
        (
            "dst_addr,Source Address\n203.0.113.7,192.0.2.1",
            "would be left out",
        ),
        (
            r#"[{"dstAddr":"203.0.113.7","sourcePort":123}]"#,
            "no match field",
        ),
        ("dstAddr,destPort\n203.0.113.7,53", "no match field"),
        ("srcAddr,maskBits\n198.51.100.0,24", "no match field"),
        ("victimIp\n203.0.113.9", "may hold destinations"),
        ("src_addr,prefix_length\n192.0.2.0,24", "no match field"),
        (
            r#"[{"ip":"192.0.2.1","asn":{"route":"192.0.0.0/16"}}]"#,
            "under the keys",
        ),
        (
            r#"[{"ip":"192.0.2.1","reporters":["198.51.100.9"]}]"#,
            "under the keys",
        ),
        (
            "ip,reporter\n192.0.2.1,alice\n,198.51.100.9",
            "another name",
        ),
        (
            r#"[{"source":{"ip":"192.0.2.1"},"destination":{"ip":"203.0.113.7"}}]"#,
            "both sources",
        ),
        ("ip,action\n192.0.2.1,drop\n192.0.2.2,allow", "marked"),
        (r#"{"deny":["192.0.2.1"],"allow":["192.0.2.2"]}"#, "marked"),
        ("deny 192.0.2.1\nallow 192.0.2.2", "marked"),
        ("192.0.2.1,192.0.2.2 192.0.2.3", "second address"),
        ("192.0.2.1 - 20\n192.0.2.41 - 60", "line 1"),
        ("192.0.2.1 a\n192.0.2.3 b\n198.51.100.0 /24 c", "line 3"),
        ("192.0.2.1/0.0.0.0", "line 1"),
        (
            "# dst_addr,src_port\n203.0.113.8,123\n# dst_addr,dst_port\n203.0.113.7,53",
            "another table",
        ),
    ] {
        let error = format!("{:#}", parse_entries(text, &[]).expect_err(text));
        assert!(error.contains(expected), "{text}: {error}");
    }
    for (text, expected) in [
        ("# dst_addr\n203.0.113.7", "dst_addr=203.0.113.7"),
        ("network,owner,prefixLength\n192.0.2.0,a,24", "192.0.2.0/24"),
        ("ip,banLength\n192.0.2.7,24", "192.0.2.7"),
        ("deny 192.0.2.1\ndeny 192.0.2.3", "192.0.2.1, 192.0.2.3"),
    ] {
        assert_eq!(parse_entries(text, &[]).expect(text), expected);
    }
}

#[test]
fn an_unrelated_column_does_not_widen_a_host() {
    for text in [
        "ip,ban_length\n192.0.2.7,12",
        "ip,country,asn_prefix_count\n192.0.2.7,DE,17",
    ] {
        assert_eq!(parse_entries(text, &[]).expect(text), "192.0.2.7");
    }
    let ambiguous_lists = [
        "signup_ip,last_login_ip\n192.0.2.7,192.0.200.7",
        "ip,length\n192.0.2.7,20",
        "ip,netmask\n192.0.2.7,255.255.255.0",
        "ip,owner,announced_prefix\n192.0.2.0,a,24",
    ];
    for text in ambiguous_lists {
        parse_entries(text, &[]).expect_err(text);
    }
}

#[test]
fn ditto_marks_hide_no_row() {
    let error = parse_entries("192.0.2.1,scan\n192.0.2.3,\"\n192.0.2.5,\"", &[]).unwrap_err();
    assert!(format!("{error:#}").contains("ditto"), "{error:#}");
}

#[test]
fn a_field_option_that_contradicts_the_header_is_refused() {
    let options = ListOptions {
        field: Some(layout::AddressField::DstAddr),
        ..ListOptions::default()
    };
    parse_address_list("src_addr\n192.0.2.1", &options).unwrap_err();
    parse_address_list("dst_addr\n192.0.2.1", &options).unwrap();
}

#[test]
fn a_condition_under_another_name_is_refused() {
    for (name, value) in [
        ("packet_length", "468"),
        ("Length (bytes)", "over 400"),
        ("lenght", "468"),
        ("pktlen", ">1000\n203.0.113.8,ANY"),
        ("tcp_flag", "SYN"),
        ("connection_state", "new"),
        ("state", "new"),
        ("Quellport", "123"),
        ("ttl_s", "60"),
        ("site", "ams"),
    ] {
        let text = format!("dst_addr,{name}\n203.0.113.7,{value}");
        let error = parse_entries(&text, &[]).expect_err(&text);
        assert!(error.to_string().contains("no match field"), "{error}");
    }
    for (text, expected) in [
        (
            "#,dst_addr,Ticket ID,vector\n1,203.0.113.7,42,NTP reflection",
            "dst_addr=203.0.113.7",
        ),
        ("src_addr,reports\n192.0.2.1,12", "192.0.2.1"),
        (
            r#"{"version":2,"list":[{"dst_addr":"203.0.113.7"}]}"#,
            "dst_addr=203.0.113.7",
        ),
    ] {
        assert_eq!(parse_entries(text, &[]).expect(text), expected);
    }
}

#[test]
fn a_plain_list_with_a_range_an_option_or_a_firewall_condition_is_refused() {
    for (line, expected) in [
        (
            r#"[{"range":["192.0.2.5","192.0.2.99"]}]"#,
            "may be a range",
        ),
        ("ip,ttl_s\n192.0.2.1,600", "would be left out"),
        ("ip,mode\n192.0.2.1,observe", "would be left out"),
        (
            "nic|NL|ipv4|192.0.2.0|256|20270101|assigned",
            "size of a network",
        ),
        ("deny from 192.0.2.1 to any port 22", "firewall"),
        ("22/tcp DENY 192.0.2.1", "firewall"),
        ("deny ip any host 192.0.2.1", "firewall"),
        ("-A INPUT ! -s 192.0.2.0/24 -j DROP", "firewall"),
        ("-A INPUT -d 192.0.2.0/24 -j DROP", "firewall"),
        ("-A INPUT -s 192.0.2.0/24 -p tcp -j DROP", "firewall"),
        ("DROP tcp -- 192.0.2.0/24 anywhere tcp dpt:22", "firewall"),
        ("ip saddr 192.0.2.0/24 tcp dport 22 drop", "firewall"),
    ] {
        let error = parse_entries(&format!("{line}\n{line}"), &[]).expect_err(line);
        assert!(format!("{error:#}").contains(expected), "{line}: {error:#}");
    }
    for text in [
        "-A INPUT -s 192.0.2.5 -j DROP\n-A INPUT -s 192.0.2.99 -j DROP",
        "deny ip host 192.0.2.5 any\ndeny ip host 192.0.2.99 any",
        r#"{"ip_ranges":["192.0.2.5","192.0.2.99"]}"#,
    ] {
        assert_eq!(
            parse_entries(text, &[]).expect(text),
            "192.0.2.5, 192.0.2.99"
        );
    }
}
