//! The `bpf(2)` system call, and the crate's other unsafe operations.

#![expect(
    unsafe_code,
    reason = "bpf(2), mmap(2) and unshare(2) have no safe wrapper"
)]

use std::ffi::CString;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::mm::{MapFlags, ProtFlags};

use crate::assembler::Program;
use crate::error::Context;

/// The commands of `linux/bpf.h`.
#[derive(Clone, Copy)]
enum Command {
    MapCreate = 0,
    MapUpdateElem = 2,
    MapDeleteElem = 3,
    ProgLoad = 5,
    ObjPin = 6,
    ObjGet = 7,
    ProgTestRun = 10,
    ProgGetFdById = 13,
    ObjGetInfoByFd = 15,
    BtfLoad = 18,
    LinkCreate = 28,
    LinkUpdate = 29,
    LinkDetach = 34,
}

/// A `union bpf_attr`, built field by field. The kernel reads the omitted fields as zero.
#[derive(Default)]
struct Attributes(Vec<u32>);

impl Attributes {
    fn add_words(mut self, words: &[u32]) -> Self {
        self.0.extend(words);
        self
    }

    fn add_length(self, length: usize) -> Self {
        self.add_words(&[u32::try_from(length).expect("buffers are smaller than 4 GB")])
    }

    fn add_descriptor(self, descriptor: impl AsFd) -> Self {
        self.add_words(&[descriptor.as_fd().as_raw_fd().cast_unsigned()])
    }

    fn add_pointer<T>(mut self, pointer: *const T) -> Self {
        self.0.resize(self.0.len().next_multiple_of(2), 0);
        self.add_words(&bytemuck::cast::<_, [u32; 2]>(
            pointer.expose_provenance() as u64
        ))
    }

    fn add_name(self, name: &str) -> Self {
        let mut bytes = name.bytes().take(15);
        let bytes: [u8; 16] = std::array::from_fn(|_| bytes.next().unwrap_or(0));
        self.add_words(&bytemuck::cast::<_, [u32; 4]>(bytes))
    }

    /// # Safety
    ///
    /// Each pointer must be valid for all that `command` reads or writes through it.
    unsafe fn run_command(&mut self, command: Command) -> io::Result<i32> {
        // SAFETY: the size is that of the attributes, and the caller vouches for the pointers in them.
        let result = unsafe {
            libc::syscall(
                libc::SYS_bpf,
                command as i32,
                self.0.as_mut_ptr(),
                4 * self.0.len(),
            )
        };
        i32::try_from(result)
            .ok()
            .filter(|result| *result >= 0)
            .ok_or_else(io::Error::last_os_error)
    }

    /// # Safety
    ///
    /// As for [`Self::run_command`], and `command` must return a new file descriptor.
    unsafe fn create_object(mut self, command: Command) -> io::Result<OwnedFd> {
        // SAFETY: nothing else owns a new descriptor.
        unsafe {
            self.run_command(command)
                .map(|descriptor| OwnedFd::from_raw_fd(descriptor))
        }
    }
}

/// The type of a map, with its sizes.
#[derive(Clone, Copy)]
pub(crate) enum MapType<'a> {
    /// An array that can be mapped into memory.
    Array {
        value_bytes: usize,
        length: u32,
    },
    ProgramArray(u32),
    RingBuffer(u32),
    /// The length, and a map of the elements' type.
    ArrayOfMaps(u32, &'a OwnedFd),
}

pub(crate) fn create_map(name: &str, map_type: MapType) -> io::Result<OwnedFd> {
    const MMAPABLE: u32 = 1 << 10;
    let (type_and_key_bytes, value_bytes, length_and_flags) = match map_type {
        MapType::Array {
            value_bytes,
            length,
        } => ([2, 4], value_bytes, [length, MMAPABLE]),
        MapType::ProgramArray(length) => ([3, 4], 4, [length, 0]),
        MapType::RingBuffer(byte_count) => ([27, 0], 0, [byte_count, 0]),
        MapType::ArrayOfMaps(length, _) => ([12, 4], 4, [length, 0]),
    };
    let inner_map = match map_type {
        MapType::ArrayOfMaps(_, template) => template.as_raw_fd().cast_unsigned(),
        _ => 0,
    };
    let attributes = Attributes::default()
        .add_words(&type_and_key_bytes)
        .add_length(value_bytes)
        .add_words(&length_and_flags)
        .add_words(&[inner_map, 0]) // numa_node
        .add_name(name);
    // SAFETY: there are no pointers.
    unsafe { attributes.create_object(Command::MapCreate) }
}

/// Stores `program` at `index` of a program `array`, or clears that element. It also stores a map
/// in an array of maps.
pub(crate) fn store_program(
    array: &OwnedFd,
    index: u32,
    program: Option<&OwnedFd>,
) -> io::Result<()> {
    let value = program.map(AsRawFd::as_raw_fd);
    let attributes = Attributes::default()
        .add_descriptor(array)
        .add_pointer(&raw const index);
    let (mut attributes, command) = match &value {
        Some(value) => (attributes.add_pointer(value), Command::MapUpdateElem),
        None => (attributes, Command::MapDeleteElem),
    };
    // SAFETY: both commands only read through the pointers.
    match unsafe { attributes.run_command(command) } {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Where a program runs.
#[derive(Clone, Copy)]
pub(crate) enum Hook {
    Xdp { is_multi_buffer: bool },
    Egress,
}

impl Hook {
    /// Returns the program type, the attach type and the program flags.
    fn get_constants(self) -> [u32; 3] {
        match self {
            Self::Xdp { is_multi_buffer } => [6, 37, u32::from(is_multi_buffer) << 5],
            Self::Egress => [3, 47, 0],
        }
    }
}

/// Loads `program`, whose instructions refer to `maps` by index. If the verifier rejects it, the
/// error has the end of the verifier's log.
pub(crate) fn load_program(
    program: &Program,
    hook: Hook,
    maps: &[BorrowedFd<'_>],
) -> io::Result<OwnedFd> {
    let context = format!(
        "cannot load the BPF program {}, which needs Linux 6.1 or later with CONFIG_DEBUG_INFO_BTF",
        program.name
    );
    let types = program.types.encode_btf();
    let attributes = Attributes::default()
        .add_pointer(types.as_ptr())
        .add_words(&[0; 2]);
    // SAFETY: the command reads the bytes of `types`.
    let btf = unsafe {
        attributes
            .add_length(types.len())
            .create_object(Command::BtfLoad)
    }
    .add_context(&context)?;
    let [program_type, attach_type, flags] = hook.get_constants();
    let load = |log: &mut [u8]| {
        let attributes = Attributes::default()
            .add_words(&[program_type])
            .add_length(program.instructions.len())
            .add_pointer(program.instructions.as_ptr())
            .add_pointer(c"Dual BSD/GPL".as_ptr())
            .add_length(log.len().min(1)) // log_level
            .add_length(log.len())
            .add_pointer(if log.is_empty() {
                std::ptr::null()
            } else {
                log.as_mut_ptr()
            })
            .add_words(&[0, flags]) // kern_version, prog_flags
            .add_name(program.name)
            .add_words(&[0, attach_type]) // prog_ifindex, expected_attach_type
            .add_descriptor(&btf)
            .add_length(size_of::<[u32; 2]>())
            .add_pointer(program.function_info.as_ptr())
            .add_length(program.function_info.len())
            .add_words(&[0; 6]) // line_info_rec_size to attach_prog_fd
            .add_length(program.relocations.len())
            .add_pointer(maps.as_ptr())
            .add_pointer(if program.relocations.is_empty() {
                std::ptr::null()
            } else {
                program.relocations.as_ptr()
            })
            .add_length(size_of::<[u32; 4]>());
        // SAFETY: the command writes at most `log.len()` bytes to `log`, and only reads the rest.
        unsafe { attributes.create_object(Command::ProgLoad) }
    };
    load(&mut []).or_else(|first_error| {
        let mut log = vec![0; 1 << 24];
        load(&mut log).map_err(|_| {
            let length = log.iter().position(|byte| *byte == 0).unwrap_or(log.len());
            let tail = String::from_utf8_lossy(&log[length.saturating_sub(1500)..length]);
            io::Error::new(
                first_error.kind(),
                format!("{context}: {first_error}\n{tail}").trim_end(),
            )
        })
    })
}

/// Attaches `program` to an interface, until the returned link is neither open nor pinned.
pub(crate) fn create_link(
    program: &OwnedFd,
    hook: Hook,
    interface_index: u32,
    flags: u32,
) -> io::Result<OwnedFd> {
    let [_, attach_type, _] = hook.get_constants();
    let attributes = Attributes::default().add_descriptor(program).add_words(&[
        interface_index,
        attach_type,
        flags,
    ]);
    // SAFETY: there are no pointers.
    unsafe { attributes.create_object(Command::LinkCreate) }
}

pub(crate) fn update_link(link: &OwnedFd, program: &OwnedFd) -> io::Result<()> {
    let mut attributes = Attributes::default()
        .add_descriptor(link)
        .add_descriptor(program);
    // SAFETY: there are no pointers.
    unsafe { attributes.run_command(Command::LinkUpdate) }.map(drop)
}

pub(crate) fn detach_link(link: &OwnedFd) -> io::Result<()> {
    let mut attributes = Attributes::default().add_descriptor(link);
    // SAFETY: there are no pointers.
    unsafe { attributes.run_command(Command::LinkDetach) }.map(drop)
}

pub(crate) fn pin_object(object: &OwnedFd, path: &Path) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    let mut attributes = Attributes::default()
        .add_pointer(path.as_ptr())
        .add_descriptor(object);
    // SAFETY: the command reads a string that ends with a zero byte.
    unsafe { attributes.run_command(Command::ObjPin) }.map(drop)
}

pub(crate) fn open_pinned_object(path: &Path) -> io::Result<OwnedFd> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the command reads a string that ends with a zero byte.
    unsafe {
        Attributes::default()
            .add_pointer(path.as_ptr())
            .create_object(Command::ObjGet)
    }
}

pub(crate) fn open_program(id: u32) -> io::Result<OwnedFd> {
    let attributes = Attributes::default().add_words(&[id]);
    // SAFETY: there are no pointers.
    unsafe { attributes.create_object(Command::ProgGetFdById) }
}

/// Identifies a loaded program.
pub(crate) struct ProgramInfo {
    pub(crate) id: u32,
    pub(crate) name: String,
}

pub(crate) fn read_program_info(program: &OwnedFd) -> io::Result<ProgramInfo> {
    // The start of `struct bpf_prog_info`, which ends here with the name.
    let mut words = [0_u32; 20];
    let mut attributes = Attributes::default()
        .add_descriptor(program)
        .add_length(size_of_val(&words))
        .add_pointer(words.as_mut_ptr());
    // SAFETY: the command writes at most the stated length, and the pointers in `words` are null.
    unsafe { attributes.run_command(Command::ObjGetInfoByFd) }?;
    let name = String::from_utf8_lossy(bytemuck::cast_slice(&words[16..]));
    Ok(ProgramInfo {
        id: words[1],
        name: name.trim_end_matches('\0').to_owned(),
    })
}

/// Runs `program` on `frame` `count` times, without any interface. Returns its last result, and the
/// frame as it left it.
pub(crate) fn run_program(
    program: &OwnedFd,
    frame: &[u8],
    count: u32,
) -> io::Result<(u32, Vec<u8>)> {
    let mut output = vec![0; frame.len() + 64];
    let mut attributes = Attributes::default()
        .add_descriptor(program)
        .add_words(&[0]) // retval
        .add_length(frame.len())
        .add_length(output.len())
        .add_pointer(frame.as_ptr())
        .add_pointer(output.as_mut_ptr())
        .add_words(&[count])
        .add_words(&[0; 11]); // The kernel also writes the duration and the context's size.
    // SAFETY: each buffer has the stated length.
    unsafe { attributes.run_command(Command::ProgTestRun) }?;
    output.truncate(attributes.0[3] as usize);
    Ok((attributes.0[1], output))
}

/// Memory that a map shares with this process. Callers access each location with only one width.
pub(crate) struct Mapping(&'static [AtomicU64]);

impl Mapping {
    pub(crate) fn create(
        map: &OwnedFd,
        offset: usize,
        byte_count: usize,
        protection: ProtFlags,
    ) -> io::Result<Self> {
        // SAFETY: the kernel selects an unused address. The pages are aligned and initialized, they
        // stay mapped until `drop`, and atomic integers permit the kernel's concurrent writes.
        unsafe {
            let address = rustix::mm::mmap(
                std::ptr::null_mut(),
                byte_count,
                protection,
                MapFlags::SHARED,
                map,
                offset as u64,
            )?;
            Ok(Self(std::slice::from_raw_parts(
                address.cast(),
                byte_count / 8,
            )))
        }
    }

    pub(crate) fn get_u64(&self, byte_offset: usize) -> &AtomicU64 {
        &self.0[byte_offset / 8]
    }

    pub(crate) fn get_u64s(&self) -> &[AtomicU64] {
        self.0
    }

    /// Returns the memory from `byte_offset` on.
    pub(crate) fn get_words(&self, byte_offset: usize) -> &[AtomicU32] {
        // SAFETY: this is the same memory, with a type of lower alignment that accepts any bits.
        let words = unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), 2 * self.0.len()) };
        &words[byte_offset / 4..]
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let memory = std::ptr::from_ref(std::mem::take(&mut self.0));
        // SAFETY: every reference to the memory borrowed from `self`.
        let _ = unsafe { rustix::mm::munmap(memory.cast_mut().cast(), 8 * memory.len()) };
    }
}

/// Asks for transparent huge pages for the untouched parts of `values`, to save TLB misses.
pub(crate) fn request_huge_pages(values: &mut [u64]) {
    let padding_count = values.as_ptr().align_offset(rustix::param::page_size());
    if let Some(pages) = values.get_mut(padding_count..) {
        let (address, advice) = (pages.as_mut_ptr().cast(), rustix::mm::Advice::LinuxHugepage);
        // SAFETY: this advice changes no content, also in the rest of the last page.
        let _ = unsafe { rustix::mm::madvise(address, size_of_val(pages), advice) };
    }
}

/// Moves the calling thread to a new network namespace.
pub(crate) fn unshare_network() -> io::Result<()> {
    // SAFETY: only unsharing the file descriptor table is unsafe.
    Ok(unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }?)
}

/// Binds a packet `socket` to an interface, for sending.
pub(crate) fn bind_packet_socket(socket: &OwnedFd, interface_index: u32) -> io::Result<()> {
    // A `sockaddr_ll` with protocol 0, which receives nothing.
    let address = [libc::AF_PACKET.cast_unsigned(), interface_index, 0, 0, 0];
    // SAFETY: the call reads the 20 bytes of `address`.
    match unsafe { libc::bind(socket.as_raw_fd(), address.as_ptr().cast(), 20) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

const ETHTOOL_NAME_BYTES: usize = 32;
/// The size of `struct ethtool_drvinfo`.
const DRIVER_INFO_BYTES: usize = 196;

/// The commands of `linux/ethtool.h`.
#[derive(Clone, Copy)]
enum EthtoolCommand {
    DriverInfo = 0x03,
    Strings = 0x1b,
    Statistics = 0x1d,
}

/// Returns the reply to an ethtool `command`, which must be one of those that only read.
fn run_ethtool_command(
    socket: &OwnedFd,
    interface: &str,
    command: EthtoolCommand,
    argument: u8,
) -> io::Result<Vec<u8>> {
    /// A device has at most 4,096 queues, with about 30 statistics each.
    const MAX_STATISTIC_COUNT: usize = 1 << 17;
    let reply_bytes = match command {
        EthtoolCommand::DriverInfo => DRIVER_INFO_BYTES,
        EthtoolCommand::Strings => MAX_STATISTIC_COUNT * ETHTOOL_NAME_BYTES,
        EthtoolCommand::Statistics => MAX_STATISTIC_COUNT * size_of::<u64>(),
    };
    let mut buffer = vec![0_u8; reply_bytes];
    (buffer[0], buffer[4]) = (command as u8, argument);
    // SAFETY: all zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(interface.bytes()) {
        *target = libc::c_char::from_ne_bytes([byte]);
    }
    request.ifr_ifru.ifru_data = buffer.as_mut_ptr().cast();
    // SAFETY: the buffer is at least as long as any reply to `command`.
    match unsafe {
        libc::syscall(
            libc::SYS_ioctl,
            socket.as_raw_fd(),
            libc::SIOCETHTOOL,
            &raw mut request,
        )
    } {
        0 => Ok(buffer),
        _ => Err(io::Error::last_os_error()),
    }
}

fn decode_ethtool_name(bytes: &[u8]) -> String {
    let name = bytes.split(|byte| *byte == 0).next().unwrap_or_default();
    String::from_utf8_lossy(name).into_owned()
}

/// Returns the name of the driver of `interface`, as `ethtool -i` shows it.
pub(crate) fn read_driver_name(socket: &OwnedFd, interface: &str) -> io::Result<String> {
    let reply = run_ethtool_command(socket, interface, EthtoolCommand::DriverInfo, 0)?;
    Ok(decode_ethtool_name(&reply[4..4 + ETHTOOL_NAME_BYTES]))
}

/// Returns the name and the value of each statistic of `interface`, as `ethtool -S` shows them.
pub(crate) fn read_driver_statistics(
    socket: &OwnedFd,
    interface: &str,
) -> io::Result<Vec<(String, u64)>> {
    const STATISTICS_SET: u8 = 1;
    let names = run_ethtool_command(socket, interface, EthtoolCommand::Strings, STATISTICS_SET)?;
    let values = run_ethtool_command(socket, interface, EthtoolCommand::Statistics, 0)?;
    let names = names[12..]
        .chunks(ETHTOOL_NAME_BYTES)
        .take_while(|name| name[0] != 0);
    Ok(names
        .map(decode_ethtool_name)
        .zip(values[8..].chunks(8).map(bytemuck::pod_read_unaligned))
        .collect())
}
