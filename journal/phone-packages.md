# Packages for the phones, and sockets to named services

An app had to copy a network monitor from the manual, and needed 65 lines of adapters and a port on loopback to carry its own clients.

## A socket for Kotlin

| Option | Verdict |
|---|---|
| A port on loopback | Other apps can reach it, and would act as the driver. |
| A `Socket` over the suspending `ByteStream` | Not built. Each read would be a peek, a confirm and a coroutine, and `runBlocking` fails on an interrupt, which a socket ignores. |
| A pair of Unix sockets | Java cannot wrap a descriptor, and a reset reads as an end. It is kept for SwiftNIO, which takes nothing else. |
| **A `SocketImpl` over blocking calls in Rust** | `java.net.Socket` then checks the state itself, and Rust fills a direct buffer in place. |

"As a socket does" is tested by playing each of 19 trials on TCP too, and comparing. The one difference is on purpose: opening costs no round trip, so a
refusal comes at the first read.

## Swift

`URLSession` takes no sockets, and its proxies need a port. So a `URLProtocol` writes HTTP/1.1 on a stream. hyper could have done that, but Android would have
carried it too. The URL names the courier, because a table by host name would send an old session's requests as the next driver.

- UniFFI 0.33 writes Swift that does not compile for a method that takes `&mut [u8]`, so Swift has a `read` that allocates.
- On Linux, `URLSession.data` keeps only the last piece that a `URLProtocol` gives it. The tests use a delegate.

## Time

`SCRIPTS=timing crates/homing-mobile/e2e/run LANGUAGE` gives these medians against nginx, with release builds and no added delay. Each is the range of three
rounds, on a machine with more work than cores.

| | Small request, µs | On a new connection, µs | 20 MB up, ms | 20 MB down, ms |
|---|--:|--:|--:|--:|
| OkHttp, directly, without TLS | 40 to 69 | 114 to 235 | 71 to 89 | 24 to 57 |
| OkHttp through Caddy, with TLS | 296 to 464 | 2,847 to 3,243 | 207 to 232 | 94 to 168 |
| OkHttp over the session | 241 to 553 | 1,033 to 1,187 | 249 to 403 | 134 to 183 |
| URLSession, directly | 735 to 815 | | 77 to 108 | 34 to 59 |
| URLSession over the session | 1,067 to 1,260 | | 229 to 288 | 91 to 128 |

The upload's gap was not closed. The bindings' calls are not its cause, since Swift makes one and Kotlin hundreds, and no thread was over a quarter busy.

What was tried, on a machine with twice as much work as cores:

| Change | Before | After | Kept |
|---|--:|--:|---|
| Swift: a dispatch queue for each request, in place of a new thread | 2.6 to 3.9 ms a small request | 0.8 to 1.3 ms | Yes |
| A send buffer of 1 MB, in place of 64 KiB | 353 and 366 ms for 20 MB up | 362 and 413 ms | No |

There, half of the runs had downloads that fell from 100 to 3.2 MB/s for up to 2 s. The wrong guesses were a stale round trip in the phone's delay of
acknowledgements, and TCP's delayed ones at the service. A capture showed 16 packets every 6 ms, each acknowledged at once, and `homing_load` was
above 0 in every stall: the starved worker was rationing downloads.

## Size

The stripped library for x86-64 Linux, before the sockets. The last three rows each start from the second.

| Build | MB | Kept |
|---|--:|---|
| `cargo build --profile mobile` | 4.78 | |
| `cargo rustc --crate-type cdylib` | 3.91 | Yes. Cargo had silently left out the profile's LTO, because the crate is an `rlib` too. |
| Android's packed relocations | 3.77 | Yes |
| Folding identical code | 3.89 | No |
| `opt-level = "z"` | 3.81 | No: 2.5% is too little for slower packet code. |

## What could not run

There was no Android SDK, NDK, Maven repository or Xcode. Gradle stops at the Android plugin, so it has not even compiled the modules' scripts. All the work
that could leave Gradle is in `package`, whose generation of sources the tests share. A build that zipped an AAR by hand would have run, but nobody would
want to keep it.

Once, by hand, the monitor and the sample were compiled against stubs made from Android 10's list of signatures. Only `Service.onTimeout`, of Android 15, was
unknown. `aapt` took both manifests. Paho was built from its source at 1.2.5. No Rust for a 32-bit target was at hand, so those ABIs are left out.
