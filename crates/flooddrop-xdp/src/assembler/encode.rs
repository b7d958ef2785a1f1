//! Translates expressions and conditions to instructions (RFC 9669).
//!
//! Registers 1 to 4 hold intermediate values. A `temporary` parameter is the first that is free.

use bytemuck::{Pod, Zeroable};

use super::expression::{EQUALITY, Operator};
use super::{Assembler, Condition, Expression, Label, RESULT, Register};

const ALU32: u8 = 0x04;
const ALU64: u8 = 0x07;
const SOURCE_REGISTER: u8 = 0x08;
const LOAD: u8 = 0x61;
const LOAD_WIDE_IMMEDIATE: u8 = 0x18;
const TO_BIG_ENDIAN: u8 = 0xdc;
pub(super) const STORE: u8 = 0x63;
pub(super) const ATOMIC_ADD: u8 = 0xc3;
pub(super) const JUMP: u8 = 0x05;
const JUMP_IF_SET: u8 = 0x40;
pub(super) const CALL: u8 = 0x85;
pub(super) const EXIT: u8 = 0x95;

/// Values of the source register field that select the meaning of the immediate.
pub(super) const LOCAL_FUNCTION: Register = Register(1);
const MAP_BY_INDEX: Register = Register(5);
const MAP_VALUE_BY_INDEX: Register = Register(6);

/// An instruction for a little-endian host.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Instruction {
    pub(crate) opcode: u8,
    pub(crate) registers: u8,
    pub(crate) offset: i16,
    pub(crate) immediate: i32,
}

pub(super) const fn encode_size(byte_count: usize) -> u8 {
    match byte_count {
        1 => 0x10,
        2 => 0x08,
        4 => 0x00,
        _ => 0x18,
    }
}

impl<O> Assembler<O> {
    pub(super) fn emit_instruction(
        &mut self,
        opcode: u8,
        [destination, source]: [Register; 2],
        offset: i16,
        immediate: i32,
    ) {
        let registers = source.0 << 4 | destination.0;
        self.sections[self.section_index].push(Instruction {
            opcode,
            registers,
            offset,
            immediate,
        });
    }

    fn emit_wide_load(&mut self, destination: Register, kind: Register, value: u64) {
        let [low, high]: [i32; 2] = bytemuck::cast(value);
        self.emit_instruction(LOAD_WIDE_IMMEDIATE, [destination, kind], 0, low);
        self.emit_instruction(0, [RESULT; 2], 0, high);
    }

    /// Emits an arithmetic instruction or a jump, with an immediate operand if `source` fits one.
    fn emit_operation(
        &mut self,
        opcode: u8,
        destination: Register,
        source: &Expression,
        temporary: u8,
    ) {
        if let Expression::Constant(value) = source
            && let Ok(immediate) = i32::try_from(value.cast_signed())
        {
            return self.emit_instruction(opcode, [destination, RESULT], 0, immediate);
        }
        let source = self.load_register(source, temporary);
        self.emit_instruction(opcode | SOURCE_REGISTER, [destination, source], 0, 0);
    }

    /// Returns a register that holds `value`.
    pub(super) fn load_register(&mut self, value: &Expression, temporary: u8) -> Register {
        if let Expression::Register(register) = value {
            return *register;
        }
        assert!(
            temporary <= 4,
            "an expression needs more than four temporary registers"
        );
        self.evaluate_expression(value, Register(temporary), temporary + 1);
        Register(temporary)
    }

    pub(super) fn evaluate_expression(
        &mut self,
        value: &Expression,
        destination: Register,
        temporary: u8,
    ) {
        const MOVE: u8 = Operator::Move as u8;
        match value {
            Expression::Register(register) if *register == destination => {}
            Expression::Constant(constant) if i32::try_from(constant.cast_signed()).is_err() => {
                self.emit_wide_load(destination, RESULT, *constant);
            }
            Expression::Register(_) | Expression::Constant(_) => {
                self.emit_operation(ALU64 | MOVE, destination, value, temporary);
            }
            Expression::Map(index) => {
                self.emit_wide_load(destination, MAP_BY_INDEX, (*index).into());
            }
            Expression::MapValue(index) => {
                self.emit_wide_load(destination, MAP_VALUE_BY_INDEX, (*index).into());
            }
            Expression::Load {
                address,
                offset,
                byte_count,
            } => {
                let base = if let Expression::Register(base) = **address {
                    base
                } else {
                    destination
                };
                self.evaluate_expression(address, base, temporary);
                self.emit_instruction(
                    LOAD | encode_size(*byte_count),
                    [destination, base],
                    *offset,
                    0,
                );
            }
            Expression::Binary(operator, left, right) => {
                self.evaluate_expression(left, destination, temporary);
                self.emit_operation(ALU64 | *operator as u8, destination, right, temporary);
            }
            Expression::SwapBytes(inner, byte_count) => {
                let bit_count =
                    i32::try_from(8 * byte_count).expect("an integer has at most 64 bits");
                self.evaluate_expression(inner, destination, temporary);
                self.emit_instruction(TO_BIG_ENDIAN, [destination, RESULT], 0, bit_count);
            }
            Expression::Truncate(inner) => {
                self.evaluate_expression(inner, destination, temporary);
                self.emit_operation(ALU32 | MOVE, destination, &destination.into(), temporary);
            }
        }
    }

    /// Jumps to `target` if the result of `condition` is `expected`.
    pub(super) fn emit_branch(&mut self, condition: Condition, expected: bool, target: Label) {
        match condition {
            Condition::Comparison(
                EQUALITY,
                Expression::Binary(Operator::BitAnd, left, mask),
                Expression::Constant(0),
            ) if !expected => {
                self.emit_branch(
                    Condition::Comparison([JUMP_IF_SET; 2], *left, *mask),
                    true,
                    target,
                );
            }
            Condition::Comparison([if_true, if_false], left, right) => {
                let left = self.load_register(&left, 1);
                self.emit_operation(
                    JUMP | if expected { if_true } else { if_false },
                    left,
                    &right,
                    2,
                );
                let (section_index, index) = self.get_position();
                self.jumps.push(((section_index, index - 1), target));
            }
            Condition::Not(inner) => self.emit_branch(*inner, !expected, target),
            Condition::All(mut conditions) => self.run_block(|code, end| {
                let last = conditions.pop().expect("a conjunction is not empty");
                for condition in conditions {
                    code.emit_branch(condition, false, if expected { end } else { target });
                }
                code.emit_branch(last, expected, target);
            }),
        }
    }
}
