# Closed uploads to a hung service use up a session's streams, and then no photo, item or other service's stream can begin

**Found by** the independent test of the apps.

**Kind:** broken promise. **It takes** an ordinary fault.

**Promise.** docs/gateways.md, of a stream that has arrived whole and whose sender has gone: "A stream is reset if its receiver then takes nothing for 180 s, or for 3 s if its driver has 48 open." Also: "A session has at most 64 such streams".

**Steps.** A service reads nothing. The app writes 320 kB to it, finishes and drops the stream, 98 times. That is how a Kotlin socket closes. After 6 s the app queues a photo.

**Expected:** streams are reset after 3 s, and the photo is stored. **Got:** no receipt in 30 s, while pings work. In a separate trial a small item and a stream to a sound service waited too.

**How often.** 3 of 3. The control, with uploads of 3 kB, 0 of 3. It needs uploads just larger than the kernel's buffers, so the case fixes those. With default buffers and an MTU of 1,500, it showed at 570 and 610 kB, and not at 500 or 650.

**Cause.** `see_off` applies the rule of 3 s only while a stream is still arriving. A whole one always gets 180 s (crates/homing-gateway/src/relay/socket.rs:269-275). The phone stops counting such a stream once it is acknowledged (homing-courier/src/protocol/phone/services.rs:46), while the backend still counts it among its 100.

**Elsewhere.** Whole streams that wait 5 s for an unreachable service should count in the same way.

**Fix.** The phone opens a stream to a service only if the backend's limit then leaves it four. The backend allows a session that uses services four more, so it takes as many as before.

**What failed.** The backend reset such streams after 3 s, which [lost whole uploads to a service that only paused](paused-service-loses-whole-uploads.md).

**Cost.** Beside 98 unread uploads, streams to other services wait, for up to 180 s.

**Test.** The case `hung-service-blocks-every-item`.
