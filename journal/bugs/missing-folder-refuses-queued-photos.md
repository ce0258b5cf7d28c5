# A folder that was away for a moment turned queued photos into lasting refusals

Status: fixed

The independent test of the clients and connectors found it. A volume was away for half a second, and 32 of 40 whole photos were
called `Malformed`.

**Cause.** Any missing file was taken for a deleted photo.

**Fix.** A file is gone only if its folder can be listed and lacks it. Otherwise it is tried again after 5 s.

**Test.** `a_folder_that_is_away_for_a_moment_loses_no_photo`.
