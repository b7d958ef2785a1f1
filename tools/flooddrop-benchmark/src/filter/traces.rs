//! Header traces for a rule set.

use std::time::Instant;

use clap::ValueEnum;
use flooddrop_core::tcp_flags::{ACK, PSH, SYN};
use flooddrop_core::{Field, Match, PacketHeader, Verdict, protocol};
use flooddrop_filter::Worker;
use rand::RngExt;

use crate::filter::rules::RuleSet;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub(crate) enum Trace {
    /// Web traffic from random sources, to the victims by their ranking.
    Legitimate,
    /// 90% of the headers match one of 4 rules, and the others are legitimate.
    Flood,
    /// Each header matches a random rule.
    Uniform,
    /// Each header matches a rule of the top victim, except for its length.
    NearMiss,
}

impl RuleSet {
    pub(crate) fn generate_trace(
        &mut self,
        trace: Trace,
        header_count: usize,
    ) -> Vec<PacketHeader> {
        let mut rules = self.rules.clone();
        match trace {
            Trace::Flood => rules.truncate(4),
            Trace::NearMiss => {
                rules.retain(|rule| {
                    rule.matcher.dst_addr == Some(self.get_victim(1))
                        && rule.matcher.get_range(Field::Length).is_some()
                });
                if rules.is_empty() {
                    rules.clone_from(&self.rules);
                }
            }
            Trace::Legitimate | Trace::Uniform => {}
        }
        (0..header_count)
            .map(|_| {
                let matcher = &rules[self.rng.random_range(0..rules.len())].matcher;
                match trace {
                    Trace::Flood if self.rng.random_bool(0.9) => {
                        self.generate_matching_header(matcher)
                    }
                    Trace::Legitimate | Trace::Flood => self.generate_legitimate_header(),
                    Trace::Uniform => self.generate_matching_header(matcher),
                    Trace::NearMiss => self.generate_near_miss(matcher),
                }
            })
            .collect()
    }

    fn generate_legitimate_header(&mut self) -> PacketHeader {
        let number = if self.rng.random_bool(0.8) {
            protocol::TCP
        } else {
            protocol::UDP
        };
        let destination = self.get_family().build_address(self.draw_victim().bits());
        let any_length = self.rng.random_range(60..=1500);
        let is_syn = self.rng.random_bool(0.03);
        let mut header = PacketHeader {
            src_addr: self.rng.random(),
            src_port: self.rng.random_range(32_768..61_000),
            dst_port: self.select_value(&[443, 443, 443, 80]),
            length: if is_syn {
                60
            } else {
                self.select_value(&[72, 1500, any_length])
            },
            ttl: self.select_value(&[64_u8, 128]) - self.rng.random_range(5..25_u8),
            tcp_flags: if is_syn {
                SYN
            } else {
                self.select_value(&[ACK, ACK | PSH])
            },
            tcp_window: self.rng.random(),
            ..PacketHeader::new(destination, number)
        };
        header.normalize();
        header
    }

    fn generate_matching_header(&mut self, matcher: &Match) -> PacketHeader {
        let mut header = self.generate_legitimate_header();
        for (address, prefix) in [
            (&mut header.dst_addr, matcher.dst_addr),
            (&mut header.src_addr, matcher.src_addr),
        ] {
            if let Some(prefix) = prefix {
                *address = prefix.bits() | self.rng.random::<u128>() & !prefix.mask();
            }
        }
        for (field, range) in matcher.iter_ranges() {
            header.set_value(field, self.rng.random_range(range.min..=range.max));
        }
        header.tcp_flags = matcher
            .tcp_flags
            .map_or(header.tcp_flags, |flags| flags.value);
        header.normalize();
        header
    }

    /// Without a length range, the header differs in the last bit of a prefix, or in its TTL.
    fn generate_near_miss(&mut self, matcher: &Match) -> PacketHeader {
        let mut header = self.generate_matching_header(matcher);
        if let Some(lengths) = matcher.get_range(Field::Length) {
            while lengths.contains(header.length.into()) {
                header.length = self.rng.random_range(60..=3000);
            }
        } else if let Some(prefix) = matcher.src_addr {
            header.src_addr ^= 1 << (128 - prefix.length());
        } else if let Some(prefix) = matcher.dst_addr {
            header.dst_addr ^= 1 << (128 - prefix.length());
        } else {
            header.ttl = 255;
        }
        header
    }

    /// Searches for the headers that `worker` classifies most slowly, with a genetic algorithm
    /// whose fitness is the measured time, and returns a trace of them.
    pub(crate) fn search_worst_trace(
        &mut self,
        worker: &mut Worker,
        header_count: usize,
    ) -> Vec<PacketHeader> {
        // Large, so that the trace also causes cache misses.
        const POPULATION_SIZE: usize = 1 << 15;
        const GENERATION_COUNT: usize = 5;
        let mut measure_time = |header: PacketHeader| {
            let start = Instant::now();
            worker.classify(&[header; 16], &mut [Verdict::Pass; 16], &mut Vec::new());
            start.elapsed()
        };
        let mut population = Vec::new();
        for _ in 0..GENERATION_COUNT {
            for trace in [Trace::Uniform, Trace::NearMiss] {
                population.extend(self.generate_trace(trace, POPULATION_SIZE / 2));
            }
            let children: Vec<_> = (0..2 * POPULATION_SIZE)
                .map(|_| self.recombine_headers(&population))
                .collect();
            population.extend(children);
            population.sort_by_cached_key(|&header| {
                std::cmp::Reverse(measure_time(header).min(measure_time(header)))
            });
            population.truncate(POPULATION_SIZE);
        }
        (0..header_count)
            .map(|_| self.select_value(&population))
            .collect()
    }

    /// Returns one of `population`, with one field from another, or a random field or byte.
    fn recombine_headers(&mut self, population: &[PacketHeader]) -> PacketHeader {
        let (mut header, other) = (self.select_value(population), self.select_value(population));
        let field = self.select_value(&[
            Field::Protocol,
            Field::SrcPort,
            Field::DstPort,
            Field::Length,
            Field::Ttl,
        ]);
        match self.rng.random_range(0..10) {
            0 => header.dst_addr = other.dst_addr,
            1 => header.src_addr = other.src_addr,
            2 => header.tcp_flags = self.rng.random(),
            3 => header.set_value(field, self.rng.random_range(0..=field.max_value())),
            4 => {
                bytemuck::bytes_of_mut(&mut header)[self.rng.random_range(0..48)] =
                    self.rng.random();
            }
            _ => header.set_value(field, other.get_value(field).unwrap_or(0)),
        }
        header.normalize();
        header
    }
}
