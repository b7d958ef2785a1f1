//! Joins functions into a program, and describes them in the BPF Type Format (BTF).
//!
//! Every function is global. The verifier checks a global function once, from its parameter types
//! alone, so its work is the sum over the functions and not the product over nested calls.

use super::function::Definition;
use super::{Assembler, Function, Instruction, Parameter, Position, TaskField};
use crate::layout::convert_to_u32;

/// What the kernel needs to load a program.
pub(crate) struct Program {
    pub(crate) name: &'static str,
    pub(crate) instructions: Vec<Instruction>,
    pub(crate) types: TypeTable,
    /// The first instruction and the BTF type of each function.
    pub(crate) function_info: Vec<[u32; 2]>,
    /// The kernel's `bpf_core_relo` for each offset of a [`TaskField`].
    pub(crate) relocations: Vec<[u32; 4]>,
}

fn compute_distance<T: TryFrom<isize>>(from: usize, to: usize) -> T {
    T::try_from(to.cast_signed() - from.cast_signed() - 1)
        .unwrap_or_else(|_| panic!("instruction {from} cannot reach instruction {to}"))
}

/// A function's instructions, with the indexes of those that linking or loading completes.
struct AssembledFunction<O: 'static> {
    instructions: Vec<Instruction>,
    calls: Vec<(usize, Definition<O>)>,
    relocations: Vec<(usize, TaskField)>,
}

fn assemble_function<O>(function: &Definition<O>, options: O) -> AssembledFunction<O> {
    let mut code = Assembler {
        options,
        sections: vec![Vec::new()],
        section_index: 0,
        labels: Vec::new(),
        jumps: Vec::new(),
        calls: Vec::new(),
        relocations: Vec::new(),
        stack_bytes: 0,
        scratch_word: None,
        allocated_register_count: 0,
    };
    let result = (function.emit_body)(&mut code);
    code.return_value(result);
    let (mut instructions, mut starts) = (Vec::new(), Vec::new());
    for section in code.sections {
        starts.push(instructions.len());
        instructions.extend(section);
    }
    let get_index = |(section_index, index): Position| starts[section_index] + index;
    for (position, label) in code.jumps {
        let (index, target) = (get_index(position), get_index(code.labels[label.0]));
        instructions[index].offset = compute_distance(index, target);
    }
    let calls = (code.calls.into_iter()).map(|(position, callee)| (get_index(position), callee));
    let relocations =
        (code.relocations.into_iter()).map(|(position, field)| (get_index(position), field));
    AssembledFunction {
        instructions,
        calls: calls.collect(),
        relocations: relocations.collect(),
    }
}

/// Assembles `main` and every function that it reaches. `context_type` is the name of the kernel's
/// struct for this type of program.
pub(crate) fn link_program<O: Copy + 'static, P>(
    main: impl Function<O, P>,
    context_type: &str,
    options: O,
) -> Program {
    let main = main.into_definition();
    let (name, mut instructions, mut function_info) =
        (main.get_name(), Vec::<Instruction>::new(), Vec::new());
    let (mut types, mut starts) = (TypeTable::default(), foldhash::HashMap::default());
    let (mut pending_calls, mut relocations) = (vec![(None, main)], Vec::new());
    while let Some((call_index, function)) = pending_calls.pop() {
        let start = *starts.entry(function.path).or_insert_with(|| {
            let (start, body) = (instructions.len(), assemble_function(&function, options));
            function_info.push([
                convert_to_u32(start),
                types.add_function(&function, context_type),
            ]);
            instructions.extend(body.instructions);
            relocations.extend(
                (body.relocations.into_iter()).map(|(index, field)| (start + index, field)),
            );
            pending_calls.extend(
                body.calls
                    .into_iter()
                    .map(|(index, callee)| (Some(start + index), callee)),
            );
            start
        });
        if let Some(index) = call_index {
            instructions[index].immediate = compute_distance(index, start);
        }
    }
    Program {
        name,
        instructions,
        relocations: types.add_relocations(&relocations),
        types,
        function_info,
    }
}

/// BTF under construction. The kernel's `Documentation/bpf/btf.rst` defines the format.
#[derive(Default)]
pub(crate) struct TypeTable {
    type_count: u32,
    words: Vec<u32>,
    /// Each name follows a zero byte, which ends the previous name.
    names: Vec<u8>,
}

impl TypeTable {
    pub(super) const INT: u32 = 1 << 24;
    pub(super) const PTR: u32 = 2 << 24;
    pub(super) const ARRAY: u32 = 3 << 24;
    pub(super) const STRUCT: u32 = 4 << 24;
    const GLOBAL_FUNC: u32 = 12 << 24 | 1;
    const FUNC_PROTO: u32 = 13 << 24;
    pub(super) const VAR: u32 = 14 << 24;
    pub(super) const DATASEC: u32 = 15 << 24;
    pub(super) const MAGIC_AND_VERSION: u32 = 0x0001_eb9f;
    pub(super) const HEADER_BYTES: u32 = 24;

    /// Returns the offset of the new name.
    pub(super) fn add_name(&mut self, name: &str) -> u32 {
        self.names.push(0);
        self.names.extend(name.bytes());
        convert_to_u32(self.names.len() - name.len())
    }

    /// Returns the ID of the new type.
    pub(super) fn add_type(&mut self, name: Option<&str>, words: &[u32]) -> u32 {
        let name_offset = name.map_or(0, |name| self.add_name(name));
        self.words.push(name_offset);
        self.words.extend(words);
        self.type_count += 1;
        self.type_count
    }

    fn add_pointer(&mut self, struct_name: &str, byte_count: usize) -> u32 {
        let target = self.add_type(
            Some(struct_name),
            &[Self::STRUCT, convert_to_u32(byte_count)],
        );
        self.add_type(None, &[Self::PTR, target])
    }

    fn add_function<O>(&mut self, function: &Definition<O>, context_type: &str) -> u32 {
        // The parameters must have a name, and all share the first one in the table.
        const PARAMETER_NAME: u32 = 1;
        let integer = self.add_type(Some("u64"), &[Self::INT, 8, 64]);
        let mut prototype = vec![
            Self::FUNC_PROTO | convert_to_u32(function.parameters.len()),
            integer,
        ];
        for parameter in function.parameters {
            let parameter_type = match *parameter {
                Parameter::Context => self.add_pointer(context_type, 0),
                Parameter::Pointer(byte_count) => self.add_pointer("memory", byte_count),
                Parameter::Integer => integer,
            };
            prototype.extend([PARAMETER_NAME, parameter_type]);
        }
        let prototype = self.add_type(None, &prototype);
        self.add_type(Some(function.get_name()), &[Self::GLOBAL_FUNC, prototype])
    }

    /// Describes `task_struct`, and returns a record for the instruction at each index of `uses`.
    fn add_relocations(&mut self, uses: &[(usize, TaskField)]) -> Vec<[u32; 4]> {
        /// `BPF_CORE_FIELD_BYTE_OFFSET`.
        const FIELD_OFFSET: u32 = 0;
        let integer = self.add_type(Some("u64"), &[Self::INT, TaskField::BYTES, 64]);
        let array = self.add_type(None, &[Self::ARRAY, 0, integer, integer, 1]);
        let field_count = convert_to_u32(TaskField::ALL.len());
        let mut words = vec![Self::STRUCT | field_count, field_count * TaskField::BYTES];
        for field in TaskField::ALL {
            let field_type = if matches!(field, TaskField::Name) {
                array
            } else {
                integer
            };
            let name = self.add_name(field.get_kernel_name());
            words.extend([name, field_type, 8 * field.get_local_offset()]);
        }
        let task = self.add_type(Some("task_struct"), &words);
        let build_record = |&(index, field): &(usize, TaskField)| {
            let access_path = self.add_name(&format!("0:{}", field as u8));
            let offset = convert_to_u32(index * size_of::<Instruction>());
            [offset, task, access_path, FIELD_OFFSET]
        };
        uses.iter().map(build_record).collect()
    }

    pub(crate) fn encode_btf(&self) -> Vec<u8> {
        let [type_bytes, name_bytes] =
            [4 * self.words.len(), self.names.len() + 1].map(convert_to_u32);
        let header = [
            Self::MAGIC_AND_VERSION,
            Self::HEADER_BYTES,
            0,
            type_bytes,
            type_bytes,
            name_bytes,
        ];
        [
            bytemuck::cast_slice(&header),
            bytemuck::cast_slice(&self.words),
            &self.names[..],
            &[0],
        ]
        .concat()
    }
}
