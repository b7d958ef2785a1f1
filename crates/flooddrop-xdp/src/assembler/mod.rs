//! A small typed assembler for BPF, so that building needs neither clang nor nightly Rust.
//!
//! Rust code that takes an [`Assembler`] runs once, when a program is generated. Its own loops and
//! branches unroll or select code; [`Assembler::repeat`] and [`Assembler::run_if`] run per packet.
//! A direct call of such code inlines it. [`Assembler::call`] emits a call of a [`Function`].

mod encode;
mod expression;
mod function;
mod link;
mod object;
mod task_field;

pub(crate) use encode::Instruction;
pub(crate) use expression::{
    Condition, Expression, Integer, Memory, Operand, RESULT, Register, SPARE, at,
};
pub(crate) use function::{Argument, Function, Parameter};
pub(crate) use link::{Program, link_program};
pub(crate) use object::encode_object;
pub(crate) use task_field::TaskField;

use bytemuck::Zeroable;
use encode::{ATOMIC_ADD, CALL, EXIT, JUMP, LOCAL_FUNCTION, STORE, encode_size};
use expression::{FRAME_POINTER, Operator};

/// Converts the operands of a call to expressions.
macro_rules! arguments {
    ($($argument:expr),*) => {
        &[$($crate::assembler::Expression::from($argument)),*]
    };
}
pub(crate) use arguments;

/// The kernel's helper functions, numbered as in `linux/bpf.h`.
#[derive(Clone, Copy)]
pub(crate) enum Helper {
    MapLookupElem = 1,
    KtimeGetNs = 5,
    GetPrandomU32 = 7,
    GetSmpProcessorId = 8,
    TailCall = 12,
    SkbLoadBytes = 26,
    GetCurrentTask = 35,
    SkLookupUdp = 85,
    SkRelease = 86,
    SkcLookupTcp = 99,
    XdpAdjustTail = 65,
    ProbeReadKernel = 113,
    Jiffies64 = 118,
    RingbufOutput = 130,
    RingbufReserve = 131,
    RingbufSubmit = 132,
    KtimeGetCoarseNs = 160,
    XdpGetBuffLen = 188,
    XdpLoadBytes = 189,
}

/// The target of a jump.
#[derive(Clone, Copy)]
pub(crate) struct Label(usize);

/// The index of a section, and that of an instruction in it.
type Position = (usize, usize);
const UNDEFINED_POSITION: Position = (usize::MAX, 0);

/// The code of one function.
pub(crate) struct Assembler<O: 'static> {
    /// The constants that the program is generated for.
    pub(crate) options: O,
    /// The common path, and then the blocks of [`Self::run_with_fallback`].
    sections: Vec<Vec<Instruction>>,
    /// The section that is being written.
    section_index: usize,
    labels: Vec<Position>,
    jumps: Vec<(Position, Label)>,
    calls: Vec<(Position, function::Definition<O>)>,
    relocations: Vec<(Position, TaskField)>,
    allocated_register_count: u8,
    stack_bytes: i16,
    scratch_word: Option<Memory<u32>>,
}

/// A register or an integer in memory.
pub(crate) trait Variable: Operand + Copy {
    fn assign_value<O>(self, code: &mut Assembler<O>, value: &Expression);
}

impl Variable for Register {
    fn assign_value<O>(self, code: &mut Assembler<O>, value: &Expression) {
        if value.can_evaluate_in(self) {
            return code.evaluate_expression(value, self, 1);
        }
        let temporary = code.load_register(value, 1);
        code.set(self, temporary);
    }
}

impl<T: Integer> Variable for Memory<T> {
    /// Stores even a constant from a register: older verifiers track only those values on the stack.
    fn assign_value<O>(self, code: &mut Assembler<O>, value: &Expression) {
        code.write_memory(STORE, self, value);
    }
}

impl<O> Assembler<O> {
    pub(crate) fn set(&mut self, variable: impl Variable, value: impl Operand) {
        variable.assign_value(self, &value.into());
    }

    pub(crate) fn set_if(
        &mut self,
        condition: Condition,
        variable: impl Variable,
        value: impl Operand,
    ) {
        self.run_if(condition, |code| code.set(variable, value));
    }

    pub(crate) fn add(&mut self, variable: impl Variable, increment: impl Operand) {
        self.set(variable, variable.into() + increment);
    }

    /// Lowers `variable` to `max` if it is higher.
    pub(crate) fn clamp(&mut self, variable: impl Variable, max: impl Operand) {
        let max: Expression = max.into();
        self.set_if(variable.is_above(max.clone()), variable, max);
    }

    pub(crate) fn store_big_endian<T: Integer>(&mut self, memory: Memory<T>, value: impl Operand) {
        self.set(memory, value.swap_bytes::<T>());
    }

    pub(crate) fn add_atomically(&mut self, memory: Memory<u64>, increment: impl Operand) {
        self.write_memory(ATOMIC_ADD, memory, &increment.into());
    }

    pub(crate) fn or_atomically(&mut self, memory: Memory<u32>, bits: Register) {
        let (opcode, operation) = (ATOMIC_ADD | encode_size(4), Operator::BitOr as i32);
        self.emit_instruction(opcode, [memory.base, bits], memory.offset, operation);
    }

    /// Adds `register` to `memory` atomically, and leaves the previous value of `memory` in it.
    pub(crate) fn fetch_and_add(&mut self, memory: Memory<u64>, register: Register) {
        const FETCH: i32 = 1;
        let opcode = ATOMIC_ADD | encode_size(size_of::<u64>());
        self.emit_instruction(opcode, [memory.base, register], memory.offset, FETCH);
    }

    fn write_memory<T: Integer>(&mut self, opcode: u8, memory: Memory<T>, value: &Expression) {
        let source = self.load_register(value, 1);
        self.emit_instruction(
            opcode | encode_size(size_of::<T>()),
            [memory.base, source],
            memory.offset,
            0,
        );
    }

    /// Sets `register` to the offset of `field` in the running kernel's `task_struct`.
    pub(crate) fn load_task_offset(&mut self, register: Register, field: TaskField) {
        self.relocations.push((self.get_position(), field));
        self.set(register, field.get_local_offset());
    }

    /// Copies a value whose size is a multiple of 8 bytes.
    pub(crate) fn copy_memory<T: Zeroable + Copy>(
        &mut self,
        destination: Memory<T>,
        source: Memory<T>,
    ) {
        for offset in (0..size_of::<T>()).step_by(8) {
            self.set(
                destination.cast_at::<u64>(offset),
                source.cast_at::<u64>(offset),
            );
        }
    }

    /// Returns registers that survive calls. A function has four, its parameters included.
    pub(crate) fn allocate_registers<const N: usize>(&mut self) -> [Register; N] {
        std::array::from_fn(|_| {
            self.allocated_register_count += 1;
            assert!(
                self.allocated_register_count <= 4,
                "a function needs more than four saved registers"
            );
            Register(5 + self.allocated_register_count)
        })
    }

    /// Returns a zeroed `T` on the stack.
    pub(crate) fn declare_local<T>(&mut self) -> Memory<T> {
        let zero = self.load_register(&0.into(), 1);
        for _ in 0..size_of::<T>().div_ceil(8) {
            self.stack_bytes += 8;
            self.emit_instruction(
                STORE | encode_size(8),
                [FRAME_POINTER, zero],
                -self.stack_bytes,
                0,
            );
        }
        Memory {
            offset: -self.stack_bytes,
            ..FRAME_POINTER.dereference()
        }
    }

    /// Returns an uninitialized word on the stack, which all of the function's code shares.
    pub(crate) fn get_scratch_word(&mut self) -> Memory<u32> {
        *self.scratch_word.get_or_insert_with(|| {
            self.stack_bytes += 8;
            Memory {
                offset: -self.stack_bytes,
                ..FRAME_POINTER.dereference()
            }
        })
    }

    /// Emits `body`, which can leave early by a jump to the label that it receives.
    pub(crate) fn run_block(&mut self, body: impl FnOnce(&mut Self, Label)) {
        let end = self.create_label();
        self.labels[end.0] = UNDEFINED_POSITION;
        body(self, end);
        self.labels[end.0] = self.get_position();
    }

    /// Returns the position of the next instruction.
    fn get_position(&self) -> Position {
        (self.section_index, self.sections[self.section_index].len())
    }

    fn create_label(&mut self) -> Label {
        self.labels.push(self.get_position());
        Label(self.labels.len() - 1)
    }

    pub(crate) fn jump(&mut self, target: Label) {
        self.jumps.push((self.get_position(), target));
        self.emit_instruction(JUMP, [RESULT; 2], 0, 0);
    }

    pub(crate) fn jump_if(&mut self, condition: Condition, target: Label) {
        self.emit_branch(condition, true, target);
    }

    pub(crate) fn run_if(&mut self, condition: Condition, body: impl FnOnce(&mut Self)) {
        self.run_block(|code, end| {
            code.jump_if(!condition, end);
            body(code);
        });
    }

    /// Like [`Self::run_if`], with `body` as a [fallback](Self::run_with_fallback).
    pub(crate) fn run_rarely_if(&mut self, condition: Condition, body: impl FnOnce(&mut Self)) {
        self.run_with_fallback(|code, is_true| code.jump_if(condition, is_true), body);
    }

    /// Runs `body`, which can jump to the label that it receives to run `fallback` instead of its rest.
    /// A fallback follows the rest of the function, so the common path takes no jump, and is dense in
    /// the instruction cache.
    pub(crate) fn run_with_fallback(
        &mut self,
        body: impl FnOnce(&mut Self, Label),
        fallback: impl FnOnce(&mut Self),
    ) {
        let (start, section_index) = (self.create_label(), self.section_index);
        body(self, start);
        let end = self.create_label();
        self.section_index = self.sections.len();
        self.sections.push(Vec::new());
        self.labels[start.0] = self.get_position();
        fallback(self);
        // The verifier refuses unreachable instructions.
        let position = self.get_position();
        let is_target = (self.jumps.iter()).any(|(_, label)| self.labels[label.0] == position);
        let last = self.sections[self.section_index].last();
        if is_target || !last.is_some_and(|last| [JUMP, EXIT].contains(&last.opcode)) {
            self.jump(end);
        }
        self.section_index = section_index;
    }

    /// Runs `body` `count` times, counting down in `counter`. A jump to the label that it receives
    /// ends one iteration. The verifier simulates every iteration, so it must know a small bound.
    pub(crate) fn repeat(
        &mut self,
        counter: impl Variable,
        count: impl Operand,
        body: impl FnOnce(&mut Self, Label),
    ) {
        self.set(counter, count);
        self.run_if(counter.is_above(0), |code| {
            let start = code.create_label();
            code.run_block(body);
            code.add(counter, -1);
            code.jump_if(counter.is_above(0), start);
        });
    }

    pub(crate) fn return_value(&mut self, value: impl Operand) {
        self.set(RESULT, value);
        self.emit_instruction(EXIT, [RESULT; 2], 0, 0);
    }

    pub(crate) fn return_if(&mut self, condition: Condition, value: impl Operand) {
        self.run_if(condition, |code| code.return_value(value));
    }

    pub(crate) fn call_helper(&mut self, helper: Helper, arguments: &[Expression]) -> Register {
        self.emit_call(RESULT, helper as i32, arguments);
        RESULT
    }

    pub(crate) fn call<P>(
        &mut self,
        function: impl Function<O, P>,
        arguments: &[Expression],
    ) -> Register {
        let function = function.into_definition();
        assert_eq!(
            arguments.len(),
            function.parameters.len(),
            "argument count of {}",
            function.path
        );
        self.emit_call(LOCAL_FUNCTION, 0, arguments);
        let (section_index, index) = self.get_position();
        self.calls.push(((section_index, index - 1), function));
        RESULT
    }

    fn emit_call(&mut self, kind: Register, immediate: i32, arguments: &[Expression]) {
        for (number, argument) in (1..).zip(arguments) {
            self.evaluate_expression(argument, Register(number), number + 1);
        }
        self.emit_instruction(CALL, [RESULT, kind], 0, immediate);
    }
}
