//! Runs a program on many different frames within one system call, to measure its own cost.
//!
//! `BPF_PROG_TEST_RUN` repeats a driver, which copies the next frame of a trace over the test frame
//! and tail-calls the program. Nothing is delivered or sent.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use crate::assembler::{
    Argument, Assembler, Expression, Helper, Memory, Operand, Parameter, RESULT, Register,
    arguments, link_program,
};
use crate::program::{SK_BUFF_DATA_OFFSET, build_drop_program, build_egress_program};
use crate::shared_memory::SharedMemory;
use crate::sys::{self, Hook, MapType};
use crate::{XdpConfig, XdpDataPlane};

/// The indexes of the driver's maps.
const TRACE_MAP: u8 = 0;
const TARGET_MAP: u8 = 1;
/// The trace map starts with the number of frames that have run, on a cache line of its own.
const FRAMES_OFFSET: usize = 64;
const MAX_FRAME_BYTES: usize = 1520;

/// Frames of one length, in kernel memory.
pub struct FrameTrace {
    memory: SharedMemory,
    layout: TraceLayout,
}

#[derive(Clone, Copy)]
struct TraceLayout {
    frame_count: usize,
    frame_bytes: usize,
    varied_offset: Option<usize>,
    /// The offset of `data` in the context.
    data_field_offset: usize,
}

impl FrameTrace {
    /// Cuts or pads each of `frames` to `frame_bytes`. The number of completed passes over the trace
    /// is added to the 32-bit word at `varied_offset` of each frame, so that no frame repeats.
    ///
    /// # Panics
    ///
    /// Unless the number of frames is a power of two, and `frame_bytes` a multiple of 8 up to 1,520.
    pub fn create(
        frames: impl ExactSizeIterator<Item = Vec<u8>>,
        frame_bytes: usize,
        varied_offset: Option<usize>,
    ) -> io::Result<Self> {
        let frame_count = frames.len();
        assert!(frame_count.is_power_of_two(), "{frame_count} frames");
        assert!(frame_bytes.is_multiple_of(8) && frame_bytes <= MAX_FRAME_BYTES);
        let byte_count = FRAMES_OFFSET + frame_count * frame_bytes;
        let memory = SharedMemory::create("flooddrop_trace", byte_count, 1)?;
        for (index, mut frame) in frames.enumerate() {
            frame.resize(frame_bytes, 0);
            let words: Vec<u32> = bytemuck::pod_collect_to_vec(&frame);
            memory.write_values(FRAMES_OFFSET + index * frame_bytes, &words);
        }
        let layout = TraceLayout {
            frame_count,
            frame_bytes,
            varied_offset,
            data_field_offset: 0,
        };
        Ok(Self { memory, layout })
    }

    /// Returns a runner of the programs that receive for `data_plane`.
    pub fn load_ingress(&self, data_plane: &XdpDataPlane) -> io::Result<TraceRunner> {
        self.load_driver(&data_plane.objects.entry, data_plane.config.get_hook())
    }

    /// Returns a runner of the program that records the sent packets for `data_plane`.
    pub fn load_egress(&self, data_plane: &XdpDataPlane) -> io::Result<TraceRunner> {
        let maps = data_plane.objects.get_maps();
        let program = sys::load_program(
            &build_egress_program(true, &data_plane.config),
            Hook::Egress,
            &maps,
        )?;
        self.load_driver(&program, Hook::Egress)
    }

    /// Returns a runner of a program that only returns, for the receive or else the egress hook.
    pub fn load_empty_program(&self, is_ingress: bool) -> io::Result<TraceRunner> {
        let (program, hook) = if is_ingress {
            (build_drop_program(), XdpConfig::default().get_hook())
        } else {
            (link_program(return_zero, "__sk_buff", ()), Hook::Egress)
        };
        self.load_driver(&sys::load_program(&program, hook, &[])?, hook)
    }

    /// Returns a runner of the loaded XDP program `id`, which has no multi-buffer support.
    pub fn load_peer(&self, id: u32) -> io::Result<TraceRunner> {
        let is_multi_buffer = false;
        self.load_driver(&sys::open_program(id)?, Hook::Xdp { is_multi_buffer })
    }

    fn load_driver(&self, target: &OwnedFd, hook: Hook) -> io::Result<TraceRunner> {
        let (context_type, data_field_offset) = match hook {
            Hook::Xdp { .. } => ("xdp_md", 0),
            Hook::Egress => ("__sk_buff", SK_BUFF_DATA_OFFSET),
        };
        let layout = TraceLayout {
            data_field_offset,
            ..self.layout
        };
        let targets = sys::create_map("flooddrop_target", MapType::ProgramArray(1))?;
        let program = link_program(run_next_frame, context_type, layout);
        let driver =
            sys::load_program(&program, hook, &[self.memory.map.as_fd(), targets.as_fd()])?;
        sys::store_program(&targets, 0, Some(target))?;
        Ok(TraceRunner {
            driver,
            _targets: targets,
            frame_bytes: layout.frame_bytes,
        })
    }
}

/// Runs one program on a [`FrameTrace`].
pub struct TraceRunner {
    driver: OwnedFd,
    /// The kernel clears a program array when its last descriptor is closed.
    _targets: OwnedFd,
    frame_bytes: usize,
}

impl TraceRunner {
    /// Runs the next `frame_count` frames on the calling thread, in its network namespace. After a
    /// signal it counts from zero again.
    pub fn run_frames(&self, frame_count: u32) -> io::Result<()> {
        loop {
            match sys::run_program(&self.driver, &vec![0; self.frame_bytes], frame_count) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result.map(drop),
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Context(Register);

impl Argument for Context {
    const PARAMETER: Parameter = Parameter::Context;

    fn from_register(register: Register) -> Self {
        Self(register)
    }
}

fn return_zero(_code: &mut Assembler<()>, _context: Context) -> Expression {
    0.into()
}

fn run_next_frame(code: &mut Assembler<TraceLayout>, Context(context): Context) -> Expression {
    let (layout, [index, source, frame]) = (code.options, code.allocate_registers());
    let [start, end]: [Memory<u32>; 2] = [0, 4].map(|offset| {
        (context.dereference::<[u32; 48]>()).cast_at(layout.data_field_offset + offset)
    });
    if layout.data_field_offset == 0 {
        // A challenge can shorten the frame.
        code.set(index, Expression::from(layout.frame_bytes) - (end - start));
        code.run_if(!index.is_zero(), |code| {
            code.call_helper(Helper::XdpAdjustTail, arguments![context, index]);
        });
    }
    code.set(RESULT, Expression::MapValue(TRACE_MAP));
    code.set(index, RESULT.dereference::<u64>());
    code.set(RESULT.dereference::<u64>(), index + 1);
    let offset = (index & (layout.frame_count - 1)) * layout.frame_bytes + FRAMES_OFFSET;
    code.set(source, offset + RESULT);
    code.set(frame, start);
    code.return_if((frame + layout.frame_bytes).is_above(end), 0);
    let [source, frame] = [source, frame].map(Register::dereference::<[u64; MAX_FRAME_BYTES / 8]>);
    for offset in (0..layout.frame_bytes).step_by(8) {
        code.set(frame.cast_at::<u64>(offset), source.cast_at::<u64>(offset));
    }
    if let Some(offset) = layout.varied_offset {
        code.add(
            frame.cast_at::<u32>(offset),
            index >> layout.frame_count.ilog2(),
        );
    }
    let targets = Expression::Map(TARGET_MAP);
    code.call_helper(Helper::TailCall, arguments![context, targets, 0]);
    0.into()
}
