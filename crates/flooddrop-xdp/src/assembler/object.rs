//! Writes a program as an ELF object, for loaders that use libbpf. The kernel's
//! `Documentation/bpf/btf.rst` and `llvm_reloc.rst` define the format.

use object::write::{Object, Relocation, Symbol, SymbolSection};
use object::{
    Architecture, BinaryFormat, Endianness, RelocationFlags, SectionKind, SymbolFlags, SymbolKind,
    SymbolScope,
};

use super::Instruction;
use super::link::{Program, TypeTable};
use crate::layout::convert_to_u32;

/// libbpf takes the program's type from the name of its section.
const PROGRAM_SECTION: &str = "xdp";
const MAP_SECTION: &str = ".maps";
/// `BPF_LD | BPF_IMM | BPF_DW`.
const LOAD_WIDE_OPCODE: u8 = 0x18;
const PROGRAM_ARRAY_TYPE: u32 = 3;
const PIN_BY_NAME: u32 = 1;
const POINTER_BYTES: u32 = 8;

/// Describes a program array that is pinned as `name`. Returns the size of that definition.
fn add_map_definition(types: &mut TypeTable, name: &str, length: u32) -> u32 {
    const GLOBAL_LINKAGE: u32 = 1;
    let fields = [
        ("type", PROGRAM_ARRAY_TYPE),
        ("max_entries", length),
        ("key_size", 4),
        ("value_size", 4),
        ("pinning", PIN_BY_NAME),
    ];
    let field_count = convert_to_u32(fields.len());
    let byte_count = field_count * POINTER_BYTES;
    let integer = types.add_type(Some("int"), &[TypeTable::INT, 4, 32]);
    let mut words = vec![TypeTable::STRUCT | field_count, byte_count];
    for (index, (field_name, value)) in (0..).zip(fields) {
        // A field's value is the length of the array that it points to.
        let array = types.add_type(None, &[TypeTable::ARRAY, 0, integer, integer, value]);
        let pointer = types.add_type(None, &[TypeTable::PTR, array]);
        words.extend([
            types.add_name(field_name),
            pointer,
            8 * POINTER_BYTES * index,
        ]);
    }
    let definition = types.add_type(None, &words);
    let variable = types.add_type(Some(name), &[TypeTable::VAR, definition, GLOBAL_LINKAGE]);
    let section = [TypeTable::DATASEC | 1, byte_count, variable, 0, byte_count];
    types.add_type(Some(MAP_SECTION), &section);
    byte_count
}

/// Returns the section `.BTF.ext`, which gives the type of the one function.
fn encode_function_info(types: &mut TypeTable, function_type: u32) -> Vec<u8> {
    let section_name = types.add_name(PROGRAM_SECTION);
    let records = [8, section_name, 1, 0, function_type];
    let byte_count = convert_to_u32(size_of_val(&records));
    let (magic, header_bytes) = (TypeTable::MAGIC_AND_VERSION, TypeTable::HEADER_BYTES);
    let header = [magic, header_bytes, 0, byte_count, byte_count, 0];
    bytemuck::cast_slice(&[&header[..], &records].concat()).to_vec()
}

/// Encodes an XDP `program` of one function. Its only map is a program array of `map_length`
/// elements, which the loader finds pinned as `map_name`.
pub(crate) fn encode_object(mut program: Program, map_name: &str, map_length: u32) -> Vec<u8> {
    let [[_, function_type]] = program.function_info[..] else {
        panic!("{} calls another function", program.name);
    };
    let map_bytes = add_map_definition(&mut program.types, map_name, map_length);
    let function_info = encode_function_info(&mut program.types, function_type);
    let mut map_references = Vec::new();
    for (index, instruction) in program.instructions.iter_mut().enumerate() {
        // The source register marks a map's index.
        if instruction.opcode == LOAD_WIDE_OPCODE && instruction.registers >> 4 != 0 {
            (instruction.registers, instruction.immediate) = (instruction.registers & 0xf, 0);
            map_references.push((index * size_of::<Instruction>()) as u64);
        }
    }

    let mut object = Object::new(BinaryFormat::Elf, Architecture::Bpf, Endianness::default());
    let mut add_section = |name: &str, kind, bytes: &[u8]| {
        let section = object.add_section(Vec::new(), name.into(), kind);
        object.append_section_data(section, bytes, POINTER_BYTES.into());
        (section, bytes.len() as u64)
    };
    let code = bytemuck::cast_slice(&program.instructions);
    let text = add_section(PROGRAM_SECTION, SectionKind::Text, code);
    let maps = add_section(MAP_SECTION, SectionKind::Data, &vec![0; map_bytes as usize]);
    add_section(".BTF", SectionKind::Other, &program.types.encode_btf());
    add_section(".BTF.ext", SectionKind::Other, &function_info);
    let mut add_symbol = |name: &str, kind, (section, size)| {
        object.add_symbol(Symbol {
            name: name.into(),
            value: 0,
            size,
            kind,
            scope: SymbolScope::Dynamic,
            weak: false,
            section: SymbolSection::Section(section),
            flags: SymbolFlags::None,
        })
    };
    add_symbol(program.name, SymbolKind::Text, text);
    let symbol = add_symbol(map_name, SymbolKind::Data, maps);
    for offset in map_references {
        let relocation = Relocation {
            offset,
            symbol,
            addend: 0,
            flags: RelocationFlags::Elf {
                r_type: object::elf::R_BPF_64_64,
            },
        };
        (object.add_relocation(text.0, relocation)).expect("ELF accepts any type of relocation");
    }
    object.write().expect("the sections are short")
}
