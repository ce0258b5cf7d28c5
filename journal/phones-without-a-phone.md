# Running the phones' builds without a phone

**The problem.** On Android no `Courier` could open. The folder's lock used `File::try_lock`, which the standard library answers with "unsupported" on that system before Rust 1.98.
The library had only been type-checked for Android, and the Kotlin tests load a Linux build, so nothing could show it. `File::unlock` had the same fault, and its error was ignored.

**The fix** is `flock` through rustix, in both places. The whole kind is code that the standard library or a crate chooses by the target's system, so CI now runs that code.

| Option | Result |
|---|---|
| The NDK and an emulator | Neither can be installed from a package registry. |
| Android's Rust, linked with glibc and a shim, under QEMU | Chosen. It runs Android's branches of every crate. It cannot show faults of Bionic or of Android's sandbox. |
| A static library for iOS, and no more | It proves little, since an archive may name any symbol. So it is linked against the list of macOS's system symbols. Only those of CoreFoundation and Security may be left over. |

Both builds use the shipped profile, and take about 12 minutes of CPU. The Android library has 3.6 MB. The linker refused that list as it came, since it does not know the architecture `arm64e.x1`.

## A detached descriptor

[A failure read as an end](bugs/detached-descriptor-hides-a-failure.md) on the Unix socket that `detachDescriptor` gives, and the app had to ask afterwards. A check that can be forgotten is no fix.
The call now requires a listener, and the socket stays open after a failure until the app closes it. With the last release, a killed backend gave 3,343,991 bytes of 30,000,000 and an end.

The stricter test found the opposite fault too, in 16 runs of 40. A whole answer ended in a reset if the service had refused an upload, because Linux resets a Unix socket whose peer closes with bytes unread. Those are now read and dropped first.
