# The next driver's courier has no session while the last driver's closed one owes bytes

**Found by** the independent test of the clients.

**Kind:** regression, with a hang of up to three minutes. **It takes** a shift change on one `Client` in Rust, and a hung service.

The promise, on `CourierClient::new`: a client "carries one courier at a time, so a second waits for the first to close". `Session::leave` says that `Client::session` gives another meanwhile.

Steps: Ann gives up an upload to a hung service, and finishes its stream. The app opens Bob's courier and then drops hers, which is the order of a plain assignment. Bob uploads a photo.

Expected: a receipt. Got: nothing in 45 s. By the code he has no session at all, so no update or ping either, until Ann's stream is taken or 180 s have passed. In the control hers is dropped first.

Cause: a courier that meets another's session waits for `session.closed()` (`Driver::dialled`, in homing-courier/src/client/driver.rs). A session that has been left is no longer current, but is not closed.

**Fixed.** The courier waits on the new `Session::left`, which `Session::leave` wakes. To wait for any other session was rejected, since a second courier would then take a living one's next session in a drain. The case of this name shows it.

a895c637 does not have it: its sessions closed at once.
