# On Garage, each new photo fetched a list of up to 1,000 of its driver's keys

Status: fixed

The independent test of [the fix for stray reads](stray-read-overwrites-a-photo.md) found it, and that fix had caused it. Over a link of 10 Mbit/s, 32 photos with long names took 12.5 s for a driver
who had 2,000 already, and 3.1 s for a new driver.

**Cause.** The list that shows a photo's absence had the driver's directory as its prefix, and no limit.

**Fix.** It has the photo's own key as its prefix, and asks for one key, as for [odd keys](odd-key-stops-a-drivers-photos.md).

**Test.** `a_new_photo_lists_none_of_its_drivers_other_photos`.
