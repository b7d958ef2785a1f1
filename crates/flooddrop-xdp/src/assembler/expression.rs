//! Registers, typed memory operands, and the expressions and conditions built from them.

use std::marker::PhantomData;
use std::ops;

use bytemuck::Zeroable;

/// One of the eleven BPF registers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Register(pub(super) u8);

/// Holds the result of a call, and is free for other values between calls.
pub(crate) const RESULT: Register = Register(0);
/// Holds the last argument of a call, and is likewise free between calls.
pub(crate) const SPARE: Register = Register(5);
pub(super) const FRAME_POINTER: Register = Register(10);

impl Register {
    /// Returns the `T` at the address in this register.
    pub(crate) const fn dereference<T>(self) -> Memory<T> {
        Memory {
            base: self,
            offset: 0,
            value_type: PhantomData,
        }
    }
}

/// A `T` at a constant offset from a register.
#[derive(Clone, Copy)]
pub(crate) struct Memory<T> {
    pub(super) base: Register,
    pub(super) offset: i16,
    pub(super) value_type: PhantomData<T>,
}

/// Returns the [`Memory`] of a field or an array element, as in `at!(packet.header.ttl)`.
macro_rules! at {
    ($memory:ident $($path:tt)+) => {
        $memory.select_field(|value| &value $($path)+)
    };
}
pub(crate) use at;

impl<T: Zeroable> Memory<T> {
    /// Returns the field that `select` returns a reference to.
    pub(crate) fn select_field<U>(self, select: impl FnOnce(&T) -> &U) -> Memory<U> {
        let value = &T::zeroed();
        self.cast_at(std::ptr::from_ref(select(value)).addr() - std::ptr::from_ref(value).addr())
    }

    /// Returns the `U` that starts `offset` bytes into this value.
    pub(crate) fn cast_at<U>(self, offset: usize) -> Memory<U> {
        assert!(
            offset + size_of::<U>() <= size_of::<T>(),
            "offset {offset} is outside the value"
        );
        let offset = self.offset + i16::try_from(offset).expect("operands are smaller than 32 kB");
        Memory {
            base: self.base,
            offset,
            value_type: PhantomData,
        }
    }

    pub(crate) fn cast<U>(self) -> Memory<U> {
        self.cast_at(0)
    }

    /// Returns the offset of this field within `parent`.
    pub(crate) fn get_offset_in<U: Copy>(self, parent: Memory<U>) -> usize {
        usize::try_from(self.offset - parent.offset).expect("a field is inside its parent")
    }

    /// Returns the register that the address is in, for other use once this value is no longer needed.
    pub(crate) const fn get_register(self) -> Register {
        self.base
    }

    pub(crate) fn get_address(self) -> Expression {
        self.base + i32::from(self.offset)
    }
}

/// A type that one instruction loads or stores.
pub(crate) trait Integer: Zeroable + Copy {}

impl<T: Integer> Memory<T> {
    /// Returns the value, which is stored in network byte order.
    pub(crate) fn load_big_endian(self) -> Expression {
        self.swap_bytes::<T>()
    }

    /// Returns the value that this would have if its register held `base`.
    pub(crate) fn load_from(self, base: Expression) -> Expression {
        Expression::Load {
            address: Box::new(base),
            offset: self.offset,
            byte_count: size_of::<T>(),
        }
    }
}

/// The operation bits of an arithmetic instruction (RFC 9669, 4.1).
#[derive(Clone, Copy)]
pub(crate) enum Operator {
    Add = 0x00,
    Sub = 0x10,
    Mul = 0x20,
    Div = 0x30,
    BitOr = 0x40,
    BitAnd = 0x50,
    Shl = 0x60,
    Shr = 0x70,
    BitXor = 0xa0,
    Move = 0xb0,
}

/// An unsigned 64-bit value or a pointer. Arithmetic wraps around.
#[derive(Clone)]
pub(crate) enum Expression {
    Constant(u64),
    Register(Register),
    /// The map at this index of the program's maps.
    Map(u8),
    /// The address of the only value of that map.
    MapValue(u8),
    Load {
        address: Box<Self>,
        offset: i16,
        byte_count: usize,
    },
    Binary(Operator, Box<Self>, Box<Self>),
    SwapBytes(Box<Self>, usize),
    Truncate(Box<Self>),
}

impl Expression {
    fn combine(self, operator: Operator, right: Self) -> Self {
        match (operator, right) {
            (Operator::Add | Operator::BitOr | Operator::Shr, Self::Constant(0))
            | (Operator::Mul, Self::Constant(1)) => self,
            (_, right) => Self::Binary(operator, Box::new(self), Box::new(right)),
        }
    }

    pub(super) fn reads_register(&self, register: Register) -> bool {
        match self {
            Self::Constant(_) | Self::Map(_) | Self::MapValue(_) => false,
            Self::Register(other) => *other == register,
            Self::Load { address: inner, .. }
            | Self::SwapBytes(inner, _)
            | Self::Truncate(inner) => inner.reads_register(register),
            Self::Binary(_, left, right) => {
                left.reads_register(register) || right.reads_register(register)
            }
        }
    }

    /// Returns whether an evaluation into `register` reads it only before it first writes it.
    pub(super) fn can_evaluate_in(&self, register: Register) -> bool {
        match self {
            Self::Load { address: inner, .. }
            | Self::SwapBytes(inner, _)
            | Self::Truncate(inner) => inner.can_evaluate_in(register),
            Self::Binary(_, left, right) => {
                matches!(**left, Self::Register(other) if other == register)
                    || left.can_evaluate_in(register) && !right.reads_register(register)
            }
            _ => true,
        }
    }
}

macro_rules! implement_integer {
    ($($integer:ty),*) => {$(
        impl Integer for $integer {}

        impl From<$integer> for Expression {
            fn from(value: $integer) -> Self {
                Self::Constant(value.into())
            }
        }
    )*};
}
implement_integer!(u8, u16, u32, u64);

impl From<usize> for Expression {
    fn from(value: usize) -> Self {
        Self::Constant(value as u64)
    }
}

impl From<i32> for Expression {
    fn from(value: i32) -> Self {
        Self::Constant(i64::from(value).cast_unsigned())
    }
}

impl From<Register> for Expression {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

impl<T: Integer> From<Memory<T>> for Expression {
    fn from(memory: Memory<T>) -> Self {
        Self::Load {
            address: Box::new(memory.base.into()),
            offset: memory.offset,
            byte_count: size_of::<T>(),
        }
    }
}

macro_rules! implement_operators {
    ($($operator:ident $method:ident),*) => {$(
        implement_operators!(@one $operator $method, Expression,);
        implement_operators!(@one $operator $method, Register,);
        implement_operators!(@one $operator $method, Memory<T>, T);
    )*};
    (@one $operator:ident $method:ident, $left:ty, $($integer:ident)?) => {
        impl<R: Into<Expression>, $($integer: Integer)?> ops::$operator<R> for $left {
            type Output = Expression;

            fn $method(self, right: R) -> Expression {
                Expression::from(self).combine(Operator::$operator, right.into())
            }
        }
    };
}
implement_operators!(Add add, Sub sub, Mul mul, Div div, BitOr bitor, BitAnd bitand, BitXor bitxor, Shl shl, Shr shr);

/// The jumps of a test for equality.
pub(super) const EQUALITY: [u8; 2] = [0x10, 0x50];

/// A test, evaluated lazily from left to right.
#[derive(Clone)]
pub(crate) enum Condition {
    /// The operation bits of the jumps for a true and for a false result (RFC 9669, 4.3), and the operands.
    Comparison([u8; 2], Expression, Expression),
    All(Vec<Self>),
    Not(Box<Self>),
}

impl Condition {
    pub(crate) fn and(self, other: Self) -> Self {
        Self::All(vec![self, other])
    }

    pub(crate) fn or(self, other: Self) -> Self {
        Self::any([self, other])
    }

    pub(crate) fn any(conditions: impl IntoIterator<Item = Self>) -> Self {
        !Self::All(conditions.into_iter().map(ops::Not::not).collect())
    }
}

impl ops::Not for Condition {
    type Output = Self;

    fn not(self) -> Self {
        Self::Not(Box::new(self))
    }
}

/// Anything that has a value. Comparisons are unsigned unless their name says otherwise.
#[expect(
    clippy::wrong_self_convention,
    reason = "the methods build conditions from their operands"
)]
pub(crate) trait Operand: Into<Expression> {
    fn equals(self, other: impl Operand) -> Condition {
        Condition::Comparison(EQUALITY, self.into(), other.into())
    }

    fn is_above(self, other: impl Operand) -> Condition {
        Condition::Comparison([0x20, 0xb0], self.into(), other.into())
    }

    fn is_below(self, other: impl Operand) -> Condition {
        Condition::Comparison([0xa0, 0x30], self.into(), other.into())
    }

    fn is_signed_below(self, other: impl Operand) -> Condition {
        Condition::Comparison([0xc0, 0x70], self.into(), other.into())
    }

    fn is_zero(self) -> Condition {
        self.equals(0)
    }

    fn has_any_bit(self, mask: impl Operand) -> Condition {
        !(self.into() & mask).is_zero()
    }

    fn is_any_of(self, values: impl IntoIterator<Item = impl Operand>) -> Condition {
        let left = self.into();
        Condition::any(values.into_iter().map(|value| left.clone().equals(value)))
    }

    /// Returns the `T` at this address.
    fn load_integer<T: Integer>(self) -> Expression {
        Expression::Load {
            address: Box::new(self.into()),
            offset: 0,
            byte_count: size_of::<T>(),
        }
    }

    /// Converts the low bits, as a `T`, between host and network byte order.
    fn swap_bytes<T: Integer>(self) -> Expression {
        Expression::SwapBytes(Box::new(self.into()), size_of::<T>())
    }

    /// Returns the low 32 bits.
    fn truncate(self) -> Expression {
        Expression::Truncate(Box::new(self.into()))
    }
}

impl<T: Into<Expression>> Operand for T {}
