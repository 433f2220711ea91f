//! A way back into its program for a thread that makes a call for its tracer (`long_calls`), in case the tracer dies.
//!
//! The thread would otherwise return with registers that are not its own, and with the count of the last part alone.
//! So it makes that call from a few instructions that restore the registers and add the count so far. They are put in
//! the unused end of the process's own copy of the vDSO, and what they need is put on the stack, where a signal's frame
//! would go. A tracer that lives takes the thread back as the call ends, and then none of the rest is run.

#![expect(unsafe_code)]

use super::long_calls::words;
use crate::guard::PAGE_BYTES;

#[rustfmt::skip]
const CODE: [u8; 40] = [
    0x0f, 0x05,                            //    syscall
    0x59,                                  //    pop rcx         ; lowest_hidden_error
    0x41, 0x5b,                            //    pop r11         ; so_far
    0x48, 0x39, 0xc8,                      //    cmp rax, rcx
    0x7c, 0x0a,                            //    jl 2
    0x48, 0x85, 0xc0,                      //    test rax, rax
    0x79, 0x02,                            //    jns 1
    0x31, 0xc0,                            //    xor eax, eax
    0x4c, 0x01, 0xd8,                      // 1: add rax, r11
    0x5e, 0x5a,                            // 2: pop rsi, rdx
    0x41, 0x5a, 0x41, 0x58, 0x41, 0x59,    //    pop r10, r8, r9
    0x59,                                  //    pop rcx         ; Linux keeps neither this nor r11 across a call.
    0x9d,                                  //    popfq
    0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0, //    lea rsp, [rsp + RED_ZONE_BYTES]
    0xff, 0xe1,                            //    jmp rcx
];
const SYSCALL_BYTES: u64 = 2;
/// A function may keep its variables this far below the stack pointer.
const RED_ZONE_BYTES: u64 = 128;

/// Returns `own` with the instruction and stack pointers of a thread that has just made a call from there. `None` if
/// there is no room. An error from `lowest_hidden_error` up gives way to the count so far, which is the result in `own`.
pub(super) fn lay(
    thread: u32,
    own: &libc::user_regs_struct,
    lowest_hidden_error: i64,
) -> Option<libc::user_regs_struct> {
    let saved =
        [lowest_hidden_error as u64, own.rax, own.rsi, own.rdx, own.r10, own.r8, own.r9, own.rip, own.eflags];
    let rsp = own.rsp.checked_sub(RED_ZONE_BYTES + size_of_val(&saved) as u64)?;
    let rip = place_code(thread)? + SYSCALL_BYTES;
    store(thread, rsp, &saved).then_some(libc::user_regs_struct { rip, rsp, ..*own })
}

fn place_code(thread: u32) -> Option<u64> {
    let code = Vec::from_iter(CODE.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)));
    let (start, header) = vdso_of(thread)?;
    // A program may have put something else in its place.
    if header != vdso_of(std::process::id())?.1 {
        return None;
    }
    // The image ends with its table of sections, and is mapped in whole pages.
    let (table, entry_bytes, entries) = (header[5], header[7] >> 16 & 0xffff, header[7] >> 32 & 0xffff);
    let image_bytes = table + entry_bytes * entries;
    let offset = image_bytes.next_multiple_of(PAGE_BYTES).checked_sub(CODE.len() as u64)?;
    let found = words(thread, start + offset, code.len())?;
    // An earlier tracer may have been killed halfway.
    let is_free = offset >= image_bytes && found.iter().zip(&code).all(|(it, ours)| *it == 0 || it == ours);
    (is_free && (found == code || store(thread, start + offset, &code))).then_some(start + offset)
}

/// Its address and its ELF header.
fn vdso_of(thread: u32) -> Option<(u64, Vec<u64>)> {
    let vector = std::fs::read(format!("/proc/{thread}/auxv")).ok()?;
    let mut pairs = vector.as_chunks().0.as_chunks().0.iter().map(|pair| pair.map(u64::from_ne_bytes));
    let [_, start] = pairs.find(|&[key, _]| key == libc::AT_SYSINFO_EHDR)?;
    Some((start, words(thread, start, size_of::<libc::Elf64_Ehdr>() / size_of::<u64>())?))
}

fn store(thread: u32, address: u64, words: &[u64]) -> bool {
    words.iter().enumerate().all(|(index, &word)| {
        let address = address + (index * size_of::<u64>()) as u64;
        // SAFETY: the address is one of the other process, and the word is passed by value.
        unsafe { libc::ptrace(libc::PTRACE_POKEDATA, thread, address, word) == 0 }
    })
}
