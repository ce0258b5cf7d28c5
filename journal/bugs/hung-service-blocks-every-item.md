# Closed uploads to a hung service use up a session's streams, and then no photo, item or other service's stream can begin

**Found by** the independent test of the apps.

**Kind:** broken promise. **It takes** an ordinary fault.

**Promise.** docs/gateways.md, of a stream that has arrived whole and whose sender has gone: "A stream is reset if its receiver then takes nothing for 180 s, or for 3 s if its driver has 48 open." Also: "A session has at most 64 such streams".

**Steps.** A service reads nothing. The app writes 320 kB to it, finishes and drops the stream, 98 times. That is how a Kotlin socket closes. After 6 s the app queues a photo.

**Expected:** streams are reset after 3 s, and the photo is stored. **Got:** no receipt in 30 s, while pings work. In a separate trial a small item and a stream to a sound service waited too.

**How often.** 3 of 3. The control, with uploads of 3 kB, 0 of 3. It needs uploads just larger than the kernel's buffers, so the case fixes those. With default buffers and an MTU of 1,500, it showed at 570 and 610 kB, and not at 500 or 650.

**Cause.** `see_off` applies the rule of 3 s only while a stream is still arriving. A whole one always gets 180 s (crates/homing-gateway/src/relay/socket.rs:269-275). The phone stops counting such a stream once it is acknowledged (homing-courier/src/protocol/phone/services.rs:46), while the backend still counts it among its 100.

**Elsewhere.** Whole streams that wait 5 s for an unreachable service should count in the same way.

**Fix.** A whole stream whose answer is unwanted is reset after standing still for 3 s, while its session is open and has all but three of its streams in use. The manual allowed that from 48, but [until then they hold nothing up](paused-service-loses-whole-uploads.md).

**Not chosen.** Refusing streams past 64 would drop whole uploads to a sound service, whose senders have left. Giving the phone more streams in their place would only move the limit to memory, where it costs the session.

**Cost.** A service that pauses for over 3 s loses such uploads past a session's 94th, and sees them reset.

**Test.** The case `hung-service-blocks-every-item`.
