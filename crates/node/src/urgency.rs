//! Tells the scheduler which threads someone is waiting for.
//!
//! Since Linux 6.12 a thread that asks for short time slices takes a core from one with long slices when it wakes. Its
//! share of the CPU is the same, so this needs no privilege. Other kernels ignore the request.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A client waits for this thread's work.
    Prompt,
    Leisurely,
}

impl Urgency {
    /// Applies to the calling thread, and to those that it starts from now on. A refusal harms nothing.
    pub fn adopt(self) {
        // Zero is the system's default.
        #[cfg(target_os = "linux")]
        set_slice_ns(if self == Urgency::Prompt { 400_000 } else { 0 });
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither libc nor rustix wraps these two calls")]
fn set_slice_ns(slice: u64) {
    const THIS_THREAD: libc::c_long = 0;
    const NO_FLAGS: libc::c_long = 0;
    // SAFETY: `sched_attr` is plain integers, and the kernel touches no more of it than the size that it is given.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        let known = libc::syscall(libc::SYS_sched_getattr, THIS_THREAD, &raw mut attributes, size, NO_FLAGS) == 0;
        // An operator's choice of policy and priority stands.
        if known && attributes.sched_policy == libc::SCHED_OTHER as u32 {
            attributes.sched_runtime = slice;
            libc::syscall(libc::SYS_sched_setattr, THIS_THREAD, &raw const attributes, NO_FLAGS);
        }
    }
}
