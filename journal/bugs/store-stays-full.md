# A store stayed full until 512 KiB were free for each backend

Status: fixed

The audit found it: a store of 1 MiB with 600 kB of photos stayed full for 16 s. A photo that fitted got no receipt meanwhile.

**Cause.** One verdict said both whether the store was proven and whether it had passed a trial write of 512 KiB.

**Fix.** Trials run beside the proof, and decide only whether the backend is impaired. A receipt rests on the proof and the photo's own write, so every photo is tried.
One that fails is still refused only after 5 s. A store that garbles a trial is given no photo.

**Test.** `faults/run store-stays-full`.
