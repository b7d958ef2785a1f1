//! The sockets on which exporters' datagrams arrive, and the decoder of each.

mod template_file;

use std::net::{IpAddr, SocketAddr};

use flooddrop_config::AgentConfig;
use flooddrop_core::Prefix;
use flooddrop_ingest::exporter::{Datagram, DatagramDecoder};
use flooddrop_ingest::ipfix::IpfixDecoder;
use flooddrop_ingest::sflow::SflowDecoder;

use self::template_file::TemplateFile;
use super::bind_address;
use super::socket::DatagramSocket;
use crate::AgentError;
use crate::alerts::AlertCode;
use crate::context::AgentContext;
use crate::counters::AtomicCounter;
use crate::sources::SourceKind;

/// The socket of one protocol.
struct ProtocolSocket<Decoder> {
    /// The start of the protocol's keys in the configuration.
    key_prefix: &'static str,
    socket: DatagramSocket,
    exporters: Vec<Prefix>,
    decoder: Decoder,
}

impl<Decoder: DatagramDecoder> ProtocolSocket<Decoder> {
    /// Passes on each valid datagram, and counts each in one of the counters.
    fn read_datagrams(
        &mut self,
        [accepted, refused, malformed]: [&AtomicCounter; 3],
        mut handle_datagram: impl FnMut(SocketAddr, Datagram),
    ) {
        let protocol = self.key_prefix;
        // Returns whether to log, which becomes rarer as the count grows.
        let count_error = |counter: &AtomicCounter| {
            counter.add_count(1);
            counter.get_count().is_power_of_two()
        };
        self.socket.read_datagrams(|payload, sender| {
            let source = sender.ip().to_canonical();
            if !self.exporters.iter().any(|prefix| prefix.covers(&source.into())) {
                if count_error(refused) {
                    tracing::warn!(%source, "refused a datagram from outside agent.{protocol}_exporters");
                }
                return;
            }
            match self.decoder.decode_datagram(sender, payload) {
                Ok(datagram) => {
                    accepted.add_count(1);
                    handle_datagram(sender, datagram);
                }
                Err(error) if count_error(malformed) => {
                    tracing::warn!(%source, %error, "refused a malformed datagram at agent.{protocol}_address");
                }
                Err(_) => {}
            }
        });
    }
}

pub(super) struct ExporterSockets {
    sflow: ProtocolSocket<SflowDecoder>,
    ipfix: Option<(ProtocolSocket<IpfixDecoder>, TemplateFile)>,
}

impl ExporterSockets {
    pub(super) fn bind(config: &AgentConfig) -> Result<Self, AgentError> {
        let settings = &config.agent;
        let bind_socket = |key, address| bind_address(key, address, DatagramSocket::bind);
        let sflow = ProtocolSocket {
            key_prefix: "sflow",
            socket: bind_socket("agent.sflow_address", settings.sflow_address)?,
            exporters: settings.sflow_exporters.clone(),
            decoder: SflowDecoder::default(),
        };
        let ipfix_socket = settings
            .ipfix_address
            .map(|address| bind_socket("agent.ipfix_address", address));
        let ipfix = ipfix_socket.transpose()?.map(|socket| {
            let mut decoder = IpfixDecoder::new(settings.ipfix_sample_rate);
            let template_file = TemplateFile::open(&config.node.data_directory, &mut decoder);
            let socket = ProtocolSocket {
                key_prefix: "ipfix",
                socket,
                exporters: settings.ipfix_exporters.clone(),
                decoder,
            };
            (socket, template_file)
        });
        Ok(Self { sflow, ipfix })
    }

    /// As [`DatagramSocket::wait_until_readable`], for either socket.
    pub(super) async fn wait_until_readable(&self) {
        let Some((ipfix, _)) = &self.ipfix else {
            return self.sflow.socket.wait_until_readable().await;
        };
        tokio::select! {
            () = self.sflow.socket.wait_until_readable() => {}
            () = ipfix.socket.wait_until_readable() => {}
        }
    }

    /// Passes each waiting, valid datagram from a configured exporter to `handle_datagram`.
    pub(super) fn read_datagrams(
        &mut self,
        context: &AgentContext,
        mut handle_datagram: impl FnMut(SourceKind, SocketAddr, &Datagram),
    ) {
        let counters = &context.counters;
        let copies_sections = context.taps.has_open_tap();
        self.sflow.decoder.set_copies_sections(copies_sections);
        self.sflow.read_datagrams(
            [
                &counters.sflow_datagrams,
                &counters.sflow_refused_datagrams,
                &counters.sflow_malformed_datagrams,
            ],
            |sender, datagram| handle_datagram(SourceKind::Sflow, sender, &datagram),
        );
        let Some((ipfix, template_file)) = &mut self.ipfix else {
            return;
        };
        ipfix.decoder.set_copies_sections(copies_sections);
        ipfix.read_datagrams(
            [
                &counters.ipfix_datagrams,
                &counters.ipfix_refused_datagrams,
                &counters.ipfix_malformed_datagrams,
            ],
            |sender, datagram| {
                report_unusable_records(context, sender.ip().to_canonical(), &datagram);
                handle_datagram(SourceKind::Ipfix, sender, &datagram);
            },
        );
        template_file.store_new_templates(&mut ipfix.decoder);
    }
}

fn report_unusable_records(context: &AgentContext, source: IpAddr, datagram: &Datagram) {
    let counters = &context.counters;
    for (counter, count, cause) in [
        (
            &counters.ipfix_flow_records,
            datagram.flow_record_count,
            "aggregated flow records, which are ignored; make it export packet sections",
        ),
        (
            &counters.ipfix_unreadable_sets,
            datagram.unreadable_set_count,
            "records without a usable template, which are ignored; shorten its template refresh interval, or restart it",
        ),
        (
            &counters.ipfix_unscaled_samples,
            datagram.unscaled_sample_count,
            "samples without a sampling rate, so each counts as one packet; set agent.ipfix_sample_rate",
        ),
    ] {
        if count == 0 {
            continue;
        }
        let previous_count = counter.get_count();
        counter.add_count(count);
        let message = format!("the IPFIX exporter {source} sends {cause}");
        if previous_count.checked_ilog2() != counter.get_count().checked_ilog2() {
            tracing::warn!("{message}");
        }
        context
            .alerts
            .raise_temporary_alert(AlertCode::UnusableIpfix, message);
    }
}
