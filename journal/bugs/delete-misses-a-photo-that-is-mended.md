# `delete` leaves a photo that is mended while it runs

**Found by** the independent test of the fixes to the store's commands, from a lead of the independent record's author.

**How it showed.** One of a driver's 33 photos was damaged. `homing photos delete --driver ann` had listed its receipt when a phone's repeat mended it. The command printed "32 photos erased" and exited with 0, and the photo was still served. That breaks M11.
A `verify` or an `import` mends in the same way.

**Cause.** `Erase` names the key that was listed, and a mended receipt has another. `delete` took "no row has this key" for "it was erased already".

**Fix.** If a row that was listed as whole is not erased by its key, it is read again. While it is the same receipt under another key, that key is erased. The time tells it from a photo that was forgotten and sent again.

**Cost.** One more read for each photo that changed meanwhile.

**Test.** The case of this name.

**An independent reading,** of the code only, found no way for the second try to reach another receipt, since it needs the listed one's time.
