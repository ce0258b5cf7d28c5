//! Lends the program the kernel's AES, which uses the processor's instructions for it.
//!
//! A cipher is a kernel object that only a program of type `syscall` can make, and only a map of
//! kernel pointers can hold. aya supports neither, so this file calls `bpf(2)` itself.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::{io, mem, ptr};

use aya_obj::Object;
use aya_obj::btf::{Btf, BtfKind};
use aya_obj::generated::{
    BPF_F_SLEEPABLE, BPF_PSEUDO_KFUNC_CALL, BPF_PSEUDO_MAP_FD, bpf_attr, bpf_cmd, bpf_map_type,
    bpf_prog_type,
};

use homing_route::{ATTEMPTS, LABELS};

use crate::Cause;
use crate::layout::{Install, placeholder};

pub(crate) const ID_KEYS: usize = LABELS as usize * ATTEMPTS.len();

/// One set for each copy of the settings.
const CIPHERS: usize = 2 * ID_KEYS;

const CALL: u8 = 0x85;
const LOAD_WIDE: u8 = 0x18;

pub(crate) struct Ciphers {
    installer: OwnedFd,
    installed: [Option<[u8; 16]>; CIPHERS],
    /// The linked program names this descriptor.
    _map: OwnedFd,
}

impl Ciphers {
    /// Makes the map of ciphers. Also returns `object` with its placeholders filled in.
    pub fn link(object: &[u8]) -> Result<(Self, Vec<u8>), Cause> {
        let no_cipher = |error: aya::BtfError| Cause::NoCipher(error.to_string());
        let kernel = Btf::from_sys_fs().map_err(no_cipher)?;
        let find = |name| {
            kernel
                .id_by_type_name_kind(name, BtfKind::Func)
                .map_err(no_cipher)
        };
        let functions = [
            (placeholder::CREATE, find("bpf_crypto_ctx_create")?),
            (placeholder::RELEASE, find("bpf_crypto_ctx_release")?),
            (placeholder::DECRYPT, find("bpf_crypto_decrypt")?),
        ];
        let map = create_map().map_err(Cause::load)?;
        let linked = fill_placeholders(object, &functions, &map);
        let installer = load_installer(&linked)?;
        Ok((
            Self {
                installer,
                installed: [None; CIPHERS],
                _map: map,
            },
            linked,
        ))
    }

    pub fn install(&mut self, index: u32, key: &[u8; 16]) -> Result<(), Cause> {
        if self.installed[index as usize].as_ref() == Some(key) {
            return Ok(());
        }
        let mut request = Install {
            kind: padded(b"skcipher"),
            algorithm: padded(b"ecb(aes)"),
            key: padded(key),
            key_len: 16,
            tag_len: 0,
            index,
        };
        let mut attributes = blank();
        attributes.test.prog_fd = self.installer.as_raw_fd() as u32;
        attributes.test.ctx_in = ptr::from_mut(&mut request) as u64;
        attributes.test.ctx_size_in = size_of::<Install>() as u32;
        // SAFETY: the pointer and the length describe `request`.
        let errno = unsafe {
            bpf(bpf_cmd::BPF_PROG_TEST_RUN, &mut attributes).map(|_| attributes.test.retval)
        };
        match errno.map_err(Cause::load)? {
            0 => self.installed[index as usize] = Some(*key),
            errno => {
                return Err(Cause::NoCipher(
                    io::Error::from_raw_os_error(errno as i32).to_string(),
                ));
            }
        }
        Ok(())
    }
}

/// An instruction is an opcode, two registers, an offset and a 32-bit operand, and lies on a
/// multiple of eight bytes in the file. A wide load takes two (RFC 9669 §3).
fn fill_placeholders(object: &[u8], functions: &[(u32, u32)], map: &OwnedFd) -> Vec<u8> {
    let mut linked = object.to_vec();
    let (instructions, _) = linked.as_chunks_mut::<8>();
    let operand = |[.., a, b, c, d]: [u8; 8]| u32::from_le_bytes([a, b, c, d]);
    let set = |instruction: &mut [u8; 8], source: u32, operand: u32| {
        instruction[1] |= (source as u8) << 4;
        instruction[4..].copy_from_slice(&operand.to_le_bytes());
    };
    for at in 1..instructions.len() {
        let [first, second] = instructions
            .get_disjoint_mut([at - 1, at])
            .expect("both exist");
        let wide = u64::from(operand(*second)) << 32 | u64::from(operand(*first));
        if first[0] == LOAD_WIDE && wide == placeholder::CIPHERS {
            set(first, BPF_PSEUDO_MAP_FD, map.as_raw_fd() as u32);
            set(second, 0, 0);
        } else if first[0] == CALL
            && let Some((_, id)) = functions
                .iter()
                .find(|function| function.0 == operand(*first))
        {
            set(first, BPF_PSEUDO_KFUNC_CALL, *id);
        }
    }
    linked
}

/// An array of `struct slot { struct bpf_crypto_ctx __kptr *cipher; }`, which the kernel must be
/// told in BTF (its `Documentation/bpf/btf.rst`).
fn create_map() -> io::Result<OwnedFd> {
    const NAMES: &[u8] = b"\0u32\0bpf_crypto_ctx\0kptr\0slot\0cipher\0";
    let [u32_name, context_name, tag_name, slot_name, field_name] = [1, 5, 20, 25, 30];
    let kind = |kind: BtfKind| (kind as u32) << 24;
    // Types are numbered from 1. Each is a name, a kind, a size or another type, then any details.
    let types: Vec<u32> = [
        &[u32_name, kind(BtfKind::Int), 4, 32][..],
        &[context_name, kind(BtfKind::Struct), 0],
        &[tag_name, kind(BtfKind::TypeTag), 2],
        &[0, kind(BtfKind::Ptr), 3],
        &[slot_name, kind(BtfKind::Struct) | 1, 8, field_name, 4, 0],
    ]
    .concat();
    let (magic_and_version, header_len, types_len) = (0x0001_eb9f, 24, 4 * types.len() as u32);
    let header = [
        magic_and_version,
        header_len,
        0,
        types_len,
        types_len,
        NAMES.len() as u32,
    ];
    let words = header
        .iter()
        .chain(&types)
        .flat_map(|word| word.to_le_bytes());
    let btf: Vec<u8> = words.chain(NAMES.iter().copied()).collect();

    let mut attributes = blank();
    attributes.__bindgen_anon_7.btf = btf.as_ptr() as u64;
    attributes.__bindgen_anon_7.btf_size = btf.len() as u32;
    // SAFETY: the pointer and the length describe `btf`, and the command returns a new descriptor.
    let btf = unsafe { OwnedFd::from_raw_fd(bpf(bpf_cmd::BPF_BTF_LOAD, &mut attributes)?) };

    let mut attributes = blank();
    // SAFETY: every form of the union is integers, and the command returns a new descriptor.
    unsafe {
        let map = &mut attributes.__bindgen_anon_1;
        map.map_type = bpf_map_type::BPF_MAP_TYPE_ARRAY as u32;
        (map.key_size, map.value_size, map.max_entries) = (4, 8, CIPHERS as u32);
        (map.btf_fd, map.btf_key_type_id, map.btf_value_type_id) = (btf.as_raw_fd() as u32, 1, 5);
        Ok(OwnedFd::from_raw_fd(bpf(
            bpf_cmd::BPF_MAP_CREATE,
            &mut attributes,
        )?))
    }
}

fn load_installer(linked: &[u8]) -> Result<OwnedFd, Cause> {
    let object = Object::parse(linked).map_err(Cause::load)?;
    let instructions = &object.functions[&object.programs["install"].function_key()].instructions;
    let mut attributes = blank();
    // SAFETY: the pointers lead into `object`, and the command returns a new descriptor.
    unsafe {
        let program = &mut attributes.__bindgen_anon_3;
        (program.prog_type, program.prog_flags) =
            (bpf_prog_type::BPF_PROG_TYPE_SYSCALL as u32, BPF_F_SLEEPABLE);
        (program.insns, program.insn_cnt) =
            (instructions.as_ptr() as u64, instructions.len() as u32);
        program.license = object.license.as_ptr() as u64;
        Ok(OwnedFd::from_raw_fd(
            bpf(bpf_cmd::BPF_PROG_LOAD, &mut attributes).map_err(Cause::load)?,
        ))
    }
}

fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
}

pub(crate) fn blank() -> bpf_attr {
    // SAFETY: every form of the union is integers.
    unsafe { mem::zeroed() }
}

/// # Safety
/// Every address in `attributes` must lead to what `command` expects there.
pub(crate) unsafe fn bpf(command: bpf_cmd, attributes: &mut bpf_attr) -> io::Result<i32> {
    // SAFETY: the caller vouches for the contents, and the length is the union's.
    match unsafe {
        libc::syscall(
            libc::SYS_bpf,
            command as u32,
            attributes,
            size_of::<bpf_attr>(),
        )
    } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}
