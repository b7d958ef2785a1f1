//! Classification of raw frames.

use flooddrop_core::frame::{LinkType, build_ethernet};
use flooddrop_core::{Action, Verdict};
use flooddrop_filter::{Filter, WorkerConfig};

use crate::{build_header, parse_upsert};

#[test]
fn verdicts_keep_their_positions_around_frames_without_an_ip_packet() {
    const BATCH_LENGTH: u32 = 6;
    let filter = Filter::new();
    filter.apply([
        parse_upsert(1, "any", Action::Drop),
        parse_upsert(2, "dst_port=22", Action::Allow),
    ]);
    let mut worker = filter.create_worker(WorkerConfig::default());
    let [dropped, allowed] = [53, 22].map(|dst_port| {
        let mut frame = Vec::new();
        build_ethernet(&build_header(dst_port), &mut frame);
        frame
    });
    let mut arp = dropped.clone();
    arp[12..14].copy_from_slice(&[0x08, 0x06]);
    let cases = [
        (dropped, Verdict::Drop),
        (allowed, Verdict::Pass),
        (arp, Verdict::Pass),
        (Vec::new(), Verdict::Pass),
    ];
    for combination in 0..4_usize.pow(BATCH_LENGTH) {
        let (frames, expected): (Vec<_>, Vec<_>) = (0..BATCH_LENGTH)
            .map(|index| cases[combination >> (2 * index) & 3].clone())
            .unzip();
        let mut verdicts = vec![Verdict::Drop; frames.len()];
        worker.classify_frames(LinkType::Ethernet, &frames, &mut verdicts, &mut Vec::new());
        assert_eq!(verdicts, expected);
    }
    let totals = filter.get_totals();
    assert_eq!(
        [totals.dropped.packets, totals.passed.packets],
        [6 * 1024; 2]
    );
}
