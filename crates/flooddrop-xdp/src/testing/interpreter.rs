//! Counts the instructions that the filter executes. Unlike a time, that count does not depend on the
//! machine or its load.
//!
//! It interprets the instructions that the assembler emits (RFC 9669), on the data plane's own maps.
//! Each helper function counts as one instruction, no socket is found, and ring buffers discard.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;

use rustix::mm::ProtFlags;

use crate::XdpDataPlane;
use crate::assembler::{Helper, Instruction};
use crate::clock::KernelClock;
use crate::sys::Mapping;

/// The high half of an address selects a region. Those of the maps follow these.
const STACK: u64 = 1;
const CONTEXT: u64 = 2;
const FRAME: u64 = 3;
const FIRST_MAP: u64 = 4;
const STACK_BYTES_PER_CALL: u64 = 512;
const MAX_CALL_DEPTH: u64 = 8;
const ARRAY_MAP_TYPE: usize = 2;

/// What the filter executes for some frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct InstructionCount {
    /// All instructions.
    pub instructions: u64,
    /// The calls of the program's own functions, and of socket lookups.
    pub calls: u64,
    /// The frames that passed.
    pub passed_frames: u64,
}

/// Runs the filter of `data_plane` on each of `frames`, as processor 0.
///
/// # Panics
///
/// If no filter is loaded, or if it has an instruction that the interpreter lacks.
pub fn count_instructions(
    data_plane: &XdpDataPlane,
    frames: impl IntoIterator<Item = Vec<u8>>,
) -> io::Result<InstructionCount> {
    let loaded = data_plane.loaded.lock();
    let loaded = loaded.as_ref().expect("the rules are synchronized");
    let program = loaded.build_program(&data_plane.config);
    let maps = loaded.list_maps(&data_plane.objects.get_maps());
    let mut machine = Machine {
        maps: maps.into_iter().map(open_array).collect::<Result<_, _>>()?,
        stack: vec![0; usize::try_from(STACK_BYTES_PER_CALL * MAX_CALL_DEPTH).unwrap_or(0)],
        frame: Vec::new(),
        time_ns: KernelClock::open()?.read_time_ns(),
        count: InstructionCount::default(),
    };
    for frame in frames {
        machine.frame = frame;
        let mut registers = [0; 11];
        registers[1] = CONTEXT << 32;
        registers[10] = STACK << 32 | (STACK_BYTES_PER_CALL * MAX_CALL_DEPTH);
        let action = machine.run_function(&program.instructions, 0, registers);
        machine.count.passed_frames += u64::from(action == crate::program::XDP_PASS.into());
    }
    Ok(machine.count)
}

struct ArrayMap {
    mapping: Mapping,
    value_bytes: u64,
    length: u64,
}

/// Returns nothing for another type of map.
fn open_array(map: BorrowedFd<'_>) -> io::Result<Option<ArrayMap>> {
    let text = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", map.as_raw_fd()))?;
    let [map_type, value_bytes, length] =
        ["map_type:", "value_size:", "max_entries:"].map(|name| {
            let value = text.lines().find_map(|line| line.strip_prefix(name));
            value.map_or(0, |value| value.trim().parse().unwrap_or(0))
        });
    if map_type != ARRAY_MAP_TYPE {
        return Ok(None);
    }
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    Ok(Some(ArrayMap {
        mapping: Mapping::create(
            &map.try_clone_to_owned()?,
            0,
            value_bytes * length,
            protection,
        )?,
        value_bytes: value_bytes as u64,
        length: length as u64,
    }))
}

struct Machine {
    maps: Vec<Option<ArrayMap>>,
    stack: Vec<u8>,
    frame: Vec<u8>,
    time_ns: u64,
    count: InstructionCount,
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "instructions and addresses truncate by definition"
)]
impl Machine {
    fn get_array(&self, address: u64) -> Option<&ArrayMap> {
        self.maps[((address >> 32) - FIRST_MAP) as usize].as_ref()
    }

    /// Returns the byte at `address`, and replaces it with `new_value`, if there is one.
    fn access_byte(&mut self, address: u64, new_value: Option<u8>) -> u8 {
        let offset = address as u32 as usize;
        let byte = match address >> 32 {
            STACK => &mut self.stack[offset],
            FRAME => &mut self.frame[offset],
            _ => {
                let array = self.get_array(address).expect("only arrays have addresses");
                let (word, shift) = (array.mapping.get_u64(offset), offset % 8 * 8);
                let old_value = (word.load(Relaxed) >> shift) as u8;
                if let Some(value) = new_value {
                    word.fetch_xor(u64::from(old_value ^ value) << shift, Relaxed);
                }
                return old_value;
            }
        };
        std::mem::replace(byte, new_value.unwrap_or(*byte))
    }

    fn load_value(&mut self, address: u64, byte_count: u64) -> u64 {
        match (address >> 32, address as u32) {
            (CONTEXT, 0) => FRAME << 32,
            (CONTEXT, 4) => FRAME << 32 | self.frame.len() as u64,
            // The interface is the loopback, as in a test run.
            (CONTEXT, 12) => 1,
            (CONTEXT, _) => 0,
            _ => (0..byte_count)
                .map(|index| u64::from(self.access_byte(address + index, None)) << (8 * index))
                .sum(),
        }
    }

    fn store_value(&mut self, address: u64, byte_count: u64, value: u64) {
        for index in 0..byte_count {
            self.access_byte(address + index, Some((value >> (8 * index)) as u8));
        }
    }

    fn call_helper(&mut self, number: i32, [first, second, third, fourth]: [u64; 4]) -> u64 {
        let is_any_of = |helpers: &[Helper]| helpers.iter().any(|helper| *helper as i32 == number);
        if is_any_of(&[Helper::MapLookupElem]) {
            let index = self.load_value(second, 4);
            let array = self.get_array(first).filter(|array| index < array.length);
            array.map_or(0, |array| first + index * array.value_bytes)
        } else if is_any_of(&[
            Helper::KtimeGetNs,
            Helper::KtimeGetCoarseNs,
            Helper::Jiffies64,
        ]) {
            self.time_ns
        } else if is_any_of(&[Helper::XdpGetBuffLen]) {
            self.frame.len() as u64
        } else if is_any_of(&[Helper::XdpLoadBytes]) {
            for index in 0..fourth {
                self.store_value(
                    third + index,
                    1,
                    self.frame[(second + index) as usize].into(),
                );
            }
            0
        } else if is_any_of(&[Helper::XdpAdjustTail]) {
            let length = (self.frame.len() as u64).wrapping_add(second);
            self.frame.resize(length as usize, 0);
            0
        } else {
            self.count.calls += u64::from(is_any_of(&[Helper::SkLookupUdp, Helper::SkcLookupTcp]));
            0
        }
    }

    fn run_function(
        &mut self,
        instructions: &[Instruction],
        mut index: usize,
        mut registers: [u64; 11],
    ) -> u64 {
        loop {
            let instruction = instructions[index];
            (index, self.count.instructions) = (index + 1, self.count.instructions + 1);
            let opcode = instruction.opcode;
            let [target, source] =
                [0, 4].map(|shift| usize::from(instruction.registers >> shift & 15));
            let (offset, immediate) = (i64::from(instruction.offset), instruction.immediate);
            let left = registers[target];
            let right = match opcode & 8 {
                0 => i64::from(immediate).cast_unsigned(),
                _ => registers[source],
            };
            let byte_count = [4, 2, 1, 8][usize::from(opcode >> 3 & 3)];
            match (opcode, opcode & 7) {
                (0x18, _) => {
                    let halves = [immediate, instructions[index].immediate];
                    let map_address = (FIRST_MAP + u64::from(immediate.cast_unsigned())) << 32;
                    registers[target] = if source == 0 {
                        bytemuck::cast(halves)
                    } else {
                        map_address
                    };
                    index += 1;
                }
                (0x85, _) if source == 0 => {
                    registers[0] =
                        self.call_helper(immediate, [1, 2, 3, 4].map(|it| registers[it]));
                }
                (0x85, _) => {
                    let (start, mut arguments) =
                        (index.wrapping_add_signed(immediate as isize), registers);
                    arguments[10] -= STACK_BYTES_PER_CALL;
                    self.count.calls += 1;
                    registers[0] = self.run_function(instructions, start, arguments);
                }
                (0x95, _) => return registers[0],
                (0xdc, _) => registers[target] = left.swap_bytes() >> (64 - immediate),
                (_, 1) => {
                    let address = registers[source].wrapping_add_signed(offset);
                    registers[target] = self.load_value(address, byte_count);
                }
                (_, 3) => {
                    let (address, mut value) =
                        (left.wrapping_add_signed(offset), registers[source]);
                    if opcode & 0xe0 == 0xc0 {
                        let old_value = self.load_value(address, byte_count);
                        value = compute_result(immediate as u8, old_value, value);
                        registers[source] = [registers[source], old_value][immediate as usize & 1];
                    }
                    self.store_value(address, byte_count, value);
                }
                (_, 4) => registers[target] = u64::from(compute_result(opcode, left, right) as u32),
                (_, 7) => registers[target] = compute_result(opcode, left, right),
                (_, 5) if is_taken(opcode, left, right) => {
                    index = index.wrapping_add_signed(offset as isize);
                }
                (_, 5) => {}
                _ => panic!("the interpreter lacks the opcode {opcode:#x}"),
            }
        }
    }
}

fn compute_result(opcode: u8, left: u64, right: u64) -> u64 {
    match opcode & 0xf0 {
        0x00 => left.wrapping_add(right),
        0x10 => left.wrapping_sub(right),
        0x20 => left.wrapping_mul(right),
        0x30 => left.checked_div(right).unwrap_or(0),
        0x40 => left | right,
        0x50 => left & right,
        0x60 => left << (right & 63),
        0x70 => left >> (right & 63),
        0xa0 => left ^ right,
        0xb0 => right,
        _ => panic!("the interpreter lacks the operation {opcode:#x}"),
    }
}

fn is_taken(opcode: u8, left: u64, right: u64) -> bool {
    match opcode & 0xf0 {
        0x00 => true,
        0x10 => left == right,
        0x20 => left > right,
        0x30 => left >= right,
        0x40 => left & right != 0,
        0x50 => left != right,
        0x70 => left.cast_signed() >= right.cast_signed(),
        0xa0 => left < right,
        0xb0 => left <= right,
        0xc0 => left.cast_signed() < right.cast_signed(),
        _ => panic!("the interpreter lacks the jump {opcode:#x}"),
    }
}
