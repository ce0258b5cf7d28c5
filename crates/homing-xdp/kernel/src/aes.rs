//! Opening IDs with the kernel's AES. `../../src/ciphers.rs` is the other half.

use core::ffi::c_void;
use core::mem::{MaybeUninit, offset_of, transmute};
use core::ptr;

use aya_ebpf::bindings::bpf_dynptr;
use aya_ebpf::helpers::generated::{bpf_dynptr_from_mem, bpf_kptr_xchg, bpf_map_lookup_elem};
use aya_ebpf::macros::map;
use aya_ebpf::maps::PerCpuArray;
use homing_route::{Attempt, IdKeys};

use crate::layout::{Install, Settings, id_key_index, placeholder};

type Cipher = *mut c_void;
type Create = unsafe extern "C" fn(*const Install, u32, *mut i32) -> Cipher;
type Release = unsafe extern "C" fn(Cipher);
type Decrypt =
    unsafe extern "C" fn(Cipher, *const bpf_dynptr, *const bpf_dynptr, *const bpf_dynptr) -> i32;

const ENOENT: i32 = 2;

/// The kernel decrypts only in a map or a packet, and a packet must stay as it came.
#[map]
static BLOCK: PerCpuArray<u128> = PerCpuArray::with_max_entries(1, 0);

impl IdKeys for Settings {
    #[inline(always)]
    fn decrypt(&self, label: u8, attempt: Attempt, block: &[u8; 16]) -> Option<[u8; 16]> {
        let index = id_key_index(label, attempt) as u32;
        if self.id_keys_held >> index & 1 == 0 {
            return None;
        }
        let (slot, scratch) = (slot(self.first_cipher + index)?, BLOCK.get_ptr_mut(0)?);
        // SAFETY: the verifier checks each pointer against what the kernel's function takes.
        unsafe {
            let cipher = *slot;
            if cipher.is_null() {
                return None;
            }
            *scratch = u128::from_ne_bytes(*block);
            let mut view = MaybeUninit::uninit();
            bpf_dynptr_from_mem(scratch.cast(), 16, 0, view.as_mut_ptr());
            let decrypt = transmute::<usize, Decrypt>(placeholder::DECRYPT as usize);
            let error = decrypt(cipher, view.as_ptr(), view.as_ptr(), ptr::null());
            (error == 0).then(|| (*scratch).to_ne_bytes())
        }
    }
}

/// Makes a cipher and puts it in the map. Returns an errno. It is loaded with the type `syscall`;
/// its section only lets aya read the file.
#[unsafe(no_mangle)]
#[unsafe(link_section = "xdp")]
extern "C" fn install(request: &Install) -> i32 {
    let Some(slot) = slot(request.index) else {
        return ENOENT;
    };
    // SAFETY: the verifier checks each pointer, and that no cipher is leaked.
    unsafe {
        let create = transmute::<usize, Create>(placeholder::CREATE as usize);
        let mut error = 0;
        let cipher = create(request, offset_of!(Install, index) as u32, &mut error);
        if cipher.is_null() {
            return -error;
        }
        let old = bpf_kptr_xchg(slot.cast(), cipher);
        if !old.is_null() {
            transmute::<usize, Release>(placeholder::RELEASE as usize)(old);
        }
    }
    0
}

#[inline(always)]
fn slot(index: u32) -> Option<*mut Cipher> {
    // SAFETY: the loader puts an array's address in the placeholder's place.
    let slot = unsafe {
        bpf_map_lookup_elem(
            placeholder::CIPHERS as *mut c_void,
            ptr::from_ref(&index).cast(),
        )
    };
    (!slot.is_null()).then_some(slot.cast())
}
