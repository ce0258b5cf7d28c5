# On Garage, one odd key among a driver's photos stopped that driver's new photos

Status: fixed

The independent test of [the fix for stray reads](stray-read-overwrites-a-photo.md) found it, and that fix had caused it. Another tool wrote `v1/photos/ann/thumbs//parcel-0`.
Each new delivery that sorted up to 1,000 keys before it was then refused at every try.

**Cause.** The list that shows a photo's absence ran on through the driver's directory, and `object_store` fails a whole page if one key does not parse.

**Fix.** The list has the photo's own key as its prefix, leaves out deeper keys, and asks for one key. If that is another writer's bookend, it begins again and asks for 10, and then for 1,000.

**Cost.** Where another writer's bookend comes first, a photo takes one or two lists more.

**What is left.** These come from reading the code. Those longer lists still fail at a key that begins with the photo's and holds a control character.
A delivery that gathers 1,000 bookends and no photo can be refused until they are deleted. The list that checks a doubtful read still covers the directory.

**Test.** `neither_odd_keys_nor_other_bookends_hide_whether_a_photo_is_there`.
