# `photos list --since` ignored a time's offset

Status: fixed

The independent test of the operator's tools found it. The lenient parser of `humantime` took any offset after a fraction for UTC.

The `time` crate parses RFC 3339. A time with no offset is still in UTC.

It costs nothing that can be measured.

Test: `a_listing_since_a_time_applies_its_offset`.
