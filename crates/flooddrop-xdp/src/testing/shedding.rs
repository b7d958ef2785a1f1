//! Reads and sets the state of admission control, without waiting for an overload.

use std::io;
use std::mem::offset_of;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::Zeroable;

use crate::layout::Statistics;
use crate::shedding::{QUEUE_STATE_COUNT, QUEUES_PER_INTERFACE, QueueState, Shedder, SheddingMap};
use crate::{XdpDataPlane, netlink};

/// Returns the offset of the state of the first queue of `interface`.
fn locate_queue(interface: &str) -> io::Result<usize> {
    let index = netlink::Interface::find(interface)?.index as usize;
    let index = index * QUEUES_PER_INTERFACE % QUEUE_STATE_COUNT;
    Ok(offset_of!(SheddingMap, queues) + index * size_of::<QueueState>())
}

/// Makes the queue of [`process_frame`](super::process_frame) shed, with a backlog of `packet_count`
/// that does not noticeably fall with time.
pub fn set_backlog(data_plane: &XdpDataPlane, packet_count: u64) -> io::Result<()> {
    /// Over four minutes.
    const COST: u64 = 1 << 46;
    let (memory, offset) = (&data_plane.objects.shedding, locate_queue("lo")?);
    let shedder = Shedder {
        end_ns: u64::MAX / 2,
        measured_cost: COST,
        cost: COST,
        backlog: packet_count * COST,
        packet_index: memory.read_value::<QueueState>(offset).shedder.packet_index,
        ..Shedder::zeroed()
    };
    memory.write_values(offset + offset_of!(QueueState, shedder), &[shedder]);
    for count in
        (data_plane.objects.statistics).iter_fields(0, offset_of!(Statistics, attention_count))
    {
        count.store(1, Relaxed);
    }
    Ok(())
}

/// Returns how often the thread that polls `interface` had slept before its last busy period, and
/// the packets that the filter has counted in that period.
pub fn get_busy_period(data_plane: &XdpDataPlane, interface: &str) -> io::Result<Option<[u64; 2]>> {
    let queue: QueueState = (data_plane.objects.shedding).read_value(locate_queue(interface)?);
    Ok((queue.busy.thread != 0).then_some([queue.busy.sleep_count, queue.busy.packet_count]))
}
