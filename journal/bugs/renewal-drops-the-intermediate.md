# A renewed chain lost its intermediate in silence, and no phone could open a session

Status: fixed

The independent test of the operator's tools found it. rustls takes a PEM marker for a comment unless it has a line to itself. Joined files and pasted
ones have markers after another marker, an indent or a byte order mark.

Each marker is put on its own line before the file is parsed.

It costs nothing that can be measured.

Test: `no_certificate_of_a_joined_or_pasted_chain_is_skipped`.
